import {
  createBadge,
  createChips,
  createElement,
  createSpendButton,
  formatNumber,
  getElement,
  setContent,
} from "./dom.js";

const REFRESH_INTERVAL_MILLIS = 1000;

/** @type {Record<string, string>} */
const ERROR_TITLES = { not_found: "Not found", invalid_argument: "Invalid ID" };

/** Shows one payment and reads it again every second. It never keeps a state that it could not read again. */
export class PaymentPanel {
  #fetchJson;
  /** Identifies the newest lookup, so that a late answer to an earlier one is dropped. */
  #lookupCount = 0;

  /** @param {(path: string, onStale: () => void) => Promise<ApiAnswer>} fetchJson */
  constructor(fetchJson) {
    this.#fetchJson = fetchJson;
    const input = /** @type {HTMLInputElement} */ (getElement("payment-id"));
    getElement("search").addEventListener("submit", (event) => {
      event.preventDefault();
      this.#selectPayment(input.value.trim());
    });
    document.addEventListener("click", ({ target }) => {
      const id = target instanceof HTMLElement ? target.dataset["id"] : undefined;
      if (id === undefined) return;
      input.value = id;
      this.#selectPayment(id);
      getElement("path").scrollIntoView({ block: "nearest" });
    });
  }

  /** @param {Snapshot["payments"]} payments */
  renderRecentPayments(payments) {
    // A button must not change its payment while the user is about to press it.
    if (document.querySelector("#payments :focus-visible") !== null) return;
    setContent(
      "payments",
      createElement("small", "", payments.length > 0 ? "From recent batches:" : "No payment is in a recent batch."),
      ...payments.map(({ spend_id, amount }) =>
        createSpendButton(spend_id, `${spend_id.slice(0, 8)} · ${formatAmount(amount)}`),
      ),
    );
  }

  /** @param {string} id */
  async #selectPayment(id) {
    const lookupIndex = ++this.#lookupCount;
    /** @param {Node[]} children */
    const render = (...children) => lookupIndex === this.#lookupCount && setContent("path", ...children);
    render(createOutcome("unknown", "Searching", id));
    while (lookupIndex === this.#lookupCount) {
      const answer = await this.#fetchJson(`api/payments/${encodeURIComponent(id)}`, () =>
        render(createOutcome("unknown", "Unknown", `${id}: the ledger or the console does not answer`)),
      );
      if ("error" in answer) {
        render(createOutcome("unknown", ERROR_TITLES[answer.error.code] ?? "Unknown", `${id}: ${answer.error.message}`));
      } else {
        render(...describePayment(/** @type {PaymentPath} */ (answer.body)));
      }
      await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MILLIS));
    }
  }
}

/**
 * @param {Health} health
 * @param {string} title
 * @param {string} detail
 */
function createOutcome(health, title, detail) {
  return createElement("p", "", createBadge(health, title), " ", createElement("span", "muted", detail));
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
 * @returns {[Health, string]}
 */
function getOutcome({ amount, height, settlement }) {
  const repaidAmount = BigInt(settlement.refunded_amount) + BigInt(settlement.refund_owed_amount);
  if (settlement.reversed) return ["failed", "Reversed"];
  if (BigInt(settlement.lock_paid_amount) + BigInt(settlement.bond_paid_amount) < BigInt(amount)) {
    return ["degraded", "Not paid in full"];
  }
  if (repaidAmount > 0n) return ["degraded", repaidAmount < BigInt(amount) ? "Partly refunded" : "Refunded"];
  return (height ?? Infinity) <= settlement.confirmed_height ? ["ok", "Confirmed"] : ["unknown", "Awaiting confirmation"];
}

/** @param {PaymentPath} payment */
function describePayment(payment) {
  const [health, title] = getOutcome(payment);
  const { outcome, height, settlement, other_spend_ids } = payment;
  const voters = payment.votes.filter((vote) => vote.voted).map((vote) => vote.operator);
  const steps = [
    createStep(
      health,
      `Signed for ${formatAmount(payment.amount)} at terminal ${payment.terminal_id}`,
      ["Owner ", createElement("code", "", payment.owner)],
      ["Payee ", createElement("code", "", payment.payee)],
      ...payment.inputs.map(({ start, end, lock_id }) => [
        `Coins [${start}, ${end}) of lock `,
        createElement("code", "", lock_id),
      ]),
    ),
    createStep(
      health,
      outcome ? `Certificate ${outcome.replaceAll("_", " ")} in batch ${formatNumber(height)}` : "No certificate",
      [`Committee ${payment.committee_id}, ${payment.threshold}-of-${payment.votes.length}`],
      voters.length > 0 ? [`Votes of ${voters.join(", ")}`] : [],
    ),
    createStep(health, "Amounts", ...describeSettlement(settlement), [
      `The ledger has confirmed batch ${formatNumber(settlement.confirmed_height)}`,
    ]),
  ];
  const others = other_spend_ids.map((spendId) => createSpendButton(spendId));
  return [
    createOutcome(health, title, `Spend ${payment.spend_id}`),
    createChips(...(others.length > 0 ? ["Other spends with this payment ID:", ...others] : [])),
    createElement("ol", "steps", ...steps),
  ];
}
