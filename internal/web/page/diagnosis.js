// @ts-check
import { createCode, createElement, createParagraph, createTable, formatCount } from "./dom.js";

/**
 * @typedef {{name: string, total: number}} Step
 * @typedef {{verdict: string, description: string, count: number, example: number}} Cause
 * @typedef {{causes: Cause[], power_on_racks: Step[], power_on_nodes: Step[], unprovable: number}} Triage
 * @typedef {{best_copy: {decree: number}, first_decree: number, last_decree: number, last_decree_source: string, committed_through: number,
 *   from_time: string, to_time: string, keys: string[], key_ranges: {start: string, end: string}[]}} Loss
 * @typedef {{node: string, ballot: number, committed: number, prepared: number, witness: boolean, tail_verified: boolean}} Survivor
 * @typedef {{time: string, ballot: number, kind: string, reason: string, dropped: string[], write_set: string[], operator?: string, loss?: Loss}} Change
 * @typedef {{id: number, state: string, verdict: string, reason: string, waiting_for: string[], survivors: Survivor[], loss: Loss | null}} Diagnosis
 * @typedef {{partitions: Diagnosis[], events: Change[]}} PartitionDetail
 */

const maxListedSteps = 6;
const maxListedKeys = 50;

/** @param {Triage} triage @returns {Node[]} */
export function renderTriage(triage) {
  const time = createElement("p", { className: "muted" }, `As of ${formatTime(new Date().toISOString())} UTC.`);
  if (triage.causes.length === 0) return [createParagraph("No partition is dead or damaged."), time];
  const rows = triage.causes.map((cause) => [
    formatCount(cause.count), cause.verdict, cause.description, createElement("a", { href: `#${cause.example}` }, String(cause.example)),
  ]);
  const content = [createTable(["Count", "Verdict", "Cause", "Example"], rows)];
  if (triage.power_on_nodes.length > 0) {
    content.push(
      createElement("h3", {}, "Power on in this order (partitions proven so far)"),
      createParagraph(`Racks: ${formatPlan(triage.power_on_racks)}`),
      createParagraph(`Or nodes: ${formatPlan(triage.power_on_nodes)}`),
    );
  }
  if (triage.unprovable > 0) content.push(createParagraph(`${formatCount(triage.unprovable)} may need an approval.`));
  return [...content, time];
}

/** @param {Step[]} steps @returns {string} */
function formatPlan(steps) {
  const listed = steps.slice(0, maxListedSteps).map((step) => `${step.name} (${formatCount(step.total)})`).join(", ");
  return steps.length > maxListedSteps ? `${listed}, and ${steps.length - maxListedSteps} more` : listed;
}

/** @param {PartitionDetail} detail @returns {Node[]} */
export function renderPartition({ partitions: [partition], events }) {
  const changes = events.toReversed().map((event) => [
    formatTime(event.time), String(event.ballot), [event.kind, ...event.dropped].join(" "), event.write_set.join(" "),
    event.operator ? `approved by ${event.operator}: ${event.reason}` : event.reason,
  ]);
  const survivors = partition.survivors.map((survivor) => [
    survivor.node, ...[survivor.ballot, survivor.committed, survivor.prepared].map(String),
    ...[survivor.witness, survivor.tail_verified].map((value) => (value ? "yes" : "no")),
  ]);
  const content = [
    createParagraph(createElement("b", {}, `Partition ${partition.id} is ${partition.state}, ${partition.verdict}: `), partition.reason),
    createElement("h3", {}, "Timeline, newest first"),
    createElement("div", { id: "timeline" }, createTable(["UTC", "Ballot", "Change", "Write set", "Reason"], changes)),
    createElement("h3", {}, "Survivors"),
    createTable(["Node", "Ballot", "Committed", "Prepared", "Witness", "Tail verified"], survivors),
  ];
  if (partition.loss) {
    const advice = partition.waiting_for.length > 0 ? `To avoid this loss, power on ${partition.waiting_for.join(", ")}. ` : "";
    content.push(renderLoss("Loss report", partition.loss), createParagraph(advice, "For the approval command, run ", createCode(`salvor diagnose --partition ${partition.id}`)));
  }
  for (const event of events) if (event.loss) content.push(renderLoss(`Loss approved by ${event.operator}`, event.loss));
  return content;
}

/** @param {string} title @param {Loss} loss @returns {HTMLElement} */
function renderLoss(title, loss) {
  const report = createElement("div", { className: "loss" }, createElement("h3", {}, title));
  if (loss.last_decree_source !== "block") {
    report.append(
      createParagraph(loss.best_copy.decree > 0 ? `Kept: everything through decree ${loss.best_copy.decree}.` : "Kept: NOTHING. An approval restarts the partition empty."),
      createParagraph(`At risk: decrees ${loss.first_decree} to ${loss.last_decree}, written between ${formatTime(loss.from_time)} and ${formatTime(loss.to_time)} UTC.`),
    );
    if (loss.committed_through >= loss.first_decree) report.append(createParagraph(`Known committed: decrees ${loss.first_decree} to ${loss.committed_through}.`));
  }
  const keys = [
    ...loss.key_ranges.map((range) => `"${range.start}" to ${range.end ? `"${range.end}"` : "the last key"}`),
    ...loss.keys.map((key) => `"${key}"`),
  ];
  if (keys.length > 0) {
    report.append(createParagraph(`Affected keys and key ranges (${Math.min(keys.length, maxListedKeys)} of ${keys.length} known):`), createCode(keys.slice(0, maxListedKeys).join("\n")));
  }
  return report;
}

/** @param {string} time RFC 3339, in UTC. @returns {string} */
function formatTime(time) {
  return Date.parse(time) > 0 ? time.slice(0, 19).replace("T", " ") : "an unknown time";
}
