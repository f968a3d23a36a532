export {
  AcquirerClient,
  type AcquirerInfo,
  type MerchantChange,
  type MerchantEntry,
  signMerchantConsent,
  type TerminalChange,
  type TerminalEntry,
} from "./acquirer-client.js";
export { ApiError, type ApiOptions } from "./api-client.js";
export type {
  EventPage,
  EventQuery,
  NewWebhook,
  PaymentEvent,
  Period,
  WebhookRegistry,
  WebhookStatus,
} from "./api-events.js";
export { type Challenge, type ChallengeResponse, challengeCodec, challengeResponseCodec } from "./challenge.js";
export { type Codec, decode, EncodingError, encode, formatHex, type Hex, parseHex } from "./codec.js";
export { verifySignature } from "./crypto.js";
export type { DeferralOutcome, OfflineLimits, OfflineRefusal, OfflineStatus } from "./deferred-gate.js";
export {
  type DeferredOutcome,
  type DeferredTap,
  type DoubleSpendProof,
  doubleSpendProofCodec,
  type OfflinePayment,
  offlinePaymentCodec,
  verifyConsent,
  verifyDoubleSpend,
} from "./deferred-objects.js";
export type { CoinUse, Refund, SettlementOutcome } from "./gateway.js";
export { type Capture, getHoldSeconds, type HoldState } from "./holds.js";
export { HttpsTransport, type TransportOptions } from "./https-transport.js";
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
export { type ListedPayment, MerchantClient, type PaymentList } from "./merchant-client.js";
export { Network, type NetworkFile } from "./network.js";
export type * from "./objects.js";
export { computeLockId, computeSpendId, invoiceCodec, spendCodec } from "./objects.js";
export type { OwnerStatus, Restriction } from "./owner-status.js";
export { paymentCodec } from "./payment-codec.js";
export { requestPersistentStorage } from "./persistent-storage.js";
export { formatPublicKey, parsePublicKey } from "./public-key.js";
export { isRetryable, type RefusalCode } from "./refusals.js";
export { type Signer, SigningKey, WebCryptoSigner } from "./signer.js";
export { CorruptStoreError, PassphraseError, UnknownOutcomeError } from "./store-errors.js";
export { type SubmitOptions, type TapOutcome, type TapRecord, Terminal, type TerminalOptions } from "./terminal.js";
export { CallError, type Endpoint, type ErrorCode, type Method, type Transport } from "./transport.js";
export * from "./verifier.js";
export {
  type Bundle,
  bundleCodec,
  type Certificate,
  certificateCodec,
  type DeniedVote,
  type DoubleVote,
  type Evidence,
  evidenceCodec,
} from "./votes.js";
export { Wallet } from "./wallet.js";
export type { Balance, Wait } from "./wallet-balance.js";
export type { WalletOptions } from "./wallet-context.js";
export { WalletError } from "./wallet-error.js";
export type { HistoryEntry, HistoryQuery } from "./wallet-history.js";
export { generateRecoveryCode } from "./wallet-keys.js";
export type { Redemption } from "./wallet-redemption.js";
export type { RequestOptions } from "./wallet-requests.js";
export type { WaitingRange } from "./wallet-state.js";
export type { SweepResult } from "./wallet-sweep.js";
export type { TransferOutcome } from "./wallet-transfers.js";
export type { WatchOptions } from "./wallet-watcher.js";
