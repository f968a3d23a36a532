import { type Codec, decode, Network, type PaymentId, parseHex } from "@signonce/sdk";
import { encode as encodeQrCode } from "uqr";
import { describeError, UserError } from "./errors.js";

/** The content of `config.json`, beside the pages. Only a test network has a `top_up_url`. */
type PageConfig = { gateway_urls: string[]; acquirer?: string; top_up_url?: string };
/** `code` is an encoded invoice or payment. A result repeats the code of its payment. */
export type TapMessage =
  | { kind: "invoice" | "payment"; code: string }
  | { kind: "result"; code: string; isAccepted: boolean; isDeferred?: boolean };

/** The wallet page's release delay. A till takes longer to scan a code than a gate takes to read a tap. */
export const CODE_LIFETIME_MILLIS = 60_000;

/** Carries a tap between two tabs of one browser, as NFC does between two devices. */
export const tapChannel = new BroadcastChannel("signonce/tap");

// The first click of a double click can finish its action and move another button under the pointer, so the second does nothing.
addEventListener(
  "click",
  (event) => {
    if (event.detail < 2 || !(event.target instanceof Element) || event.target.closest("button") === null) return;
    event.preventDefault();
    event.stopPropagation();
  },
  { capture: true },
);

export function sendTapMessage(message: TapMessage): void {
  tapChannel.postMessage(message);
}

export async function loadConfig(): Promise<{ network: Network; config: PageConfig }> {
  if (!isSecureContext) throw new UserError("Open this page with https://.");
  const [network, config] = await Promise.all([
    Network.load("network.json"),
    fetch("config.json").then((response) => response.json()),
  ]).catch((cause) => {
    throw new UserError("The page could not load its settings. Check your connection and reload.", { cause });
  });
  return { network, config };
}

/** Writes to `localStorage`, which a browser spares when it evicts databases. If that storage is full, nothing is kept. */
export function saveLocalItem(key: string, text: string): void {
  try {
    localStorage.setItem(key, text);
  } catch (error) {
    if ((error as Error).name !== "QuotaExceededError") throw error;
  }
}

export function getElement<T extends HTMLElement>(selector: string): T {
  const element = document.querySelector<T>(selector);
  if (element === null) throw new TypeError(`the page has no element ${selector}`);
  return element;
}

export function setText(selector: string, text: string): void {
  getElement(selector).textContent = text;
}

export function setVisible(selector: string, isVisible: boolean): void {
  getElement(selector).hidden = !isVisible;
}

export function showStatus(text: string, style: "success" | "failure" | "muted" = "muted"): void {
  Object.assign(getElement("#status"), { textContent: text, className: style });
}

export function showError(error: unknown): void {
  if (!(error instanceof UserError)) console.error(error);
  showStatus(describeError(error), "failure");
}

/** Runs `action` for each submission. The button is disabled meanwhile, and the input is kept after an error. */
export function handleForm(selector: string, action: (getField: (name: string) => string) => unknown): void {
  const form = getElement<HTMLFormElement>(selector);
  const button = getElement<HTMLButtonElement>(`${selector} button`);
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    const fields = new FormData(form);
    button.disabled = true;
    showStatus("");
    try {
      await action((name) => String(fields.get(name)).trim());
      form.reset();
    } catch (error) {
      showError(error);
    } finally {
      button.disabled = false;
    }
  });
}

/** Reads and removes a parameter of the URL's fragment, which a browser sends to no server. */
export function takeFragmentParameter(name: string): string | undefined {
  const value = new URLSearchParams(location.hash.slice(1)).get(name) ?? undefined;
  if (value !== undefined) history.replaceState(null, "", location.pathname);
  return value;
}

/** The pages show 100 units of the network as 1.00. */
export function formatAmount(amount: bigint): string {
  return `${amount / 100n}.${String(amount % 100n).padStart(2, "0")}`;
}

/** The form that the console and the back office look up. */
export function formatPaymentId({ terminalId, nonce }: PaymentId): string {
  return `${terminalId}-${nonce}`;
}

export function parseAmount(text: string): bigint {
  const match = /^(\d{0,15})(?:[.,](\d{0,2}))?$/.exec(text);
  if (match === null) {
    throw new UserError("Enter an amount with at most two decimals and no thousands separator, such as 1000 or 2.80.");
  }
  const [, whole = "", fraction = ""] = match;
  const amount = BigInt(whole + fraction.padEnd(2, "0"));
  if (amount === 0n) throw new UserError("Enter an amount above zero, such as 2.80.");
  return amount;
}

export function decodeCode<T>(codec: Codec<T>, code: string, description: string): T {
  try {
    return decode(codec, parseHex(code.toLowerCase()));
  } catch (cause) {
    throw new UserError(`That is not a complete ${description}. Scan or copy it again.`, { cause });
  }
}

export function drawQrCode(selector: string, text: string): void {
  const { size, data } = encodeQrCode(text, { border: 4 });
  const pixels = data.flat().flatMap((isDark) => (isDark ? [0, 0, 0, 255] : [255, 255, 255, 255]));
  const canvas = Object.assign(getElement<HTMLCanvasElement>(selector), { width: size, height: size });
  canvas.getContext("2d")?.putImageData(new ImageData(Uint8ClampedArray.from(pixels), size), 0, 0);
}
