// Loads a committed job's result, and lets the reader search it, page through it and save it.

/** @import {Job, Live, LiveSchedule, Missing} from "./api.js" */
/** @import {Feeder, Loaded, Sheet} from "./feeders.js" */
/** @import {Subject} from "./subject.js" */
import * as api from "./api.js";
import { parseCsv } from "./csv.js";
import { alarm, draw, el, find, note, table } from "./dom.js";
import { feedersOf, feederTable, sheetOf, summary } from "./feeders.js";
import { count, legible, size } from "./format.js";
import { showHistory } from "./history.js";
import { RATING_COLUMN } from "./outlook.js";
import { shownRun, stateOf } from "./state.js";
import { baselineOf, earlierResults } from "./subject.js";

const RESULT_BYTES_MAX = 16e6;
const PAGE_ROWS = 100;

const search = /** @type {HTMLInputElement} */ (find("#search"));
const everyRow = /** @type {HTMLInputElement} */ (find("#every-row"));
const measure = /** @type {HTMLSelectElement} */ (find("#measure"));

/**
 * All that is known of one job. A late answer goes to the job that asked, and so never stands under another's heading.
 * @typedef {object} Result
 * @property {Job} job For live figures, one that stands in.
 * @property {Live} [live]
 * @property {string[][]} [liveLines] The whole file, with its shares and the keys that have no readings.
 * @property {Subject} [subject]
 * @property {string} keyColumn
 * @property {(string | null | undefined)[]} counts The columns that only serve the missing shares.
 * @property {Sheet | null} sheet
 * @property {Missing | null} missing
 * @property {Loaded | null | undefined} before An earlier window's, once it has been looked for.
 * @property {Feeder[]} feeders
 * @property {string | null} judgedBy The earlier results that `missing` and `before` rest on.
 * @property {boolean} isLoading
 * @property {string} failure
 */

/** @type {Result | null} */
let shown = null;
let page = 0;
/** The column that the reader chose. It outlasts a result, as the search does. */
let chosenMeasure = "";
/** @type {string | undefined} The feeder whose name was pressed. */
let pressed;
/** @type {{top: number, focused: string | undefined} | undefined} In the list. It outlasts the loading of the next result. */
let place;

/** @type {(job: Job) => boolean} */
const fits = (job) => job.format === "csv" && (job.output_bytes ?? 0) <= RESULT_BYTES_MAX;

/** @type {(job: Job, keyColumn: string) => Promise<Sheet>} */
const fetchSheet = async (job, keyColumn) => sheetOf(parseCsv(await (await api.output(job)).text()), keyColumn);

/**
 * Returns at once, so that a slow output holds up nothing else. What failed is tried again at the next call.
 * @param {Subject | null} subject
 */
export function showResult(subject) {
  const job = subject?.job?.state === "committed" ? subject.job : null;
  const keyColumn = subject?.schedule?.key_column ?? "feeder_id";
  const counts = [subject?.schedule?.count_column, subject?.schedule?.expected_column];
  if (shown?.job.job_id !== job?.job_id || shown?.keyColumn !== keyColumn) {
    const nothing = { sheet: null, missing: null, before: undefined, judgedBy: null };
    if (!job?.schedule || job.schedule !== shown?.job.schedule) {
      [page, pressed, place] = [0, undefined, undefined];
      draw(find("#feeders"), []);
      showHistory(null);
    }
    shown = job && subject && { job, subject, keyColumn, counts, ...nothing, feeders: [], isLoading: false, failure: "" };
    draw(find("#download-state"), []);
    rank();
  } else if (shown && job && subject) {
    Object.assign(shown, { job, subject });
    redraw();
  }
  if (shown && subject && !shown.isLoading) void load(shown, subject);
}

/**
 * @param {Live | null} live
 * @param {LiveSchedule | undefined} schedule
 */
export async function showLive(live, schedule) {
  const [keyColumn, counts] = [schedule?.key_column ?? null, [schedule?.count_column]];
  if (!live) return showResult(null);
  if (shown?.live?.id === live.id) return;
  const stub = { job_id: live.id, state: "committed", provisional: true, format: "csv", windows: [live.window], output_bytes: live.file.size };
  const job = /** @type {Job} */ (stub);
  const [header = [], ...rows] = fits(job) ? parseCsv(await live.file.text()) : [];
  const key = header.indexOf(keyColumn ?? "");
  // The shares are the last column.
  const shares = new Map(keyColumn ? rows.map((row) => [row[key] ?? "", row.at(-1) ? Number(row.at(-1)) : null]) : []);
  const missing = { missing_share: null, key_column: keyColumn, keys: [...shares].map(([name, missing_share]) => ({ key: name, missing_share })) };
  const hasValues = (/** @type {string[]} */ row) => row.slice(0, -1).some((cell, column) => cell && column !== key);
  const lines = keyColumn ? [header, ...rows.filter(hasValues)].map((row) => row.slice(0, -1)) : [header, ...rows];
  const sheet = fits(job) ? sheetOf(lines, keyColumn ?? "feeder_id") : null;
  if (!shown?.live) page = 0;
  shown = { job, live, liveLines: [header, ...rows], keyColumn: keyColumn ?? "feeder_id", counts, sheet, missing, before: null, judgedBy: null, feeders: [], isLoading: false, failure: "" };
  rank();
}

/** After a sign-out. */
export function forgetResult() {
  search.value = chosenMeasure = "";
  showResult(null);
}

/**
 * @param {Result} result
 * @param {Subject} subject
 */
async function load(result, subject) {
  const basis = JSON.stringify(earlierResults(subject).map((slot) => shownRun(slot)));
  if (result.judgedBy === basis) return;
  const { job, keyColumn } = result;
  result.isLoading = true;
  const [sheet, missing] = await Promise.allSettled([result.sheet ?? (fits(job) ? fetchSheet(job, keyColumn) : null), api.missing(job)]);
  if (sheet.status === "fulfilled") result.sheet = sheet.value;
  if (missing.status === "fulfilled") result.missing = missing.value;
  try {
    if (sheet.status === "rejected") throw new Error(`The result cannot be loaded: ${sheet.reason.message}`);
    if (missing.status === "rejected") throw new Error(`What each feeder lacks is unknown: ${missing.reason.message}`);
    result.failure = "";
    if (result === shown) rank();
    result.before = await loadBaseline(result, subject).catch((error) => {
      throw new Error(`It cannot be compared with an earlier window: ${error.message}`);
    });
    result.judgedBy = basis;
  } catch (error) {
    result.failure = /** @type {Error} */ (error).message;
  }
  result.isLoading = false;
  if (result === shown) rank();
}

/**
 * @param {Result} result
 * @param {Subject} subject
 * @returns {Promise<Loaded | null>}
 */
async function loadBaseline({ sheet, keyColumn, before }, subject) {
  const job = await baselineOf(subject);
  if (!job) return null;
  if (!sheet || !fits(job)) return { job, sheet: null, missing: null };
  const known = before?.job.job_id === job.job_id ? before.sheet : null;
  const [earlier, missing] = await Promise.all([known ?? fetchSheet(job, keyColumn), api.missing(job)]);
  return { job, sheet: earlier, missing };
}

/**
 * The earlier window, without its day if that is the job's own.
 * @param {Result} result
 */
function timeBefore({ job, before }) {
  const [day] = job.windows.at(-1)?.split("T") ?? [];
  return (before?.sheet && before.job.windows.at(-1)?.replace(`${day}T`, "")) ?? null;
}

function rank() {
  const measures = shown?.sheet?.measures ?? [];
  draw(measure, measures.map((name) => el("option", { value: name }, name)));
  const values = measures.filter((name) => !shown?.counts.includes(name));
  measure.value = measures.find((name) => name === chosenMeasure) ?? values.find((name) => name.includes("peak")) ?? values[0] ?? measures[0] ?? "";
  if (shown) shown.feeders = feedersOf(shown, measure.value);
  // An island lacks nearly all of most feeders. Its own are those that it has most of.
  if (shown?.live?.isOfIsland) shown.feeders = shown.feeders.toSorted((a, b) => (a.share ?? 0.5) - (b.share ?? 0.5));
  redraw();
}

function redraw() {
  find("#browse").hidden = !shown;
  if (!shown) {
    for (const part of ["#lacking", "#feeders", "#page"]) draw(find(part), []);
    return showHistory(null);
  }
  const { job, sheet, missing, feeders, failure } = shown;
  const limit = `The console shows CSV of up to ${size(RESULT_BYTES_MAX)}, and this is ${size(job.output_bytes ?? 0)} of ${job.format}.`;
  draw(find("#lacking"), [
    summary(feeders, shown, Boolean(shown.live)),
    failure ? alarm(failure) : missing ? "" : note("Loading the result…"),
    fits(job) ? "" : note(`${limit} Download it to see the values.`),
  ]);
  const keyName = sheet?.header[sheet.key] ?? shown.keyColumn;
  search.placeholder = `Find a ${keyName}`;
  const wanted = search.value.trim().toLowerCase();
  const hasShares = job.provisional || Boolean(missing?.keys.length) || feeders.some((feeder) => feeder.hasFallen);
  const hasValues = Boolean(sheet?.measures.length);
  const isByRow = sheet && (everyRow.checked || !(hasValues || missing?.keys.length));
  const found = matching(feeders, (feeder) => feeder.name);
  const isSingledOut = wanted !== "" && (found.length === 1 || found[0]?.name.toLowerCase() === wanted);
  const charted = pressed ?? (isSingledOut ? found[0]?.name : undefined);
  const hasHistory = hasValues && Boolean(shown.subject?.schedule);
  const layout = { keyName, hasValues, timeBefore: timeBefore(shown), hasShares, isProvisional: job.provisional, hasHistory, charted };
  const content = isByRow
    ? table(shown.liveLines?.[0] ?? sheet.header, turnTo(matching(shown.liveLines?.slice(1) ?? sheet.rows, (row) => row[sheet.key] ?? "")).map((row) => row.map(legible)))
    : feederTable(turnTo(found), layout);
  find("#feeders").classList.toggle("every-row", Boolean(isByRow));
  drawList(sheet || feeders.length ? content : "");
  // The chart stays while the schedule's next result loads.
  if (sheet || failure || !shown.subject?.schedule || !fits(job)) chartFeeder(shown, keyName, hasHistory ? charted : undefined);
}

/** @param {HTMLElement | ""} content */
function drawList(content) {
  const list = find("#feeders");
  const buttons = () => [...list.querySelectorAll("button")];
  const wasEmpty = !list.firstChild;
  if (!wasEmpty) place = { top: list.scrollTop, focused: buttons().find((it) => it === document.activeElement)?.value };
  draw(list, [content]);
  if (wasEmpty && place) list.scrollTop = place.top;
  const hasLeft = document.activeElement !== document.body && !list.contains(document.activeElement);
  if (!hasLeft) buttons().find((it) => it.value === place?.focused)?.focus({ preventScroll: true });
}

/**
 * Those whose names hold the search. One that is just that comes first.
 * @template Item
 * @param {Item[]} items
 * @param {(item: Item) => string} nameOf
 */
function matching(items, nameOf) {
  const wanted = search.value.trim().toLowerCase();
  if (!wanted) return items;
  const found = Map.groupBy(items.filter((it) => nameOf(it).toLowerCase().includes(wanted)), (it) => nameOf(it).length === wanted.length);
  return [...(found.get(true) ?? []), ...(found.get(false) ?? [])];
}

/**
 * @param {Result} result
 * @param {string} keyColumn
 * @param {string | undefined} key
 */
function chartFeeder({ job, subject, sheet }, keyColumn, key) {
  const [schedule, window] = [subject?.schedule, job.windows.at(-1)];
  if (!subject || !schedule || !window || key === undefined) return showHistory(null);
  const rating = sheet?.rows.find((row) => row[sheet.key] === key)?.[sheet.header.indexOf(RATING_COLUMN)];
  const isReplaced = ![null, job.job_id].includes(subject.resultId);
  showHistory({ schedule, window, keyColumn, key, column: measure.value, rating, jobId: rating === undefined ? "" : job.job_id, isReplaced });
}

/**
 * The present page of the items, which it also tells the reader.
 * @template Item
 * @param {Item[]} items
 */
function turnTo(items) {
  const last = Math.max(0, Math.ceil(items.length / PAGE_ROWS) - 1);
  // The reader's place outlasts the loading of the next result.
  if (items.length) page = Math.max(0, Math.min(page, last));
  const [from, to] = [page * PAGE_ROWS, Math.min(items.length, (page + 1) * PAGE_ROWS)];
  draw(find("#page"), [items.length ? `${count(from + 1)}–${count(to)} of ${count(items.length)}` : "None"]);
  // A button that is really disabled would drop the focus.
  find("#previous").ariaDisabled = String(page === 0);
  find("#next").ariaDisabled = String(page === last);
  return items.slice(from, to);
}

/** @param {number} wanted */
function goTo(wanted) {
  page = wanted;
  redraw();
  find("#feeders").scrollTop = 0;
}

/** A plain link could not carry the token. */
async function download() {
  if (!shown) return;
  const { job, live } = shown;
  const tell = (/** @type {Node | string} */ text) => shown?.job.job_id === job.job_id && draw(find("#download-state"), [text]);
  tell(`Fetching ${size(job.output_bytes ?? 0)}…`);
  try {
    const file = live?.file ?? (await api.output(job));
    // The page may be some seconds old.
    const state = live ? "uncommitted" : stateOf((await api.job(job.job_id)) ?? job);
    const [href, caution] = [URL.createObjectURL(file), state === "final" ? "" : `${state.toUpperCase()}-`];
    el("a", { href, download: `${caution}${job.job_id}.${job.format}` }).click();
    URL.revokeObjectURL(href);
    tell("");
  } catch (error) {
    tell(el("span", { class: "bad" }, `The download failed: ${/** @type {Error} */ (error).message}`));
  }
}

/** @type {string | null} */
let keyOfAddress = null;

/** A warning's link names its key. That leaves with the address, unless the reader has typed since. */
function findKeyOfAddress() {
  const key = new URLSearchParams(location.hash.slice(1)).get("key");
  if (key !== null || search.value === keyOfAddress) [search.value, pressed] = [key ?? "", undefined];
  keyOfAddress = key;
}

findKeyOfAddress();
window.addEventListener("hashchange", findKeyOfAddress);
search.addEventListener("input", () => {
  pressed = undefined;
  goTo(0);
});
find("#feeders").addEventListener("click", ({ target }) => {
  if (!(target instanceof HTMLButtonElement)) return;
  pressed = target.value === pressed ? undefined : target.value;
  redraw();
});
everyRow.addEventListener("change", () => goTo(0));
measure.addEventListener("change", () => {
  chosenMeasure = measure.value;
  rank();
  goTo(0);
});
find("#previous").addEventListener("click", () => goTo(page - 1));
find("#next").addEventListener("click", () => goTo(page + 1));
find("#download").addEventListener("click", download);
