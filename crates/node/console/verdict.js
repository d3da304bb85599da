// The head of the result: whose it is, of which window, whether a newer one is there or due, and what it lacks.

/** @import {Job, MissingSource, Run, Schedule} from "./api.js" */
/** @import {Findings} from "./advice.js" */
/** @import {Subject} from "./subject.js" */
import { advice, withCode } from "./advice.js";
import { alarm, badge, el, link, note } from "./dom.js";
import { counted, duration, legible, names, percent } from "./format.js";
import { hasResult, stateOf } from "./state.js";

/**
 * @param {Subject} subject
 * @param {Schedule[]} schedules
 * @param {Findings} findings
 */
export function verdict(subject, schedules, findings) {
  const { chosen, name, job } = subject;
  const links = schedules.map((it) => link({ schedule: it.name }, it.name, chosen === null && it.name === name));
  const toLive = subject.schedule ? el("a", { href: `#${new URLSearchParams({ live: subject.schedule.name })}`, class: "aside" }, "Live figures") : "";
  const nav = links.length ? el("nav", {}, el("span", { class: "faint" }, "Newest result of"), ...links, toLive) : "";
  const isNewestAbsent = chosen === null && subject.slots.find((slot) => hasResult(slot) || slot.state === "absent")?.state === "absent";
  const absences = findings.absences.filter((it) => isNewestAbsent && it.schedule === name).map((it) => note(...withCode(it.text)));
  if (!job) return [nav, el("h2", {}, "No result"), whyNone(subject), overdue(subject), ...absences, failure(subject), advice(name, null, findings)];
  const windows = job.windows.length ? ` for ${names(job.windows)}` : "";
  return [
    nav,
    el("h2", {}, `${name ?? `Query ${legible(job.job_id)}`}${windows} `, badge(stateOf(job))),
    inSlot(job, subject),
    chosen === null ? overdue(subject) : standing(job, subject),
    ...absences,
    failure(subject),
    job.reason ? alarm(job.reason) : "",
    job.state === "committed" ? outdated(job, subject) : "",
    job.provisional ? warning(job) : "",
    job.later_rows ? alarm(`It lacks ${counted(job.later_rows, "row")} that arrived after its input was fixed.`) : "",
    job.given_up_boxes.length ? alarm(`Readings of ${names(job.given_up_boxes)} were given up, so a load may be higher than it looks.`) : "",
    job.conflicting_rows && !job.provisional ? alarm(`${conflicts(job)}.`) : "",
    job.set_aside_rows ? alarm(`It lacks ${counted(job.set_aside_rows, "row")} set aside for a value that cannot be read, or a time that is implausible.`) : "",
    [null, job.job_id].includes(subject.resultId) ? advice(name, job, findings) : "",
  ];
}

/** @type {(job: Job) => string} */
const conflicts = (job) => `It leaves out ${counted(job.conflicting_rows, "row")} with the key and version of another, but other values`;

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
  const isBad = oldest.elapsed_s > oldest.slot_s || newer.some((slot) => slot.state === "failed");
  return notice(isBad, job ? "This is not the newest window. " : "", ...which, ` no result, ${duration(oldest.elapsed_s)} after the close.`);
}

/** @param {Subject} subject */
function failure({ failed, job }) {
  if (!failed || failed.job_id === job?.job_id) return "";
  const what = failed.state === "cancelled" ? ` was ${failed.reason}.` : ` has failed: ${failed.reason}`;
  return notice(true, "The job ", link({ job: failed.job_id }, legible(failed.job_id)), what);
}

/**
 * @param {Job} job
 * @param {Subject} subject
 */
function inSlot(job, { slots }) {
  const slot = slots.find((it) => it.window === job.windows.at(-1) && hasResult(it) && !it.is_backfilled);
  if (!slot) return "";
  const [when, share] = [`Its first result came ${duration(slot.elapsed_s)} after the close`, slot.elapsed_s / slot.slot_s];
  return share > 1 ? alarm(`The window missed its slot. ${when}.`) : note(`The window made its slot. ${when}, at ${percent(share)} of it.`);
}

/**
 * What a job that the address names is, beside its schedule's newest result.
 * @param {Job} job
 * @param {Subject} subject
 */
function standing(job, subject) {
  const { schedule, slots, resultId } = subject;
  if (job.schedule === null) return notice(false, `This is a query by ${job.submitted_by}, and no schedule's result.`);
  if (!schedule) return notice(true, "Its schedule has been removed.");
  const newest = slots.find(hasResult);
  const follow = link({ schedule: schedule.name }, "Follow the newest result.");
  if (newest?.job_id === job.job_id) return overdue(subject) || notice(false, "The page stays on this run. ", follow);
  if (job.state !== "committed") return notice(false, "This run has no result. ", follow);
  const older = newest?.window === job.windows.at(-1) ? "" : "This is not the newest window. ";
  if (resultId === null || resultId === job.job_id) return notice(true, older, follow);
  const isReplaced = runsAfter(job, subject).some((run) => run.job_id === resultId);
  const what = isReplaced ? "A later run has replaced this result. " : "Another run, which could read more, has this window's result. ";
  return notice(true, what, link({ job: resultId }, "Open the window's result."), " ", older, follow);
}

/** @type {(job: Job, subject: Subject) => Run[]} */
const runsAfter = (job, { runs }) => runs.slice(runs.findIndex((run) => run.job_id === job.job_id) + 1);

/**
 * What has made a result untrue since its input was fixed, and how far its correction has come.
 * @param {Job} job
 * @param {Subject} subject
 */
function outdated(job, subject) {
  if (!job.withdrawn_input && !job.outdated) return "";
  const change = job.revised_input ? "A result that it read has been revised since." : "Its input has changed since it ran.";
  const what = job.withdrawn_input ? "Do not use these figures: they hold rows of a file that has been withdrawn." : change;
  const rerun = subject.resultId === job.job_id ? progress(runsAfter(job, subject).at(-1)) : "";
  return el("div", { class: "void", role: "alert" }, el("b", {}, what), " ", rerun);
}

/** @param {Run | undefined} rerun */
function progress(rerun) {
  if (!rerun) return "Its window has not run again.";
  if (rerun.state === "running") return "Its rerun is under way.";
  if (rerun.state === "cancelled") return `Its rerun was ${rerun.reason}.`;
  return rerun.state === "failed" ? `Its rerun has failed: ${rerun.reason}` : "No rerun has replaced it.";
}

/** @param {Job} job */
function warning(job) {
  const { windows, missing_sources, missing_boxes, refused_files, left_out_segments, tables_without_sources, expired_windows } = job;
  const debtOf = (/** @type {MissingSource} */ it) => `${it.reason} for ${windows.length > 1 ? `${it.window} of ` : ""}table ${it.table}`;
  const debts = Map.groupBy(missing_sources, debtOf);
  const named = new Set(missing_sources.map((it) => it.node));
  const others = missing_boxes.filter((box) => !named.has(box));
  const lines = [
    ...job.incomplete_results.flatMap(({ table, missing_windows, provisional_windows }) => [
      ...(missing_windows.length ? [`${table} had no result for ${names(missing_windows)}`] : []),
      ...(provisional_windows.length ? [`${table} had a provisional result for ${names(provisional_windows)}`] : []),
    ]),
    ...(job.conflicting_rows ? [conflicts(job)] : []),
    ...(job.unconfirmed_tables ?? []).map((table) => `Table ${table} has not been confirmed since a restore or a forced recovery`),
    ...expired_windows.map((window) => `Input of ${window} had expired`),
    ...tables_without_sources.map((table) => `Table ${table} has no source, so no receipt vouches for it`),
    ...left_out_segments.map((segment) => `Segment ${segment} was cut off and left out`),
    ...(job.left_out_files.length ? [`Could not be read in time: ${names(job.left_out_files.map((it) => `${it.node}/${it.name}`))}`] : []),
    ...[...debts].map(([debt, sources]) => {
      const labels = sources.map(({ node, source }) => (source === "." ? node : source.startsWith("@") ? source : `${node}/${source}`));
      return labels.length === 1 ? `${labels[0]} ${debt}` : `Each of ${labels.length} sources ${debt}: ${labels.join(", ")}`;
    }),
    ...refused_files.map(({ node, name, reason }) => `${node} refused ${name}: ${reason}`),
    ...(others.length ? [`Missing boxes: ${others.join(", ")}`] : []),
  ];
  return el(
    "div",
    { class: "warning", role: "alert" },
    el("b", {}, "PROVISIONAL: readings may be missing, so a load may be higher than it looks."),
    job.outdated ? " When it ran:" : "",
    el("ul", {}, ...lines.map((line) => el("li", {}, line))),
  );
}
