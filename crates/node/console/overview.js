// The grid's health, the slots and the list of jobs.

/** @import {Box, Job, Slot, Status} from "./api.js" */
import { badge, bar, duration, el, figures, jobLink, names, note, percent, table, track } from "./dom.js";

/** What a job without a schedule is held against. */
const USUAL_SLOT_S = 900;

/** @type {(job: Job) => string} */
export const stateOf = (job) => (job.state === "committed" ? (job.provisional ? "provisional" : "final") : job.state);

/** @type {(job: Job) => number} */
export const secondsOf = (job) => Math.max(0, (job.ended_unix_ms ?? Date.now()) - job.submitted_unix_ms) / 1000;

/** @param {Status} status */
export function grid({ boxes, leader, faults_max }) {
  const down = boxes.filter((box) => !box.is_up).map((box) => box.name);
  const voters = boxes.filter((box) => box.is_voter);
  const segments = [...Map.groupBy(boxes, (box) => box.segment)].toSorted(([a], [b]) => a - b);
  const rows = segments.map(([segment, members]) =>
    el(
      "div",
      { class: "segment" },
      el("span", { class: "faint", title: "Segment" }, String(segment)),
      el("div", { class: "boxes" }, ...members.map((box) => square(box, leader))),
      el("span", { class: members.every((box) => box.is_up) ? "faint" : "bad" }, upOf(members)),
    ),
  );
  return [
    figures([
      [upOf(boxes), "boxes up"],
      [upOf(voters), "voters up"],
      [String(faults_max), "faults survived"],
      [leader ?? "none", "leader"],
    ]),
    ...rows,
    down.length ? el("p", { class: "bad" }, `Down: ${names(down)}`) : "",
    note("× is down, • votes, and ★ leads."),
  ];
}

/** @type {(boxes: Box[]) => string} */
const upOf = (boxes) => `${boxes.filter((box) => box.is_up).length} of ${boxes.length}`;

/**
 * @param {Box} box
 * @param {string | null} leader
 */
function square(box, leader) {
  const healthy = box.name === leader ? ["leader", "★"] : box.is_voter ? ["voter", "•"] : ["up", ""];
  const [kind = "", mark = ""] = box.is_up ? healthy : ["down", "×"];
  const title = `${box.name}: ${kind}`;
  return el("span", { class: `box ${kind}`, title, role: "img", "aria-label": title }, mark);
}

/**
 * @param {Slot[]} scheduled
 * @param {Job[]} recent Stand in while no schedule has a closed window.
 */
export function slots(scheduled, recent) {
  const byHand = recent.map((job) => {
    const window = job.windows.at(-1) ?? "";
    return { schedule: "", window, state: stateOf(job), job_id: job.job_id, elapsed_s: secondsOf(job), slot_s: USUAL_SLOT_S };
  });
  const shown = scheduled.length ? scheduled : byHand.filter((slot) => slot.window);
  if (!shown.length) return [note("No window has had a job yet.")];
  const rows = shown.map(({ schedule, window, state, job_id, elapsed_s, slot_s }) => {
    const share = elapsed_s / slot_s;
    const text = `${duration(elapsed_s)}, ${share > 1 ? "missed" : percent(share)}`;
    return [
      job_id === null ? window : jobLink(job_id, window),
      schedule,
      badge(state),
      track(bar(share > 1 ? "late" : state, 0, share, `The slot is ${duration(slot_s)}`)),
      el("span", { class: share > 1 ? "bad" : "" }, text),
    ];
  });
  const since = scheduled.length ? "Since the close" : "Since submission";
  return [table(["Window", "Schedule", "Result", "Slot", since], rows)];
}

/**
 * @param {Job[]} recent
 * @param {string | undefined} chosen
 */
export function jobs(recent, chosen) {
  if (!recent.length) return [note("No job has been submitted yet.")];
  const rows = recent.map((job) => {
    const link = jobLink(job.job_id);
    if (job.job_id === chosen) link.setAttribute("aria-current", "true");
    const submitted = `${new Date(job.submitted_unix_ms).toISOString().slice(5, 19).replace("T", " ")}Z`;
    return [link, badge(stateOf(job)), submitted, duration(secondsOf(job))];
  });
  return [table(["ID", "Result", "Submitted", "Took"], rows)];
}
