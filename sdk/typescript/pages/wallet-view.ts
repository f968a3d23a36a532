import { type Balance, formatPublicKey, type Hex, type HistoryEntry } from "@signonce/sdk";
import { formatAmount, formatPaymentId, getElement, setText, setVisible } from "./common.js";

const ENTRY_LABELS: Record<HistoryEntry["kind"], [completed: string, otherwise: string]> = {
  payment: ["Paid", "Payment to"],
  sent: ["Sent to", "Transfer to"],
  received: ["Received", "Incoming transfer"],
  top_up: ["Topped up", "Top-up"],
  refund: ["Refund", "Refund"],
  redemption: ["Paid out to a bank", "Payout to a bank"],
};

export function abbreviateKey(key: Hex): string {
  return formatPublicKey(key).replace(/^(.{6}).*(.{4})$/, "$1…$2");
}

export function formatTime(timeMillis: number): string {
  return new Date(timeMillis).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });
}

export function sumAmounts(entries: readonly HistoryEntry[], getAmount = ({ amount }: HistoryEntry) => amount): bigint {
  return entries.reduce((sum, entry) => sum + getAmount(entry), 0n);
}

function getSignedAmount({ kind, amount, hold, status }: HistoryEntry): bigint {
  const returnedAmount = status === "failed" ? 0n : (hold?.returnedAmount ?? 0n);
  return kind === "payment" || kind === "sent" || kind === "redemption" ? returnedAmount - amount : amount;
}

export function formatDuration(seconds: number): string {
  const units = [
    [86_400, "day"],
    [3_600, "hour"],
    [60, "minute"],
  ] as const;
  const [unitSeconds, unit] = units.find(([length]) => seconds >= length) ?? [1, "second"];
  return new Intl.NumberFormat("en", { style: "unit", unit, unitDisplay: "long" }).format(
    Math.ceil(seconds / unitSeconds),
  );
}

/** Returns the label of a hold's row, and what has become of the amount. */
function describeHold({ amount, hold, status }: HistoryEntry): [label: string, details: string] | undefined {
  if (hold === undefined) return undefined;
  const heldText = formatAmount(amount);
  if (status !== "completed") return ["Hold by", `Up to ${heldText}`];
  switch (hold.state) {
    case "open":
      return ["On hold by", `What is not charged returns within ${formatDuration(hold.durationSeconds)}`];
    case "captured":
      return ["Paid", `${heldText} was on hold, and ${formatAmount(hold.returnedAmount)} has returned`];
    case "canceled":
      return ["Canceled hold by", `All ${heldText} has returned`];
    case "expired":
      return ["Expired hold by", `All ${heldText} has returned`];
  }
}

function formatSignedAmount(amount: bigint): string {
  if (amount === 0n) return formatAmount(0n);
  return amount < 0n ? `−${formatAmount(-amount)}` : `+${formatAmount(amount)}`;
}

export function createTextElement(tagName: string, textContent: string, className = ""): HTMLElement {
  return Object.assign(document.createElement(tagName), { textContent, className });
}

export function renderNotices(selector: string, texts: readonly string[]): void {
  getElement(selector).replaceChildren(...texts.map((text) => createTextElement("p", text)));
  setVisible(selector, texts.length > 0);
}

/** Divides `unsettled` as the rows of `entries` do. */
export function renderBalance(balance: Balance, entries: readonly HistoryEntry[]): void {
  const { spendable, pending, account, unsettled, awaitingReclaim } = balance;
  let returningAmount = sumAmounts(entries.filter(({ isReturning }) => isReturning));
  // A part of a failed payment can return before the rest.
  if (returningAmount > unsettled) returningAmount = unsettled;
  const openHolds = entries.filter(({ hold, status }) => hold?.state === "open" && status === "completed");
  const deferredAmount = sumAmounts(entries.filter(({ deferredUntilMillis }) => deferredUntilMillis !== undefined));
  const details: [bigint, string][] = [
    [sumAmounts(openHolds), "is on hold."],
    [pending + account, "is on its way to this wallet."],
    [unsettled - returningAmount - deferredAmount, "is being paid, and returns if the payment fails."],
    [deferredAmount, "is kept for an offline till, and returns unless that till collects it."],
    [returningAmount, "is returning from a failed payment."],
    [awaitingReclaim, "returns by itself when its lock ends."],
  ];
  const sentences = details.flatMap(([amount, text]) => (amount > 0n ? `${formatAmount(amount)} ${text}` : []));
  const { isFrozen, newOwner } = balance.restriction;
  if (newOwner !== undefined)
    sentences.unshift(`This wallet is recovered, and its money goes to ${abbreviateKey(newOwner)}.`);
  if (isFrozen)
    sentences.unshift(`This wallet is frozen, with ${formatAmount(balance.blocked)}. Contact its provider.`);
  setText("#balance", formatAmount(spendable));
  setText("#balance-details", sentences.join(" "));
}

function describeState(entry: HistoryEntry): string {
  const { status, isReturning, isFromOtherDevice, timeMillis, deferredUntilMillis } = entry;
  const time = formatTime(timeMillis);
  if (deferredUntilMillis !== undefined)
    return `${time} · offline till, not collected yet, kept until ${formatTime(Number(deferredUntilMillis))}`;
  if (status === "failed") return `${time} · ${isReturning ? "failed, the money is returning" : "not charged"}`;
  if (status === "pending") return `${time} · pending`;
  return isFromOtherDevice ? `On another device with this wallet’s recovery code · seen ${time}` : time;
}

function createEntryRow(entry: HistoryEntry): HTMLElement {
  const { id, kind, status, counterparty, paymentId } = entry;
  const [label, holdDetails] = describeHold(entry) ?? [ENTRY_LABELS[kind][status === "completed" ? 0 : 1]];
  const row = document.createElement("li");
  row.append(
    createTextElement("span", counterparty === undefined ? label : `${label} ${abbreviateKey(counterparty)}`),
    createTextElement(status === "failed" ? "s" : "strong", formatSignedAmount(getSignedAmount(entry))),
    createTextElement("small", describeState(entry)),
  );
  if (holdDetails !== undefined) row.append(createTextElement("small", holdDetails));
  if (paymentId !== undefined) row.append(createTextElement("small", formatPaymentId(paymentId), "code"));
  else if (kind === "sent" || kind === "received") row.append(createTextElement("small", id, "code"));
  return row;
}

/**
 * Returns a row for the part of the balance that no entry explains: entries beyond the history's length, and money that another
 * device has received or moved from the account. Money in transit can precede its entry, so there is no such row meanwhile.
 */
function createRemainderRows(balance: Balance, entries: readonly HistoryEntry[]): HTMLElement[] {
  const { spendable, pending, account, unsettled, awaitingReclaim, reserved } = balance;
  const chargedEntries = entries.filter(({ status }) => status !== "failed");
  const amount = spendable + awaitingReclaim + reserved + balance.blocked - sumAmounts(chargedEntries, getSignedAmount);
  if (amount === 0n || pending + account + unsettled > 0n) return [];
  const row = document.createElement("li");
  row.append(
    createTextElement("span", "Other changes"),
    createTextElement("strong", formatSignedAmount(amount)),
    createTextElement("small", "Not recorded on this device"),
  );
  return [row];
}

/** Shows the first `rowCount` of `entries`, which are the whole history. */
export function renderHistory(balance: Balance, entries: readonly HistoryEntry[], rowCount: number): void {
  const hasOlder = entries.length > rowCount;
  const rows = [
    ...entries.slice(0, rowCount).map(createEntryRow),
    ...(hasOlder ? [] : createRemainderRows(balance, entries)),
  ];
  const list = getElement("#history");
  // Replacing equal rows would clear the selection of an ID that the user is copying.
  if (list.children.length !== rows.length || rows.some((row, index) => !row.isEqualNode(list.children.item(index))))
    list.replaceChildren(...rows);
  setVisible("#no-history", rows.length === 0);
  setVisible("#show-older", hasOlder);
}
