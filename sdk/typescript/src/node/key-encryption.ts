import { createCipheriv, createPrivateKey, type KeyObject, pbkdf2, randomBytes } from "node:crypto";
import { promisify } from "node:util";
import { type Hex, requireValid } from "../codec.js";
import { PassphraseError } from "../store-errors.js";

const MIN_PASSPHRASE_LENGTH = 12;
/** OWASP's recommendation for PBKDF2 with HMAC-SHA256. It is `0927c0` in the encoding below. */
const ITERATION_COUNT = 600_000;
const PEM_LABEL = "ENCRYPTED PRIVATE KEY";
/** The DER of an Ed25519 key in PKCS #8, up to its seed (RFC 8410). */
const KEY_PREFIX = "302e020100300506032b657004220420";

/** Removes what differs invisibly between keyboards and editors, as the `signonce` command does. */
function normalizePassphrase(passphrase: string): string {
  return passphrase.normalize("NFC").trim();
}

export function isEncryptedKey(text: string): boolean {
  return text.includes(`-----BEGIN ${PEM_LABEL}-----`);
}

/**
 * Returns the key as encrypted PKCS #8, with PBES2, PBKDF2 and AES-256-CBC. `KeyObject.export` always uses 2,048 iterations, so this
 * fills in the DER itself, in which every length is fixed.
 */
export async function encryptSeed(seed: Hex, passphrase: string): Promise<string> {
  const normalized = normalizePassphrase(passphrase);
  const { length } = [...normalized];
  requireValid(
    length >= MIN_PASSPHRASE_LENGTH,
    `passphrase needs at least ${MIN_PASSPHRASE_LENGTH} characters, got ${length}`,
  );
  const salt = randomBytes(16);
  const iv = randomBytes(16);
  const cipher = createCipheriv(
    "aes-256-cbc",
    await promisify(pbkdf2)(normalized, salt, ITERATION_COUNT, 32, "sha256"),
    iv,
  );
  const ciphertext = cipher.update(KEY_PREFIX + seed, "hex", "hex") + cipher.final("hex");
  const derivation = `303206092a864886f70d01050c30250410${salt.toString("hex")}02030927c0300c06082a864886f70d02090500`;
  const scheme = `301d060960864801650304012a0410${iv.toString("hex")}`;
  const der = Buffer.from(`3081a4306006092a864886f70d01050d3053${derivation}${scheme}0440${ciphertext}`, "hex");
  return `-----BEGIN ${PEM_LABEL}-----\n${der.toString("base64").replace(/.{1,64}/g, "$&\n")}-----END ${PEM_LABEL}-----\n`;
}

/** Returns the seed in the `text` of the key file at `path`, plain or encrypted. */
export function decodeSeed(path: string, text: string, passphrase: string | undefined): Hex {
  if (!isEncryptedKey(text)) return text.trim();
  if (passphrase === undefined) {
    throw new PassphraseError("passphrase_required", `${path} is encrypted; pass the option passphrase`);
  }
  // OpenSSL normalizes nothing, and keeps the CR of a passphrase file.
  for (const candidate of new Set([normalizePassphrase(passphrase), passphrase, `${passphrase}\r`])) {
    let key: KeyObject;
    try {
      key = createPrivateKey({ key: text, passphrase: candidate });
    } catch {
      continue;
    }
    requireValid(key.asymmetricKeyType === "ed25519", `${path} must hold an Ed25519 key, got ${key.asymmetricKeyType}`);
    return Buffer.from(key.export({ format: "jwk" }).d as string, "base64url").toString("hex");
  }
  throw new PassphraseError("wrong_passphrase", `the passphrase for ${path} is wrong, or the file is damaged`);
}
