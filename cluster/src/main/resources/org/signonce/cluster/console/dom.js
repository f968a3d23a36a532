// Element builders. Strings always become text nodes, so no data is ever parsed as HTML.

/** @typedef {Node | string} Content */

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (element === null) throw new Error(`no element has id=${id}`);
  return element;
}

/**
 * @param {keyof HTMLElementTagNameMap} tagName
 * @param {string} className
 * @param {Content[]} children
 */
export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {Health} health
 * @param {string} text
 */
export function createBadge(health, text, title = "") {
  return Object.assign(createElement("span", `badge ${health}`, text), { title });
}

/** @param {Content[]} children */
export function createChips(...children) {
  return createElement("div", "chips", ...children);
}

/**
 * Abbreviates a key or a hash; the tooltip has all of it.
 * @param {string} hex
 */
export function createShortHex(hex) {
  return Object.assign(createElement("code", "", `${hex.slice(0, 12)}…`), { title: hex });
}

/**
 * @param {string[]} headings
 * @param {Content[][]} rows
 * @param {string} emptyText replaces a table without rows
 */
export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createElement("p", "empty", emptyText);
  /** @type {(tagName: "th" | "td", cells: Content[]) => Node} */
  const createRow = (tagName, cells) =>
    createElement("tr", "", ...cells.map((cell) => createElement(tagName, "", cell)));
  return createElement(
    "table",
    "",
    createElement("thead", "", createRow("th", headings)),
    createElement("tbody", "", ...rows.map((row) => createRow("td", row))),
  );
}

/**
 * Leaves unchanged content in place, which preserves the selection, the focus and an open tooltip.
 * @param {string} id
 * @param {Node[]} children
 */
export function setContent(id, ...children) {
  const parent = getElement(id);
  const isUnchanged =
    parent.childNodes.length === children.length &&
    children.every((child, index) => child.isEqualNode(parent.childNodes[index] ?? null));
  if (!isUnchanged) parent.replaceChildren(...children);
}

/** @param {number | null | undefined} value */
export function formatNumber(value, fractionDigits = 0) {
  return value?.toLocaleString("en-US", { maximumFractionDigits: fractionDigits }) ?? "–";
}
