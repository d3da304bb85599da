// What a job is called, and its times.

/** @import {Job, Run, Schedule, Slot} from "./api.js" */
import { now } from "./api.js";

/**
 * The one verdict, wherever a job is shown.
 * @param {{state: string, provisional?: boolean, withdrawn_input?: boolean, outdated?: boolean}} jobOrRun
 */
export function stateOf({ state, provisional, withdrawn_input, outdated }) {
  if (state !== "committed" && !hasResult({ state })) return state;
  if (withdrawn_input) return "wrong";
  if (provisional || state === "provisional") return "provisional";
  return outdated ? "outdated" : "final";
}

/** @type {(slot: Slot) => Run | undefined} */
export const shownRun = (slot) => slot.runs.find((run) => run.job_id === slot.job_id);

/** @type {(job: Job) => number} */
export const secondsOf = (job) => Math.max(0, (job.ended_unix_ms ?? now()) - job.submitted_unix_ms) / 1000;

/** @type {(slotOrRun: {state: string}) => boolean} */
export const hasResult = ({ state }) => state === "final" || state === "provisional";

/** @type {(job: Job, schedule: Schedule) => number} In ms since 1970. */
export const closeOf = (job, { window_s }) => Date.parse(job.windows.at(-1) ?? "") + 1000 * window_s;
