/** A store has lost or changed acknowledged data. Using it could reverse an accepted payment or sign coins twice. */
export class CorruptStoreError extends Error {
  override readonly name = "CorruptStoreError";
}

/** A store has failed during a call, which may have taken effect. The message says how to learn the outcome. */
export class UnknownOutcomeError extends Error {
  override readonly name = "UnknownOutcomeError";
  /** That of the cause, such as `LEVEL_IO_ERROR`. */
  readonly code: unknown;

  constructor(advice: string, cause: unknown) {
    super(`${cause instanceof Error ? cause.message : cause}; the outcome is unknown: ${advice}`, { cause });
    this.code = (cause as { code?: unknown } | undefined)?.code;
  }
}

/** For the failed write of a tap's acceptance or deferral, which the next opening finds if only its fsync has failed. */
export function throwUnknownTap(cause: unknown): never {
  // A browser checks its quota before it writes.
  if (cause instanceof Error && cause.name === "QuotaExceededError") throw cause;
  throw new UnknownOutcomeError(
    "open the terminal again, and refund the tap if getTap says accepted or deferred",
    cause,
  );
}

/** The codes are those of a file system, on every platform. Only a browser causes `ENOTPERSISTENT`. */
export function createStoreError(code: "EEXIST" | "ENOENT" | "EBUSY" | "ENOTPERSISTENT", message: string): Error {
  return Object.assign(new Error(message), { code });
}

/** An encrypted key file cannot be read. */
export class PassphraseError extends Error {
  override readonly name = "PassphraseError";

  constructor(
    readonly code: "passphrase_required" | "wrong_passphrase",
    message: string,
  ) {
    super(message);
  }
}
