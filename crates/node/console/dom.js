// Builds the page from nodes. No string is ever parsed as HTML, and the page's security policy forbids it.

/** @typedef {Node | string} Child */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Record<string, string>} attributes
 * @param {Child[]} children
 */
export function el(tag, attributes = {}, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Record<string, string>} attributes
 * @param {Node[]} children
 */
export function shape(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** @type {(selector: string) => HTMLElement} */
export const find = (selector) => /** @type {HTMLElement} */ (document.querySelector(selector));

/**
 * Changes only what differs, so that the focus, a selection, a scrolled list and an open one all outlast a refresh.
 * Children are matched by `data-key`, or else by their place among those of their tag.
 * @param {Element} parent
 * @param {Child[]} children
 */
export function draw(parent, children) {
  const wanted = byKey(children.filter((child) => child !== "").map((child) => (typeof child === "string" ? new Text(child) : child)));
  const present = byKey([...parent.childNodes]);
  for (const [key, node] of present) if (!wanted.has(key)) parent.removeChild(node);
  /** @type {Node | null} */
  let place = parent.firstChild;
  for (const [key, model] of wanted) {
    const node = present.get(key) ?? model;
    if (node === place) place = node.nextSibling;
    else parent.insertBefore(node, place);
    if (!node.isEqualNode(model)) makeLike(node, model);
  }
}

/** @param {Node[]} nodes */
function byKey(nodes) {
  const alike = new Map();
  const entries = nodes.map((node) => {
    const kind = `${node.nodeName} ${node instanceof HTMLElement ? node.dataset["key"] : ""}`;
    alike.set(kind, (alike.get(kind) ?? 0) + 1);
    return /** @type {const} */ ([`${alike.get(kind)} ${kind}`, node]);
  });
  return new Map(entries);
}

/**
 * @param {Node} node
 * @param {Node} model
 */
function makeLike(node, model) {
  if (!(node instanceof Element && model instanceof Element)) {
    node.nodeValue = model.nodeValue;
    return;
  }
  for (const name of node.getAttributeNames()) if (name !== "open" && !model.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of model.attributes) {
    // The security policy refuses styles as attributes.
    if (name === "style" && node instanceof HTMLElement) node.style.cssText = value;
    else if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  }
  draw(node, [...model.childNodes]);
}

/** @type {(...text: Child[]) => HTMLElement} */
export const note = (...text) => el("p", { class: "faint" }, ...text);

/** @type {(...text: Child[]) => HTMLElement} */
export const alarm = (...text) => el("p", { class: "bad" }, ...text);

/** @type {(state: string) => HTMLElement} */
export const badge = (state) => el("span", { class: `badge ${state}` }, state);

/** @type {(address: Record<string, string>, label: string, isCurrent?: boolean) => HTMLElement} */
export const link = (address, label, isCurrent = false) =>
  el("a", { href: `#${new URLSearchParams(address)}`, ...(isCurrent && { "aria-current": "true" }) }, label);

/**
 * @param {string[]} headings
 * @param {Child[][]} rows
 * @param {string[]} keys What each row is about, where rows come and go.
 */
export function table(headings, rows, keys = []) {
  const head = el("tr", {}, ...headings.map((heading) => el("th", {}, heading)));
  const body = rows.map((row, index) => el("tr", { "data-key": keys[index] ?? "" }, ...row.map((cell) => el("td", {}, cell))));
  return el("table", {}, el("thead", {}, head), el("tbody", {}, ...body));
}

/** @param {[value: string, label: string][]} pairs */
export function figures(pairs) {
  const cells = pairs.map(([value, label]) => el("div", {}, el("b", {}, value), el("span", {}, label)));
  return el("div", { class: "figures" }, ...cells);
}

/**
 * @param {string} kind
 * @param {number} from A share of the track, like `to`.
 * @param {number} to
 * @param {string} title
 */
export function bar(kind, from, to, title) {
  const element = el("div", { class: `bar ${kind}`, title });
  element.style.left = `min(${100 * from}%, 100% - 3px)`;
  element.style.width = `${100 * (Math.min(to, 1) - from)}%`;
  return element;
}

/** @type {(...bars: HTMLElement[]) => HTMLElement} */
export const track = (...bars) => el("div", { class: "track" }, ...bars);

/** @type {(name: Child, bars: HTMLElement[], end: string) => HTMLElement} */
export const lane = (name, bars, end) => el("div", { class: "lane" }, el("span", {}, name), track(...bars), el("span", {}, end));
