// Builds the page from nodes. No string is ever parsed as HTML, and the page's security policy forbids it.

/** @typedef {Node | string} Child */

const NAMES_SHOWN_MAX = 30;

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

/** @type {(selector: string) => HTMLElement} */
export const find = (selector) => /** @type {HTMLElement} */ (document.querySelector(selector));

/** @type {(text: string) => HTMLElement} */
export const note = (text) => el("p", { class: "faint" }, text);

/** @type {(state: string) => HTMLElement} */
export const badge = (state) => el("span", { class: `badge ${state}` }, state);

/** @type {(id: string, label?: string) => HTMLElement} */
export const jobLink = (id, label = id) => el("a", { href: `#${new URLSearchParams({ job: id })}` }, label);

/**
 * @param {string[]} headings
 * @param {Child[][]} rows
 */
export function table(headings, rows) {
  const head = el("tr", {}, ...headings.map((heading) => el("th", {}, heading)));
  const body = rows.map((row) => el("tr", {}, ...row.map((cell) => el("td", {}, cell))));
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

/** @param {string[]} all */
export function names(all) {
  const more = all.length - NAMES_SHOWN_MAX;
  return all.slice(0, NAMES_SHOWN_MAX).join(", ") + (more > 0 ? ` and ${more} more` : "");
}

/** @type {(value: number) => string} */
export const count = (value) => value.toLocaleString("en");

/** @type {(share: number) => string} */
export const percent = (share) => `${(100 * share).toFixed(share < 0.1 ? 1 : 0)}%`;

/** @type {(seconds: number) => string} */
export const duration = (seconds) =>
  seconds < 120 ? `${seconds.toFixed(seconds < 1 ? 2 : 1)} s` : `${(seconds / 60).toFixed(0)} min`;

/** @param {number} bytes */
export function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(bytes, 1)) / 3));
  return `${(bytes / 1000 ** power).toFixed(power ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}
