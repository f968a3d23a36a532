// Asks chosen operators for their votes, as a cheater would.
import { readFileSync } from "node:fs";
import { formatJson, waitUntil } from "./cluster.mjs";

/** `wrong_shard`, `overloaded` and `unavailable`. */
const RETRYABLE_CODES = [15, 19, 20];

/** Calls `vote` at the nodes of each operator in turn until its primary answers, and returns the bundle of the votes. */
export async function requestVotes(cluster, transport, tap, operatorIndexes) {
  const [codec, crypto] = await Promise.all(["codec", "crypto"].map(cluster.importSdk));
  const { list, optional, prefixed, struct, u8, varint } = codec;
  const networkFile = JSON.parse(readFileSync(cluster.networkFile, "utf8"));
  const payment = cluster.decodePayment(tap.payment);
  const routingTable = struct({ version: varint, addresses: list(codec.string), routes: list(struct({ startKey: varint, addressIndex: varint })) });
  const method = {
    id: 100,
    request: struct({ version: varint, entries: list(prefixed(1, struct({ payment: cluster.sdk.paymentCodec, hint: u8 }))) }),
    response: struct({
      refusals: list(struct({ index: varint, code: u8, spendId: optional(crypto.hashCodec) })),
      signature: optional(crypto.signatureCodec),
      table: optional(routingTable),
    }),
  };
  const roots = [];
  for (const index of operatorIndexes) {
    const { key: operator, seed_endpoints: seeds } = networkFile.operators[index];
    let [attemptCount, response] = [0];
    await waitUntil(async () => {
      const [organization, host, port] = seeds[attemptCount++ % seeds.length].split(/[@:]/);
      const caCertificate = networkFile.organizations.find(({ name }) => name === organization).ca_certificate;
      const endpoint = { organization, host, port: Number(port), caCertificate };
      response = await transport.call(endpoint, method, { version: 0n, entries: [{ payment, hint: 0 }] }, 5000).catch(String);
      return response.refusals?.every(({ code }) => !RETRYABLE_CODES.includes(code));
    }, 30_000);
    const { signature } = response;
    if (signature === undefined) throw new Error(`operator=${index} refused: ${formatJson(response)}`);
    roots.push({ operator, signature, tree: { kind: "vote", spendIndex: 0 } });
  }
  return { spends: [payment.signedSpend], roots };
}
