import { readFile } from "node:fs/promises";
import http from "node:http";
import https from "node:https";
import type { Platform } from "../platform.js";
import { createLookupOptions, lookUpHost } from "./host-lookup.js";
import { LevelDatabase } from "./level-database.js";
import { TlsTransport } from "./tls-transport.js";
import { createWalletFiles, readKeyFile } from "./wallet-directory.js";

export const platform: Platform = {
  readText: (path) => readFile(path, "utf8"),
  createDirectTransport: () => new TlsTransport(),
  /** `fetch` gives no access to its sockets. */
  async postBytes(url, body, signal) {
    const response = await new Promise<http.IncomingMessage>((resolve, reject) => {
      (url.startsWith("https:") ? https : http)
        .request(url, { method: "POST", signal, ...createLookupOptions(lookUpHost) }, resolve)
        .on("socket", (socket) => socket.unref())
        .on("error", reject)
        .end(body);
    });
    return { status: response.statusCode as number, body: new Uint8Array(Buffer.concat(await response.toArray())) };
  },
  openDatabase: (...parameters) => LevelDatabase.open(...parameters),
  createWallet: createWalletFiles,
  loadSigner: readKeyFile,
};
