// The runs of a job's window, and which of them has its result.

/** @import {Job, Run, Schedule, Slot} from "./api.js" */
import * as api from "./api.js";
import { closeOf, hasResult, stateOf } from "./state.js";

/**
 * @param {Job} job
 * @param {Schedule} schedule
 * @param {Slot[]} slots
 */
export async function windowOf(job, schedule, slots) {
  const window = job.windows.at(-1) ?? "";
  const slot = slots.find((it) => it.window === window);
  const since = (/** @type {number} */ unix_ms) => (unix_ms - closeOf(job, schedule)) / 1000;
  const runOf = (/** @type {Job} */ it) => {
    const [submitted_s, ended_s] = [since(it.submitted_unix_ms), it.ended_unix_ms && since(it.ended_unix_ms)];
    return { job_id: it.job_id, state: stateOf(it), reason: it.reason, submitted_s, ended_s };
  };
  const result = slot ? null : await api.resultOf(schedule.name, window);
  const resultId = slot && hasResult(slot) ? slot.job_id : (result?.job_id ?? null);
  const jobOf = endedJobs(JSON.stringify([schedule.name, window, resultId, stateOf(result ?? job)]));
  // A slot does not tell a cancelled run from a failed one, nor why it failed.
  const explained = async (/** @type {Run} */ run) => {
    const failed = run.state === "failed" ? await jobOf(run.job_id) : null;
    return failed ? runOf(failed) : { ...run, state: stateOf(run) };
  };
  const listed = slot ? await Promise.all(slot.runs.map(explained)) : (await revisions(`${schedule.name}@${window}`, jobOf)).map(runOf);
  const runs = [...listed.filter((run) => run.job_id !== job.job_id), runOf(job)];
  return { resultId, runs: runs.toSorted((a, b) => a.submitted_s - b.submitted_s) };
}

/**
 * The jobs of a window that is too old to have a slot.
 * @param {string} firstId
 * @param {(id: string) => Promise<Job | null>} jobOf
 */
async function revisions(firstId, jobOf) {
  const jobs = [];
  for (let job = await jobOf(firstId); job; job = await jobOf(`${firstId}.${jobs.length + 1}`)) jobs.push(job);
  return jobs.filter((job) => job.schedule !== null);
}

/** @type {{basis: string, jobs: Map<string, Job>}} */
let ended = { basis: "", jobs: new Map() };

/**
 * Asks for a job that has ended only once, for as long as its window stands as `basis` says.
 * @param {string} basis
 */
function endedJobs(basis) {
  if (ended.basis !== basis) ended = { basis, jobs: new Map() };
  const { jobs } = ended;
  return async (/** @type {string} */ id) => {
    const job = jobs.get(id) ?? (await api.job(id));
    if (job && job.state !== "running") jobs.set(id, job);
    return job;
  };
}
