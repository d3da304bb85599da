// Live figures: on an island they are all that there is, and elsewhere they are shown on request.

/** @import {Live, LiveSchedule, Status} from "./api.js" */
import * as api from "./api.js";
import { alarm, badge, el, link } from "./dom.js";
import { counted, duration, legible, names, timeOfDay } from "./format.js";

/** @typedef {{schedules: LiveSchedule[], chosen: string | null, name: string | null, schedule: LiveSchedule | undefined, live: Live | null, whyNone: string}} LiveSubject */

/** @type {{name: string, live: Live} | null} So that figures are fetched only once. */
let last = null;

/**
 * @param {URLSearchParams} address
 * @returns {Promise<LiveSubject>}
 */
export async function liveSubjectOf(address) {
  const schedules = await api.liveSchedules();
  const chosen = address.has("live") ? null : address.get("job");
  const behindJob = schedules.find((it) => chosen?.startsWith(`${it.name}@`))?.name ?? null;
  const name = chosen === null ? (address.get("live") ?? address.get("schedule") ?? schedules[0]?.name ?? null) : behindJob;
  const schedule = schedules.find((it) => it.name === name);
  const none = name === null ? "This box knows of no schedule." : `This box knows of no schedule "${name}" that has live figures.`;
  if (!schedule) return { schedules, chosen, name, schedule, live: null, whyNone: chosen === null ? none : "" };
  const known = last?.name === name ? last.live : null;
  const answer = await api.live(schedule.name, known);
  const live = typeof answer === "string" ? null : answer;
  last = live && { name: schedule.name, live };
  return { schedules, chosen, name, schedule, live, whyNone: typeof answer === "string" ? answer : "" };
}

export function forgetLive() {
  last = null;
}

/**
 * Empty if the box has the log.
 * @param {Status} status
 */
export function adrift({ name, adrift_s }) {
  if (adrift_s === null) return "";
  return `${name} has been without the log for ${duration(adrift_s)}. Nothing is committed here, and files wait in the spools. Only live figures are shown.`;
}

/**
 * @param {LiveSubject} subject
 * @param {Status} status
 */
export function liveVerdict({ schedules, chosen, name, schedule, live, whyNone }, status) {
  const links = schedules.map((it) => link({ live: it.name }, it.name, it.name === name));
  const back = status.adrift_s === null && name !== null ? link({ schedule: name }, "Back to committed results") : "";
  const nav = el("nav", {}, el("span", { class: "faint" }, "Live figures of"), ...links, back);
  const instead = schedule ? " These are its schedule's live figures instead." : "";
  const noJob = chosen === null ? "" : el("p", { class: "notice bad" }, `Job ${legible(chosen)} cannot be shown without the log.${instead}`);
  if (!live || !schedule) return [nav, noJob, el("h2", {}, "No live figures"), alarm(whyNone)];
  const all = [...new Set(status.boxes.map((box) => box.segment))].toSorted((a, b) => a - b);
  const without = all.filter((segment) => !live.segments.includes(segment)).map(String);
  const isOpen = live.asOfUnixMs < Date.parse(live.window) + 1000 * schedule.window_s;
  const facts = [
    `They are exact for the files in reach at ${timeOfDay(live.asOfUnixMs)}${isOpen ? ", while the window was open" : ""}.`,
    without.length ? `They have no readings from ${without.length > 1 ? "segments" : "segment"} ${names(without)}.` : "",
    live.isOfIsland ? `A withdrawal or new SQL since ${timeOfDay(live.logHeardUnixMs)} is not known here.` : "",
    live.conflictingRows ? `They leave out ${counted(live.conflictingRows, "row")} with the key and version of another, but other values.` : "",
    schedule.key_column ? "A feeder that lacks readings looks lightly loaded." : "The schedule has no --key, so nobody knows what each feeder lacks.",
  ];
  const age_s = (api.now() - live.asOfUnixMs) / 1000;
  return [
    nav,
    noJob,
    el("h2", {}, `${name} for ${live.window} `, badge("live")),
    el("div", { class: "warning" }, el("b", {}, "These figures are not committed."), el("ul", {}, ...facts.filter(Boolean).map((it) => el("li", {}, it)))),
    age_s > schedule.window_s ? alarm(`No file has come into reach for ${duration(age_s)}.`) : "",
  ];
}
