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
 * Returns one line for each amount that is not zero.
 *
 * @param {PaymentPath["settlement"]} settlement
 */
function describeSettlement(settlement) {
  return Object.entries({
    "Paid by the locks": settlement.lock_paid_amount,
    "Paid by bonds": settlement.bond_paid_amount,
    "Unpaid claim": settlement.outstanding_amount,
    "Returned to the owner": settlement.returned_amount,
    Refunded: settlement.refunded_amount,
    "Refund owed": settlement.refund_owed_amount,
  })
    .filter(([, amount]) => amount !== "0")
    .map(([label, amount]) => [`${label} ${formatAmount(amount)}`]);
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
  const { reversed, lock_paid_amount, bond_paid_amount } = payment.settlement;
  const isPaid = !reversed && BigInt(lock_paid_amount) + BigInt(bond_paid_amount) === BigInt(payment.amount);
  const unpaidSuffix = reversed ? " as reversed" : ", not paid in full";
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
      isPaid ? "ok" : "degraded",
      `3. Certificate ${payment.outcome.replaceAll("_", " ")}${payment.settlement.reversed ? ", reversed" : ""}`,
      [`Threshold ${payment.threshold} of ${payment.votes.length}`],
      [`Ledger partition ${payment.partition}`],
      ["Payee ", createShortHex(payment.payee)],
      [`As of confirmed batch ${formatNumber(payment.settlement.confirmed_height)}:`],
      ...describeSettlement(payment.settlement),
    ),
    createStep("ok", `4. Sealed in batch ${formatNumber(payment.height)}`, ["Hash ", createShortHex(payment.batch_hash)]),
    createStep(
      isConfirmed ? (isPaid ? "ok" : "degraded") : "unknown",
      isConfirmed ? `5. Confirmed${isPaid ? "" : unpaidSuffix}` : "5. Awaiting confirmation",
      [`The ledger has confirmed batch ${formatNumber(confirmedHeight)}`],
    ),
  ];
}
