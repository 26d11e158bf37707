// @ts-check
import { createCode, createElement, getElement, updateChildren } from "./dom.js";

/** @typedef {{kind: string, severity: string, subject: string, cause: string, next: string}} Condition */

/** @param {Condition} condition @returns {(Node | string)[]} */
function renderCondition({ subject, cause, next }) {
  return [subject === "cluster" ? cause : `${subject}: ${cause}`, ". Next: ", createCode(next)];
}

/** Shows the first condition of each kind, which opens to the others. @param {Condition[]} conditions */
export function showConditions(conditions) {
  const groups = [...Map.groupBy(conditions, (condition) => condition.kind).values()];
  updateChildren(getElement("alarms"), groups.map(([first, ...others]) => {
    if (others.length === 0) return createElement("p", { className: first.severity }, ...renderCondition(first));
    const summary = createElement("summary", { id: `conditions-${first.kind}` }, ...renderCondition(first), ` (and ${others.length} more)`);
    return createElement("details", { className: first.severity }, summary, ...others.map((other) => createElement("div", {}, ...renderCondition(other))));
  }));
}

/** @param {string} text */
export function showPageError(text) {
  getElement("alarms").replaceChildren(createElement("p", { className: "critical" }, text));
}
