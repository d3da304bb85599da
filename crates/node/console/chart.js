// Draws one feeder's values against time. The labels are text beside the drawing, so they keep their size at any width.

/** @import {Outlook, Value} from "./outlook.js" */
import { toNumber } from "./csv.js";
import { el, shape } from "./dom.js";
import { percent } from "./format.js";

/** @typedef {{unixMs: number, cell: string, isProvisional: boolean, isOutdated: boolean, isWrong: boolean, share: number | null}} Point One for each window that has the feeder. */
/** @typedef {{fromUnixMs: number, toUnixMs: number, windowMs: number}} Span From the first window to the last. */

/** Beyond these, marks would hide the line. */
const MARKED_POINTS_MAX = 200;

/** @type {(point: Point) => boolean} */
export const mayBeShort = ({ isProvisional, isOutdated, share }) => isProvisional || isOutdated || Boolean(share);

/** @type {(value: {cell: string}) => boolean} */
const isFinite = ({ cell }) => cell !== "" && Number.isFinite(toNumber(cell));

/** @type {(unixMs: number, span: Span) => string} */
export const timeIn = (unixMs, { windowMs }) => `${new Date(unixMs).toISOString().slice(0, windowMs % 60_000 ? 19 : 16)}Z`;

/**
 * @param {Point} point
 * @param {Span} span
 */
export function inWords({ unixMs, cell, isProvisional, isOutdated, isWrong, share }, span) {
  const doubts = [isWrong && "wrong", isOutdated && "outdated", isProvisional && "provisional", share && `${percent(share)} probably missing`].filter(Boolean);
  return `${cell || "no value"} at ${timeIn(unixMs, span)}${doubts.length ? ` (${doubts.join(", ")})` : ""}`;
}

/**
 * Round numbers that take in zero and all the values.
 * @param {number[]} values
 */
function scaleOf(values) {
  const [low, high] = [values.reduce((a, b) => Math.min(a, b), 0), values.reduce((a, b) => Math.max(a, b), 0)];
  const rough = (high - low || 1) / 4;
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = power * ([1, 2, 5].find((it) => it * power >= rough) ?? 10);
  const [first, last] = [Math.floor(low / step), Math.max(Math.ceil(high / step), low ? 0 : 1)];
  return Array.from({ length: last - first + 1 }, (_, index) => (last - index) * step);
}

/** @type {(unixMs: number, span: Span) => number} In percent. */
const across = (unixMs, { fromUnixMs, toUnixMs }) => (100 * (unixMs - fromUnixMs)) / (toUnixMs - fromUnixMs || 1);

/** @type {(kind: string, steps: string[]) => SVGElement} */
const path = (kind, steps) => shape("path", { class: kind, d: steps.join("") });

/**
 * A window without a value breaks the line.
 * @param {Point[]} points
 * @param {Span} span
 * @param {Point | undefined} chosen
 * @param {Outlook | null} outlook
 */
export function chart(points, span, chosen, outlook) {
  const drawn = points.filter(isFinite);
  const [forecast = [], bound = []] = [outlook?.forecast.filter(isFinite), outlook?.bound.filter(isFinite)];
  // Export counts as load, so the rating lies on each side of zero that the feeder reaches.
  const sides = new Set([...drawn, ...forecast, ...bound].map(({ cell }) => (toNumber(cell) < 0 ? -1 : 1)));
  const ratings = [{ cell: outlook?.rating ?? "" }].filter(isFinite).flatMap(({ cell }) => [...sides].map((side) => ({ cell: String(side * toNumber(cell)) })));
  const ticks = scaleOf([...drawn, ...forecast, ...bound, ...ratings].map(({ cell }) => toNumber(cell)));
  const [top = 1, bottom = 0] = [ticks[0], ticks.at(-1)];
  const down = (/** @type {number} */ value) => (100 * (top - value)) / (top - bottom);
  const place = (/** @type {Value} */ it) => `${across(it.unixMs, span).toFixed(3)} ${down(toNumber(it.cell)).toFixed(2)}`;
  const line = (/** @type {Value[]} */ some) =>
    some.map((it, index) => (it.unixMs - (some[index - 1]?.unixMs ?? NaN) <= span.windowMs ? `L${place(it)}` : `M${place(it)}h0`));
  const dots = (/** @type {Point[]} */ some) => some.map((it) => `M${place(it)}h0`);
  const drawing = shape(
    "svg",
    { viewBox: "0 0 100 100", preserveAspectRatio: "none", "aria-hidden": "true" },
    path("rule", ticks.map((tick) => `M0 ${down(tick)}H100`)),
    path("rule chosen", chosen ? [`M${across(chosen.unixMs, span)} 0V100`] : []),
    path("rating", ratings.map(({ cell }) => `M0 ${down(toNumber(cell))}H100`)),
    path("bound", line(bound)),
    path("forecast", line(forecast)),
    path("line", line(drawn)),
    path("dots", dots(drawn.length > MARKED_POINTS_MAX ? [] : drawn)),
    path("dots short", dots(drawn.filter(mayBeShort))),
  );
  const labels = ticks.map((tick) => el("span", {}, tick.toLocaleString("en", { maximumSignificantDigits: 6 })));
  const middle = span.fromUnixMs + Math.round((span.toUnixMs - span.fromUnixMs) / span.windowMs / 2) * span.windowMs;
  const times = [span.fromUnixMs, middle, span.toUnixMs].map((it) => el("span", {}, timeIn(it, span).replace("T", " ")));
  return [el("div", { class: "scale" }, ...labels), drawing, el("div", { class: "times" }, ...times)];
}
