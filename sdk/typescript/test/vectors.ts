import { readFileSync } from "node:fs";
import { type Codec, decode, parseHex } from "../src/codec.js";
import { keyCodec } from "../src/crypto.js";
import { committeeCodec } from "../src/objects.js";
import { registerNetworkId } from "../src/payment-codec.js";
import { SigningKey } from "../src/signer.js";

export function readVectorLines(fileName: string): string[] {
  const text = readFileSync(new URL(`../../../../docs/protocol/${fileName}`, import.meta.url), "utf8");
  return text.split("\n").filter((line) => line !== "" && !line.startsWith("#"));
}

const VECTORS = new Map(readVectorLines("test-vectors.properties").map((line) => line.split("=") as [string, string]));

export function getVector(name: string): string {
  const value = VECTORS.get(name);
  if (value === undefined) throw new Error(`no test vector is named ${name}`);
  return value;
}

export function decodeVector<T>(codec: Codec<T>, name: string): T {
  return decode(codec, parseHex(getVector(name)));
}

export const LEDGER_KEY = new SigningKey(getVector("ledger_seed"));
export const ANCHORS = {
  networkId: getVector("network_id"),
  ledgerKey: decodeVector(keyCodec, "ledger_key"),
  committees: [decodeVector(committeeCodec, "committee")],
};
registerNetworkId(ANCHORS.networkId);
