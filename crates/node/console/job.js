// One job: what it lacks, its timeline, and what coding saved.

/** @import {Job, JobEvent} from "./api.js" */
import { badge, bar, count, duration, el, figures, names, note, percent, size, table, track } from "./dom.js";
import { secondsOf, stateOf } from "./overview.js";

const PHASES = new Set(["suspended", "plan", "map", "shuffle", "reduce", "output"]);
/** What it means when a routine event names boxes. */
const LABELS = new Map(Object.entries({ wave: "missed a wave", wave_end: "slow to send" }));

/** @param {Job} job */
export function describe(job) {
  const rows = Object.values(job.input).reduce((sum, totals) => sum + totals.rows, 0);
  const windows = job.windows.length ? ` for ${names(job.windows)}` : "";
  return [
    el("h2", {}, job.job_id, " ", badge(stateOf(job))),
    note(`Submitted by ${job.submitted_by}${windows}.`),
    job.provisional ? warning(job) : "",
    job.reason ? el("p", { class: "bad" }, job.reason) : "",
    figures([
      job.state === "running" ? [job.phase ?? "queued", "phase"] : [duration(secondsOf(job)), "from submission"],
      [count(rows), "rows read"],
      [count(job.counts["tasks_moved"] ?? 0), "tasks regrouped"],
      [String(job.output_copies.length), "boxes hold the result"],
    ]),
    ...timeline(job),
    ...airtime(job),
    el("details", {}, el("summary", {}, "SQL"), el("pre", {}, job.sql)),
  ];
}

/** @param {Job} job */
function warning({ missing_boxes, refused_files, left_out_segments }) {
  const refused = refused_files.map(({ node, name, reason }) => `${name} on ${node} (${reason})`);
  return el(
    "div",
    { class: "warning", role: "alert" },
    el("b", {}, "PROVISIONAL: readings are missing, so a load may be higher than it looks."),
    left_out_segments.length ? el("p", {}, `Segments left out: ${left_out_segments.join(", ")}`) : "",
    refused.length ? el("p", {}, `Refused files: ${names(refused)}`) : "",
    missing_boxes.length ? el("p", {}, `Missing boxes: ${names(missing_boxes)}`) : "",
  );
}

/** @type {(event: JobEvent) => string} */
const label = ({ kind }) => LABELS.get(kind) ?? kind.replaceAll("_", " ");

/** @param {JobEvent[]} events */
function boxesOf(events) {
  const boxes = new Set(events.flatMap((event) => event.boxes));
  return boxes.size === 1 ? "1 box" : `${boxes.size} boxes`;
}

/** @type {(name: string, bars: HTMLElement[], end: string) => HTMLElement} */
const lane = (name, bars, end) => el("div", { class: "lane" }, el("span", {}, name), track(...bars), el("span", {}, end));

/** @param {Job} job */
function timeline({ timeline: events, seconds, counts }) {
  const total = Object.values(seconds).reduce((sum, part) => sum + part, 0);
  if (!events.length || !total) return [];
  const starts = [{ at_s: 0, kind: "plan" }, ...events.filter((event) => PHASES.has(event.kind))];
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
  return [
    el("h3", {}, "Timeline"),
    lane("phases", phases, duration(total)),
    lane("waves", waves.map(tick("wave")), count(counts["waves"] ?? 0)),
    ...faultLanes,
    faults.length
      ? el("details", {}, el("summary", {}, `Stragglers and regroupings (${faults.length})`), list)
      : note("No box straggled."),
  ];
}

/**
 * Repairs count against coding, because a plain shuffle would have sent those streams once.
 * @param {Job} job
 */
function airtime({ bytes }) {
  const plain = bytes["shuffle_delivered"];
  if (!plain) return [];
  const sent = (bytes["shuffle_sent"] ?? 0) + (bytes["repaired"] ?? 0);
  const most = Math.max(plain, sent);
  const saved = sent < plain ? percent(1 - sent / plain) : "none";
  return [
    el("h3", {}, `Airtime saved by coding: ${saved}`),
    lane("without XOR", [bar("plain", 0, plain / most, "What the waves delivered")], size(plain)),
    lane("sent and repaired", [bar("", 0, sent / most, "What they took")], size(sent)),
    note(`Payload within segments. Another ${size(bytes["cross_segment"] ?? 0)} went between segments, without XOR.`),
  ];
}
