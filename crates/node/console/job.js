// How one job went: its time from the window's close, its timeline, and what coding and reuse saved.

/** @import {Job, JobEvent, Run} from "./api.js" */
/** @import {Subject} from "./subject.js" */
import { now } from "./api.js";
import { badge, bar, el, figures, lane, link, note, table } from "./dom.js";
import { count, counted, duration, legible, names, percent, size } from "./format.js";
import { closeOf, secondsOf, stateOf } from "./state.js";

const PHASES = new Set(["suspended", "plan", "map", "shuffle", "reduce", "output"]);
/** What it means when a routine event names boxes. */
const LABELS = new Map(Object.entries({ wave: "missed a wave", wave_end: "slow to send" }));

/**
 * @param {Job} job
 * @param {Subject} subject
 */
export function describe(job, { schedule, runs }) {
  const rows = Object.values(job.input).reduce((sum, totals) => sum + totals.rows, 0);
  const close_unix_ms = schedule ? closeOf(job, schedule) : null;
  /** @type {[string, string][]} */
  const sinceClose = close_unix_ms !== null && job.ended_unix_ms ? [[duration((job.ended_unix_ms - close_unix_ms) / 1000), "from the close"]] : [];
  return [
    el("h2", {}, legible(job.job_id), " ", badge(stateOf(job))),
    note(`Submitted by ${job.submitted_by}.`),
    figures([
      ...sinceClose,
      job.state === "running" ? [job.phase ?? "queued", "phase"] : [duration(secondsOf(job)), "from submission"],
      [count(rows), "rows read"],
      [count(job.counts["tasks_moved"] ?? 0), "tasks regrouped"],
      [String(job.output_copies.length), "boxes hold the result"],
    ]),
    close_unix_ms === null ? "" : fromClose(runs, job.job_id, close_unix_ms),
    timeline(job),
    reuse(job),
    airtime(job),
    el("details", {}, el("summary", {}, "SQL"), el("pre", {}, job.sql)),
  ];
}

/** @type {(title: string, ...content: (Node | string)[]) => HTMLElement} */
const part = (title, ...content) => el("div", { "data-key": title }, el("h3", {}, title), ...content);

/**
 * @param {Run[]} runs
 * @param {string} id Of the one that is open.
 * @param {number} close_unix_ms
 */
function fromClose(runs, id, close_unix_ms) {
  const endOf = (/** @type {Run} */ run) => Math.max(0, run.submitted_s, run.ended_s ?? (now() - close_unix_ms) / 1000);
  const total = Math.max(...runs.map(endOf)) || 1;
  const lanes = runs.map((run, index) => {
    const { job_id, state } = run;
    const [start, end] = [Math.max(0, run.submitted_s), endOf(run)];
    const bars = [
      bar("idle", 0, start / total, `Before its submission: ${duration(start)}`),
      bar(state, start / total, end / total, `${state}: ${duration(end - start)}`),
    ];
    return lane(link({ job: job_id }, `${index + 1}: ${state}`, job_id === id), bars, duration(end));
  });
  const wait = `This run was submitted ${duration(Math.max(0, runs.find((run) => run.job_id === id)?.submitted_s ?? 0))} after the close.`;
  return part("The window's runs, from its close", ...lanes, note(wait));
}

/** @type {(event: JobEvent) => string} */
const label = ({ kind }) => LABELS.get(kind) ?? kind.replaceAll("_", " ");

/** @param {JobEvent[]} events */
const boxesOf = (events) => counted(new Set(events.flatMap((event) => event.boxes)).size, "box", "boxes");

/** @param {Job} job */
function timeline(job) {
  const worked = [...PHASES].reduce((sum, phase) => sum + (job.seconds[phase] ?? 0), 0);
  if (!job.timeline.length || !worked) return "";
  // Events count from the start of the last attempt. The rest went to the queue, earlier attempts and the log.
  const total = Math.max(worked, secondsOf(job));
  const queued = total - worked;
  const events = job.timeline.map((event) => ({ ...event, at_s: queued + event.at_s }));
  const starts = [{ at_s: 0, kind: "queued" }, { at_s: queued, kind: "plan" }, ...events.filter((event) => PHASES.has(event.kind))];
  // Owners that add new rows to earlier work gather and reduce them in one step.
  const update = "results_reduced" in job.counts ? starts.findIndex(({ kind }) => kind === "shuffle") : -1;
  const phases = starts.map(({ at_s, kind: phase }, index) => {
    const kind = index === update ? "shuffle and reduce" : phase;
    return { kind, at_s, end_s: starts[index + 1]?.at_s ?? total };
  });
  const phaseLanes = [...Map.groupBy(phases, ({ kind }) => kind)].map(([kind, spells]) => {
    const bars = spells.map(({ at_s, end_s }) => bar("phase", at_s / total, end_s / total, `From ${duration(at_s)} to ${duration(end_s)}`));
    return lane(kind, bars, duration(Math.max(0, spells.reduce((sum, { at_s, end_s }) => sum + end_s - at_s, 0))));
  });
  /** @type {(kind: string) => (event: JobEvent) => HTMLElement} */
  const tick = (kind) => (event) =>
    bar(kind, event.at_s / total, event.at_s / total, `${duration(event.at_s)}: ${names(event.boxes)} ${event.detail}`);
  const waves = events.filter((event) => event.kind === "wave");
  const faults = events.filter((event) => event.boxes.length);
  const faultLanes = [...Map.groupBy(faults, label)].map(([kind, alike]) =>
    lane(kind, alike.map(tick("fault")), boxesOf(alike)),
  );
  const rows = faults.map((event) => [duration(event.at_s), label(event), names(event.boxes), event.detail]);
  const list = el("div", { class: "scroll" }, table(["At", "What", "Boxes", "Detail"], rows));
  const others = Object.entries(job.seconds).filter(([name]) => !PHASES.has(name));
  return part(
    `Timeline of this run: ${duration(total)}`,
    ...phaseLanes,
    lane("waves", waves.map(tick("wave")), count(job.counts["waves"] ?? 0)),
    ...faultLanes,
    faults.length
      ? el("details", {}, el("summary", {}, `Stragglers and regroupings (${faults.length})`), list)
      : note("No box straggled in this run."),
    others.length ? note(others.map(([name, seconds]) => `${name.replaceAll("_", " ")}: ${duration(seconds)}`).join("; ")) : "",
  );
}

/** @param {Job} job */
function reuse({ counts, bytes, input }) {
  const [reused = 0, reduced = 0, shuffled = 0] = [counts["results_reused"], counts["results_reduced"], bytes["reused"]];
  if (!reused && !shuffled) return "";
  const all = Object.values(input).reduce((sum, totals) => sum + totals.bytes, 0);
  const [ofShuffle, ofReduce] = [Math.min(1, shuffled / (all || 1)), reused / (reused + reduced || 1)];
  return part(
    `Work reused: ${percent(ofShuffle)} of the shuffle, ${percent(ofReduce)} of the reduce`,
    lane("shuffled before", [bar("", 0, ofShuffle, "Done before this run")], size(shuffled)),
    lane("reduced before", [bar("", 0, ofReduce, "Done before this run")], count(reused)),
    note(`Of ${size(all)} of input, and ${counted(reused + reduced, "partial result")}.`),
  );
}

/**
 * Repairs count against coding, because a plain shuffle would have sent those streams once.
 * @param {Job} job
 */
function airtime({ bytes, counts, timeline: events }) {
  const plain = (bytes["shuffle_delivered"] ?? 0) + (bytes["rounds_delivered"] ?? 0);
  if (!plain) {
    const why = bytes["reused"]
      ? "It built on earlier rounds that were another schedule's or needed no waves. What was new needed none."
      : "It needed no waves: each box had its rows, or fetched them directly.";
    return events.length ? part("Airtime saved by coding: no figure", note(why)) : "";
  }
  const sent = (bytes["shuffle_sent"] ?? 0) + (bytes["repaired"] ?? 0) + (bytes["rounds_sent"] ?? 0);
  const rounds = counts["rounds"] ? `, in this run and the ${counted(counts["rounds"], "round")} before it` : "";
  const most = Math.max(plain, sent);
  const saved = sent < plain ? percent(1 - sent / plain) : "none";
  return part(
    `Airtime saved by coding: ${saved}`,
    lane("without XOR", [bar("plain", 0, plain / most, "What the waves delivered")], size(plain)),
    lane("sent and repaired", [bar("", 0, sent / most, "What they took")], size(sent)),
    note(`Payload within segments${rounds}. This run sent another ${size(bytes["cross_segment"] ?? 0)} between segments, without XOR.`),
  );
}
