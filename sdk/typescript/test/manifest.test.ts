import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

function readSharedFields(path: string) {
  const { name, version, engines, dependencies } = JSON.parse(readFileSync(new URL(path, import.meta.url), "utf8"));
  return { name, version, engines, dependencies };
}

test("the repository's root manifest, which a git URL installs, agrees with the SDK's", () => {
  assert.deepEqual(readSharedFields("../../../../package.json"), readSharedFields("../../package.json"));
});
