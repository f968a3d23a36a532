import {
  createBadge,
  createChips,
  createElement,
  createSpendButton,
  createTable,
  formatNumber,
  setContent,
} from "./dom.js";
import { LATENCY_LIMIT_MILLIS } from "./plots.js";

const LATENCY_WINDOW_MILLIS = 10_000;

/**
 * By operator and operation ID: when the page first saw the operation, or 0 if it was in the operator's first status.
 * @type {Map<string, Map<string, number>>}
 */
const firstSeenMillis = new Map();

/** @param {Snapshot} snapshot */
export function renderHealth(snapshot) {
  renderSummary(snapshot);
  renderOperators(snapshot);
  renderCommittees(snapshot.committees);
  renderServices(snapshot.nodes);
  renderOperations(snapshot.operators);
  renderEvidence(snapshot.evidence);
}

/**
 * @param {string} label
 * @param {string} value
 * @param {string} detail
 * @param {Health | ""} health
 */
function createTile(label, value, detail, health = "") {
  return createElement(
    "div",
    `tile ${health}`,
    createElement("small", "", label),
    createElement("strong", "", value),
    createElement("small", "", detail),
  );
}

/** @param {Snapshot} snapshot */
function renderSummary({ verdict, samples, nodes, ledger, evidence_count, double_spend_count }) {
  const sample = samples.at(-1);
  const rates = sample?.gateways;
  const readyCount = nodes.filter((node) => node.health === "ok").length;
  const recentP99Millis = samples
    .filter(({ time_millis }) => time_millis > (sample?.time_millis ?? 0) - LATENCY_WINDOW_MILLIS)
    .flatMap(({ gateways }) => gateways?.p99_millis ?? []);
  const p99Millis = recentP99Millis.length === 0 ? null : Math.max(...recentP99Millis);
  setContent(
    "summary",
    createTile(
      "Accepted per second",
      formatNumber(rates?.accepted_per_second),
      `${formatNumber(ledger?.certificate_count)} on the ledger`,
    ),
    createTile(
      "Latency p99",
      `${formatNumber(p99Millis)} ms`,
      `worst of 10 s; p50 ${formatNumber(rates?.p50_millis)} ms, limit ${LATENCY_LIMIT_MILLIS} ms`,
      (p99Millis ?? 0) > LATENCY_LIMIT_MILLIS ? "failed" : "",
    ),
    createTile(
      "Settlement lag",
      `${formatNumber(sample?.settlement_lag_seconds, 1)} s`,
      ledger ? `batch ${formatNumber(ledger.confirmed_height)} confirmed` : "waiting for the ledger",
      ledger || verdict === "unknown" || verdict === "ok" ? "" : "degraded",
    ),
    createTile(
      "Nodes ready",
      `${readyCount} of ${nodes.length}`,
      `${formatNumber(ledger?.live_lock_count)} live locks`,
      nodes.some((node) => node.health === "failed") ? verdict : "",
    ),
    createTile("Double spends refused", formatNumber(double_spend_count), "seen by this console"),
    createTile("Evidence", formatNumber(evidence_count), "proofs of equivocation", evidence_count > 0 ? "failed" : ""),
  );
}

/** @param {{ name: string, health: Health, state: string }} subject */
function describeState({ name, health, state }) {
  return health === "ok" ? name : `${name}: ${state}`;
}

/** @param {{ name: string, health: Health, state: string }} subject */
function createStateBadge(subject) {
  return createBadge(subject.health, describeState(subject));
}

/** @param {Snapshot} snapshot */
function renderOperators({ operators, nodes }) {
  const entries = operators.map((operator) => {
    const rows = operator.shards.map((shard) => [
      createElement("code", "", shard.start),
      createBadge(shard.health, shard.state),
      shard.members.join(", "),
      ...[shard.epoch, shard.locks, shard.votes_per_second].map((value) => formatNumber(value)),
    ]);
    const headings = ["Shard from key", "State", "Members, primary first", "Epoch", "Locks", "Votes/s"];
    return createElement(
      "details",
      "",
      createElement("summary", operator.health, describeState(operator)),
      createChips(...nodes.filter((node) => node.organization === operator.name).map(createStateBadge)),
      createTable(headings, rows, "The operator's controller has not reported its shards."),
    );
  });
  setContent("operators", ...entries);
}

const COMMITTEE_STATE_SUFFIXES = {
  active: "",
  retired: ", retired",
  below_floor: ", below the floor: no new locks",
  underbonded: ", underbonded: no new locks",
};

/** @param {CommitteeView[]} committees */
function renderCommittees(committees) {
  const groups = committees.map(({ id, threshold, members, state, health, signing_count }) =>
    createElement(
      "div",
      "group",
      createChips(
        `Committee ${id}, ${threshold}-of-${members.length}${COMMITTEE_STATE_SUFFIXES[state]}`,
        createBadge(health, `${signing_count} of ${members.length} signing`),
      ),
      createChips(...members.filter((member) => member.health !== "ok").map(createStateBadge)),
      createElement("details", "muted", createElement("summary", "", "Members"), members.map(({ name }) => name).join(", ")),
    ),
  );
  setContent("committees", ...groups);
}

/** @param {NodeView[]} nodes */
function renderServices(nodes) {
  const groups = ["gateway", "ledger", "watchtower"].map((role) =>
    createElement(
      "div",
      "group chips",
      ...nodes.filter((node) => node.role === role).map(createStateBadge),
    ),
  );
  setContent("services", ...groups);
}

/** @param {OperatorView[]} operators */
function renderOperations(operators) {
  const entries = operators.flatMap(({ name, operations, shards }) => {
    // An operator without a status has no shards.
    if (shards.length === 0 && operations.length === 0) return [];
    const nowMillis = firstSeenMillis.has(name) ? Date.now() : 0;
    const previous = firstSeenMillis.get(name);
    const current = new Map(operations.map(({ id }) => [id, previous?.get(id) ?? nowMillis]));
    firstSeenMillis.set(name, current);
    return operations.toReversed().map((entry) => ({ ...entry, name, seenMillis: current.get(entry.id) ?? 0 }));
  });
  const rows = entries
    .sort((a, b) => Number(b.state === "running") - Number(a.state === "running") || b.seenMillis - a.seenMillis)
    .map((entry) => [
      entry.seenMillis === 0 ? "earlier" : new Date(entry.seenMillis).toLocaleTimeString("en-GB"),
      entry.name,
      entry.kind,
      createElement("code", "", entry.range),
      createBadge(entry.health, entry.state),
      entry.state === "activated"
        ? `paused ${formatNumber(entry.pause_millis)} ms`
        : `${entry.detail}, ${formatNumber(entry.copied_locks)} locks copied`,
    ]);
  const headings = ["Seen", "Operator", "Kind", "Keys", "State", "Detail"];
  setContent("operations", createTable(headings, rows, "The console has seen no shard move."));
}

/** @param {EvidenceView[]} evidence */
function renderEvidence(evidence) {
  const rows = evidence.map((entry) => [
    createBadge("failed", entry.operator),
    createElement("code", "", entry.owner),
    createChips(...entry.spend_ids.map((spendId) => createSpendButton(spendId))),
  ]);
  const emptyText = "None. A double spend that honest operators refuse leaves no evidence.";
  setContent("evidence", createTable(["Operator", "Owner", "Spends"], rows, emptyText));
}
