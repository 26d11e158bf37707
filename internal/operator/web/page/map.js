// @ts-check
// The map has one canvas pixel for each partition, and the browser scales it.
import { getElement } from "./dom.js";

/** Indexed by the digits of an overview's states. */
export const stateNames = ["healthy", "degraded", "read_only", "damaged", "dead"];
const aspectRatio = 2.4;
const canvas = /** @type {HTMLCanvasElement} */ (getElement("map"));
const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
const groupCheckbox = /** @type {HTMLInputElement} */ (getElement("group"));
let drawnStates = "";
let markedPartition = NaN;
/** The position of the pointer while it is over the map. @type {{offsetX: number, offsetY: number} | null} */
let pointer = null;
/** The partition of each pixel. @type {number[]} */
let pixelPartitions = [];

/** @param {string} states */
export function drawMap(states) {
  drawnStates = states;
  /** @type {number[][]} */
  const groups = stateNames.map(() => []);
  for (let index = 0; index < states.length; index++) groups[groupCheckbox.checked ? Number(states[index]) : 0].push(index);
  pixelPartitions = groups.reduce((worse, group) => group.concat(worse));
  canvas.width = Math.ceil(Math.sqrt(states.length * aspectRatio));
  canvas.height = Math.ceil(states.length / canvas.width);
  const colors = stateNames.map((name) => parseInt(getComputedStyle(canvas).getPropertyValue(`--${name}`).slice(1), 16) * 256 + 255);
  const image = context.createImageData(canvas.width, canvas.height);
  const pixels = new DataView(image.data.buffer);
  pixelPartitions.forEach((partition, pixel) => pixels.setUint32(4 * pixel, colors[Number(states[partition])]));
  context.putImageData(image, 0, 0);
  moveMarker(markedPartition);
  showHoverLabel();
}

/** @returns {void} */
function showHoverLabel() {
  const partition = pointer ? findPartition(pointer) : undefined;
  getElement("hover").textContent = partition === undefined ? "" : `${partition}: ${stateNames[Number(drawnStates[partition])]}`;
}

/** @param {number} partition A number outside the map hides the marker. */
export function moveMarker(partition) {
  markedPartition = partition;
  const pixel = pixelPartitions.indexOf(partition);
  const marker = getElement("marker");
  marker.hidden = pixel < 0;
  marker.style.left = `${(100 * ((pixel % canvas.width) + 0.5)) / canvas.width}%`;
  marker.style.top = `${(100 * (Math.floor(pixel / canvas.width) + 0.5)) / canvas.height}%`;
}

/** @param {{offsetX: number, offsetY: number}} event @returns {number | undefined} */
function findPartition(event) {
  const column = Math.min(canvas.width - 1, Math.floor((event.offsetX * canvas.width) / canvas.clientWidth));
  return pixelPartitions[Math.floor((event.offsetY * canvas.height) / canvas.clientHeight) * canvas.width + column];
}

canvas.addEventListener("mousemove", ({ offsetX, offsetY }) => {
  pointer = { offsetX, offsetY };
  showHoverLabel();
});
canvas.addEventListener("mouseleave", () => {
  pointer = null;
  showHoverLabel();
});
canvas.addEventListener("click", (event) => {
  const partition = findPartition(event);
  if (partition !== undefined) location.hash = String(partition);
});
groupCheckbox.addEventListener("change", () => drawnStates && drawMap(drawnStates));
