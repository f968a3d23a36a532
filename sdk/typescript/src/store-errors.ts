/** A store has lost or changed acknowledged data. Using it could reverse an accepted payment or sign coins twice. */
export class CorruptStoreError extends Error {
  override readonly name = "CorruptStoreError";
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
