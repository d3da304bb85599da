// Loads one feeder's history, up to the result on show, and lets the reader choose its length and read its values.

/** @import {Point, Span} from "./chart.js" */
/** @import {Outlook} from "./outlook.js" */
import * as api from "./api.js";
import { chart, inWords, mayBeShort, timeIn } from "./chart.js";
import { compareNumbers, parseCsv } from "./csv.js";
import { alarm, draw, el, find, note } from "./dom.js";
import { standingsOf } from "./feed.js";
import { count, counted, legible } from "./format.js";
import { LOAD_COLUMN, outlookOf } from "./outlook.js";

/**
 * @typedef {object} Wish
 * @property {import("./api.js").Schedule} schedule
 * @property {string} window The last.
 * @property {string} keyColumn
 * @property {string} key
 * @property {string} column
 * @property {string | undefined} rating The key's, if the result on show has ratings.
 * @property {string} jobId Of such a result, as its revision may have another forecast.
 * @property {boolean} isReplaced The run on show is not its window's result.
 */
/** @typedef {{wish: Wish, span: Span, points: Point[] | null, outlook: Outlook | null, cursor: string | null, failure: string, isLoading: boolean}} History */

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
  const { points = null, outlook = null } = wish && shown && subjectOf(wish) === subjectOf(shown.wish) ? shown : {};
  shown = wish && span && { wish, span, points, outlook, cursor: null, failure: "", isLoading: true };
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
    const { wish } = history;
    if (before === null && wish.rating !== undefined) history.outlook = await outlookOf(wish, wish.rating);
    const { cursor, faults } = await standingsOf(sourceOf(history).schedule);
    if (cursor !== before) Object.assign(history, { points: await fetchPoints(history, faults), cursor, failure: "" });
  } catch (error) {
    Object.assign(history, { points: null, outlook: null, cursor: null, failure: /** @type {Error} */ (error).message });
  }
  history.isLoading = false;
  if (history === shown && (history.failure || history.cursor !== before)) redraw();
}

/** @type {(history: History) => {schedule: string, column: string}} */
const sourceOf = ({ wish, outlook }) =>
  outlook ? { schedule: outlook.loadSchedule, column: LOAD_COLUMN } : { schedule: wish.schedule.name, column: wish.column };

/**
 * A wrong result has no value.
 * @param {History} history
 * @param {Map<number, string>} faults
 * @returns {Promise<Point[]>}
 */
async function fetchPoints(history, faults) {
  const { wish, span } = history;
  const [from, to] = [timeIn(span.fromUnixMs, span), timeIn(span.toUnixMs + span.windowMs, span)];
  const [, ...rows] = parseCsv(await api.history({ ...sourceOf(history), key_column: wish.keyColumn, key: wish.key, from, to }));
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

/** @type {(history: History) => Span} It goes on to the forecast's end. */
const plottedSpan = (history) => ({ ...drawnSpan(history), toUnixMs: Math.max(history.span.toUnixMs, history.outlook?.forecast.at(-1)?.unixMs ?? 0) });

/** @type {(history: History) => string} */
const titleOf = ({ wish, outlook }) => `${legible(wish.key)}: ${outlook ? "load, forecast and rating" : `highest ${wish.column} of each window`}`;

/** @param {{cell: string}[]} values */
function lacking(values) {
  const empty = values.filter(({ cell }) => !cell).length;
  return empty === values.length ? " (none)" : empty ? ` (none for ${counted(empty, "window")})` : "";
}

/** @param {Outlook} outlook */
function legend({ forecast, bound, rating, isProvisional }) {
  const labels = {
    line: "Load",
    forecast: `${isProvisional ? "Provisional forecast" : "Forecast"}${lacking(forecast)}`,
    bound: `Upper bound${lacking(bound)}`,
    rating: `Rating ${rating || "(none)"}`,
  };
  return el("p", { class: "legend" }, ...Object.entries(labels).map(([kind, label]) => el("span", { class: kind }, label)));
}

function redraw() {
  find("#history").hidden = !shown;
  const points = shown ? pointsOf(shown) : [];
  plot.hidden = !points.length;
  chosen = points.find((it) => it.unixMs === chosen?.unixMs);
  draw(plot, shown && points.length ? chart(points, plottedSpan(shown), chosen, shown.outlook) : []);
  draw(find("#history-title"), shown ? [titleOf(shown)] : []);
  draw(find("#history-text"), shown ? [shown.outlook ? legend(shown.outlook) : "", caption(shown, points)] : []);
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
  const { fromUnixMs, toUnixMs } = plottedSpan(shown);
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
