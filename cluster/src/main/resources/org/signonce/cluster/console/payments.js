import { createBadge, createChips, createElement, createShortHex, formatNumber, setContent } from "./dom.js";

/** The payment path and the list of sampled payments. The selected payment stays until the user selects another. */
export class PaymentPanel {
  /** @type {PaymentPath | undefined} */
  #selected;
  /** @type {PaymentPath[]} */
  #recent = [];
  #confirmedHeight = 0;

  /** @param {Snapshot} snapshot */
  applySnapshot(snapshot) {
    this.#recent = snapshot.payments;
    this.#confirmedHeight = snapshot.ledger?.confirmed_height ?? this.#confirmedHeight;
    this.selectPayment(this.#selected ?? this.#recent[0]);
  }

  /** @param {PaymentPath | undefined} payment */
  selectPayment(payment) {
    this.#selected = payment;
    if (payment === undefined) {
      setContent("path", createElement("p", "empty", "No payment is in a recent batch."));
      return;
    }
    setContent(
      "path",
      createElement("p", "muted", "Spend ", createElement("code", "", payment.spend_id)),
      createElement("ol", "steps", ...createSteps(payment, this.#confirmedHeight)),
    );
    setContent(
      "payments",
      createElement("small", "", "From recent batches:"),
      ...this.#recent.map((recent) => this.#createButton(recent)),
    );
  }

  /** @param {PaymentPath} payment */
  #createButton(payment) {
    const button = createElement("button", "", `${payment.spend_id.slice(0, 8)} · ${formatAmount(payment.amount)}`);
    button.setAttribute("aria-pressed", String(payment.spend_id === this.#selected?.spend_id));
    button.addEventListener("click", () => this.selectPayment(payment));
    return button;
  }
}

/** @param {string} cents */
function formatAmount(cents) {
  const digits = cents.padStart(3, "0");
  return `${digits.slice(0, -2)}.${digits.slice(-2)}`;
}

/**
 * @param {Health} health
 * @param {string} title
 * @param {import("./dom.js").Content[][]} lines
 */
function createStep(health, title, ...lines) {
  return createElement(
    "li",
    health,
    createElement("h3", "", title),
    ...lines.map((line) => createElement("div", "muted", ...line)),
  );
}

/**
 * @param {PaymentPath} payment
 * @param {number} confirmedHeight
 */
function createSteps(payment, confirmedHeight) {
  const voteCount = payment.votes.filter((vote) => vote.voted).length;
  const votes = payment.votes.map(({ operator, voted }) =>
    createBadge(voted ? "ok" : "unknown", operator, voted ? "in the certificate" : "not in the certificate"),
  );
  const isConfirmed = payment.height <= confirmedHeight;
  return [
    createStep(
      "ok",
      `1. Signed for ${formatAmount(payment.amount)}`,
      ["Owner ", createShortHex(payment.owner), `, terminal ${payment.terminal_id}`],
      ...payment.inputs.flatMap((input) => [
        ["Lock ", createShortHex(input.lock_id)],
        [`Coins [${input.start}, ${input.end})`],
      ]),
    ),
    createStep("ok", `2. Voted by ${voteCount} of committee ${payment.committee_id}`, [createChips(...votes)]),
    createStep(
      payment.outcome.startsWith("settled") ? "ok" : "degraded",
      `3. Certificate ${payment.outcome.replaceAll("_", " ")}`,
      [`Threshold ${payment.threshold} of ${payment.votes.length}`],
      [`Ledger partition ${payment.partition}`],
      ["Payee ", createShortHex(payment.payee)],
    ),
    createStep("ok", `4. Sealed in batch ${formatNumber(payment.height)}`, ["Hash ", createShortHex(payment.batch_hash)]),
    createStep(isConfirmed ? "ok" : "unknown", isConfirmed ? "5. Confirmed" : "5. Awaiting confirmation", [
      `The ledger has confirmed batch ${formatNumber(confirmedHeight)}`,
    ]),
  ];
}
