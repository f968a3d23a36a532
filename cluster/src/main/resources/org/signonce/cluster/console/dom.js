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
export function createBadge(health, text) {
  return createElement("span", `badge ${health}`, text);
}

/** @param {Content[]} children */
export function createChips(...children) {
  return createElement("div", "chips", ...children);
}

/**
 * Returns a button that looks the spend up.
 * @param {string} spendId
 */
export function createSpendButton(spendId, label = `${spendId.slice(0, 8)}…`) {
  const button = createElement("button", "", label);
  button.dataset["id"] = spendId;
  return button;
}

/**
 * @param {string[]} headings
 * @param {Content[][]} rows
 * @param {string} emptyText replaces a table without rows
 */
export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createElement("p", "empty", emptyText);
  /** @type {(cell: Content, index: number) => Node} */
  const createCell = (cell, index) => {
    const element = createElement("td", "", cell);
    element.dataset["label"] = headings[index];
    return element;
  };
  return createElement(
    "table",
    "rows",
    createElement("thead", "", createElement("tr", "", ...headings.map((heading) => createElement("th", "", heading)))),
    createElement("tbody", "", ...rows.map((row) => createElement("tr", "", ...row.map(createCell)))),
  );
}

/**
 * Updates the existing elements in place, which preserves the focus, the selection and open details.
 * @param {string} id
 * @param {Node[]} children
 */
export function setContent(id, ...children) {
  updateChildren(getElement(id), children);
}

/**
 * @param {Element} parent
 * @param {Node[]} children
 */
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const existing = parent.childNodes[index];
    if (existing === undefined) {
      parent.append(child);
    } else if (existing instanceof Element && child instanceof Element && existing.tagName === child.tagName) {
      updateAttributes(existing, child);
      updateChildren(existing, Array.from(child.childNodes));
    } else if (!existing.isEqualNode(child)) {
      existing.replaceWith(child);
    }
  });
  while (parent.childNodes.length > children.length) parent.lastChild?.remove();
}

/**
 * @param {Element} target
 * @param {Element} source
 */
function updateAttributes(target, source) {
  for (const name of new Set([...target.getAttributeNames(), ...source.getAttributeNames()])) {
    const value = source.getAttribute(name);
    if (name === "open" || value === target.getAttribute(name)) continue;
    if (value === null) target.removeAttribute(name);
    else target.setAttribute(name, value);
  }
}

/** @param {number | null | undefined} value */
export function formatNumber(value, fractionDigits = 0) {
  return value?.toLocaleString("en-US", { maximumFractionDigits: fractionDigits }) ?? "–";
}
