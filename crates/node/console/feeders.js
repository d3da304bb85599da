// A result by feeder: each one's highest value and what it lacks, those that may mislead most coming first.

/** @import {Missing} from "./api.js" */
import { isNumber, toNumber } from "./csv.js";
import { alarm, el, note, table } from "./dom.js";
import { count, counted, percent } from "./format.js";

const SVG = "http://www.w3.org/2000/svg";

/** @typedef {{header: string[], rows: string[][], key: number, measures: string[]}} Sheet */
/**
 * @typedef {object} Feeder
 * @property {string} name
 * @property {string[] | undefined} cells Undefined if it has no row.
 * @property {string} peak
 * @property {string} peakBefore
 * @property {number | null} share Null if unknown.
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

/** @type {(cell: string) => number} NaN is above every number, as in SQL, and null is below. */
const rank = (cell) => (cell === "" ? -Infinity : Number.isNaN(toNumber(cell)) ? Infinity : toNumber(cell));

/** @type {(cells?: string[]) => string} As written, since a decimal may have more digits than a float. */
const highest = (cells = []) => cells.reduce((best, cell) => (rank(cell) > rank(best) ? cell : best), cells[0] ?? "");

/**
 * A share counts readings, and the few that are missing may carry most of the load. So a fall in the value counts too.
 * @param {Feeder} feeder
 * @param {boolean} isProvisional
 */
function doubtOf({ share, peak, peakBefore }, isProvisional) {
  if (share === null) return isProvisional ? 1 : 0;
  const fall = 1 - rank(peak) / rank(peakBefore);
  return share > 0 && peak && rank(peakBefore) > 0 && fall > share ? Math.min(fall, 1) : share;
}

/**
 * @param {{sheet: Sheet | null, before: Sheet | null, missing: Missing | null}} result
 * @param {string} measure
 * @param {boolean} isProvisional
 * @returns {Feeder[]}
 */
export function feedersOf({ sheet, before, missing }, measure, isProvisional) {
  const [now, then] = [cellsByFeeder(sheet, measure), cellsByFeeder(before, measure)];
  const shares = new Map(missing?.keys.map(({ key, missing_share }) => [key, missing_share]));
  // A feeder of which nothing arrived has no row, and matters most.
  const ranked = [...new Set([...now.keys(), ...shares.keys()])].map((name) => {
    const cells = now.get(name);
    const feeder = { name, cells, peak: highest(cells), peakBefore: highest(then.get(name)), share: shares.get(name) ?? null };
    return { feeder, doubt: doubtOf(feeder, isProvisional), height: rank(feeder.peak) };
  });
  return ranked.toSorted((a, b) => b.doubt - a.doubt || b.height - a.height || 0).map((it) => it.feeder);
}

/**
 * Speaks of all feeders, whatever the search and the page.
 * @param {Feeder[]} feeders
 * @param {Missing} missing
 * @param {boolean} isProvisional
 */
export function summary(feeders, { missing_share, keys }, isProvisional) {
  const short = feeders.filter((feeder) => feeder.share).length;
  const unknown = isProvisional ? feeders.filter((feeder) => feeder.share === null).length : 0;
  const all = counted(feeders.length, "feeder");
  const overall = missing_share === null ? "an unknown share" : percent(missing_share);
  const sentences = [
    isProvisional || missing_share ? `Probably missing: ${overall} of all readings.` : "",
    short ? `Short of readings: ${count(short)} of ${all}. Even a small share may carry most of a load.` : "",
    unknown ? `Cannot be judged: ${count(unknown)} of ${all}.` : "",
  ].filter(Boolean);
  if (sentences.length) return alarm(sentences.join(" "));
  return keys.some((key) => key.missing_share !== null) ? note("No feeder has fewer readings than usual.") : "";
}

/**
 * @param {Feeder[]} feeders
 * @param {{keyName: string, hasValues: boolean, windowBefore: string | null, hasShares: boolean, isProvisional: boolean}} layout
 */
export function feederTable(feeders, { keyName, hasValues, windowBefore, hasShares, isProvisional }) {
  /** @type {(feeder: Feeder) => HTMLElement} */
  const flag = ({ share }) =>
    el("span", { class: (share ?? isProvisional) ? "lacking" : "faint" }, share === null ? "unknown" : percent(share));
  /** @type {[isShown: boolean, heading: string, cell: (feeder: Feeder) => Node | string][]} */
  const columns = [
    [true, keyName, ({ name }) => el("span", { class: "name" }, name)],
    [hasShares, "Probably missing", flag],
    [hasValues, "Highest", ({ cells, peak }) => (cells ? peak : "no rows")],
    [hasValues && windowBefore !== null, `Highest at ${windowBefore?.split("T")[1]}`, ({ peakBefore }) => peakBefore],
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
  const [svg, line] = [document.createElementNS(SVG, "svg"), document.createElementNS(SVG, "polyline")];
  line.setAttribute("points", points.join(" "));
  svg.append(line);
  return svg;
}
