import {
  createBadge,
  createChips,
  createElement,
  createShortHex,
  createTable,
  formatNumber,
  setContent,
} from "./dom.js";
import { LATENCY_LIMIT_MILLIS } from "./plots.js";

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
function renderSummary({ samples, nodes, ledger, evidence_count }) {
  const sample = samples.at(-1);
  const rates = sample?.gateways;
  const readyCount = nodes.filter((node) => node.health === "ok").length;
  setContent(
    "summary",
    createTile(
      "Accepted per second",
      formatNumber(rates?.accepted_per_second),
      `${formatNumber(ledger?.certificate_count)} on the ledger`,
    ),
    createTile(
      "Latency p99",
      `${formatNumber(rates?.p99_millis)} ms`,
      `p50 ${formatNumber(rates?.p50_millis)} ms, limit ${LATENCY_LIMIT_MILLIS} ms`,
      (rates?.p99_millis ?? 0) > LATENCY_LIMIT_MILLIS ? "failed" : "",
    ),
    createTile(
      "Settlement lag",
      `${formatNumber(sample?.settlement_lag_seconds, 1)} s`,
      ledger ? `batch ${formatNumber(ledger.confirmed_height)} confirmed` : "the ledger does not answer",
      ledger ? "" : "failed",
    ),
    createTile(
      "Nodes ready",
      `${readyCount} of ${nodes.length}`,
      `${formatNumber(ledger?.live_lock_count)} live locks`,
      readyCount < nodes.length ? "degraded" : "",
    ),
    createTile("Double spends refused", formatNumber(rates?.conflict_count), "since the gateways started"),
    createTile("Evidence", formatNumber(evidence_count), "proofs of equivocation", evidence_count > 0 ? "failed" : ""),
  );
}

/**
 * @param {NodeView} node
 * @param {string} label
 */
function createNodeBadge(node, label) {
  return createBadge(node.health, label, `${node.name}: ${node.health === "ok" ? "ready" : "not ready"}`);
}

/**
 * @param {ShardView} shard
 * @returns {HTMLElement}
 */
function createShardBadge(shard) {
  const details = [
    `shard from key ${shard.start}: ${shard.state}, epoch ${shard.epoch}`,
    `members, primary first: ${shard.members.join(", ")}`,
    `${formatNumber(shard.locks)} locks`,
  ];
  return createBadge(shard.health, shard.start, details.join("\n"));
}

/** @param {Snapshot} snapshot */
function renderOperators({ operators, nodes }) {
  const rows = operators.map((operator) => {
    const sumShards = (/** @type {"locks" | "votes_per_second"} */ field) =>
      operator.shards.length === 0 ? null : operator.shards.reduce((sum, shard) => sum + shard[field], 0);
    return [
      createElement("strong", "", operator.name),
      createBadge(operator.health, operator.state),
      createChips(
        ...nodes
          .filter((node) => node.organization === operator.name)
          .map((node) => createNodeBadge(node, node.name.replace(`${operator.name}-`, ""))),
      ),
      operator.error
        ? createElement("small", "", operator.error)
        : createChips(...operator.shards.map(createShardBadge)),
      formatNumber(sumShards("locks")),
      formatNumber(sumShards("votes_per_second")),
    ];
  });
  const headings = ["Operator", "State", "Nodes", "Shards, by first key", "Locks", "Votes/s"];
  setContent("operators", createTable(headings, rows, "The cluster directory has no operator."));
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
      createChips(...members.map((member) => createBadge(member.health, member.name, member.state))),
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
      ...nodes.filter((node) => node.role === role).map((node) => createNodeBadge(node, node.name)),
    ),
  );
  setContent("services", ...groups);
}

/** @param {OperatorView[]} operators */
function renderOperations(operators) {
  const entries = operators.flatMap(({ name, operations, shards }) => {
    // An operator without a status has no shards.
    if (shards.length === 0) return [];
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
  setContent("operations", createTable(headings, rows, "No shard has moved."));
}

/** @param {EvidenceView[]} evidence */
function renderEvidence(evidence) {
  const rows = evidence.map((entry) => [
    createBadge("failed", entry.operator),
    ...[entry.owner, entry.first_spend_id, entry.second_spend_id].map(createShortHex),
  ]);
  const emptyText = "None. A double spend that honest operators refuse leaves no evidence.";
  setContent("evidence", createTable(["Operator", "Owner", "First spend", "Second spend"], rows, emptyText));
}
