import { createBadge, createElement, createTable, setContent } from "./dom.js";

const MAX_REASONS = 6;
const MAX_SUBJECTS = 5;

/** @type {Record<Health, [title: string, summary: string]>} */
const VERDICTS = {
  ok: ["Healthy", "Every node is ready, every committee has its quorum, and the ledger seals batches."],
  degraded: ["Degraded", "Something needs attention:"],
  failed: ["Failing", "Payments fail:"],
  unknown: ["Checking", "The console has just started and is asking every node."],
};

/** @param {Snapshot} snapshot */
export function renderVerdict({ verdict, problems, incidents }) {
  const groups = groupItems(problems, (problem) => problem.message);
  const reasons = groups.slice(0, MAX_REASONS).map((group) => describeProblems(group, MAX_SUBJECTS));
  if (groups.length > MAX_REASONS) reasons.push(`${groups.length - MAX_REASONS} more under Incidents`);
  setVerdict(verdict, ...VERDICTS[verdict], reasons);
  renderIncidents(incidents);
}

/** @param {string} reason */
export function renderMissingVerdict(reason) {
  setVerdict("unknown", "Unknown", `No current data: ${reason}.`, []);
}

/**
 * @param {Health} health
 * @param {string} title
 * @param {string} summary
 * @param {string[]} reasons
 */
function setVerdict(health, title, summary, reasons) {
  const list = createElement("ul", "", ...reasons.map((reason) => createElement("li", "", reason)));
  const heading = createElement("h2", "", title);
  setContent("verdict", createElement("div", health, heading, createElement("p", "", summary), list));
  document.title = `${title} · signonce console`;
}

/** @param {Incident[]} incidents */
function renderIncidents(incidents) {
  const ongoingFirst = incidents.toSorted((a, b) => Number(!b.end_millis) - Number(!a.end_millis));
  const groups = groupItems(ongoingFirst, (entry) => [entry.start_millis, entry.end_millis, entry.problem.message].join());
  const rows = groups.map((group) => {
    const [{ problem, start_millis, end_millis }] = group;
    return [
      new Date(start_millis).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "medium" }),
      end_millis ? formatDuration(end_millis - start_millis) : createElement("strong", "", "ongoing"),
      createBadge(problem.health, problem.health === "failed" ? "failing" : problem.health),
      describeProblems(group.map((entry) => entry.problem), Infinity),
    ];
  });
  setContent("incidents", createTable(["Start", "Duration", "Effect", "Cause"], rows, "None."));
}

/**
 * @template T
 * @param {T[]} items
 * @param {(item: T) => string} getKey
 */
function groupItems(items, getKey) {
  /** @type {Map<string, [T, ...T[]]>} */
  const groups = new Map();
  for (const item of items) {
    const group = groups.get(getKey(item));
    if (group === undefined) groups.set(getKey(item), [item]);
    else group.push(item);
  }
  return [...groups.values()];
}

/**
 * @param {Problem[]} problems with equal messages
 * @param {number} maxSubjects
 */
function describeProblems(problems, maxSubjects) {
  const subjects = problems.slice(0, maxSubjects).map((problem) => problem.subject);
  const suffix = problems.length > maxSubjects ? ` and ${problems.length - maxSubjects} more` : "";
  return `${subjects.join(", ")}${suffix}: ${problems[0]?.message}`;
}

/** @param {number} millis */
function formatDuration(millis) {
  const seconds = Math.max(1, Math.round(millis / 1000));
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}
