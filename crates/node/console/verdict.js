// The head of the result: whose it is, of which window, whether a newer one is there or due, and what it lacks.

/** @import {Job, MissingSource, Schedule} from "./api.js" */
/** @import {Subject} from "./subject.js" */
import { alarm, badge, el, link, note } from "./dom.js";
import { counted, duration, names } from "./format.js";
import { hasResult, stateOf } from "./subject.js";

/**
 * @param {Subject} subject
 * @param {Schedule[]} schedules
 */
export function verdict(subject, schedules) {
  const { chosen, name, job } = subject;
  const links = schedules.map((it) => link({ schedule: it.name }, it.name, chosen === null && it.name === name));
  const nav = links.length ? el("nav", {}, el("span", { class: "faint" }, "Newest result of"), ...links) : "";
  if (!job) return [nav, el("h2", {}, "No result"), whyNone(subject), overdue(subject)];
  const windows = job.windows.length ? ` for ${names(job.windows)}` : "";
  return [
    nav,
    el("h2", {}, `${name ?? `Query ${job.job_id}`}${windows} `, badge(stateOf(job))),
    chosen === null ? overdue(subject) : standing(job, subject),
    job.reason ? alarm(job.reason) : "",
    job.provisional ? warning(job) : "",
    job.later_rows ? alarm(`It lacks ${counted(job.later_rows, "row")} that arrived after its input was fixed.`) : "",
    job.set_aside_rows ? alarm(`It lacks ${counted(job.set_aside_rows, "row")} set aside for an implausible time.`) : "",
  ];
}

/** @type {(isBad: boolean, ...text: (Node | string)[]) => HTMLElement} */
const notice = (isBad, ...text) => el("p", { class: isBad ? "notice bad" : "notice" }, ...text);

/** @param {Subject} subject */
function whyNone({ chosen, name, schedule, slots }) {
  if (chosen !== null) return alarm(`There is no job "${chosen}".`);
  if (name === null) return note("No schedule is set. Choose a job from the list to see its result.");
  if (!schedule) return alarm(`There is no schedule "${name}".`);
  return note(slots.length ? `${name} has none for its last ${counted(slots.length, "window")}.` : `No window of ${name} has closed yet.`);
}

/** @param {Subject} subject */
function overdue({ slots, job }) {
  const found = slots.findIndex(hasResult);
  const newer = found < 0 ? slots : slots.slice(0, found);
  const oldest = newer.at(-1);
  if (!oldest) return "";
  const since = el("time", {}, oldest.window);
  const which = newer.length === 1 ? [since, " has"] : [`The ${newer.length} windows from `, since, " on have"];
  const isBad = oldest.elapsed_s > oldest.slot_s || oldest.state === "failed";
  return notice(isBad, job ? "This is not the newest window. " : "", ...which, ` no result, ${duration(oldest.elapsed_s)} after the close.`);
}

/**
 * What a job that the address names is, beside its schedule's newest result.
 * @param {Job} job
 * @param {Subject} subject
 */
function standing(job, subject) {
  const { schedule, slots } = subject;
  if (job.schedule === null) return notice(false, `This is a query by ${job.submitted_by}, and no schedule's result.`);
  if (!schedule) return notice(true, "Its schedule has been removed.");
  const newest = slots.find(hasResult);
  const follow = link({ schedule: schedule.name }, "Follow the newest result.");
  if (newest?.job_id === job.job_id) return overdue(subject) || notice(false, "The page stays on this run. ", follow);
  if (job.state !== "committed") return notice(false, "This run has no result. ", follow);
  const what = newest?.window === job.windows.at(-1) ? "A later run has replaced this result. " : "This is not the newest window. ";
  return notice(true, what, follow);
}

/** @param {Job} job */
function warning(job) {
  const { windows, missing_sources, missing_boxes, refused_files, left_out_segments, tables_without_sources, expired_windows } = job;
  const debtOf = (/** @type {MissingSource} */ it) => `${it.reason} for ${windows.length > 1 ? `${it.window} of ` : ""}table ${it.table}`;
  const debts = Map.groupBy(missing_sources, debtOf);
  const named = new Set(missing_sources.map((it) => it.node));
  const others = missing_boxes.filter((box) => !named.has(box));
  const lines = [
    ...expired_windows.map((window) => `Input of ${window} had expired`),
    ...tables_without_sources.map((table) => `Table ${table} has no source, so no receipt vouches for it`),
    ...left_out_segments.map((segment) => `Segment ${segment} was cut off and left out`),
    ...[...debts].map(([debt, sources]) => {
      const labels = sources.map(({ node, source }) => (source === "." ? node : `${node}/${source}`));
      return labels.length === 1 ? `${labels[0]} ${debt}` : `Each of ${labels.length} sources ${debt}: ${labels.join(", ")}`;
    }),
    ...refused_files.map(({ node, name, reason }) => `${node} refused ${name}: ${reason}`),
    ...(others.length ? [`Missing boxes: ${others.join(", ")}`] : []),
  ];
  return el(
    "div",
    { class: "warning", role: "alert" },
    el("b", {}, "PROVISIONAL: readings may be missing, so a load may be higher than it looks."),
    el("ul", {}, ...lines.map((line) => el("li", {}, line))),
  );
}
