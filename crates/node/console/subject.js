// Which job the page is about. Unless the address names one, it is the newest window's result of a schedule.

/** @import {Job, Run, Schedule, Slot} from "./api.js" */
import * as api from "./api.js";
import { windowOf } from "./runs.js";
import { closeOf, hasResult, shownRun } from "./state.js";

/**
 * @typedef {object} Subject
 * @property {string | null} chosen The job that the address names.
 * @property {string | null} name Of the schedule, which need not exist.
 * @property {Schedule | undefined} schedule
 * @property {Slot[]} slots The schedule's, the newest first.
 * @property {Job | null} job
 * @property {string | null} resultId The job that has the result of that job's window.
 * @property {Run[]} runs Of that window, the oldest first.
 * @property {Job | null} failed The schedule's newest job that has failed, if no later window has a result.
 */

/**
 * @param {URLSearchParams} address
 * @param {Schedule[]} schedules
 * @param {Slot[]} slots
 * @param {Job[]} recent
 * @returns {Promise<Subject>}
 */
export async function subjectOf(address, schedules, slots, recent) {
  const slotsOf = (/** @type {string | null} */ name) => slots.filter((slot) => slot.schedule === name);
  const followed = address.get("schedule") ?? schedules[0]?.name ?? null;
  // A kept warning leads to the last window that had its key.
  const window = address.get("window");
  const asked = followed !== null && window !== null ? await api.resultOf(followed, window) : null;
  const chosen = address.get("job") ?? asked?.job_id ?? null;
  const id = chosen ?? slotsOf(followed).find(hasResult)?.job_id ?? null;
  const job = id === null ? null : (recent.find((it) => it.job_id === id && it.state !== "running") ?? (await api.job(id)));
  const name = chosen === null ? followed : (job?.schedule ?? null);
  const [schedule, own] = [schedules.find((it) => it.name === name), slotsOf(name)];
  const ofWindow = job && schedule ? await windowOf(job, schedule, own) : { resultId: null, runs: [] };
  const newest = own.find((slot) => hasResult(slot) || slot.state === "failed");
  const failed = newest?.state === "failed" ? await jobIn(newest) : null;
  return { chosen, name, schedule, slots: own, job, failed, ...ofWindow };
}

/**
 * The schedule's results before the job's window, the newest first.
 * @param {Subject} subject
 */
export function earlierResults({ job, slots }) {
  const start = Date.parse(job?.windows.at(-1) ?? "");
  return slots.filter((slot) => hasResult(slot) && Date.parse(slot.window) < start);
}

const jobIn = (/** @type {Slot | undefined} */ slot) => (slot?.job_id ? api.job(slot.job_id) : null);

/**
 * The result to compare the job with: the last whole one before it, else a final one, else any from just before it.
 * @param {Subject} subject
 */
export async function baselineOf(subject) {
  const { job, schedule } = subject;
  if (!job || !schedule) return null;
  const earlier = earlierResults(subject);
  const previous = new Date(closeOf(job, schedule) - 2000 * schedule.window_s).toISOString().replace(".000", "");
  const candidates = [
    () => jobIn(earlier.find((slot) => shownRun(slot)?.is_whole)),
    () => jobIn(earlier.find((slot) => slot.state === "final")),
    () => api.newestFinal(schedule.name),
    () => jobIn(earlier[0]),
    () => api.resultOf(schedule.name, previous),
  ];
  for (const candidate of candidates) {
    const it = await candidate();
    if (it?.sql === job.sql && !it.withdrawn_input && closeOf(it, schedule) < closeOf(job, schedule)) return it;
  }
  return null;
}
