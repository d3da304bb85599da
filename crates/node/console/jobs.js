// The list of jobs, a page at a time.

/** @import {Job, Slot} from "./api.js" */
import * as api from "./api.js";
import { badge, draw, el, find, link, note, table } from "./dom.js";
import { duration, legible, timeOfDay } from "./format.js";
import { secondsOf, stateOf } from "./state.js";

const PAGE_JOBS = 12;
/** Queries must not push these off the first page. */
const SCHEDULED_JOBS_MIN = 4;

/** @typedef {{job_id: string, state: string, submitted_unix_ms: number, took_s: number}} Line */

/** @type {number[]} The position before which each later page starts, up to the one on show. */
let starts = [];
/** @type {number | undefined} */
let nextStart;

/** The newest page, and the one on show. That has one more job if there is a next. */
export async function fetchJobs() {
  const [recent, later] = await Promise.all([api.jobs(PAGE_JOBS + 1), starts.length ? api.jobs(PAGE_JOBS + 1, starts.at(-1)) : null]);
  return { recent: recent.slice(0, PAGE_JOBS), page: later ?? recent };
}

/**
 * @param {Job[]} page
 * @param {Slot[]} slots
 * @param {string | undefined} chosen
 */
export function showJobs(page, slots, chosen) {
  const jobs = page.slice(0, PAGE_JOBS);
  nextStart = page.length > PAGE_JOBS ? jobs.at(-1)?.position : undefined;
  find("#newer").ariaDisabled = String(!starts.length);
  find("#older").ariaDisabled = String(nextStart === undefined);
  const lines = jobs.map((job) => ({ ...job, state: stateOf(job), took_s: secondsOf(job) }));
  const newest = starts.length ? [] : runsIn(slots).slice(0, SCHEDULED_JOBS_MIN);
  const displaced = newest.filter((run) => !jobs.some((job) => job.job_id === run.job_id));
  draw(find("#jobs"), [
    lines.length ? list(lines, chosen) : note("No job has been submitted yet."),
    ...(displaced.length ? [el("h3", {}, "Scheduled jobs before those"), list(displaced, chosen)] : []),
  ]);
}

/** @type {(slots: Slot[]) => Line[]} Newest first. */
function runsIn(slots) {
  const lines = slots.flatMap(({ window, slot_s, runs, elapsed_s }) =>
    runs.map((run) => {
      const submitted_unix_ms = Date.parse(window) + 1000 * (slot_s + run.submitted_s);
      return { job_id: run.job_id, state: stateOf(run), submitted_unix_ms, took_s: Math.max(0, (run.ended_s ?? elapsed_s) - run.submitted_s) };
    }),
  );
  return lines.toSorted((a, b) => b.submitted_unix_ms - a.submitted_unix_ms);
}

/**
 * @param {Line[]} lines
 * @param {string | undefined} chosen
 */
function list(lines, chosen) {
  const rows = lines.map(({ job_id, state, submitted_unix_ms, took_s }) => [
    link({ job: job_id }, legible(job_id), job_id === chosen),
    badge(state),
    `${new Date(submitted_unix_ms).toISOString().slice(5, 10)} ${timeOfDay(submitted_unix_ms)}`,
    duration(took_s),
  ]);
  return table(["ID", "Result", "Submitted", "Took"], rows, lines.map((line) => line.job_id));
}

/** @param {() => void} refresh */
export function turnJobsBy(refresh) {
  find("#newer").addEventListener("click", () => {
    starts = starts.slice(0, -1);
    refresh();
  });
  find("#older").addEventListener("click", () => {
    if (nextStart === undefined) return;
    [starts, nextStart] = [[...starts, nextStart], undefined];
    refresh();
  });
}
