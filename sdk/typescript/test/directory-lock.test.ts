import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";
import { lockDirectory } from "../src/node/directory-lock.js";
import { createDirectory } from "./fixtures.js";

test("without the flock command, a directory has a lock that other network namespaces see", async (context) => {
  if (process.platform !== "linux") return context.skip("only Linux has network namespaces");
  const directory = createDirectory();
  const { PATH } = process.env;
  process.env.PATH = createDirectory();
  const lock = await lockDirectory(directory).finally(() => Object.assign(process.env, { PATH }));
  context.after(() => lock.unlock());
  const { status, error } = spawnSync("flock", ["-n", directory, "true"]);

  assert.ifError(error);
  assert.equal(status, 1);
});
