import { CallError, CorruptStoreError, WalletError } from "@signonce/sdk";

export const NETWORK_FAILURE_TEXT = "The network did not answer. Check your connection and try again.";

/** An error whose message is written for the user. The pages show no other message. */
export class UserError extends Error {}

function describeRefusal({ code }: WalletError): string {
  switch (code) {
    case "insufficient_funds":
      return "Too little money can pay now. Go online, and try again in a moment.";
    case "payment_id_reused":
      return "That request is already paid. To pay again, ask for a new one.";
    case "consent_refused":
      return "The till is offline, and this wallet must go online before it can pay there.";
    case "frozen":
      return "This wallet is frozen. Contact its provider.";
    case "recovered":
      return "This wallet’s money has moved to a new wallet, and this one cannot pay.";
    case "no_committee":
      return "Too few of the network’s operators answer. Try again later.";
    case "unknown_committee":
      return "The network takes no new money at present. Contact its issuer.";
    default:
      return "The network has refused that. Try again later.";
  }
}

export function describeError(error: unknown): string {
  if (error instanceof UserError) return error.message;
  if (error instanceof CallError) return NETWORK_FAILURE_TEXT;
  if (error instanceof WalletError) return describeRefusal(error);
  if (error instanceof CorruptStoreError) {
    return "This page’s data in the browser is damaged. Check your last payments, then delete this site’s data in the browser’s settings. A wallet then needs its recovery code.";
  }
  const { code, name } = (error ?? {}) as { code?: unknown; name?: unknown };
  if (code === "EBUSY") return "This page is open in another tab. Use that one, or close it and reload.";
  if (code === "EEXIST") return "Another tab has created a wallet already. Reload this page to use it.";
  if (name === "QuotaExceededError") return "This device has no space left. Free some, and reload the page.";
  if (name === "SecurityError") return "The browser blocks this site’s data. Allow it in the settings, and reload.";
  if (name === "NotSupportedError") return "This browser is too old for this page. Update it, or use another one.";
  return "Something went wrong. Reload the page, and check your last payment before you repeat it.";
}
