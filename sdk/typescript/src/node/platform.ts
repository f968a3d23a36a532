import { readFile } from "node:fs/promises";
import type { Platform } from "../platform.js";
import { LevelDatabase } from "./level-database.js";
import { TlsTransport } from "./tls-transport.js";
import { createWalletFiles, readKeyFile } from "./wallet-directory.js";

export const platform: Platform = {
  readText: (path) => readFile(path, "utf8"),
  createDirectTransport: () => new TlsTransport(),
  openDatabase: (...parameters) => LevelDatabase.open(...parameters),
  createWallet: createWalletFiles,
  loadSigner: readKeyFile,
};
