import { findHoldState } from "./holds.js";
import { splitIntoChunks } from "./ledger.js";
import type { Spend } from "./objects.js";
import { CallError } from "./transport.js";
import type { WalletContext } from "./wallet-context.js";

const CHUNK_SIZE = 64;
const LOOKUP_TIMEOUT_MILLIS = 5_000;

/** Records the end of each open hold. A capture of the whole amount moves no money to the wallet, so each call asks the ledger. */
export async function recordHolds({ ledger, state }: WalletContext): Promise<void> {
  for (const chunk of splitIntoChunks(state.history.listOpenHolds(), CHUNK_SIZE)) {
    const details = await ledger
      .getSpendDetails(
        chunk.map(([, spend]) => spend),
        LOOKUP_TIMEOUT_MILLIS,
      )
      .catch((error) => (error instanceof CallError ? [] : Promise.reject(error)));
    await state.write(
      details.flatMap((spendDetails, index) => {
        const [id, spend] = chunk[index] as [string, Spend];
        if (spendDetails.certificate === undefined) return [];
        // A hold that became a claim has charged its whole amount.
        const holdState = findHoldState(spend, spendDetails) ?? "captured";
        return state.history.holds.update(id, { state: holdState, returnedAmount: spendDetails.returnedAmount });
      }),
    );
  }
}
