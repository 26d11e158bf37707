// @ts-check
import { createElement, createTable, formatCount, getElement, updateChildren } from "./dom.js";
import { stateNames } from "./map.js";

/**
 * @typedef {{name: string, rack: string, alive: boolean, decommissioned: boolean, draining: boolean, table_bytes: number,
 *   free_bytes: number}} NodeStatus
 * @typedef {{bytes_remaining: number, bytes_copied: number, paused: boolean, bytes_per_second: number,
 *   estimated_seconds: number, limiting_node: string, live_p99_ms: number, missing_bytes: number, spare_bytes: number,
 *   waits: {description: string}[] | null}} Rebuild
 * @typedef {{name: string, role: string, alive: boolean, zone?: string, rack?: string, address: string}} MetaStatus
 * @typedef {{leader: string, provisional: boolean, metas: MetaStatus[] | null, nodes: NodeStatus[], partitions: Record<string, number>, rebuild: Rebuild,
 *   conditions: import("./conditions.js").Condition[]}} Status
 */

const maxSampleCount = 150;
/** @type {Rebuild[]} */
const samples = [];

/** @param {Status} status */
export function showStatus(status) {
  showCounts(status.partitions);
  getElement("updated").textContent = `${status.provisional ? "PROVISIONAL: no metadata leader" : `Metadata leader ${status.leader}`}, updated ${new Date().toISOString().slice(11, 19)} UTC`;
  showMembers(status.metas ?? []);
  showRacks(status, new Map(status.conditions.toReversed().map(({ subject, cause }) => [subject, cause])));
  showDiskSpace(status);
  if (status.provisional) showUnknownRebuild();
  else showRebuild(status.rebuild);
}

/** A damaged partition also has one of the four states. @param {Record<string, number>} counts */
function showCounts(counts) {
  const states = stateNames.filter((name) => name !== "damaged");
  getElement("counts").replaceChildren(
    createElement("b", {}, `${formatCount(states.reduce((total, name) => total + counts[name], 0))} partitions: `),
    ...states.map((name) => createElement("span", { className: name }, `${formatCount(counts[name])} ${name.replace("_", "-")}`)),
    createElement("span", { className: "damaged" }, `among them ${formatCount(counts.damaged)} damaged`),
  );
}

/** @param {MetaStatus[]} members */
function showMembers(members) {
  getElement("members").replaceChildren(...members.map((member) => createElement("div", {},
    createElement("span", { className: `member ${member.alive ? "healthy" : "dead"}` }, member.name),
    ` ${[member.role, member.alive ? "alive" : "down", member.zone, member.rack, member.address].filter(Boolean).join(", ")}`)));
}

/** @param {NodeStatus} node @param {boolean} hasCondition @returns {string} */
function getNodeClass(node, hasCondition) {
  if (node.decommissioned) return "decommissioned";
  if (!node.alive) return "dead";
  if (node.draining) return "draining";
  return hasCondition ? "degraded" : "healthy";
}

/** @param {Status} status @param {Map<string, string>} causes The most urgent condition of each subject. */
function showRacks({ nodes, provisional }, causes) {
  /** @type {Map<string, HTMLElement>} */
  const racks = new Map();
  for (const node of nodes) {
    const rack = racks.get(node.rack) ?? createElement("div", { className: "rack" }, createElement("b", {}, node.rack));
    const freeSpace = provisional ? "free space unknown" : `${formatBytes(node.free_bytes)} free`;
    const space = node.alive ? `${formatBytes(node.table_bytes)} of tables, ${freeSpace}` : "disk space unknown";
    const title = `${causes.get(node.name) ?? "no condition"}; ${space}`;
    rack.append(createElement("span", { className: `node ${getNodeClass(node, causes.has(node.name))}`, title }, node.name));
    racks.set(node.rack, rack);
  }
  getElement("racks").replaceChildren(...racks.values());
}

/** @param {Status} status */
function showDiskSpace({ nodes, rebuild, provisional }) {
  const live = nodes.filter((node) => node.alive).toSorted((a, b) => a.free_bytes - b.free_bytes);
  if (provisional || live.length === 0) return getElement("space").replaceChildren();
  const summary = createElement("summary", { id: "space-summary" }, `Least free space: ${formatBytes(live[0].free_bytes)} on ${live[0].name}. ` +
    `Copies without a node: ${formatBytes(rebuild.missing_bytes)}, with room for ${formatBytes(rebuild.spare_bytes)}.`);
  const rows = live.map((node) => [node.name, formatBytes(node.table_bytes), formatBytes(node.free_bytes)]);
  updateChildren(getElement("space"), [createElement("details", {}, summary, createTable(["Node", "Tables", "Free"], rows))]);
}

/** Only a leader collects the rebuild's state and the latencies. @returns {void} */
function showUnknownRebuild() {
  getElement("rebuild").textContent = "Unknown without a metadata leader";
  getElement("waits").replaceChildren();
  getElement("latency").textContent = "Write p99: unknown without a metadata leader";
}

/** @param {Rebuild} rebuild */
function showRebuild(rebuild) {
  if (samples.push(rebuild) > maxSampleCount) samples.shift();
  const parts = `${formatBytes(rebuild.bytes_remaining)} in progress, ${formatBytes(rebuild.missing_bytes)} without a node`;
  const facts = [`${formatBytes(rebuild.bytes_remaining + rebuild.missing_bytes)} to three copies (${parts})`, `${formatBytes(rebuild.bytes_copied)} copied`];
  if (rebuild.paused) facts.push("PAUSED");
  if (rebuild.bytes_per_second > 0) facts.push(`${formatBytes(rebuild.bytes_per_second)}/s`);
  if (rebuild.estimated_seconds > 0) facts.push(`about ${Math.ceil(rebuild.estimated_seconds)} s left, limited by ${rebuild.limiting_node}`);
  getElement("rebuild").textContent = facts.join(", ");
  getElement("waits").replaceChildren(...(rebuild.waits ?? []).map((wait) => createElement("p", {}, `Waiting partitions: ${wait.description}.`)));
  const latencies = samples.map((sample) => sample.live_p99_ms);
  getElement("latency").textContent =
    rebuild.live_p99_ms > 0 ? `Write p99 ${rebuild.live_p99_ms.toFixed(1)} ms, peak ${Math.max(...latencies).toFixed(1)} ms` : "Write p99: no recent writes";
  drawChart("rebuild", samples.map((sample) => sample.bytes_remaining), formatBytes);
  drawChart("latency", latencies, (value) => `${value.toFixed(1)} ms`);
}

/** Draws one bar for each value, the newest on the right. @param {string} name @param {number[]} values @param {(value: number) => string} formatValue */
function drawChart(name, values, formatValue) {
  getElement(`${name}-scale`).textContent = `Height: 0 to ${formatValue(Math.max(...values))}. Width: the last ${maxSampleCount} updates, about 5 min.`;
  const canvas = /** @type {HTMLCanvasElement} */ (getElement(`${name}-chart`));
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  const barWidth = canvas.width / maxSampleCount;
  const scale = canvas.height / (Math.max(...values) || 1);
  context.clearRect(0, 0, canvas.width, canvas.height);
  context.fillStyle = getComputedStyle(canvas).getPropertyValue("--muted");
  values.forEach((value, index) => context.fillRect(canvas.width - (values.length - index) * barWidth, canvas.height, barWidth, -value * scale));
}

/** @param {number} count @returns {string} */
function formatBytes(count) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(count, 1)) / 3));
  return `${(count / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}
