// Finds the forecast and the load behind a result that has ratings. It goes by the columns of the shipped recipes.

/** @import {Schedule} from "./api.js" */
import * as api from "./api.js";
import { parseCsv, toNumber } from "./csv.js";

/** @typedef {{unixMs: number, cell: string}} Value */
/** @typedef {{loadSchedule: string, forecast: Value[], bound: Value[], rating: string, isProvisional: boolean}} Outlook */

export const [LOAD_COLUMN, RATING_COLUMN] = ["kw", "rating_kw"];
const [TIME_COLUMN, BOUND_COLUMN] = ["for_time", "upper_kw"];
const FORECAST_BYTES_MAX = 32 * 2 ** 20;

/** @type {{id: string, lines: string[][]} | null} It has every feeder, so it is fetched once. */
let known = null;

/**
 * Null if the schedule reads no forecast of that window.
 * @param {{schedule: Schedule, window: string, keyColumn: string, key: string}} wish
 * @param {string} rating
 * @returns {Promise<Outlook | null>}
 */
export async function outlookOf({ schedule, window, keyColumn, key }, rating) {
  const all = await api.schedules();
  const readBy = (/** @type {Schedule} */ reader) => all.filter(({ name }) => reader.tables.includes(`results.${name}`));
  const forecast = readBy(schedule).find((it) => readBy(it).length);
  const [load] = forecast ? readBy(forecast) : [];
  const job = forecast && (await api.resultOf(forecast.name, window));
  if (!load || job?.format !== "csv" || job.withdrawn_input || (job.output_bytes ?? 0) > FORECAST_BYTES_MAX) return null;
  if (known?.id !== job.job_id) known = { id: job.job_id, lines: parseCsv(await (await api.output(job)).text()) };
  const [header = [], ...rows] = known.lines;
  if (![keyColumn, TIME_COLUMN, LOAD_COLUMN].every((name) => header.includes(name))) return null;
  const cellOf = (/** @type {string[]} */ row, /** @type {string} */ name) => row[header.indexOf(name)] ?? "";
  const own = rows.filter((row) => cellOf(row, keyColumn) === key && cellOf(row, TIME_COLUMN));
  const valuesOf = (/** @type {string} */ name) =>
    own.map((row) => ({ unixMs: Date.parse(cellOf(row, TIME_COLUMN)), cell: cellOf(row, name) })).toSorted((a, b) => a.unixMs - b.unixMs);
  const expected = valuesOf(LOAD_COLUMN);
  // For a feeder that exports, the worst lies as far below the forecast.
  const bound = valuesOf(BOUND_COLUMN).map(({ unixMs, cell }, place) => {
    const kw = toNumber(expected[place]?.cell ?? "");
    return { unixMs, cell: cell && kw < 0 ? String(2 * kw - toNumber(cell)) : cell };
  });
  return { loadSchedule: load.name, forecast: expected, bound, rating, isProvisional: job.provisional };
}
