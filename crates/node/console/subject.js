// Which job the page is about. Unless the address names one, it is the newest window's result of a schedule.

/** @import {Job, Schedule, Slot} from "./api.js" */
import * as api from "./api.js";

/**
 * @typedef {object} Subject
 * @property {string | null} chosen The job that the address names.
 * @property {string | null} name Of the schedule, which need not exist.
 * @property {Schedule | undefined} schedule
 * @property {Slot[]} slots The schedule's, the newest first.
 * @property {Job | null} job
 */

/** @type {(job: Job) => string} */
export const stateOf = (job) => (job.state === "committed" ? (job.provisional ? "provisional" : "final") : job.state);

/** @type {(job: Job) => number} */
export const secondsOf = (job) => Math.max(0, (job.ended_unix_ms ?? Date.now()) - job.submitted_unix_ms) / 1000;

/** @type {(slotOrRun: {state: string}) => boolean} */
export const hasResult = ({ state }) => state === "final" || state === "provisional";

/**
 * @param {URLSearchParams} address
 * @param {Schedule[]} schedules
 * @param {Slot[]} slots
 * @param {Job[]} recent
 * @returns {Promise<Subject>}
 */
export async function subjectOf(address, schedules, slots, recent) {
  const slotsOf = (/** @type {string | null} */ name) => slots.filter((slot) => slot.schedule === name);
  const chosen = address.get("job");
  const followed = address.get("schedule") ?? schedules[0]?.name ?? null;
  const id = chosen ?? slotsOf(followed).find(hasResult)?.job_id ?? null;
  const job = id === null ? null : (recent.find((it) => it.job_id === id && it.state !== "running") ?? (await api.job(id)));
  const name = chosen === null ? followed : (job?.schedule ?? null);
  return { chosen, name, schedule: schedules.find((it) => it.name === name), slots: slotsOf(name), job };
}

/**
 * The schedule's results before the job's window, the newest first.
 * @param {Subject} subject
 */
export function earlierResults({ job, slots }) {
  const start = Date.parse(job?.windows.at(-1) ?? "");
  return slots.filter((slot) => hasResult(slot) && Date.parse(slot.window) < start);
}
