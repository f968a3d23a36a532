export { type Codec, decode, EncodingError, encode, formatHex, type Hex, parseHex } from "./codec.js";
export { SigningKey, verifySignature } from "./crypto.js";
export type { Refund, SettlementOutcome } from "./gateway.js";
export {
  type Decision,
  Ledger,
  type LedgerOptions,
  type LedgerOutcome,
  type LockStatus,
  type Operation,
  type ReaderOptions,
  type SignedOperation,
  type SpendDetails,
  signOperation,
} from "./ledger.js";
export { Network, type NetworkFile } from "./network.js";
export type * from "./objects.js";
export { computeLockId, computeSpendId, invoiceCodec, paymentCodec, spendCodec } from "./objects.js";
export { formatPublicKey, parsePublicKey } from "./public-key.js";
export { isRetryable, type RefusalCode } from "./refusals.js";
export { CorruptStoreError } from "./store.js";
export { type SubmitOptions, type TapOutcome, type TapRecord, Terminal, type TerminalOptions } from "./terminal.js";
export { CallError, type Endpoint, type ErrorCode, type Method, TlsTransport, type Transport } from "./transport.js";
export * from "./verifier.js";
export { type Bundle, bundleCodec, type Certificate, certificateCodec, type Evidence, evidenceCodec } from "./votes.js";
export { type TransferOutcome, Wallet, type WalletOptions } from "./wallet.js";
export type { Balance } from "./wallet-balance.js";
export { WalletError } from "./wallet-error.js";
export type { RequestOptions } from "./wallet-requests.js";
export type { WaitingRange } from "./wallet-state.js";
