// A result by feeder: each one's highest value and what it lacks, those that may mislead most coming first.

/** @import {Job, Missing} from "./api.js" */
import { compareNumbers, isNumber, toNumber } from "./csv.js";
import { alarm, el, note, shape, table } from "./dom.js";
import { count, counted, legible, percent } from "./format.js";

/** A feeder whose value fell by more is flagged, even if it has as many readings as usual. */
const FALL_USUAL_MAX = { provisional: 0.1, final: 0.5 };

/** @typedef {{header: string[], rows: string[][], key: number, measures: string[]}} Sheet */
/** @typedef {{job: Job, sheet: Sheet | null, missing: Missing | null}} Loaded */
/** @typedef {Loaded & {keyColumn: string, before: Loaded | null | undefined}} Compared `before` is undefined until it has been looked for. */
/**
 * @typedef {object} Feeder
 * @property {string} name
 * @property {string[] | undefined} cells Undefined if it has no row.
 * @property {string} peak
 * @property {string} peakBefore
 * @property {boolean} wasWhole Whether `peakBefore` is known to lack nothing.
 * @property {number | null} share Null if unknown.
 * @property {boolean} isCompared A final result has shares of 0 even if there is nothing to compare with.
 * @property {number} fall Of its value, from 0 to 1.
 * @property {boolean} hasFallen Further than usual, though no reading is known to be missing.
 */

/**
 * @param {string[][]} csv
 * @param {string} keyColumn The first column stands in if there is no such one.
 * @returns {Sheet}
 */
export function sheetOf([header = [], ...rows], keyColumn) {
  const key = Math.max(0, header.indexOf(keyColumn));
  const measures = header.filter((_, column) => column !== key && rows.every((row) => isNumber(row[column] ?? "")));
  return { header, rows, key, measures };
}

/**
 * @param {Sheet | null} sheet
 * @param {string} measure
 */
function cellsByFeeder(sheet, measure) {
  if (!sheet) return new Map();
  const column = sheet.header.indexOf(measure);
  const groups = [...Map.groupBy(sheet.rows, (row) => row[sheet.key] ?? "")];
  return new Map(groups.map(([name, rows]) => [name, rows.map((row) => row[column] ?? "").filter(Boolean)]));
}

/** @type {(cells?: string[]) => string} As written, since a decimal may have more digits than a float. */
const highest = (cells = []) => cells.reduce((best, cell) => (compareNumbers(cell, best) > 0 ? cell : best), "");

/** @type {(missing: Missing | null | undefined) => Map<string, number | null>} */
const sharesOf = (missing) => new Map(missing?.keys.map(({ key, missing_share }) => [key, missing_share]));

/** @type {(peak: string, before: string) => number} Towards zero, since a missing generator counts too. */
const fallOf = (peak, before) => (toNumber(before) ? Math.min(1, Math.max(0, 1 - toNumber(peak) / toNumber(before))) || 0 : 0);

/**
 * A share counts readings, and the few that are missing may carry most of the load. So a fall in the value counts too.
 * @param {Feeder} feeder
 * @param {boolean} isProvisional
 */
function doubtOf({ share, fall, hasFallen }, isProvisional) {
  if (share === null && isProvisional) return 1 + fall;
  return share || hasFallen ? Math.max(share ?? 0, fall) : 0;
}

/**
 * @param {Compared} result
 * @param {string} measure
 * @returns {Feeder[]}
 */
export function feedersOf({ job, sheet, keyColumn, before, missing }, measure) {
  const [now, then] = [cellsByFeeder(sheet, measure), cellsByFeeder(before?.sheet ?? null, measure)];
  const [shares, sharesBefore] = [sharesOf(missing), sharesOf(before?.missing)];
  const wasAllWhole = !before?.job.provisional && before?.missing?.missing_share === 0;
  const fallMax = FALL_USUAL_MAX[job.provisional ? "provisional" : "final"];
  // A feeder of which nothing arrived has no row, and matters most. The shares name it, if there are any.
  const gone = shares.size || !sheet?.header.includes(keyColumn) ? shares.keys() : then.keys();
  const ranked = [...new Set([...now.keys(), ...gone])].map((name) => {
    const [cells, share] = [now.get(name), shares.get(name) ?? null];
    const [peak, peakBefore] = [highest(cells), highest(then.get(name))];
    const fall = fallOf(peak, peakBefore);
    const wasWhole = !before?.job.outdated && (sharesBefore.size ? sharesBefore.get(name) === 0 : wasAllWhole);
    const isCompared = share !== 0 || job.provisional || (before?.sheet ? then.has(name) : Boolean(before));
    const feeder = { name, cells, peak, peakBefore, wasWhole, share, isCompared, fall, hasFallen: !share && fall > fallMax };
    return { feeder, doubt: doubtOf(feeder, job.provisional) };
  });
  return ranked.toSorted((a, b) => b.doubt - a.doubt || compareNumbers(b.feeder.peak, a.feeder.peak)).map((it) => it.feeder);
}

/**
 * Speaks of all feeders, whatever the search and the page.
 * @param {Feeder[]} feeders
 * @param {Compared} result
 * @param {boolean} isLive Such figures have shares only by feeder.
 */
export function summary(feeders, { job, missing, before }, isLive) {
  if (!missing) return "";
  const { missing_share, keys } = missing;
  /** @type {(what: string, isOne: (feeder: Feeder) => unknown, more?: string) => string} */
  const tally = (what, isOne, more = "") => {
    const found = feeders.filter(isOne).length;
    return found ? `${what}: ${count(found)} of ${counted(feeders.length, "feeder")}.${more}` : "";
  };
  const overall = missing_share === null ? "an unknown share" : percent(missing_share);
  const sentences = [
    !isLive && (job.provisional || missing_share !== 0) ? `Probably missing: ${overall} of all readings.` : "",
    tally("Short of readings", (it) => it.share, " Even a small share may carry most of a load."),
    tally("Fell with no fewer readings", (it) => it.hasFallen && it.share === 0, " A new meter can hide a missing one."),
    tally("Fell", (it) => it.hasFallen && it.share === null),
    tally("Cannot be judged", (it) => it.share === null && (job.provisional || keys.length)),
  ].filter(Boolean);
  if (sentences.length) return alarm(sentences.join(" "));
  if (isLive && keys.length) return note("No feeder has fewer readings than usual.");
  if (!keys.length || before === undefined || job.withdrawn_input || job.outdated) return "";
  return note(before ? "No feeder has fewer readings than usual." : "No earlier result of this query was found to compare with.");
}

/**
 * @param {Feeder[]} feeders
 * @param {{keyName: string, hasValues: boolean, timeBefore: string | null, hasShares: boolean, isProvisional: boolean, hasHistory: boolean, charted: string | undefined}} layout
 */
export function feederTable(feeders, { keyName, hasValues, timeBefore, hasShares, isProvisional, hasHistory, charted }) {
  /** @type {(feeder: Feeder) => HTMLElement} */
  const label = ({ name }) =>
    hasHistory
      ? el("button", { class: "name", value: name, "aria-pressed": String(name === charted) }, legible(name))
      : el("span", { class: "name" }, legible(name));
  /** @type {(feeder: Feeder) => HTMLElement} */
  const flag = ({ share, isCompared, fall, hasFallen }) => {
    const text = share === null ? "unknown" : isCompared ? percent(share) : "not compared";
    const kind = hasFallen || (share ?? isProvisional) ? "lacking" : "faint";
    return el("span", { class: kind }, hasFallen ? `${text}, but fell by ${percent(fall)}` : text);
  };
  /** @type {[isShown: boolean, heading: string, cell: (feeder: Feeder) => Node | string][]} */
  const columns = [
    [true, keyName, label],
    [hasShares, "Probably missing", flag],
    [hasValues, "Highest", ({ cells, peak }) => (cells ? peak : "no rows")],
    [hasValues && timeBefore !== null, `Highest at ${timeBefore}`, ({ peakBefore, wasWhole }) => peakBefore + (peakBefore && !wasWhole ? " (may be short)" : "")],
    [true, feeders.some(({ cells = [] }) => cells.length > 1) ? "Row by row" : "", ({ cells = [] }) => sparkline(cells.map(toNumber).filter(Number.isFinite))],
  ];
  const shown = columns.filter(([isShown]) => isShown);
  return table(shown.map(([, heading]) => heading), feeders.map((feeder) => shown.map(([, , cell]) => cell(feeder))));
}

/** @param {number[]} values */
function sparkline(values) {
  const low = values.reduce((a, b) => Math.min(a, b), 0);
  const range = values.reduce((a, b) => Math.max(a, b), 0) - low || 1;
  const points = values.map((value, i) => `${(150 * i) / (values.length - 1 || 1)},${17 - (16 * (value - low)) / range}`);
  return shape("svg", {}, shape("polyline", { points: points.join(" ") }));
}
