// What an operator can do about a window that is not final, as `xorcast doctor` would say it.

/** @import {Job, MissingSource, Schedule, Slot, Trouble} from "./api.js" */
import * as api from "./api.js";
import { el } from "./dom.js";
import { names } from "./format.js";

/** @typedef {{troubles: Trouble[], absences: {schedule: string, text: string}[]}} Findings */

/** They are dearer for the leader than the rest of the page. */
const KEPT_MS = 15_000;

/** @type {{about: string, atMs: number, findings: Findings} | null} */
let last = null;

/**
 * A failure to get them holds up nothing else.
 * @param {Schedule[]} schedules
 * @param {Slot[]} slots
 * @returns {Promise<Findings>}
 */
export async function findingsOf(schedules, slots) {
  const about = JSON.stringify(slots.map((slot) => [slot.state, slot.runs.at(-1)]));
  if (last?.about === about && performance.now() - last.atMs < KEPT_MS) return last.findings;
  const absences = Promise.all(schedules.map((schedule) => absencesOf(schedule, slots).catch(() => [])));
  const findings = { troubles: await api.troubles().catch(() => []), absences: (await absences).flat() };
  last = { about, atMs: performance.now(), findings };
  return findings;
}

export function forgetFindings() {
  last = null;
}

/**
 * @param {Schedule} schedule
 * @param {Slot[]} slots
 */
async function absencesOf({ name, tables, window_s }, slots) {
  const absent = slots.filter((slot) => slot.schedule === name && slot.state === "absent").map((slot) => slot.window);
  if (!absent.length) return [];
  const stored = tables.filter((table) => !table.startsWith("results."));
  const filled = (await Promise.all(stored.map(api.windows))).flat().filter((it) => it.input.rows).map((it) => Date.parse(it.window));
  const why = (/** @type {string} */ window) => {
    if (stored.length < tables.length) return "The results that it reads are not there yet. Look at their schedules.";
    const hasReadings = filled.some((start) => start >= Date.parse(window) && start < Date.parse(window) + 1000 * window_s);
    return hasReadings
      ? "There are readings, and no job. Check that its lookup tables are loaded."
      : "No readings have come. Check the collectors with `xorcast table feeds`.";
  };
  return [...Map.groupBy(absent, why)].map(([reason, windows]) => {
    const which = windows.length > 2 ? `${windows.length} windows from ${windows.at(-1)} to ${windows[0]}` : names(windows);
    return { schedule: name, text: `${name} has no job for ${which}. ${reason}` };
  });
}

/** @type {(word: string) => string} As a shell takes it. */
const quoted = (word) => (/^[\w@.:/-]+$/.test(word) ? word : `'${word.replaceAll("'", "'\\''")}'`);

/** @type {(...words: string[]) => string} */
const command = (...words) => `\`xorcast ${words.map(quoted).join(" ")} --cluster FOLDER\``;

/**
 * What mends each thing that a source owes. The reasons that are not named here have their own remedy.
 * @param {MissingSource} debt
 */
function remediesOf({ table, window, node, source, lacks_receipt, reason }) {
  const whose = source.startsWith("@") ? ["--source", source] : ["--node", node, ...(source === "." ? [] : ["--source", source])];
  const run = (/** @type {string} */ verb, /** @type {string[]} */ ...more) => command("table", verb, "--table", table, "--window", window, ...whose, ...more);
  const [withdraw, keep] = [run("withdraw", "--file", "NAME"), run("dismiss", "--keep-rows")];
  return [
    lacks_receipt && !reason.includes("left alone") && `Have each collector send what is missing, or wait for its box. Only if that will never come, give it up, as with ${run("declare-lost")}.`,
    reason.includes("has not delivered") && `Put each file that has not been delivered into its spool again. Only if it is lost, run ${withdraw}.`,
    reason.includes("no receipt names") && `For a file that no receipt names, have its collector send a further receipt. If it cannot, run ${run("dismiss", "--keep-rows", "--file", "NAME")}, or ${withdraw} if the file is wrong.`,
    reason.includes("--keep-rows") && `If the rows of a file in doubt count, run ${keep}. If it is a copy, or a mended one has come, run ${withdraw}.`,
  ];
}

/** @param {Job} job A provisional one. */
function stepsOf({ missing_sources, refused_files, left_out_segments, left_out_files, incomplete_results, unconfirmed_tables = [] }) {
  // Each remedy once, for the first source that needs it.
  const remedies = missing_sources.map(remediesOf).reduce((first, next) => next.map((it, place) => first[place] || it), []);
  const isAwaited = (/** @type {{node: string}} */ { node }) => !missing_sources.some((it) => it.node === node && it.reason.includes("--keep-rows"));
  return [
    ...remedies,
    refused_files.some(isAwaited) ? "Deliver a refused file again, mended, if you can. Then run `xorcast table dismiss` for its window." : "",
    left_out_segments.length || left_out_files.length ? "Bring back the boxes that are out of reach. The window then runs again by itself." : "",
    incomplete_results.length ? `Look at ${names(incomplete_results.map((it) => it.table))}. This runs again when those windows have.` : "",
    ...unconfirmed_tables.map((table) => `Once table ${table} is as it should be, run ${command("confirm", "--table", table)}.`),
  ];
}

/**
 * @param {string | null} name Of the schedule.
 * @param {Job | null} job The result of its window, if that is on show.
 * @param {Findings} findings
 */
export function advice(name, job, { troubles }) {
  const own = troubles.filter((it) => it.schedule === name && (!job || it.window >= (job.windows.at(-1) ?? "")));
  const lines = [...(job?.provisional ? stepsOf(job) : []), ...own.slice(0, 3).map(({ reason }) => `${reason[0]?.toUpperCase()}${reason.slice(1)}.`)];
  const items = lines.flatMap((line) => (line ? [el("li", {}, ...withCode(line))] : []));
  return items.length ? el("div", { class: "advice", "data-key": "advice" }, el("b", {}, "What to do"), el("ul", {}, ...items)) : "";
}

/** @type {(text: string) => (Node | string)[]} Commands stand between backticks. */
export const withCode = (text) => text.split("`").map((piece, place) => (place % 2 ? el("code", {}, piece) : piece));
