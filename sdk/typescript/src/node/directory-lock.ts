import { once } from "node:events";
import { constants, type FileHandle, open } from "node:fs/promises";
import { createServer } from "node:net";
import { constants as osConstants } from "node:os";
import { createStoreError } from "../store-errors.js";

/** The flag of `open` that takes a `flock` on macOS and the BSDs. */
const O_EXLOCK = 0x20;
/** Versions of Node.js pad a shorter name in different ways. */
const SOCKET_NAME_LENGTH = 108;
const LOCK_EX = 2;
const LOCK_NB = 4;

export type DirectoryLock = { unlock(): Promise<void> };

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
    if (process.platform === "win32") return { unlock: async () => {} };
    const handle = await open(directory, constants.O_RDONLY | constants.O_NONBLOCK | O_EXLOCK);
    return { unlock: () => handle.close() };
  } catch (error) {
    const { code } = error as NodeJS.ErrnoException;
    throw code === "EADDRINUSE" || code === "EAGAIN" ? createStoreError("EBUSY", `${directory} is in use`) : error;
  }
}

/** Node.js has no `flock`, so this calls that of the C library. Does nothing where the file system has no such locks. */
async function acquireFlock(handle: FileHandle): Promise<void> {
  const { default: koffi } = await import("koffi");
  const flock = koffi.load(null).func("int flock(int, int)");
  if (flock(handle.fd, LOCK_EX | LOCK_NB) !== 0 && koffi.errno() === osConstants.errno.EAGAIN) {
    throw Object.assign(new Error("the lock is held"), { code: "EAGAIN" });
  }
}

/** A name in the abstract socket namespace needs no support from the file system, but excludes only processes of one network namespace. */
async function bindAbstractSocket(directory: string): Promise<DirectoryLock> {
  // The open handle keeps the inode number from being reused.
  const handle = await open(directory);
  try {
    await acquireFlock(handle);
    const { dev, ino } = await handle.stat({ bigint: true });
    const server = createServer((socket) => socket.destroy()).unref();
    server.listen({ path: `\0signonce-store-${dev}-${ino}`.padEnd(SOCKET_NAME_LENGTH, "."), exclusive: true });
    await once(server, "listening");
    return {
      async unlock() {
        await new Promise((resolve) => server.close(resolve));
        await handle.close();
      },
    };
  } catch (error) {
    await handle.close();
    throw error;
  }
}
