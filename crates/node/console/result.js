// A committed job's result, by feeder: its schedule's key column, or else `feeder_id`, or else the first column.

/** @import {Job, Missing} from "./api.js" */
import * as api from "./api.js";
import { badge, count, el, note, percent, size, table } from "./dom.js";
import { stateOf } from "./overview.js";

const RESULT_BYTES_MAX = 16e6;
const ROWS_SHOWN_MAX = 100;
/** Counts differ by about this much from one complete window to the next. */
const SHARE_FLAGGED_MIN = 0.01;
const SVG = "http://www.w3.org/2000/svg";

/** @param {Job} job */
export async function result(job) {
  const heading = el("h2", {}, "Result by feeder ", badge(stateOf(job)));
  const bytes = job.output_bytes ?? 0;
  if (job.format !== "csv" || bytes > RESULT_BYTES_MAX) {
    const limit = `The console shows CSV of up to ${size(RESULT_BYTES_MAX)}`;
    return [heading, note(`${limit}, and this is ${size(bytes)} of ${job.format}. Use \`xorcast job fetch\`.`)];
  }
  const [header = [], ...rows] = parseCsv(await (await api.output(job)).text());
  const missing = job.provisional ? await api.missing(job) : null;
  const key = Math.max(0, header.indexOf(missing?.key_column ?? "feeder_id"));
  const isNumeric = (/** @type {number} */ column) => rows.every((row) => Number.isFinite(Number(row[column])));
  const measures = [...header.entries()].filter(([column]) => column !== key && isNumeric(column));
  const measure = el("select", {}, ...measures.map(([column, name]) => new Option(name, String(column))));
  measure.selectedIndex = Math.max(0, measures.findIndex(([, name]) => name.includes("peak")));
  const search = el("input", { type: "search", placeholder: `Find a ${header[key]}`, "aria-label": "Find" });
  const [summary, all] = [el("div", { class: "scroll", id: "feeders" }), el("div", { class: "scroll", id: "rows" })];
  const shown = note("");

  const draw = () => {
    const found = rows.filter((row) => row[key]?.includes(search.value.trim()));
    const feeders = Map.groupBy(found, (row) => row[key] ?? "");
    // A feeder of which nothing arrived has no row, and matters most.
    for (const { key: feeder } of missing?.keys ?? []) {
      if (feeder.includes(search.value.trim()) && !feeders.has(feeder)) feeders.set(feeder, []);
    }
    const column = Number(measure.value);
    if (measures.length) summary.replaceChildren(byFeeder(feeders, header[key] ?? "", column, missing));
    all.replaceChildren(table(header, found.slice(0, ROWS_SHOWN_MAX)));
    shown.textContent = `${count(Math.min(feeders.size, ROWS_SHOWN_MAX))} of ${count(feeders.size)} shown`;
  };
  search.addEventListener("input", draw);
  measure.addEventListener("change", draw);
  draw();
  const controls = el("div", { class: "controls" }, search, measures.length ? el("label", {}, "Column ", measure) : "", shown);
  return [heading, controls, summary, el("details", measures.length ? {} : { open: "" }, el("summary", {}, "Rows"), all)];
}

/**
 * Those that lack most come first, and then the highest.
 * @param {Map<string, string[][]>} feeders
 * @param {string} keyName
 * @param {number} column
 * @param {Missing | null} missing Null for a final result.
 */
function byFeeder(feeders, keyName, column, missing) {
  const shares = new Map(missing?.keys.map(({ key, missing_share }) => [key, missing_share]));
  const lines = [...feeders].map(([feeder, rows]) => {
    const cells = rows.map((row) => row[column] ?? "").filter((cell) => cell !== "");
    // Shown as written, since a decimal may have more digits than a float.
    const peak = cells.reduce((best, cell) => (Number(cell) > Number(best) ? cell : best), cells[0] ?? "");
    const share = shares.get(feeder) ?? null;
    const doubt = share === null ? 1 : share < SHARE_FLAGGED_MIN ? 0 : share;
    return { feeder, peak, share, doubt, values: cells.map(Number) };
  });
  lines.sort((a, b) => b.doubt - a.doubt || Number(b.peak) - Number(a.peak));
  const rows = lines.slice(0, ROWS_SHOWN_MAX).map(({ feeder, peak, share, doubt, values }) => {
    if (!missing) return [feeder, peak, sparkline(values)];
    const flag = el("span", { class: doubt ? "lacking" : "faint" }, share === null ? "unknown" : percent(share));
    return [feeder, peak || "nothing arrived", flag, sparkline(values)];
  });
  return table([keyName, ...(missing ? ["Highest, of what arrived", "Probably missing"] : ["Highest"]), "Row by row"], rows);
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

/**
 * Reads what the engine writes: commas, LF after every row, and doubled quotes.
 * @param {string} text
 */
function parseCsv(text) {
  /** @type {string[][]} */
  const rows = [];
  let row = [];
  for (const [, quoted, bare = "", end] of text.matchAll(/(?:"([^"]*(?:""[^"]*)*)"|([^,\n]*))([,\n])/gy)) {
    row.push(quoted?.replaceAll('""', '"') ?? bare);
    if (end === "\n") {
      rows.push(row);
      row = [];
    }
  }
  return rows;
}
