// What a job is called, and its times.

/** @import {Job, Schedule} from "./api.js" */

/** @param {Job} job */
export function stateOf(job) {
  if (job.state !== "committed") return job.state;
  if (job.withdrawn_input) return "wrong";
  if (job.provisional) return "provisional";
  return job.revised_input ? "outdated" : "final";
}

/** @type {(job: Job) => number} */
export const secondsOf = (job) => Math.max(0, (job.ended_unix_ms ?? Date.now()) - job.submitted_unix_ms) / 1000;

/** @type {(slotOrRun: {state: string}) => boolean} */
export const hasResult = ({ state }) => state === "final" || state === "provisional";

/** @type {(job: Job, schedule: Schedule) => number} In ms since 1970. */
export const closeOf = (job, { window_s }) => Date.parse(job.windows.at(-1) ?? "") + 1000 * window_s;
