export { TlsTransport } from "./node/tls-transport.js";
export { changeWalletPassphrase } from "./node/wallet-directory.js";
export * from "./portable.js";
