// @ts-check
import { createElement, formatCount, getElement } from "./dom.js";
import { stateNames } from "./map.js";

/**
 * @typedef {{name: string, rack: string, alive: boolean, decommissioned: boolean, table_bytes: number}} NodeStatus
 * @typedef {{bytes_remaining: number, bytes_copied: number, paused: boolean, bytes_per_second: number,
 *   estimated_seconds: number, limiting_node: string, live_p99_ms: number}} Rebuild
 * @typedef {{leader: string, nodes: NodeStatus[], partitions: Record<string, number>, rebuild: Rebuild, alarms: string[]}} Status
 */

const maxSampleCount = 150;
/** @type {Rebuild[]} */
const samples = [];

/** @param {Status} status */
export function showStatus(status) {
  getElement("counts").replaceChildren(
    ...stateNames.map((name) => createElement("span", { className: name }, `${formatCount(status.partitions[name])} ${name.replace("_", "-")}`)),
  );
  getElement("updated").textContent = `Metadata leader ${status.leader}, updated ${new Date().toISOString().slice(11, 19)} UTC`;
  showRacks(status.nodes);
  showRebuild(status.rebuild);
}

/** @param {NodeStatus[]} nodes */
function showRacks(nodes) {
  /** @type {Map<string, HTMLElement>} */
  const racks = new Map();
  for (const node of nodes) {
    const rack = racks.get(node.rack) ?? createElement("div", { className: "rack" }, createElement("b", {}, node.rack));
    const [className, state] = node.decommissioned ? ["decommissioned", "decommissioned"] : node.alive ? ["healthy", "alive"] : ["dead", "down"];
    rack.append(createElement("span", { className: `node ${className}`, title: `${state}, ${formatBytes(node.table_bytes)} of tables` }, node.name));
    racks.set(node.rack, rack);
  }
  getElement("racks").replaceChildren(...racks.values());
}

/** @param {Rebuild} rebuild */
function showRebuild(rebuild) {
  if (samples.push(rebuild) > maxSampleCount) samples.shift();
  const facts = [`${formatBytes(rebuild.bytes_remaining)} remaining`, `${formatBytes(rebuild.bytes_copied)} copied`];
  if (rebuild.paused) facts.push("PAUSED");
  if (rebuild.bytes_per_second > 0) facts.push(`${formatBytes(rebuild.bytes_per_second)}/s`);
  if (rebuild.estimated_seconds > 0) facts.push(`about ${Math.ceil(rebuild.estimated_seconds)} s left, limited by ${rebuild.limiting_node}`);
  getElement("rebuild").textContent = facts.join(", ");
  const latencies = samples.map((sample) => sample.live_p99_ms);
  getElement("latency").textContent =
    rebuild.live_p99_ms > 0 ? `Write p99 ${rebuild.live_p99_ms.toFixed(1)} ms, peak ${Math.max(...latencies).toFixed(1)} ms` : "Write p99: no recent writes";
  drawChart("rebuild-chart", samples.map((sample) => sample.bytes_remaining));
  drawChart("latency-chart", latencies);
}

/** Draws one bar for each value, the newest on the right. @param {string} id @param {number[]} values */
function drawChart(id, values) {
  const canvas = /** @type {HTMLCanvasElement} */ (getElement(id));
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
