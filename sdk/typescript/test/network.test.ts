import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { keyCodec } from "../src/crypto.js";
import { Network } from "../src/network.js";
import { createDirectory, NETWORK_FILE } from "./fixtures.js";
import { ANCHORS, decodeVector } from "./vectors.js";

const formatEndpoint = (port: number) => `test@127.0.0.1:${port}`;

test("routing gives the results of the documented example", () => {
  const network = new Network({
    ...NETWORK_FILE,
    committees: [0, 1].flatMap((id) => ANCHORS.committees.map((committee) => ({ ...committee, id }))),
    ledger_partitions: [0, 1, 2, 3, 4].map((port) => ({ primary: formatEndpoint(port) })),
  });
  const owner = decodeVector(keyCodec, "owner_key");

  assert.deepEqual(
    [0, 1, 2].map((committeeId) => network.getOwnerPartition({ committeeId, owner }).port),
    [1, 3, 1],
  );
  assert.equal(network.computeRangeIndex({ committeeId: 1, owner }, 3), 2);
  assert.equal(network.getAccountPartition(owner).port, 2);
});

test("an endpoint needs a known organization", () => {
  assert.throws(() => new Network({ ...NETWORK_FILE, organizations: [] }), /"test" has no ca_certificate/);
});

test("network.json may start with a byte order mark", async () => {
  const path = join(createDirectory(), "network.json");
  writeFileSync(path, `\uFEFF${JSON.stringify(NETWORK_FILE)}`);
  assert.equal((await Network.load(path)).networkId, ANCHORS.networkId);
});
