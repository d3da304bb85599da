// Loads one feeder's history, up to the result on show, and lets the reader choose its length and read its values.

/** @import {Point, Span} from "./chart.js" */
import * as api from "./api.js";
import { chart, inWords, mayBeShort, timeIn } from "./chart.js";
import { compareNumbers, parseCsv } from "./csv.js";
import { alarm, draw, find, note } from "./dom.js";
import { standingsOf } from "./feed.js";
import { count, counted, legible } from "./format.js";

/**
 * @typedef {object} Wish
 * @property {import("./api.js").Schedule} schedule
 * @property {string} window The last.
 * @property {string} keyColumn
 * @property {string} key
 * @property {string} column
 * @property {boolean} isReplaced The run on show is not its window's result.
 */
/** @typedef {{wish: Wish, span: Span, points: Point[] | null, cursor: string | null, failure: string, isLoading: boolean}} History */

const USUAL_WINDOWS = 96;
/** Each key of a search that is being typed would otherwise be a query. */
const SETTLE_MS = 250;

const length = /** @type {HTMLSelectElement} */ (find("#history-length"));
const plot = find("#plot");

/** @type {History | null} */
let shown = null;
/** @type {Point | undefined} */
let chosen;

/** @type {(wish: Wish) => string} */
const subjectOf = ({ schedule, keyColumn, key, column }) => JSON.stringify([schedule.name, keyColumn, key, column]);

/** @type {(wish: Wish) => Span} */
function spanOf({ schedule, window }) {
  const [windowMs, toUnixMs] = [1000 * schedule.window_s, Date.parse(window)];
  const windows = Math.max(2, Math.ceil((Number(length.value) * 86_400_000) / windowMs) || USUAL_WINDOWS);
  return { fromUnixMs: toUnixMs - (windows - 1) * windowMs, toUnixMs, windowMs };
}

/**
 * Each call looks for results that have changed, and tries again what failed.
 * @param {Wish | null} wish
 */
export function showHistory(wish) {
  const span = wish && spanOf(wish);
  const isSame = JSON.stringify([wish, span]) === JSON.stringify([shown?.wish ?? null, shown?.span ?? null]);
  if (isSame) {
    if (shown && !shown.isLoading) void load(shown);
    return;
  }
  // The same feeder's line stays while its next window is fetched.
  const points = wish && shown && subjectOf(wish) === subjectOf(shown.wish) ? shown.points : null;
  shown = wish && span && { wish, span, points, cursor: null, failure: "", isLoading: true };
  if (shown) void load(shown);
  redraw();
}

/** @param {History} history */
async function load(history) {
  history.isLoading = true;
  await new Promise((resolve) => setTimeout(resolve, SETTLE_MS));
  if (history !== shown) return;
  const before = history.cursor;
  try {
    const { cursor, faults } = await standingsOf(history.wish.schedule.name);
    if (cursor !== before) Object.assign(history, { points: await fetchPoints(history, faults), cursor, failure: "" });
  } catch (error) {
    Object.assign(history, { points: null, cursor: null, failure: /** @type {Error} */ (error).message });
  }
  history.isLoading = false;
  if (history === shown && (history.failure || history.cursor !== before)) redraw();
}

/**
 * A wrong result has no value.
 * @param {History} history
 * @param {Map<number, string>} faults
 * @returns {Promise<Point[]>}
 */
async function fetchPoints({ wish, span }, faults) {
  const [from, to] = [timeIn(span.fromUnixMs, span), timeIn(span.toUnixMs + span.windowMs, span)];
  const [, ...rows] = parseCsv(await api.history({ schedule: wish.schedule.name, key_column: wish.keyColumn, key: wish.key, column: wish.column, from, to }));
  return rows.map(([start = "", cell = "", provisional, share]) => {
    const unixMs = Date.parse(start);
    const [isWrong, isOutdated] = [faults.get(unixMs) === "void", faults.get(unixMs) === "outdated"];
    if (isWrong) return { unixMs, cell: "", isProvisional: false, share: null, isWrong, isOutdated };
    return { unixMs, cell, isProvisional: provisional === "True", share: share ? Number(share) : null, isWrong, isOutdated };
  });
}

/** @type {(history: History) => Point[]} */
const pointsOf = ({ points, span }) => points?.filter(({ unixMs }) => span.fromUnixMs <= unixMs && unixMs <= span.toUnixMs) ?? [];

/** @type {(history: History) => Span} It starts no earlier than the feeder does. */
const drawnSpan = (history) => ({ ...history.span, fromUnixMs: pointsOf(history)[0]?.unixMs ?? history.span.fromUnixMs });

function redraw() {
  find("#history").hidden = !shown;
  const points = shown ? pointsOf(shown) : [];
  plot.hidden = !points.length;
  chosen = points.find((it) => it.unixMs === chosen?.unixMs);
  draw(plot, shown && points.length ? chart(points, drawnSpan(shown), chosen) : []);
  draw(find("#history-title"), shown ? [`${legible(shown.wish.key)}: highest ${shown.wish.column} of each window`] : []);
  draw(find("#history-text"), shown ? [caption(shown, points)] : []);
}

/**
 * @param {History} history
 * @param {Point[]} points
 */
function caption(history, points) {
  const [{ failure }, isLoading, span, last] = [history, history.cursor === null, drawnSpan(history), points.at(-1)];
  if (failure) return alarm(`Its history cannot be loaded: ${failure}`);
  if (!last) return note(isLoading ? "Loading its history…" : "No result of that time has it.");
  const sound = points.filter((it) => !it.isWrong);
  const peak = sound.reduce((best, it) => (compareNumbers(it.cell, best.cell) >= 0 ? it : best), sound[0] ?? last);
  const [short, absent] = [points.filter(mayBeShort).length, Math.round((span.toUnixMs - span.fromUnixMs) / span.windowMs) + 1 - points.length];
  return note(
    chosen ? `${inWords(chosen, span)}.` : `Last: ${inWords(last, span)}.`,
    ` Highest of ${counted(sound.length, "window")}: ${inWords(peak, span)}.`,
    short ? ` Amber, as they may be short: ${count(short)}.` : "",
    sound.length < points.length ? ` Left out, as they are wrong: ${count(points.length - sound.length)}.` : "",
    history.wish.isReplaced ? " The chart has each window's present result, and not the run above." : "",
    absent > 0 && !isLoading ? ` Without a value: ${count(absent)}.` : "",
  );
}

length.addEventListener("change", () => showHistory(shown?.wish ?? null));
/** @param {PointerEvent} event */
function chooseNearest({ clientX }) {
  const frame = plot.querySelector("svg")?.getBoundingClientRect();
  if (!shown || !frame) return;
  const { fromUnixMs, toUnixMs } = drawnSpan(shown);
  const at = fromUnixMs + ((clientX - frame.left) / frame.width) * (toUnixMs - fromUnixMs);
  const nearest = pointsOf(shown).reduce((best, it) => (Math.abs(it.unixMs - at) < Math.abs(best.unixMs - at) ? it : best));
  if (nearest === chosen) return;
  chosen = nearest;
  redraw();
}
plot.addEventListener("pointermove", chooseNearest);
plot.addEventListener("pointerdown", chooseNearest);
plot.addEventListener("keydown", ({ key }) => {
  const step = Number(key === "ArrowRight") - Number(key === "ArrowLeft");
  if (!shown || !step) return;
  const points = pointsOf(shown);
  chosen = points[(chosen ? points.indexOf(chosen) : points.length - 1) + step] ?? chosen;
  redraw();
});
