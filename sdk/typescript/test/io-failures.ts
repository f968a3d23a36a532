import fsPromises from "node:fs/promises";
import { syncBuiltinESMExports } from "node:module";
import type { TestContext } from "node:test";
import { ClassicLevel } from "classic-level";
import { createDirectory } from "./fixtures.js";

type AsyncMethods = Record<string, (...args: unknown[]) => Promise<unknown>>;

/** Counts the I/O calls of all stores in Node.js, and fails one of them. */
export class IoFailures {
  /** The call that has failed since `failCall`. */
  failedCallName: string | undefined;
  #remainingCount = -1;

  static async install(context: TestContext): Promise<IoFailures> {
    const failures = new IoFailures();
    const handle = await fsPromises.open(process.execPath);
    await handle.close();
    failures.#intercept(context, ClassicLevel.prototype, ["get", "getMany", "batch"]);
    failures.#intercept(context, Object.getPrototypeOf((await openScratch(context)).iterator()), ["all"]);
    failures.#intercept(context, Object.getPrototypeOf(handle), ["write", "sync", "datasync"]);
    failures.#intercept(context, fsPromises, ["open", "readdir"]);
    syncBuiltinESMExports();
    context.after(() => {
      context.mock.restoreAll();
      syncBuiltinESMExports();
    });
    return failures;
  }

  /** Each call has two indexes: the even one fails it before its effect, and the odd one after it. -1 fails none. */
  failCall(index: number): void {
    this.#remainingCount = index;
    this.failedCallName = undefined;
  }

  #intercept(context: TestContext, target: object, methodNames: string[]): void {
    const throwIfDue = (name: string) => {
      if (this.#remainingCount-- !== 0) return;
      this.failedCallName = name;
      throw Object.assign(new Error(`injected failure of ${name}`), { code: "EIO" });
    };
    for (const name of methodNames) {
      const original = (target as AsyncMethods)[name] as AsyncMethods[string];
      context.mock.method(target as AsyncMethods, name, async function (this: unknown, ...args: unknown[]) {
        throwIfDue(name);
        const result = await original.apply(this, args);
        throwIfDue(name);
        return result;
      });
    }
  }
}

/** The class of LevelDB's iterators is not exported, so only an open database leads to it. */
async function openScratch(context: TestContext) {
  const database = new ClassicLevel(createDirectory());
  await database.open();
  context.after(() => database.close());
  return database;
}
