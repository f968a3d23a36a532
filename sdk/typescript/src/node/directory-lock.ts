import { spawn } from "node:child_process";
import { once } from "node:events";
import { constants, type FileHandle, open } from "node:fs/promises";
import { createServer } from "node:net";
import { createStoreError } from "../store-errors.js";

/** The flag of `open` that takes a `flock` on macOS and the BSDs. */
const O_EXLOCK = 0x20;
/** Versions of Node.js pad a shorter name in different ways. */
const SOCKET_NAME_LENGTH = 108;
const FLOCK_CONFLICT_EXIT_CODE = 1;

export type DirectoryLock = { release(): Promise<void> };

/**
 * Locks `directory` against every other thread and process, whatever path they use. The kernel releases the lock when
 * its holder ends. Rejects if the lock is held.
 *
 * LevelDB's own POSIX lock is not enough: it belongs to the whole process, which loses it when it closes any descriptor
 * of the lock file, as LevelDB does when it refuses a second open.
 */
export async function lockDirectory(directory: string): Promise<DirectoryLock> {
  try {
    if (process.platform === "linux" || process.platform === "android") return await bindAbstractSocket(directory);
    // On Windows, LevelDB's lock belongs to one file handle.
    if (process.platform === "win32") return { release: async () => {} };
    const handle = await open(directory, constants.O_RDONLY | constants.O_NONBLOCK | O_EXLOCK);
    return { release: () => handle.close() };
  } catch (error) {
    const { code } = error as NodeJS.ErrnoException;
    throw code === "EADDRINUSE" || code === "EAGAIN" ? createStoreError("EBUSY", `${directory} is in use`) : error;
  }
}

/**
 * Node.js has no `flock` on Linux, so the command of that name takes it on an inherited descriptor. The lock belongs to the
 * open file and outlives the command. Does nothing where the command is missing or the file system has no such locks.
 */
async function runFlockCommand(handle: FileHandle): Promise<void> {
  const child = spawn("flock", ["-n", "3"], { stdio: ["ignore", "ignore", "ignore", handle.fd] });
  const [exitCode] = await once(child, "exit").catch(() => []);
  if (exitCode === FLOCK_CONFLICT_EXIT_CODE) throw Object.assign(new Error("the lock is held"), { code: "EAGAIN" });
}

/** A name in the abstract socket namespace needs no command, but excludes only processes of one network namespace. */
async function bindAbstractSocket(directory: string): Promise<DirectoryLock> {
  // The open handle keeps the inode number from being reused.
  const handle = await open(directory);
  try {
    await runFlockCommand(handle);
    const { dev, ino } = await handle.stat({ bigint: true });
    const server = createServer((socket) => socket.destroy()).unref();
    server.listen({ path: `\0signonce-store-${dev}-${ino}`.padEnd(SOCKET_NAME_LENGTH, "."), exclusive: true });
    await once(server, "listening");
    return {
      async release() {
        await new Promise((resolve) => server.close(resolve));
        await handle.close();
      },
    };
  } catch (error) {
    await handle.close();
    throw error;
  }
}
