// @ts-check
import { createElement, createParagraph } from "./dom.js";

const requestTimeoutMs = 20_000;

/** @param {string} query @param {AbortSignal[]} signals @returns {Promise<any>} */
export async function fetchDocument(query, ...signals) {
  const response = await fetch(`api/${query}`, { signal: AbortSignal.any([AbortSignal.timeout(requestTimeoutMs), ...signals]) });
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

/** Shows the answer to a query. It has one request at most, so answers cannot arrive out of order. */
export class View {
  /** @type {AbortController | null} */
  #request = null;
  /** The time at which the last request ended. */
  endedAt = 0;
  isCurrent = false;

  /** @param {HTMLElement} element @param {(body: any) => Node[]} render */
  constructor(element, render) {
    this.element = element;
    this.render = render;
  }

  /** Does nothing while a request runs. @param {string} query */
  async refresh(query) {
    if (this.#request) return;
    const request = (this.#request = new AbortController());
    /** @type {Node[] | null} */
    let content = null;
    let failure = "";
    try {
      content = this.render(await fetchDocument(query, request.signal));
    } catch (error) {
      failure = String(error);
    }
    if (request.signal.aborted) return;
    this.#request = null;
    this.endedAt = Date.now();
    if (content) this.#showContent(content);
    else this.markOutdated(failure);
  }

  /** Keeps the unchanged nodes, and with them the user's selection and scroll position. @param {Node[]} content */
  #showContent(content) {
    this.element.querySelector(".outdated-notice")?.remove();
    const shown = [...this.element.childNodes];
    content.forEach((node, index) => {
      if (index >= shown.length) this.element.append(node);
      else if (!node.isEqualNode(shown[index])) shown[index].replaceWith(node);
    });
    for (const node of shown.slice(content.length)) node.remove();
    this.element.className = "";
    this.isCurrent = true;
  }

  /** Removes the loss reports, on which an operator might act, and dims the rest. @param {string} reason */
  markOutdated(reason) {
    for (const node of this.element.querySelectorAll(".loss, .outdated-notice")) node.remove();
    this.element.prepend(createElement("p", { className: "outdated-notice" }, `Out of date. ${reason}`));
    this.element.className = "outdated";
    this.isCurrent = false;
  }

  /** Is markOutdated, and also discards the answer to a request that began before the change. @param {string} reason */
  invalidate(reason) {
    this.#request?.abort();
    this.#request = null;
    this.markOutdated(reason);
  }

  /** @param {string} text */
  reset(text) {
    this.invalidate("");
    this.element.className = "muted";
    this.element.replaceChildren(createParagraph(text));
  }
}
