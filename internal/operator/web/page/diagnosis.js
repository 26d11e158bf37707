// @ts-check
// The server supplies the text of every explanation, so the page says what the command line says.
import { createCode, createElement, createParagraph, createTable, formatCount } from "./dom.js";

/**
 * @typedef {{name: string, total: number}} Step
 * @typedef {{verdict: string, description: string, count: number, example: number}} Cause
 * @typedef {{causes: Cause[], power_on_racks: Step[], power_on_nodes: Step[], unprovable: number, unresponsive: string[] | null,
 *   provisional: boolean, plan_explanation: string, unverified: {reports: number}}} Triage
 * @typedef {{label: string, text: string}} Fact
 * @typedef {{title: string, facts: Fact[], keys: string[] | null, key_ranges: {start: string, end: string}[] | null}} LossReport
 * @typedef {{node: string, ballot: number, committed: number, prepared: number, witness: boolean, tail_verified: boolean}} Survivor
 * @typedef {{id: number, state: string, verdict: string, waiting_for: string[], survivors: Survivor[], loss: object | null}} Diagnosis
 * @typedef {{partition: Diagnosis, provisional: boolean, facts: Fact[], timeline: (Fact & {ballot: number})[] | null,
 *   remedy: string, losses: LossReport[] | null}} PartitionDetail
 */

const maxListedSteps = 6;
const provisionalText = "PROVISIONAL: without a metadata quorum, a later record may exist, and nothing can be recovered or approved.";
const provisionalServiceText = "PROVISIONAL: every partition still serves, until the isolation timeout.";

/** @param {Triage} triage @returns {Node[]} */
export function renderTriage(triage) {
  const time = createElement("p", { className: "muted" }, `As of ${new Date().toISOString().slice(11, 19)} UTC.`);
  const warning = triage.unresponsive?.length ? `Incomplete: ${triage.unresponsive.join(", ")} sent no complete evidence in time.` : "";
  if (triage.causes.length === 0) {
    return [createParagraph(warning || (triage.provisional ? provisionalServiceText : "No partition is dead or damaged.")), time];
  }
  const rows = triage.causes.map((cause) => [
    formatCount(cause.count), cause.verdict, cause.description, createElement("a", { href: `#${cause.example}` }, String(cause.example)),
  ]);
  const content = [createTable(["Count", "Verdict", "Cause", "Example"], rows)];
  if (triage.unverified.reports > 0) {
    content.push(createParagraph(`Loss reports with UNVERIFIED tables: ${formatCount(triage.unverified.reports)}. Keep the other disks.`));
  }
  if (triage.power_on_nodes.length > 0) {
    content.push(
      createElement("h3", {}, triage.plan_explanation),
      createElement("p", { className: "muted" }, "In parentheses: the partitions proven so far."),
      renderPlan("Racks", triage.power_on_racks),
      renderPlan("Or nodes", triage.power_on_nodes),
    );
  }
  if (triage.unprovable > 0) content.push(createParagraph(`${formatCount(triage.unprovable)} may need an approval.`));
  if (triage.provisional) content.unshift(createElement("p", { className: "provisional" }, provisionalText));
  if (warning) content.push(createParagraph(warning));
  return [...content, time];
}

/** @param {string} label @param {Step[]} steps @returns {HTMLElement} */
function renderPlan(label, steps) {
  const texts = steps.map((step) => `${step.name} (${formatCount(step.total)})`);
  const listed = `${label}: ${texts.splice(0, maxListedSteps).join(", ")}`;
  if (texts.length === 0) return createParagraph(listed);
  return createElement("details", {}, createElement("summary", {}, `${listed}, and ${texts.length} more`), texts.join(", "));
}

/** @param {PartitionDetail} detail @returns {Node[]} */
export function renderPartition({ partition, provisional, facts, timeline, remedy, losses }) {
  const changes = (timeline ?? []).toReversed().map((row) => [row.label, String(row.ballot), row.text]);
  const survivors = partition.survivors.map((survivor) => [
    survivor.node, ...[survivor.ballot, survivor.committed, survivor.prepared].map(String),
    ...[survivor.witness, survivor.tail_verified].map((value) => (value ? "yes" : "no")),
  ]);
  const content = [
    createParagraph(createElement("b", {}, `Partition ${partition.id} is ${partition.state}. Verdict: ${partition.verdict}.`)),
    ...facts.map(renderFact),
    createElement("h3", {}, "Timeline of the write set, newest first; > marks where a survivor's log ends"),
    createElement("div", { id: "timeline" }, createTable(["Time", "Ballot", "Change"], changes)),
    createElement("h3", {}, "Survivors (a witness is a member of the last write set)"),
    createTable(["Node", "Ballot", "Committed", "Prepared", "Witness", "Tail verified"], survivors),
    ...(losses ?? []).flatMap(renderLoss),
  ];
  if (partition.loss) {
    const advice = remedy ? `To avoid this loss, ${remedy}. ` : "";
    const approval = provisional ? [] : ["For the approval command, run ", createCode(`salvor diagnose --partition ${partition.id}`)];
    content.push(createParagraph(advice, ...approval));
  }
  if (provisional) content.unshift(createElement("p", { className: "provisional" }, provisionalText));
  return content;
}

/** @param {Fact} fact @returns {HTMLElement} */
function renderFact({ label, text }) {
  return createElement("p", { className: "fact" }, createElement("span", { className: "muted" }, `${label}: `), text);
}

/** @param {LossReport} loss @returns {HTMLElement[]} */
function renderLoss(loss) {
  const report = createElement("div", { className: "loss" }, createElement("h3", {}, loss.title), ...loss.facts.map(renderFact));
  const keys = [
    ...(loss.key_ranges ?? []).map((range) => `"${range.start}" to ${range.end ? `"${range.end}"` : "the last key"}`),
    ...(loss.keys ?? []).map((key) => `"${key}"`),
  ];
  if (keys.length === 0) return [report];
  const summary = createElement("summary", {}, `Affected keys and key ranges (${formatCount(keys.length)} known), such as `, createCode(keys[0]));
  return [report, createElement("details", { className: "loss" }, summary, createCode(keys.join("\n")))];
}
