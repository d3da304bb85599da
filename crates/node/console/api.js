// The box's API, as /openapi.json describes it, and the token that opens it.

/** @typedef {{name: string, segment: number, is_up: boolean, is_voter: boolean}} Box */
/** @typedef {{name: string, leader: string | null, adrift_s: number | null, dark_segments: number[], faults_max: number, boxes: Box[]}} Status */
/** @typedef {{id: string, window: string, asOfUnixMs: number, logHeardUnixMs: number, segments: number[], isOfIsland: boolean, conflictingRows: number, file: Blob}} Live */
/** @typedef {{at_s: number, kind: string, boxes: string[], detail: string}} JobEvent */
/** @typedef {{table: string, window: string, node: string, source: string, lacks_receipt: boolean, reason: string}} MissingSource */
/**
 * @typedef {object} Job
 * @property {string} job_id
 * @property {number} position
 * @property {"running" | "committed" | "failed" | "cancelled"} state
 * @property {string | null} phase
 * @property {string | null} reason
 * @property {string} sql
 * @property {string[]} windows
 * @property {"csv" | "parquet"} format
 * @property {string} submitted_by
 * @property {number} submitted_unix_ms
 * @property {number | null} ended_unix_ms
 * @property {Record<string, {files: number, rows: number, bytes: number}>} input
 * @property {boolean} provisional
 * @property {string[]} missing_boxes
 * @property {{node: string, name: string, reason: string}[]} refused_files
 * @property {number[]} left_out_segments
 * @property {{node: string, name: string}[]} left_out_files
 * @property {MissingSource[]} missing_sources
 * @property {string[]} tables_without_sources
 * @property {string[]} expired_windows
 * @property {string[]} [unconfirmed_tables]
 * @property {{table: string, provisional_windows: string[], missing_windows: string[]}[]} incomplete_results
 * @property {number} later_rows
 * @property {boolean} withdrawn_input
 * @property {boolean} revised_input
 * @property {boolean} outdated
 * @property {string[]} given_up_boxes
 * @property {number} conflicting_rows
 * @property {number} set_aside_rows
 * @property {string | null} schedule
 * @property {number | null} output_bytes
 * @property {string[]} output_copies
 * @property {Record<string, number>} seconds
 * @property {Record<string, number>} bytes
 * @property {Record<string, number>} counts
 * @property {JobEvent[]} timeline
 */
/** @typedef {{name: string, window_s: number, key_column: string | null, count_column: string | null}} LiveSchedule */
/** @typedef {LiveSchedule & {tables: string[], expected_column: string | null}} Schedule */
/** @typedef {{schedule: string, window: string, reason: string}} Trouble */
/**
 * @typedef {object} Run Timed from the close.
 * @property {string} job_id
 * @property {string} state
 * @property {number} submitted_s
 * @property {number | null} ended_s
 * @property {string | null} [reason]
 * @property {boolean} [withdrawn_input]
 * @property {boolean} [outdated]
 * @property {boolean} [is_whole]
 */
/**
 * @typedef {object} Slot
 * @property {string} schedule
 * @property {string} window
 * @property {string} state
 * @property {string | null} job_id
 * @property {number} elapsed_s
 * @property {number} slot_s
 * @property {boolean} [is_backfilled]
 * @property {Run[]} runs Oldest first.
 */
/** @typedef {{key: string, missing_share: number | null}} KeyShare */
/** @typedef {{missing_share: number | null, key_column: string | null, keys: KeyShare[]}} Missing */
/** @typedef {{schedule: string, key: string | null, since: string, window: string, figures: Record<string, string>, unknown: string | null}} Warning */
/** @typedef {{schedule: string, window: string | null, stale: boolean, trouble: string | null, unknown_count: number, unknown_keys: Record<string, string>}} Alert */
/** @typedef {{firing: Warning[], alerts: Alert[], receivers: {name: string, error: string | null}[], island: boolean}} Warnings */

const TOKEN_KEY = "xorcast-token";
const SILENCE_MS_MAX = 20_000;
/** Every refresh asks the leader, over the shared segments. */
export const REFRESH_MS = 3000;
/** A refresh that takes longer goes on, but the page says that it is out of date. */
export const ANSWER_MS_USUAL_MAX = 2000;

export class Unauthorized extends Error {}
/** What was asked for is not there, or not yet. */
class Absent extends Error {}

/** How far the box's clock is ahead of the browser's, to about a second. */
let leadMs = 0;
/** By the box's clock, since a viewer's may be far off. */
export const now = () => Date.now() + leadMs;

/** It lasts as long as the tab, and never appears in a URL or a cookie. */
export const token = {
  get: () => sessionStorage.getItem(TOKEN_KEY),
  set: (/** @type {string} */ value) => sessionStorage.setItem(TOKEN_KEY, value.trim()),
  forget: () => sessionStorage.removeItem(TOKEN_KEY),
};

/**
 * A body of any length may take its time, but a box that falls silent is given up.
 * @param {string} path
 * @param {Record<string, string>} query
 * @param {Record<string, string>} conditions
 */
async function respond(path, query, conditions = {}) {
  const abort = new AbortController();
  let timer = 0;
  const heard = () => {
    clearTimeout(timer);
    timer = window.setTimeout(() => abort.abort(new Error("the box does not answer")), SILENCE_MS_MAX);
  };
  heard();
  try {
    const headers = { authorization: `Bearer ${token.get()}`, ...conditions };
    const response = await fetch(`${path}?${new URLSearchParams(query)}`, { headers, signal: abort.signal, cache: "no-store" });
    // The header has whole seconds.
    const saidLeadMs = Date.parse(response.headers.get("date") ?? "") + 500 - Date.now();
    if (Math.abs(saidLeadMs - leadMs) > 2000) leadMs = saidLeadMs;
    if (response.status === 304) return { headers: response.headers, file: new Blob() };
    if (response.status === 401) throw new Unauthorized("That token is not valid here.");
    if (!response.ok) throw new ([404, 409].includes(response.status) ? Absent : Error)((await response.json()).message);
    const watch = new TransformStream({
      transform(piece, next) {
        heard();
        next.enqueue(piece);
      },
    });
    return { headers: response.headers, file: await new Response(response.body?.pipeThrough(watch)).blob() };
  } catch (error) {
    // That is all that a browser tells of a connection that is refused or broken.
    throw abort.signal.reason ?? (error instanceof TypeError ? new Error("the box cannot be reached. Open another box's console") : error);
  } finally {
    clearTimeout(timer);
  }
}

/** @type {(path: string, query: Record<string, string>) => Promise<Blob>} */
const request = async (path, query) => (await respond(path, query)).file;

/**
 * @param {string} path
 * @param {Record<string, string>} query
 */
async function json(path, query = {}) {
  return JSON.parse(await (await request(path, query)).text());
}

/** @type {(error: Error) => null | Promise<never>} */
const nullIfAbsent = (error) => (error instanceof Absent ? null : Promise.reject(error));

/** @type {() => Promise<Status>} */
export const status = () => json("/v1/status");
/** @type {() => Promise<Schedule[]>} In the order of their priority. */
export const schedules = () => json("/v1/schedules");
/** @type {() => Promise<Trouble[]>} */
export const troubles = () => json("/v1/schedule/troubles");
/** @type {(table: string) => Promise<{window: string, input: {rows: number}}[]>} */
export const windows = (table) => json("/v1/windows", { table });
/** @type {() => Promise<Slot[]>} The newest window first. */
export const slots = () => json("/v1/slots");
/** @type {(limit: number, before?: number) => Promise<Job[]>} */
export const jobs = (limit, before) => json("/v1/jobs", { limit: String(limit), ...(before && { before: String(before) }) });
/** @type {(id: string) => Promise<Job | null>} Null if there is no such job. */
export const job = (id) => json("/v1/job", { id }).catch(nullIfAbsent);
/** @type {(schedule: string, window: string) => Promise<Job | null>} */
export const resultOf = (schedule, window) => json("/v1/result", { schedule, window, provisional: "true", shares: "false" }).catch(nullIfAbsent);
/** @type {(schedule: string) => Promise<Job | null>} */
export const newestFinal = (schedule) => json("/v1/result", { schedule, shares: "false" }).catch(nullIfAbsent);
/** @type {(job: Job) => Promise<Missing>} */
export const missing = ({ job_id }) => json("/v1/job/missing", { id: job_id });
/** @type {(job: Job) => Promise<Blob>} */
export const output = ({ job_id }) => request("/v1/job/output", { id: job_id, provisional: "true" });
/** @type {(query: Record<string, string>) => Promise<string>} */
export const history = async (query) => (await request("/v1/result/history", query)).text();
/** @type {(schedule: string, cursor: string) => Promise<{changes: {kind: string, window: string}[], cursor: string}>} */
export const changes = (schedule, cursor) => json("/v1/changes", { schedule, ...(cursor && { cursor }) });
/** @type {() => Promise<Warnings>} */
export const warnings = () => json("/v1/warnings");
/** @type {() => Promise<LiveSchedule[]>} As this box last heard of them. */
export const liveSchedules = () => json("/v1/live/schedules");

/**
 * Text says why there are none. The `known` ones then no longer stand.
 * @param {string} schedule
 * @param {Live | null} known
 * @returns {Promise<Live | string>}
 */
export async function live(schedule, known) {
  try {
    const { headers, file } = await respond("/v1/live", { schedule }, known ? { "if-none-match": `"${known.id}"` } : {});
    const said = (/** @type {string} */ name) => headers.get(`xorcast-${name}`) ?? "";
    const [asOfUnixMs, logHeardUnixMs] = [Date.parse(said("as-of")), Date.parse(said("log-heard-at"))];
    const segments = said("segments").split(",").filter(Boolean).map(Number);
    const [id, isOfIsland, conflictingRows] = [said("live-id"), said("island") === "true", Number(said("conflicting-rows"))];
    return { id, window: said("window"), asOfUnixMs, logHeardUnixMs, segments, isOfIsland, conflictingRows, file: id === known?.id ? known.file : file };
  } catch (error) {
    if (error instanceof Absent) return error.message;
    throw error;
  }
}
