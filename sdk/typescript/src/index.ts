export { TlsTransport } from "./node/tls-transport.js";
export * from "./portable.js";
