// The grid's health, and the slots.

/** @import {Box, Job, Slot, Status} from "./api.js" */
import { alarm, badge, bar, el, figures, link, note, table, track } from "./dom.js";
import { duration, names, percent } from "./format.js";
import { hasResult, secondsOf, shownRun, stateOf } from "./state.js";

/** What a job without a schedule is held against. */
const USUAL_SLOT_S = 900;

/**
 * A box that hears no majority cannot tell the others' failure from its own. Empty if it hears one.
 * @param {Status} status
 */
export function isolation({ name, boxes }) {
  if (2 * boxes.filter((box) => box.is_up).length > boxes.length) return "";
  return `${name} hears only ${upOf(boxes)} boxes, and may itself be cut off. Before you act, open another box's console, or run xorcast doctor.`;
}

/** @param {Status} status */
export function grid(status) {
  const { boxes, leader, faults_max, dark_segments } = status;
  const doubt = isolation(status);
  const [present, absent] = doubt ? ["heard", "not heard"] : ["up", "down"];
  const down = boxes.filter((box) => !box.is_up).map((box) => box.name);
  const voters = boxes.filter((box) => box.is_voter);
  const segments = [...Map.groupBy(boxes, (box) => box.segment)].toSorted(([a], [b]) => a - b);
  const rows = segments.map(([segment, members]) =>
    el(
      "div",
      { class: "segment" },
      el("span", { class: "faint", title: "Segment" }, String(segment)),
      el("div", { class: "boxes" }, ...members.map((box) => square(box, leader, absent))),
      el("span", { class: members.every((box) => box.is_up) ? "faint" : "bad" }, dark_segments.includes(segment) ? "dark" : upOf(members)),
    ),
  );
  return [
    figures([
      [upOf(boxes), `boxes ${present}`],
      [upOf(voters), `voters ${present}`],
      [String(faults_max), "boxes may fail at once"],
      [leader ?? "none", "leader"],
    ]),
    ...rows,
    dark_segments.length ? alarm(`Dark segments, of which no box is heard: ${names(dark_segments.map(String))}`) : "",
    down.length ? alarm(`${doubt ? "Not heard" : "Down"}: ${names(down)}`) : "",
    doubt && alarm(doubt),
    note(`× is ${absent}, • votes, and ★ leads.`),
  ];
}

/** @type {(boxes: Box[]) => string} */
const upOf = (boxes) => `${boxes.filter((box) => box.is_up).length} of ${boxes.length}`;

/**
 * @param {Box} box
 * @param {string | null} leader
 * @param {string} absent The word for a box that is not up.
 */
function square(box, leader, absent) {
  const healthy = box.name === leader ? ["leader", "★"] : box.is_voter ? ["voter", "•"] : ["up", ""];
  const [kind = "", mark = ""] = box.is_up ? healthy : ["down", "×"];
  const title = `${box.name}: ${box.is_up ? kind : absent}`;
  return el("span", { class: `box ${kind}`, title, role: "img", "aria-label": title }, mark);
}

/**
 * A window links to its result, and its time to the run that took that time.
 * @param {Slot[]} scheduled
 * @param {Job[]} recent Stand in while no schedule has a closed window.
 */
export function slots(scheduled, recent) {
  const byHand = recent.map((job) => {
    const [window, state] = [job.windows.at(-1) ?? "", stateOf(job)];
    return { schedule: "", window, state, job_id: job.job_id, elapsed_s: secondsOf(job), slot_s: USUAL_SLOT_S, runs: [] };
  });
  /** @type {Slot[]} */
  const shown = scheduled.length ? scheduled : byHand.filter((slot) => slot.window);
  if (!shown.length) return [note("No window has had a job yet.")];
  const rows = shown.map((slot) => {
    const { schedule, window, job_id, elapsed_s, slot_s, runs } = slot;
    const state = stateOf(shownRun(slot) ?? slot);
    const share = slot.is_backfilled ? 0 : elapsed_s / slot_s;
    const text = slot.is_backfilled ? "before the schedule" : `${duration(elapsed_s)}, ${share > 1 ? "missed" : percent(share)}`;
    const first = runs.find(hasResult);
    return [
      job_id === null ? window : link({ job: job_id }, window),
      badge(state),
      schedule,
      slot.is_backfilled ? "" : track(bar(share > 1 ? "late" : state, 0, share, `The slot is ${duration(slot_s)}`)),
      el("span", { class: share > 1 ? "bad" : "" }, first ? link({ job: first.job_id }, text) : text),
    ];
  });
  const keys = shown.map((slot) => (slot.schedule ? `${slot.window} ${slot.schedule}` : String(slot.job_id)));
  return [table(["Window", "Result", "Schedule", "Slot", scheduled.length ? "From the close" : "From submission"], rows, keys)];
}
