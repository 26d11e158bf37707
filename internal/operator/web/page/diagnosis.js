// @ts-check
// The server supplies the text of every explanation, so the page says what the command line says.
import { createCode, createElement, createParagraph, createTable, formatCount } from "./dom.js";

/**
 * @typedef {{name: string, total: number, only_copies: number, saves_writes: number}} Step
 * @typedef {{impact: string, reports: number, likely_lost: number, reports_without_estimate?: number, lost_blocks: number}} ImpactTotal
 * @typedef {{id: number, impact: string, likely_lost: number | null, advice: string}} RankedReport
 * @typedef {{cause: string, verdict: string, description: string, count: number, example: number}} Cause
 * @typedef {{causes: Cause[], power_on_racks: Step[], power_on_nodes: Step[], unprovable: number, unresponsive: string[] | null,
 *   provisional: boolean, plan_explanation: string, unverified: {reports: number}, advice: string, keep_disks: string[], archive_error?: string,
 *   impacts: ImpactTotal[] | null, reports: RankedReport[] | null}} Triage
 * @typedef {{start: string, end: string}} KeyRange
 * @typedef {{label: string, text: string}} Fact
 * @typedef {{title: string, facts: Fact[], keys: string[] | null, keys_complete: boolean, key_ranges: KeyRange[] | null}} LossReport
 * @typedef {{node: string, ballot: number, committed: number, prepared: number, witness: boolean, tail_verified: boolean,
 *   damaged_entries: number}} Survivor
 * @typedef {{id: number, state: string, verdict: string, waiting_for: string[], survivors: Survivor[], loss: object | null,
 *   pending_blocks?: KeyRange[], suspended?: boolean}} Diagnosis
 * @typedef {{partition: Diagnosis, provisional: boolean, facts: Fact[], timeline: (Fact & {ballot: number})[] | null,
 *   remedy: string, warnings: string[] | null, losses: LossReport[] | null}} PartitionDetail
 */

const maxListedSteps = 6;
const provisionalText = "PROVISIONAL: without a metadata quorum, a later record may exist, and nothing can be recovered or approved.";
const provisionalServiceText = "PROVISIONAL: the running processes show no dead partition. Without a metadata quorum, all stop at the isolation timeout.";

/** @param {Triage} triage @returns {Node[]} */
export function renderTriage(triage) {
  const time = createElement("p", { className: "muted" }, `As of ${new Date().toISOString().slice(11, 19)} UTC.`);
  const warning = triage.unresponsive?.length ? `Incomplete: ${triage.unresponsive.join(", ")} sent no complete evidence in time.` : "";
  if (triage.causes.length === 0) {
    return [createParagraph(warning || (triage.provisional ? provisionalServiceText : "No partition is dead or damaged.")), time];
  }
  const rows = triage.causes.map((cause) => [
    formatCount(cause.count), cause.verdict, cause.description, createElement("a", { id: `example-${cause.cause}`, href: `#${cause.example}` }, String(cause.example)),
  ]);
  const content = [createTable(["Count", "Verdict", "Cause", "Example"], rows)];
  if (triage.archive_error) content.push(createParagraph(`Partitions that need the archive wait until you repair the access to it. ${triage.archive_error}`));
  if (triage.copy_obstacle) content.push(createParagraph(`Partitions that must copy data may wait until this ends: ${triage.copy_obstacle}`));
  if (triage.unverified.reports > 0) {
    content.push(createParagraph(`Loss reports with UNVERIFIED tables: ${formatCount(triage.unverified.reports)}. Keep the other disks.`));
  }
  if (triage.power_on_nodes.length > 0) {
    content.unshift(
      createElement("h3", {}, triage.plan_explanation),
      createElement("p", { className: "muted" }, "In parentheses: the partitions proven so far, and what the step saves."),
      renderList("Racks", triage.power_on_racks.map(formatStep)),
      renderList("Or nodes", triage.power_on_nodes.map(formatStep)),
    );
  }
  if (triage.advice) content.push(createParagraph(triage.advice));
  if (triage.keep_disks.length > 0) content.push(renderList("Keep the disks of", triage.keep_disks));
  if (triage.unprovable > 0) content.push(createParagraph(`${formatCount(triage.unprovable)} may need an approval.`));
  if (triage.provisional) content.unshift(createElement("p", { className: "provisional" }, provisionalText));
  if (warning) content.push(createParagraph(warning));
  return [...content, ...renderRanking(triage.impacts ?? [], triage.reports ?? []), time];
}

/** @param {Step} step @returns {string} */
function formatStep(step) {
  const facts = [formatCount(step.total)];
  if (step.only_copies > 0) facts.push(`${formatCount(step.only_copies)} only ${step.only_copies === 1 ? "copy" : "copies"}`);
  if (step.saves_writes > 0) facts.push(`${formatCount(step.saves_writes)} writes`);
  return `${step.name} (${facts.join("; ")})`;
}

/** @param {string} label @param {string[]} texts @returns {HTMLElement} */
function renderList(label, texts) {
  const listed = `${label}: ${texts.slice(0, maxListedSteps).join(", ")}`;
  const others = texts.slice(maxListedSteps);
  if (others.length === 0) return createParagraph(listed);
  const summary = createElement("summary", { id: `list-${label.replaceAll(" ", "-")}` }, `${listed}, and ${others.length} more`);
  return createElement("details", {}, summary, others.join(", "));
}

/** @param {ImpactTotal[]} impacts @param {RankedReport[]} reports @returns {HTMLElement[]} */
function renderRanking(impacts, reports) {
  if (reports.length === 0) return [];
  const totals = impacts.map((total) => [
    total.impact, formatCount(total.reports),
    formatCount(total.likely_lost) + (total.reports_without_estimate ? `, and ${formatCount(total.reports_without_estimate)} unknown` : ""),
    formatCount(total.lost_blocks),
  ]);
  const rows = reports.map((report) => [
    createElement("a", { id: `report-${report.id}`, href: `#${report.id}` }, String(report.id)), report.impact,
    report.likely_lost === null ? "unknown" : formatCount(report.likely_lost), report.advice, createCode(`salvor diagnose --partition ${report.id}`),
  ]);
  return [
    createElement("div", { className: "loss" }, createElement("h3", {}, "Loss reports, worst first"),
      createTable(["Impact", "Reports", "Likely lost writes", "Lost blocks"], totals),
      createParagraph(`The worst ${formatCount(rows.length)} follow. For all, with their approval commands, run `, createCode("salvor diagnose --csv"))),
    createElement("div", { className: "loss", id: "ranking" }, createTable(["Partition", "Impact", "Likely lost", "Advice", "Command"], rows)),
  ];
}

/** @param {PartitionDetail} detail @returns {Node[]} */
export function renderPartition({ partition, provisional, facts, timeline, remedy, warnings, losses }) {
  const changes = (timeline ?? []).toReversed().map((row) => [row.label, String(row.ballot), row.text]);
  const survivors = partition.survivors.map((survivor) => [
    survivor.node, ...[survivor.ballot, survivor.committed, survivor.prepared].map(String),
    ...[survivor.witness, survivor.tail_verified].map((value) => (value ? "yes" : "no")), formatCount(survivor.damaged_entries),
  ]);
  const content = [
    ...(warnings ?? []).map((warning) => createElement("p", { className: "provisional" }, warning)),
    createParagraph(createElement("b", {}, `Partition ${partition.id} is ${partition.state}. Verdict: ${partition.verdict}.`)),
    ...facts.map(renderFact),
    createElement("h3", {}, "Timeline of the write set, newest first; > marks where a survivor's log ends"),
    createElement("div", { id: "timeline" }, createTable(["Time", "Ballot", "Change"], changes)),
    createElement("h3", {}, "Survivors (a witness is a member of the last write set)"),
    createTable(["Node", "Ballot", "Committed", "Prepared", "Witness", "Tail verified", "Damaged entries"], survivors),
    ...(losses ?? []).flatMap(renderLoss),
  ];
  if (partition.loss) {
    const action = partition.suspended ? "start the nodes that the forced rebuild did not hear, and run salvor meta rebuild" : remedy;
    const advice = action ? `To avoid this loss, ${action}. ` : "";
    const approval = provisional ? [] : ["For the approval command, run ", createCode(`salvor diagnose --partition ${partition.id}`)];
    content.push(createParagraph(advice, ...approval));
  } else if (partition.pending_blocks && remedy) {
    content.push(createParagraph(`To avoid the deletion of the approved blocks, ${remedy}.`));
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
  const extent = !loss.keys?.length ? "" : loss.keys_complete ? ", with the keys of all decrees at risk" : "; there may be other keys";
  const summary = createElement("summary", {}, `Affected keys and key ranges (${formatCount(keys.length)} known${extent}), such as `, createCode(keys[0]));
  return [report, createElement("details", { className: "loss" }, summary, createCode(keys.join("\n")))];
}
