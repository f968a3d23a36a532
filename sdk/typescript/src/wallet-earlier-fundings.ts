import { encode, type Hex, prefixed } from "./codec.js";
import {
  computeOperationId,
  type Funding,
  fundingCodec,
  MAX_FUNDED_LOCKS,
  type OperationBody,
  splitAmount,
} from "./ledger.js";
import type { WalletContext } from "./wallet-context.js";
import { getMaximum } from "./wallet-state.js";

const FUNDING_PREFIX = "earlier-funding/";
const NONCE_DIGITS = 16;
/** Bounds the read for a key that also receives payments. */
const MAX_PAGE_COUNT = 64;
/** Each candidate hashes up to 1,024 orders. */
const MAX_SPLIT_SEARCH_BATCHES = 256n;
const storedFundingCodec = prefixed(1, fundingCodec);

/** A funding with the returned nonce is the record of the request with `requestNonce`. */
export function deriveOperationNonce(requestNonce: Hex): bigint {
  return BigInt(`0x${requestNonce.slice(0, NONCE_DIGITS)}`);
}

/** Copies the fundings that a key made outside its wallet's store from the ledger, so that a repeated request finds them. */
export class EarlierFundings {
  /** The movements up to this index have been read. It is absent before the first read. */
  #knownIndex: bigint | undefined;

  constructor(readonly context: WalletContext) {}

  async readFundings(): Promise<void> {
    if (this.#knownIndex === undefined) await this.readCurrentFundings();
  }

  /** Also finds the fundings that another open copy has made since the last read. */
  async readCurrentFundings(): Promise<void> {
    const { ledger, owner, state } = this.context;
    let maxIndex: bigint | undefined;
    let firstEndIndex: bigint | undefined;
    for (let pageCount = 0; pageCount < MAX_PAGE_COUNT; pageCount++) {
      const page = await ledger.readFundings(owner, maxIndex);

      await state.write(
        page.fundings.map((funding) => ({
          key: FUNDING_PREFIX + funding.nonce,
          value: encode(storedFundingCodec, funding),
        })),
      );
      maxIndex = page.nextMaxIndex;
      firstEndIndex ??= maxIndex;
      if (maxIndex <= (this.#knownIndex ?? 0n)) break;
    }
    this.#knownIndex = firstEndIndex;
  }

  findFunding(requestNonce: Hex): Promise<Funding | undefined> {
    return this.context.state.store.read(FUNDING_PREFIX + deriveOperationNonce(requestNonce), storedFundingCodec);
  }

  /** The ledger keeps no terms by operation. They follow from the committee and from the batch, usually the last, that the wallet had seen. */
  findBody(funding: Funding): OperationBody | undefined {
    const { maxLockAmount, network } = this.context;
    const { amount } = funding;
    const maySplit = amount > maxLockAmount && amount <= maxLockAmount * BigInt(MAX_FUNDED_LOCKS);
    return (
      (maySplit
        ? this.#searchTerms(funding, splitAmount(amount, maxLockAmount), MAX_SPLIT_SEARCH_BATCHES)
        : undefined) ?? this.#searchTerms(funding, [amount], network.lockLifetimeMillis / network.batchIntervalMillis)
    );
  }

  #searchTerms(
    { operationId, nonce, height: maxHeight }: Funding,
    amounts: readonly bigint[],
    batchCount: bigint,
  ): OperationBody | undefined {
    const { knownCommittees, network, owner } = this.context;
    const { batchIntervalMillis, genesisTimeMillis, lockLifetimeMillis, networkId } = network;
    for (let height = maxHeight; height >= getMaximum(0n, maxHeight - batchCount); height--) {
      const fallbackTimeMillis = genesisTimeMillis + height * batchIntervalMillis + lockLifetimeMillis;
      for (const { id: committeeId } of knownCommittees) {
        const locks = amounts.map((amount) => ({ terms: { owner, committeeId, fallbackTimeMillis }, amount }));
        const body: OperationBody = { signer: owner, nonce, operation: { kind: "fund", locks } };
        if (computeOperationId(networkId, body) === operationId) return body;
      }
    }
    return undefined;
  }
}
