// What is firing. It goes above all else, and has a refresh of its own, so that it needs no leader and nothing else holds it up.

import * as api from "./api.js";
import { toNumber } from "./csv.js";
import { alarm, draw, el, find, link, note, table } from "./dom.js";
import { count, counted, legible, names, timeOfDay } from "./format.js";
import { LOAD_COLUMN, RATING_COLUMN } from "./outlook.js";

const WORST_COLUMN = "worst_kw";
const REASONS_SHOWN_MAX = 5;

/** @type {{warnings: api.Warnings, unixMs: number} | null} */
let last = null;
/** Answers to an earlier refresh are dropped. */
let round = 0;
/** Runs to the next refresh or, during one, to the time at which its answer is late. */
let timer = 0;
/** Thousands of rows are drawn only when they change. */
let drawnRows = "";

export async function refreshWarnings() {
  clearTimeout(timer);
  const mine = ++round;
  if (api.token.get() === null) return forget();
  if (document.hidden) return show("the page was in the background");
  timer = window.setTimeout(() => show("the box has not answered yet"), api.ANSWER_MS_USUAL_MAX);
  const answer = await api.warnings().catch((/** @type {Error} */ error) => error);
  if (mine !== round) return;
  clearTimeout(timer);
  timer = window.setTimeout(refreshWarnings, api.REFRESH_MS);
  if (answer instanceof Error) return show(answer.message);
  last = { warnings: answer, unixMs: api.now() };
  show(null);
}

function forget() {
  [last, drawnRows, find("#warnings").hidden] = [null, "", true];
  for (const part of ["#warnings-state", "#firing"]) draw(find(part), []);
}

/** @param {string | null} failure Why there is no present answer. What was firing then stays in view. */
function show(failure) {
  const keyed = last?.warnings.firing.filter(({ key }) => key !== null) ?? [];
  find("#warnings").hidden = failure === null && !last?.warnings.alerts.length && !last?.warnings.firing.length;
  draw(find("#warnings-state"), failure === null && last ? describe(last.warnings, keyed.length) : unknown(failure ?? "", keyed.length));
  find("#firing").classList.toggle("stale", failure !== null);
  const rows = JSON.stringify(keyed);
  if (rows !== drawnRows) draw(find("#firing"), keyed.length ? [list(keyed)] : []);
  drawnRows = rows;
}

/**
 * @param {string} failure
 * @param {number} firing
 */
function unknown(failure, firing) {
  const before = last && firing ? note(`At ${timeOfDay(last.unixMs)} it had ${counted(firing, "warning")}:`) : "";
  return [el("h2", { class: "bad", role: "alert" }, "Warnings are unknown"), alarm(`Anything may be firing: ${failure}`), before];
}

/**
 * Only an answer without any doubt is an all-clear.
 * @param {api.Warnings} warnings
 * @param {number} keyed
 */
function describe({ firing, alerts, receivers, island }, keyed) {
  const doubts = [
    ...firing.filter(({ key }) => key === null).map(({ schedule, figures }) => alarm(`The alert ${schedule} is stale: ${figures["reason"]}`)),
    ...alerts.flatMap(doubtsOf),
    ...(island ? [note("This island judges only the keys of which it has readings.")] : []),
  ];
  return [
    keyed || !doubts.length ? el("h2", {}, keyed ? counted(keyed, "warning") : "No warnings") : el("h2", { class: "bad" }, "No all-clear"),
    ...doubts,
    ...receivers.filter(({ error }) => error).map(({ name, error }) => alarm(`Warnings do not reach ${name}: ${error}`)),
  ];
}

/** @param {api.Alert} alert */
function doubtsOf({ schedule, window, trouble, unknown_count, unknown_keys }) {
  const byReason = [...Map.groupBy(Object.keys(unknown_keys), (key) => unknown_keys[key])].toSorted((a, b) => b[1].length - a[1].length);
  const reasons = byReason.slice(0, REASONS_SHOWN_MAX).map(([reason, keys]) => note(`${names(keys.map(legible))}: ${reason}`));
  return [
    ...(trouble ? [alarm(`The alert ${schedule} cannot judge: ${trouble}`)] : window ? [] : [alarm(`The alert ${schedule} has judged no result yet.`)]),
    ...(unknown_count ? [alarm(`The alert ${schedule} cannot tell for ${counted(unknown_count, "key")}.`), ...reasons] : []),
    ...(byReason.length > reasons.length ? [note(`There are ${count(byReason.length - reasons.length)} more reasons. \`xorcast warning list --json\` has them.`)] : []),
  ];
}

/**
 * How many times its rating a key's load is, by the columns of the shipped recipes. Without those it may be the worst of all.
 * @param {api.Warning} warning
 */
function excessOf({ figures }) {
  const [load, rating] = [figures[WORST_COLUMN] ?? figures[LOAD_COLUMN], figures[RATING_COLUMN]];
  return (load && rating && Math.abs(toNumber(load) / toNumber(rating))) || Number.MAX_VALUE;
}

/** @param {api.Warning[]} keyed All of them, since any may be the one that matters. */
function list(keyed) {
  const sorted = keyed.map((it) => ({ ...it, excess: excessOf(it) })).toSorted((a, b) => b.excess - a.excess);
  const rows = sorted.map(({ schedule, key, since, window, figures, unknown: reason }) => {
    const cells = Object.entries(figures).map(([name, cell]) => `${name} = ${cell}`).join(", ");
    return [
      el("b", { class: "bad" }, link({ schedule, ...(reason && { window }), key: key ?? "" }, legible(key ?? ""))),
      link({ schedule }, schedule),
      since,
      reason && cells ? el("span", { class: "faint" }, `Last seen in ${window}, and may no longer stand: ${cells}`) : cells,
      reason ? `Kept, since ${reason}` : "",
    ];
  });
  return table(["Key", "Alert", "Since", "Figures", ""], rows, sorted.map(({ schedule, key }) => `${schedule} ${key}`));
}
