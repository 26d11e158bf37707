// @ts-check
import { renderPartition, renderTriage } from "./diagnosis.js";
import { createParagraph, getElement } from "./dom.js";
import { drawMap, moveMarker } from "./map.js";
import { showStatus } from "./status.js";
import { View, fetchDocument } from "./view.js";

/** @typedef {{status: import("./status.js").Status, states: string}} Overview */

const tickIntervalMs = 250;
const pollIntervalMs = 2000;
/** The age at which an answer is out of date, if the next one has not arrived. */
const maxAgeMs = 5000;
/** A triage asks every live node for evidence, so it is repeated only after a change, and at most this often. */
const triageIntervalMs = 10_000;
const partitionInput = /** @type {HTMLInputElement} */ (getElement("partition-number"));
const triageView = new View(getElement("triage"), renderTriage);
const partitionView = new View(getElement("partition"), renderPartition);
/** @type {Overview | null} */
let overview = null;
let overviewAt = Date.now();

/** @returns {number} The partition in the URL's fragment, or NaN. */
function getSelectedPartition() {
  return parseInt(location.hash.slice(1), 10);
}

function refreshPartition() {
  if (!Number.isNaN(getSelectedPartition())) partitionView.refresh(`partition?id=${getSelectedPartition()}`);
}

/** @param {string} reason */
function invalidatePartition(reason) {
  if (!Number.isNaN(getSelectedPartition())) partitionView.invalidate(reason);
}

function selectPartition() {
  const partition = getSelectedPartition();
  moveMarker(partition);
  partitionView.reset(Number.isNaN(partition) ? "Click the map, or type a number." : `Loading partition ${partition}…`);
  if (!Number.isNaN(partition) && document.activeElement !== partitionInput) partitionInput.value = String(partition);
  refreshPartition();
}

/** @param {string[]} alarms */
function showAlarms(alarms) {
  getElement("alarms").replaceChildren(...alarms.map((alarm) => createParagraph(alarm)));
}

/** @param {string} reason */
function markPageOutdated(reason) {
  showAlarms([`The page is out of date. ${reason}`]);
  if (document.body.className === "stale") return;
  document.body.className = "stale";
  triageView.invalidate(reason);
  invalidatePartition(reason);
}

/** @param {Overview} current */
function showOverview(current) {
  const previous = overview ?? current;
  overview = current;
  overviewAt = Date.now();
  showStatus(current.status);
  drawMap(current.states);
  showAlarms(current.status.alarms);
  document.body.className = "";
  /** @type {(shown: Overview) => string} */
  const describeNodes = (shown) => shown.status.nodes.map((node) => [node.name, node.alive, node.decommissioned]).join();
  const haveNodesChanged = describeNodes(current) !== describeNodes(previous);
  if (haveNodesChanged || current.states !== previous.states) triageView.invalidate("The cluster has changed.");
  if (haveNodesChanged || current.states[getSelectedPartition()] !== previous.states[getSelectedPartition()]) {
    invalidatePartition("The cluster has changed.");
    refreshPartition();
  }
}

async function pollOverview() {
  if (!document.hidden || !overview) await fetchDocument("overview").then(showOverview).catch((error) => markPageOutdated(String(error)));
  setTimeout(pollOverview, pollIntervalMs);
}

/** The evidence of a partition can change while its state and its nodes do not, so it is polled too. */
function checkAges() {
  const now = Date.now();
  const silence = `No answer for ${maxAgeMs / 1000} s.`;
  if (now - overviewAt > maxAgeMs && document.body.className !== "stale") markPageOutdated(silence);
  if (now - partitionView.endedAt > maxAgeMs && partitionView.isCurrent) partitionView.markOutdated(silence);
  if (document.hidden || document.body.className === "stale") return;
  if (now - partitionView.endedAt >= pollIntervalMs) refreshPartition();
  if (now - triageView.endedAt >= triageIntervalMs && !triageView.isCurrent) triageView.refresh("triage");
}

partitionInput.addEventListener("change", () => (location.hash = partitionInput.value));
getElement("diagnose").addEventListener("click", () => {
  triageView.invalidate("Diagnosing…");
  triageView.refresh("triage");
  refreshPartition();
});
addEventListener("hashchange", selectPartition);
document.addEventListener("visibilitychange", checkAges);
setInterval(checkAges, tickIntervalMs);
pollOverview();
selectPartition();
triageView.refresh("triage");
