// @ts-check
import { renderPartition, renderTriage } from "./diagnosis.js";
import { createParagraph, getElement } from "./dom.js";
import { drawMap, moveMarker } from "./map.js";
import { showStatus } from "./status.js";

const pollIntervalMs = 2000;
const partitionInput = /** @type {HTMLInputElement} */ (getElement("partition-number"));
const diagnoseButton = /** @type {HTMLButtonElement} */ (getElement("diagnose"));

/** @param {string} query @returns {Promise<any>} */
async function fetchDocument(query) {
  const response = await fetch(`api/${query}`);
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

/** Returns the rendered answer, or the error. @param {string} query @param {(body: any) => Node[]} render @returns {Promise<Node[]>} */
function fetchContent(query, render) {
  return fetchDocument(query).then(render).catch((error) => [createParagraph(String(error))]);
}

/** A diagnosis asks every live node for evidence, so it is not polled. */
async function refreshTriage() {
  diagnoseButton.disabled = true;
  getElement("triage").replaceChildren(...(await fetchContent("triage", renderTriage)));
  diagnoseButton.disabled = false;
}

/** @returns {number} The partition in the URL's fragment, or NaN. */
function getSelectedPartition() {
  return parseInt(location.hash.slice(1), 10);
}

async function refreshPartition() {
  const partition = getSelectedPartition();
  moveMarker(partition);
  if (Number.isNaN(partition)) return;
  if (document.activeElement !== partitionInput) partitionInput.value = String(partition);
  const content = await fetchContent(`partition?id=${partition}`, renderPartition);
  if (partition !== getSelectedPartition()) return;
  getElement("partition").className = "";
  getElement("partition").replaceChildren(...content);
}

/** @param {string} previousStates */
async function pollOverview(previousStates) {
  let states = previousStates;
  if (!document.hidden || states === "") {
    /** @type {string[]} */
    let alarms;
    try {
      /** @type {{status: import("./status.js").Status, states: string}} */
      const overview = await fetchDocument("overview");
      ({ states, status: { alarms } } = overview);
      showStatus(overview.status);
      drawMap(states);
      document.body.className = "";
    } catch (error) {
      alarms = [`The page is out of date. ${error}`];
      document.body.className = "stale";
    }
    getElement("alarms").replaceChildren(...alarms.map((alarm) => createParagraph(alarm)));
    if (states[getSelectedPartition()] !== previousStates[getSelectedPartition()]) refreshPartition();
  }
  setTimeout(pollOverview, pollIntervalMs, states);
}

partitionInput.addEventListener("change", () => (location.hash = partitionInput.value));
diagnoseButton.addEventListener("click", () => Promise.all([refreshTriage(), refreshPartition()]));
addEventListener("hashchange", refreshPartition);
pollOverview("");
refreshTriage();
