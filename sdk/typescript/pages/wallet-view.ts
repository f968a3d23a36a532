import { type Balance, formatPublicKey, type Hex, type HistoryEntry } from "@signonce/sdk";
import { formatAmount, getElement, setText, setVisible } from "./common.js";

const ENTRY_LABELS: Record<HistoryEntry["kind"], [label: string, sign: string]> = {
  payment: ["Paid", "−"],
  sent: ["Sent to", "−"],
  received: ["Received", "+"],
  top_up: ["Topped up", "+"],
  refund: ["Refund", "+"],
};
const STATUS_LABELS: Record<HistoryEntry["status"], string> = {
  pending: " · pending",
  completed: "",
  failed: " · not charged",
};

export function abbreviateKey(key: Hex): string {
  return formatPublicKey(key).replace(/^(.{6}).*(.{4})$/, "$1…$2");
}

function createTextElement(tagName: string, textContent: string): HTMLElement {
  return Object.assign(document.createElement(tagName), { textContent });
}

export function renderNotices(selector: string, texts: readonly string[]): void {
  getElement(selector).replaceChildren(...texts.map((text) => createTextElement("p", text)));
  setVisible(selector, texts.length > 0);
}

export function renderBalance({ spendable, pending, account, unsettled, awaitingReclaim }: Balance): void {
  const details: [bigint, string][] = [
    [pending + account, "is on its way to this wallet."],
    [unsettled, "is being paid, and returns if the payment fails."],
    [awaitingReclaim, "returns by itself when its lock ends."],
  ];
  const sentences = details.flatMap(([amount, text]) => (amount > 0n ? `${formatAmount(amount)} ${text}` : []));
  setText("#balance", formatAmount(spendable));
  setText("#balance-details", sentences.join(" "));
}

export function renderHistory(entries: readonly HistoryEntry[]): void {
  const items = entries.map(({ kind, status, amount, counterparty, timeMillis }) => {
    const [label, sign] = ENTRY_LABELS[kind];
    const time = new Date(timeMillis).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });
    const item = document.createElement("li");
    item.append(
      createTextElement("span", counterparty === undefined ? label : `${label} ${abbreviateKey(counterparty)}`),
      createTextElement(status === "failed" ? "s" : "strong", sign + formatAmount(amount)),
      createTextElement("small", time + STATUS_LABELS[status]),
    );
    return item;
  });
  getElement("#history").replaceChildren(...items);
  setVisible("#no-history", items.length === 0);
}
