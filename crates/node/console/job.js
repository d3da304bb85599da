// How one job went: its time from the window's close, its timeline, and what coding and reuse saved.

/** @import {Job, JobEvent, Run} from "./api.js" */
/** @import {Subject} from "./subject.js" */
import { badge, bar, el, figures, lane, link, note, table } from "./dom.js";
import { count, counted, duration, names, percent, size } from "./format.js";
import { secondsOf, stateOf } from "./subject.js";

const PHASES = new Set(["suspended", "plan", "map", "shuffle", "reduce", "output"]);
/** What it means when a routine event names boxes. */
const LABELS = new Map(Object.entries({ wave: "missed a wave", wave_end: "slow to send" }));

/**
 * @param {Job} job
 * @param {Subject} subject
 */
export function describe(job, { schedule, slots }) {
  const rows = Object.values(job.input).reduce((sum, totals) => sum + totals.rows, 0);
  const window = job.windows.at(-1);
  const close_unix_ms = schedule && window ? Date.parse(window) + 1000 * schedule.window_s : null;
  const runs = slots.find((slot) => slot.window === window)?.runs ?? [];
  /** @type {[string, string][]} */
  const sinceClose = close_unix_ms !== null && job.ended_unix_ms ? [[duration((job.ended_unix_ms - close_unix_ms) / 1000), "from the close"]] : [];
  return [
    el("h2", {}, job.job_id, " ", badge(stateOf(job))),
    note(`Submitted by ${job.submitted_by}.`),
    figures([
      ...sinceClose,
      job.state === "running" ? [job.phase ?? "queued", "phase"] : [duration(secondsOf(job)), "from submission"],
      [count(rows), "rows read"],
      [count(job.counts["tasks_moved"] ?? 0), "tasks regrouped"],
      [String(job.output_copies.length), "boxes hold the result"],
    ]),
    close_unix_ms === null ? "" : fromClose(runs, job, close_unix_ms),
    timeline(job),
    reuse(job),
    airtime(job),
    el("details", {}, el("summary", {}, "SQL"), el("pre", {}, job.sql)),
  ];
}

/** @type {(title: string, ...content: (Node | string)[]) => HTMLElement} */
const part = (title, ...content) => el("div", { "data-key": title }, el("h3", {}, title), ...content);

/**
 * @param {Run[]} listed Empty for a window that is too old to have a slot.
 * @param {Job} job
 * @param {number} close_unix_ms
 */
function fromClose(listed, job, close_unix_ms) {
  const since = (/** @type {number} */ unix_ms) => Math.max(0, unix_ms - close_unix_ms) / 1000;
  const { job_id: id, submitted_unix_ms, ended_unix_ms } = job;
  const own = { job_id: id, state: stateOf(job), submitted_s: since(submitted_unix_ms), ended_s: ended_unix_ms && since(ended_unix_ms) };
  const runs = listed.some((run) => run.job_id === id) ? listed : [own];
  const endOf = (/** @type {Run} */ run) => Math.max(0, run.submitted_s, run.ended_s ?? since(Date.now()));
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
  const wait = `This run was submitted ${duration(own.submitted_s)} after the close.`;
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
  const phases = starts.map(({ at_s, kind }, index) => {
    const end = starts[index + 1]?.at_s ?? total;
    const element = bar("phase", at_s / total, end / total, `${kind}: ${duration(end - at_s)}`);
    element.append(kind);
    return element;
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
    "Timeline of this run",
    lane("phases", phases, duration(total)),
    lane("waves", waves.map(tick("wave")), count(job.counts["waves"] ?? 0)),
    ...faultLanes,
    faults.length
      ? el("details", {}, el("summary", {}, `Stragglers and regroupings (${faults.length})`), list)
      : note("No box straggled in this run."),
    others.length ? note(others.map(([name, seconds]) => `${name.replaceAll("_", " ")}: ${duration(seconds)}`).join("; ")) : "",
  );
}

/** @param {Job} job */
function reuse({ counts, bytes }) {
  const [reused = 0, reduced = 0] = [counts["results_reused"], counts["results_reduced"]];
  if (!reused && !bytes["reused"]) return "";
  const all = reused + reduced || 1;
  return part(
    `Work reused: ${percent(reused / all)}`,
    lane("reused", [bar("", 0, reused / all, "Done before this run")], count(reused)),
    lane("reduced now", [bar("plain", 0, reduced / all, "Done in this run")], count(reduced)),
    note(`In partial results.${bytes["reused"] ? ` ${size(bytes["reused"])} of input was shuffled before the close.` : ""}`),
  );
}

/**
 * Repairs count against coding, because a plain shuffle would have sent those streams once.
 * @param {Job} job
 */
function airtime({ bytes }) {
  const plain = bytes["shuffle_delivered"];
  if (!plain) return "";
  const sent = (bytes["shuffle_sent"] ?? 0) + (bytes["repaired"] ?? 0);
  const most = Math.max(plain, sent);
  const saved = sent < plain ? percent(1 - sent / plain) : "none";
  return part(
    `Airtime saved by coding: ${saved}`,
    lane("without XOR", [bar("plain", 0, plain / most, "What the waves delivered")], size(plain)),
    lane("sent and repaired", [bar("", 0, sent / most, "What they took")], size(sent)),
    note(`Payload within segments. Another ${size(bytes["cross_segment"] ?? 0)} went between segments, without XOR.`),
  );
}
