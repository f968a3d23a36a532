import assert from "node:assert/strict";
import { createPrivateKey } from "node:crypto";
import { readdirSync, readFileSync, renameSync, statSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { changeWalletPassphrase, Wallet } from "../src/index.js";
import { decodeSeed } from "../src/node/key-encryption.js";
import { parseRecoveryCode } from "../src/wallet-keys.js";
import { createDirectory } from "./fixtures.js";
import { NETWORK } from "./wallet-fixtures.js";

const PASSPHRASE = "gr\u00FCne \u00C4pfel und Birnen";
const OTHER_PASSPHRASE = "correct horse battery staple";
const SEED = "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60";
/** `SEED`, as OpenSSL 3.0 encrypted it. */
const OPENSSL_KEY = `-----BEGIN ENCRYPTED PRIVATE KEY-----
MIGbMFcGCSqGSIb3DQEFDTBKMCkGCSqGSIb3DQEFDDAcBAgkMkSD9ABHZgICCAAw
DAYIKoZIhvcNAgkFADAdBglghkgBZQMEASoEECtywEX/rdkSZOxInRmAGL8EQKn5
4dxiHPpbRXCEHoCej8qxG3C3lxOqksSxq75R7faP2pi0+IUka13cZunkpmE08G3t
/GaFUw7KE4vHxUIQajI=
-----END ENCRYPTED PRIVATE KEY-----
`;

function assertNoPlainKey(directory: string, seed: string): void {
  for (const name of readdirSync(directory, { recursive: true, encoding: "utf8" })) {
    if (!statSync(join(directory, name)).isFile()) continue;
    const content = readFileSync(join(directory, name));
    assert.ok(!content.includes(seed) && !content.includes(Buffer.from(seed, "hex")), name);
  }
}

async function readPublicKey(directory: string, passphrase?: string): Promise<string> {
  const wallet = await Wallet.open(NETWORK, directory, { passphrase });
  await wallet.close();
  return wallet.publicKey;
}

test("a wallet with a passphrase stores its key only as encrypted PKCS #8", async () => {
  const directory = createDirectory();
  await assert.rejects(Wallet.create(NETWORK, directory, { passphrase: "eleven char" }), /at least 12 characters/);
  const wallet = await Wallet.create(NETWORK, directory, { passphrase: PASSPHRASE });
  const seed = parseRecoveryCode(wallet.takeRecoveryCode() as string);
  await wallet.close();

  assertNoPlainKey(directory, seed);
  const key = createPrivateKey({ key: readFileSync(join(directory, "owner.key")), passphrase: PASSPHRASE });
  assert.ok(key.export({ type: "pkcs8", format: "der" }).toString("hex").endsWith(seed));
  await assert.rejects(readPublicKey(directory), { code: "passphrase_required" });
  await assert.rejects(readPublicKey(directory, OTHER_PASSPHRASE), { code: "wrong_passphrase" });
  assert.equal(await readPublicKey(directory, `${PASSPHRASE.normalize("NFD")}\r\n`), wallet.publicKey);

  const openSslKey = key.export({ type: "pkcs8", format: "pem", cipher: "aes-256-cbc", passphrase: `${PASSPHRASE}\r` });
  writeFileSync(join(directory, "owner.key"), openSslKey);
  assert.equal(await readPublicKey(directory, PASSPHRASE), wallet.publicKey);
});

test("an interrupted creation continues with its encrypted key", async () => {
  const directory = createDirectory();
  const wallet = await Wallet.restore(NETWORK, directory, SEED, { passphrase: PASSPHRASE });
  await wallet.close();
  renameSync(join(directory, "owner.key"), join(directory, "owner.key.partial"));

  await (await Wallet.create(NETWORK, directory, { passphrase: PASSPHRASE })).close();

  assert.equal(await readPublicKey(directory, PASSPHRASE), wallet.publicKey);
  assertNoPlainKey(directory, SEED);
});

test("an existing key is encrypted, gets another passphrase, and is decrypted", async () => {
  const directory = createDirectory();
  const wallet = await Wallet.restore(NETWORK, directory, SEED);
  await wallet.close();
  writeFileSync(join(directory, ".key.partial"), SEED, { mode: 0o600 });

  await changeWalletPassphrase(directory, { newPassphrase: PASSPHRASE });
  assertNoPlainKey(directory, SEED);
  await assert.rejects(changeWalletPassphrase(directory, { passphrase: OTHER_PASSPHRASE, newPassphrase: undefined }), {
    code: "wrong_passphrase",
  });
  await changeWalletPassphrase(directory, { passphrase: PASSPHRASE, newPassphrase: OTHER_PASSPHRASE });
  assert.equal(await readPublicKey(directory, OTHER_PASSPHRASE), wallet.publicKey);
  await changeWalletPassphrase(directory, { passphrase: OTHER_PASSPHRASE, newPassphrase: undefined });

  assert.equal(readFileSync(join(directory, "owner.key"), "utf8"), `${SEED}\n`);
  assert.equal(statSync(join(directory, "owner.key")).mode & 0o777, 0o600);
});

test("a key that OpenSSL has encrypted opens", () => {
  assert.equal(decodeSeed("owner.key", OPENSSL_KEY, "kurz \u00FC "), SEED);
});
