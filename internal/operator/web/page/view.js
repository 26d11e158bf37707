// @ts-check
import { createElement, createParagraph, getFocusedId, restoreFocus, updateChildren } from "./dom.js";

const requestTimeoutMs = 20_000;

/** @param {string} query @param {AbortSignal[]} signals @returns {Promise<any>} */
export async function fetchDocument(query, ...signals) {
  const response = await fetch(`api/${query}`, { signal: AbortSignal.any([AbortSignal.timeout(requestTimeoutMs), ...signals]) })
    .catch((error) => Promise.reject(new Error(`salvor web does not answer (${error.message})`)));
  if (response.status === 404) throw new Error("salvor web was restarted; open the new URL that it printed");
  const body = await response.json().catch(() => Promise.reject(new Error(`the answer, with HTTP status ${response.status}, is not from salvor web or is incomplete`)));
  if (!response.ok) throw new Error(body.error);
  return body;
}

/** Shows the answer to a query. It has one request at most, so answers cannot arrive out of order. */
export class View {
  /** @type {AbortController | null} */
  #request = null;
  /** The ID of the element that had the focus when the view became out of date. */
  #focusedId = "";
  /** The time at which the last request ended, and its duration. */
  endedAt = 0;
  durationMs = 0;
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
    const startedAt = Date.now();
    try {
      content = this.render(await fetchDocument(query, request.signal));
    } catch (error) {
      failure = String(error);
    }
    if (request.signal.aborted) return;
    this.#request = null;
    this.endedAt = Date.now();
    this.durationMs = this.endedAt - startedAt;
    if (content) this.#showContent(content);
    else this.markOutdated(failure);
  }

  /** @param {Node[]} content */
  #showContent(content) {
    this.element.querySelector(".outdated-notice")?.remove();
    updateChildren(this.element, content);
    restoreFocus(this.#focusedId);
    this.#focusedId = "";
    this.element.className = "";
    this.isCurrent = true;
  }

  /** Removes the loss reports, on which an operator might act, and dims the rest. @param {string} reason */
  markOutdated(reason) {
    this.#focusedId = getFocusedId(this.element) || this.#focusedId;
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
