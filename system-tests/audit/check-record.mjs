// Checks a record of payments.mjs against the documented promises. It reads nothing but the record.
import { sumBy } from "./cluster.mjs";

const selectEvents = (events, type) => events.filter((event) => event.type === type);

function parseReport(text) {
  return text.trim().split(/\r?\n/).slice(1).map((line) => {
    const [type, , , amount, balance, reference] = line.replaceAll('"', "").split(",");
    return { type, amount: Number(amount), balance: Number(balance), reference };
  });
}

function isSignedTwice(taps, { lockId, offset, amount }) {
  const inputs = taps.filter((tap) => !tap.isReplay).flatMap((tap) => tap.inputs ?? []).filter((input) => input.lockId === lockId);
  const countSpends = (coin) => inputs.filter((input) => input.offset <= coin && coin < input.offset + input.amount).length;
  return Array.from({ length: amount }, (_, index) => offset + index).every((coin) => countSpends(coin) >= 2);
}

/** Returns the violations, each as `rule: detail`. */
export function checkRecord(events) {
  const violations = [];
  const requireEqual = (rule, subject, actual, expected) => {
    if (actual !== expected) violations.push(`${rule}: ${subject}: actual=${actual}, expected=${expected}`);
  };
  const taps = selectEvents(events, "tap");
  const acceptedTaps = taps.filter((tap) => tap.isAccepted);
  const refunds = selectEvents(events, "refund").filter((refund) => refund.status === 200);
  const transfers = selectEvents(events, "wallet_transfer").filter((transfer) => transfer.answer !== "refused");

  for (const { detail } of selectEvents(events, "error")) violations.push(`run_completes: ${detail}`);
  for (const client of ["http", "typescript", "java", "command"]) {
    requireEqual("run_completes", `${client} has accepted taps`, acceptedTaps.some((tap) => tap.client === client), true);
  }
  for (const tap of taps.filter(({ isReplay }) => isReplay)) requireEqual("replay_refused", tap.spendId, tap.isAccepted, false);
  for (const { spendId, status } of selectEvents(events, "resubmission")) requireEqual("reversal_final", spendId, status === 200, false);
  for (const { spendId, status } of selectEvents(events, "repetition")) requireEqual("repetition_accepted", spendId, status, 200);
  for (const refund of refunds) requireEqual("refund_funded", refund.spendId, refund.answer, "refunded");

  for (const { lockId, amount, releasedAmount, answers } of selectEvents(events, "split")) {
    requireEqual("split_is_released", lockId, `${answers} ${releasedAmount}`, `pending:conflict,pending:conflict ${amount}`);
  }

  const inputs = acceptedTaps.flatMap((tap) => tap.inputs ?? []);
  inputs.sort((first, second) => first.lockId.localeCompare(second.lockId) || first.offset - second.offset);
  for (const [index, input] of inputs.entries()) {
    const previous = inputs[index - 1];
    const overlaps = previous?.lockId === input.lockId && previous.offset + previous.amount > input.offset;
    requireEqual("coins_accepted_once", `${input.lockId} at ${input.offset}`, overlaps, false);
  }

  const acceptedBySpendId = new Map(acceptedTaps.map((tap) => [tap.spendId, tap]));
  const ownerBySpendId = new Map(taps.map((tap) => [tap.spendId, tap.owner]));
  // The first snapshot precedes the issue that lets the merchants pay their debts, and the second follows it.
  for (const snapshot of selectEvents(events, "snapshot")) {
    const owedPayments = [];
    for (const { account, settlement, payments, reports, issuedAmount } of snapshot.merchants) {
      const listedBySpendId = new Map(payments.map((payment) => [payment.spend_id, payment]));
      requireEqual("listed_once", account, payments.length, listedBySpendId.size);
      const ownTaps = acceptedTaps.filter((tap) => tap.merchant === account);
      for (const { spendId, amount } of ownTaps) {
        const listed = listedBySpendId.get(spendId);
        const refundedAmount = sumBy(refunds.filter((refund) => refund.spendId === spendId), (refund) => refund.amount);
        const actual = listed && `${listed.status} ${listed.paid_amount} ${listed.refunded_amount} ${listed.owed_amount}`;
        requireEqual("accepted_is_paid", spendId, actual, `confirmed ${amount} ${refundedAmount} 0`);
      }
      for (const listed of payments.filter((payment) => !acceptedBySpendId.has(payment.spend_id))) {
        const actual = `${listed.status} ${listed.refunded_amount + listed.owed_amount}`;
        requireEqual("failed_is_returned", listed.spend_id, actual, `refund_due ${listed.amount}`);
        owedPayments.push(listed);
      }
      requireEqual("debt_reported", account, settlement.refund_debt, sumBy(payments, (payment) => payment.owed_amount));
      if (issuedAmount > 0) requireEqual("debt_paid", account, settlement.refund_debt, 0);
      const sumOwn = (items) => sumBy(items.filter((item) => item.merchant === account), (item) => item.amount);
      const withdrawals = selectEvents(events, "withdrawal").filter(({ outcome }) => outcome === "applied");
      const expectedBalance = sumOwn(ownTaps) - sumOwn(refunds) - sumOwn(withdrawals) + issuedAmount;
      requireEqual("merchant_balance", account, settlement.balance - settlement.refund_debt, expectedBalance);
      requireEqual("merchant_balance", `${account} parts`, settlement.available_balance + settlement.reserved_balance, settlement.balance);

      let balance = 0;
      const reportedAmounts = [];
      for (const rows of reports.map(parseReport)) {
        requireEqual("report_reconciles", `${account} bounds`, `${rows[0].type} ${rows.at(-1).type}`, "closing_balance opening_balance");
        requireEqual("report_reconciles", `${account} opening`, rows.at(-1).balance, balance);
        balance += sumBy(rows.slice(1, -1), (row) => row.amount);
        requireEqual("report_reconciles", `${account} closing`, rows[0].balance, balance);
        reportedAmounts.push(...rows.filter((row) => row.type === "payment").map((row) => `${row.reference} ${row.amount}`));
      }
      requireEqual("report_reconciles", `${account} balance`, balance, settlement.balance);
      const listedAmounts = payments.map((payment) => `${payment.spend_id} ${payment.amount}`);
      requireEqual("report_reconciles", `${account} equals the list`, reportedAmounts.sort().join() === listedAmounts.sort().join(), true);
    }
    for (const { owner, fundedAmount, holdings, balance, isCopied } of snapshot.shoppers) {
      const sumOwn = (items, field) => sumBy(items.filter((item) => item[field] === owner), (item) => item.amount);
      const owedAmount = sumBy(owedPayments.filter((listed) => ownerBySpendId.get(listed.spend_id) === owner), (listed) => listed.owed_amount);
      const expectedAmount =
        fundedAmount - sumOwn(acceptedTaps, "owner") + sumOwn(refunds, "owner") - sumOwn(transfers, "owner") + sumOwn(transfers, "recipient") - owedAmount;
      requireEqual("shopper_holdings", owner, holdings, expectedAmount);
      // Only coins that two copies of a wallet have both signed may wait for the fallback time.
      const waitingRanges = isCopied ? balance.waitingRanges.map(({ range }) => range) : [];
      for (const range of waitingRanges) requireEqual("only_overlap_waits", JSON.stringify(range), isSignedTwice(taps, range), true);
      const waitingAmount = sumBy(waitingRanges, (range) => range.amount);
      requireEqual("no_range_waits", owner, waitingAmount, 0);
      requireEqual("every_coin_shown", owner, balance.unsettled + balance.awaitingReclaim, waitingAmount);
      const shownAmount = balance.spendable + balance.account + waitingAmount;
      requireEqual("shopper_can_use_funds", `${owner} ${JSON.stringify(balance)}`, shownAmount, expectedAmount);
    }
  }
  requireEqual("run_completes", "snapshot count", selectEvents(events, "snapshot").length, 2);
  return violations;
}

const findEvent = (events, type, predicate = () => true) => events.find((event) => event.type === type && predicate(event));
const findMerchant = (events) => findEvent(events, "snapshot").merchants[0];
const findAcceptedTap = (events) => findEvent(events, "tap", (tap) => tap.isAccepted && tap.inputs);

/** For each rule, a change to the record that the rule must detect. */
const CORRUPTIONS = {
  accepted_is_paid: (events) => findAcceptedTap(events).amount++,
  failed_is_returned: (events) => (findAcceptedTap(events).isAccepted = false),
  coins_accepted_once: (events) => events.push(findAcceptedTap(events)),
  replay_refused: (events) => (findEvent(events, "tap", (tap) => tap.isReplay).isAccepted = true),
  reversal_final: (events) => (findEvent(events, "resubmission").status = 200),
  listed_once: (events) => findMerchant(events).payments.push(findMerchant(events).payments[0]),
  debt_reported: (events) => findMerchant(events).settlement.refund_debt++,
  merchant_balance: (events) => findEvent(events, "withdrawal", ({ outcome }) => outcome === "applied").amount++,
  report_reconciles: (events) => {
    const paymentRow = /\n"?payment.*/;
    const { reports } = findEvent(events, "snapshot").merchants.find((merchant) => merchant.reports.some((report) => paymentRow.test(report)));
    const index = reports.findIndex((report) => paymentRow.test(report));
    reports[index] = reports[index].replace(paymentRow, "");
  },
  shopper_holdings: (events) => findEvent(events, "snapshot").shoppers[0].holdings--,
  only_overlap_waits: (events) => {
    const [shopper] = findEvent(events, "snapshot").shoppers;
    shopper.isCopied = true;
    shopper.balance.waitingRanges.push({ range: { lockId: "00", offset: 0, amount: 1 } });
  },
  no_range_waits: (events) => CORRUPTIONS.only_overlap_waits(events),
  split_is_released: (events) => events.push({ type: "split", lockId: "00", amount: 2, releasedAmount: 1, answers: "pending:conflict,pending:conflict" }),
  every_coin_shown: (events) => findEvent(events, "snapshot").shoppers[0].balance.unsettled++,
  shopper_can_use_funds: (events) => findEvent(events, "snapshot").shoppers[0].balance.spendable--,
};

/** Returns the rules that miss their corruption. */
export function findUndetectedCorruptions(events) {
  const relevantEvents = events.filter(({ type }) => type !== "http");
  const originalViolations = new Set(checkRecord(relevantEvents));
  return Object.keys(CORRUPTIONS).filter((rule) => {
    const corruptedEvents = structuredClone(relevantEvents);
    CORRUPTIONS[rule](corruptedEvents);
    return !checkRecord(corruptedEvents).some((violation) => violation.startsWith(rule) && !originalViolations.has(violation));
  });
}

export function printVerdict(events) {
  const counts = {};
  for (const event of events) {
    const details = {
      tap: [event.client, event.isReplay ? "replay" : event.isAccepted ? "accepted" : "failed"],
      fault: [event.role, event.action],
      refund: [event.answer],
      withdrawal: [event.outcome],
      resubmission: [event.answer],
      wallet_transfer: [event.answer],
    };
    const name = [event.type, ...(details[event.type] ?? [])].join(" ");
    counts[name] = (counts[name] ?? 0) + 1;
  }
  for (const name of Object.keys(counts).sort()) console.log(String(counts[name]).padStart(7), name);
  const violations = checkRecord(events);
  for (const violation of violations.slice(0, 30)) console.log(`VIOLATION ${violation}`);
  const snapshot = findEvent(events, "snapshot");
  const undetectedRules = snapshot ? findUndetectedCorruptions(events) : Object.keys(CORRUPTIONS);
  if (snapshot) console.log(`Debt of the merchants before the issue: ${sumBy(snapshot.merchants, ({ settlement }) => settlement.refund_debt)}`);
  const corruptionCount = Object.keys(CORRUPTIONS).length;
  console.log(`Corrupted records detected: ${corruptionCount - undetectedRules.length} of ${corruptionCount} ${undetectedRules}`);
  const hasPassed = violations.length === 0 && undetectedRules.length === 0;
  console.log(`${hasPassed ? "PASS" : "FAIL"}: ${violations.length} violations`);
  return hasPassed;
}
