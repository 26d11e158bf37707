// @ts-check
// Every string reaches the document as a text node, so no key or name can add markup.

/** @typedef {Node | string} Content */

/** @param {string} id @returns {HTMLElement} */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} tag @param {Record<string, string>} properties @param {...Content} children @returns {HTMLElement} */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** @param {...Content} children @returns {HTMLElement} */
export function createParagraph(...children) {
  return createElement("p", {}, ...children);
}

/** @param {string} text @returns {HTMLElement} */
export function createCode(text) {
  return createElement("code", {}, text);
}

/** @param {string[]} headings @param {Content[][]} rows @returns {HTMLElement} */
export function createTable(headings, rows) {
  if (rows.length === 0) return createParagraph("None.");
  /** @type {(tag: string, cells: Content[]) => HTMLElement} */
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {}, createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}

/** @param {number} count @returns {string} */
export function formatCount(count) {
  return count.toLocaleString("en-US");
}

/** Keeps the unchanged children, and with them the user's selection, scroll position and open details. @param {HTMLElement} parent @param {Node[]} content */
export function updateChildren(parent, content) {
  const shown = [...parent.childNodes];
  const focusedId = getFocusedId(parent);
  content.forEach((node, index) => {
    const previous = shown[index];
    if (node instanceof HTMLDetailsElement && previous instanceof HTMLDetailsElement) node.open = previous.open;
    if (!previous) parent.append(node);
    else if (!node.isEqualNode(previous)) previous.replaceWith(node);
  });
  for (const node of shown.slice(content.length)) node.remove();
  restoreFocus(focusedId);
}

/** @param {HTMLElement} parent @returns {string} The ID of the focused descendant, or "". */
export function getFocusedId(parent) {
  return parent.contains(document.activeElement) ? (document.activeElement?.id ?? "") : "";
}

/** Focuses the successor of a removed element, unless the user has moved the focus since. @param {string} id */
export function restoreFocus(id) {
  if (id && document.activeElement === document.body) document.getElementById(id)?.focus();
}
