// @ts-check
// The map has one canvas pixel for each partition, and the browser scales it.
import { getElement } from "./dom.js";

/** Indexed by the digits of an overview's states. */
export const stateNames = ["healthy", "degraded", "read_only", "dead"];
const aspectRatio = 2.4;
const canvas = /** @type {HTMLCanvasElement} */ (getElement("map"));
const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
let drawnStates = "";

/** @param {string} states */
export function drawMap(states) {
  if (states === drawnStates) return;
  drawnStates = states;
  canvas.width = Math.ceil(Math.sqrt(states.length * aspectRatio));
  canvas.height = Math.ceil(states.length / canvas.width);
  const colors = stateNames.map((name) => parseInt(getComputedStyle(canvas).getPropertyValue(`--${name}`).slice(1), 16) * 256 + 255);
  const image = context.createImageData(canvas.width, canvas.height);
  const pixels = new DataView(image.data.buffer);
  for (let index = 0; index < states.length; index++) pixels.setUint32(4 * index, colors[Number(states[index])]);
  context.putImageData(image, 0, 0);
}

/** @param {number} partition A number outside the map hides the marker. */
export function moveMarker(partition) {
  const marker = getElement("marker");
  marker.hidden = drawnStates[partition] === undefined;
  marker.style.left = `${(100 * ((partition % canvas.width) + 0.5)) / canvas.width}%`;
  marker.style.top = `${(100 * (Math.floor(partition / canvas.width) + 0.5)) / canvas.height}%`;
}

/** @param {MouseEvent} event @returns {number} */
function findPartition(event) {
  const column = Math.min(canvas.width - 1, Math.floor((event.offsetX * canvas.width) / canvas.clientWidth));
  return Math.floor((event.offsetY * canvas.height) / canvas.clientHeight) * canvas.width + column;
}

canvas.addEventListener("mousemove", (event) => {
  const partition = findPartition(event);
  getElement("hover").textContent = drawnStates[partition] ? `${partition}: ${stateNames[Number(drawnStates[partition])]}` : "";
});
canvas.addEventListener("mouseleave", () => getElement("hover").replaceChildren());
canvas.addEventListener("click", (event) => {
  const partition = findPartition(event);
  if (drawnStates[partition]) location.hash = String(partition);
});
