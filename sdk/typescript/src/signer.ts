import { importPrivateKey } from "#primitives";
import { encode, fixedHex, formatHex, type Hex, parseHex, string } from "./codec.js";
import { computeHash } from "./crypto.js";

const PKCS8_PREFIX = "302e020100300506032b657004220420";

/** An Ed25519 key, wherever its private half is. A wallet also signs its queries, so `sign` must not prompt the user. */
export interface Signer {
  readonly publicKey: Hex;
  sign(message: Hex): Hex | Promise<Hex>;
}

function encodePkcs8(seed: Hex): Uint8Array<ArrayBuffer> {
  return Uint8Array.of(...parseHex(PKCS8_PREFIX), ...encode(fixedHex(32), seed));
}

/** A key in this process's memory. */
export class SigningKey implements Signer {
  readonly publicKey: Hex;
  readonly #seed: Hex;
  readonly #key: { sign(message: Uint8Array): Uint8Array };

  /** `seed` is a 32-byte RFC 8032 private key, which is also the content of a key file. */
  constructor(seed: Hex) {
    const key = importPrivateKey(encodePkcs8(seed));
    this.#key = key;
    this.#seed = seed;
    this.publicKey = formatHex(key.publicKey);
  }

  sign(message: Hex): Hex {
    return formatHex(this.#key.sign(parseHex(message)));
  }

  /** Returns the hash from which the Java SDK takes the nonce of a request. */
  hashJavaRequest(networkId: Hex, requestKey: string): Hex {
    return computeHash(networkId, "wallet/request", this.#seed, encode(string, requestKey));
  }
}

/** A WebCrypto key. If it is not extractable, a script can sign with it and store it in IndexedDB, but not read it. */
export class WebCryptoSigner implements Signer {
  constructor(
    readonly publicKey: Hex,
    readonly privateKey: Parameters<typeof crypto.subtle.sign>[1],
  ) {}

  /** The imported key is not extractable. */
  static async importSeed(seed: Hex): Promise<WebCryptoSigner> {
    const privateKey = await crypto.subtle.importKey("pkcs8", encodePkcs8(seed), "Ed25519", false, ["sign"]);
    return new WebCryptoSigner(new SigningKey(seed).publicKey, privateKey);
  }

  async sign(message: Hex): Promise<Hex> {
    const signature = await crypto.subtle.sign("Ed25519", this.privateKey, Uint8Array.from(parseHex(message)));
    return formatHex(new Uint8Array(signature));
  }
}
