// @ts-check
import { showConditions, showPageError } from "./conditions.js";
import { renderPartition, renderTriage } from "./diagnosis.js";
import { getElement } from "./dom.js";
import { drawMap, moveMarker } from "./map.js";
import { showStatus } from "./status.js";
import { View, fetchDocument } from "./view.js";

/** @typedef {{status: import("./status.js").Status, states: string}} Overview */

const tickIntervalMs = 250;
const pollIntervalMs = 2000;
/** The age at which an answer is out of date, if the next one has not arrived. */
const maxAgeMs = 5000;
/** A triage asks every live node for evidence, so the next follows after this many times its duration: if the cluster has changed, and if not. */
const triagePauseFactor = 5;
const idleTriagePauseFactor = 50;
const partitionInput = /** @type {HTMLInputElement} */ (getElement("partition-number"));
const triageView = new View(getElement("triage"), renderTriage);
const partitionView = new View(getElement("partition"), renderPartition);
/** @type {Overview | null} */
let overview = null;
let overviewAt = Date.now();

/** @returns {number} The partition in the URL's fragment, or NaN. */
function getSelectedPartition() {
  return /^#\d+$/.test(location.hash) ? Number(location.hash.slice(1)) : NaN;
}

/** @returns {void} */
function refreshPartition() {
  if (!Number.isNaN(getSelectedPartition())) partitionView.refresh(`partition?id=${getSelectedPartition()}`);
}

/** @param {string} reason */
function invalidatePartition(reason) {
  if (!Number.isNaN(getSelectedPartition())) partitionView.invalidate(reason);
}

/** @returns {void} */
function selectPartition() {
  const partition = getSelectedPartition();
  moveMarker(partition);
  partitionView.reset(Number.isNaN(partition) ? "Click the map, or type a number." : `Loading partition ${partition}…`);
  if (!Number.isNaN(partition) && document.activeElement !== partitionInput) partitionInput.value = String(partition);
  refreshPartition();
}

/** @param {string} reason */
function markPageOutdated(reason) {
  showPageError(`The page is out of date. ${reason}`);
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
  showConditions(current.status.conditions);
  document.body.className = "";
  /** @type {(shown: Overview) => string} */
  const describeNodes = (shown) => shown.status.nodes.map((node) => [node.name, node.alive, node.decommissioned]).join() + shown.status.provisional;
  const haveNodesChanged = describeNodes(current) !== describeNodes(previous);
  if (haveNodesChanged || current.states !== previous.states) triageView.invalidate("The cluster has changed.");
  if (haveNodesChanged || current.states[getSelectedPartition()] !== previous.states[getSelectedPartition()]) {
    invalidatePartition("The cluster has changed.");
    refreshPartition();
  }
}

/** @returns {Promise<void>} */
async function pollOverview() {
  const nextPollAt = Date.now() + pollIntervalMs;
  if (!document.hidden || !overview) await fetchDocument("overview").then(showOverview).catch((error) => markPageOutdated(String(error)));
  setTimeout(pollOverview, Math.max(tickIntervalMs, nextPollAt - Date.now()));
}

/** Evidence can change while the states and the nodes do not, so both views are polled too. @returns {void} */
function checkAges() {
  const now = Date.now();
  const silence = `No answer for ${maxAgeMs / 1000} s.`;
  if (now - overviewAt > maxAgeMs && document.body.className !== "stale") markPageOutdated(silence);
  if (now - partitionView.endedAt > maxAgeMs && partitionView.isCurrent) partitionView.markOutdated(silence);
  if (document.hidden || document.body.className === "stale") return;
  if (now - partitionView.endedAt >= pollIntervalMs) refreshPartition();
  const triagePauseMs = triageView.isCurrent
    ? Math.max(maxAgeMs, idleTriagePauseFactor * triageView.durationMs)
    : Math.min(2 * maxAgeMs, Math.max(pollIntervalMs, triagePauseFactor * triageView.durationMs));
  if (now - triageView.endedAt >= triagePauseMs) triageView.refresh("triage");
}

partitionInput.addEventListener("change", () => (location.hash = partitionInput.value && String(partitionInput.valueAsNumber)));
getElement("diagnose").addEventListener("click", () => {
  triageView.invalidate("Diagnosing…");
  triageView.refresh("triage");
  refreshPartition();
});
addEventListener("hashchange", () => {
  selectPartition();
  getElement("partition-section").scrollIntoView({ block: "nearest" });
});
document.addEventListener("visibilitychange", checkAges);
setInterval(checkAges, tickIntervalMs);
pollOverview();
selectPartition();
triageView.refresh("triage");
