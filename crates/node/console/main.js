// Signs in, and keeps the page up to date. The address names the chosen job or schedule, so that a link can be passed on.

import { findingsOf, forgetFindings, withCode } from "./advice.js";
import * as api from "./api.js";
import { draw, find, note } from "./dom.js";
import { timeOfDay } from "./format.js";
import { describe } from "./job.js";
import { fetchJobs, showJobs, turnJobsBy } from "./jobs.js";
import { adrift, forgetLive, liveSubjectOf, liveVerdict } from "./live.js";
import * as overview from "./overview.js";
import { forgetResult, showLive, showResult } from "./result.js";
import { stateOf } from "./state.js";
import { subjectOf } from "./subject.js";
import { verdict } from "./verdict.js";
import { refreshWarnings } from "./warnings.js";

/** Answers to an earlier refresh are dropped. */
let round = 0;
/** Runs to the next refresh or, during one, to the warning. */
let timer = 0;
/** If the box may be cut off. What it says then of the log, and of how to mend it, is not to be trusted. */
let isolation = "";
/** If the box has lost the log. */
let island = "";

/** @param {() => boolean} isCurrent */
async function update(isCurrent) {
  isolation = island = "";
  const status = await api.status();
  if (!isCurrent()) return;
  showSignIn(false);
  isolation = overview.isolation(status);
  draw(find("#grid"), overview.grid(status));
  island = adrift(status) && `${adrift(status)} ${isolation}`;
  const address = new URLSearchParams(location.hash.slice(1));
  const isLive = Boolean(island) || address.has("live");
  for (const part of ["#slots", "#jobs"]) /** @type {HTMLElement} */ (find(part).parentElement).hidden = isLive;
  await (isLive ? updateLive : updateCommitted)(status, address, isCurrent);
}

/** @typedef {(status: api.Status, address: URLSearchParams, isCurrent: () => boolean) => Promise<void>} Update */

/** @type {Update} */
async function updateLive(status, address, isCurrent) {
  const subject = await liveSubjectOf(address);
  if (!isCurrent()) return;
  draw(find("#verdict"), liveVerdict(subject, status));
  find("#job").hidden = true;
  frame(status, subject.live ? "provisional" : "");
  await showLive(subject.live, subject.schedule);
}

/**
 * @param {api.Status} status
 * @param {string} kind
 */
function frame(status, kind) {
  draw(find("#viewpoint"), [`as ${status.name} saw it at ${timeOfDay(api.now())}`]);
  find("#result").className = kind;
}

/** @type {Update} */
async function updateCommitted(status, address, isCurrent) {
  forgetLive();
  const [schedules, slots, { recent, page }] = await Promise.all([api.schedules(), api.slots(), fetchJobs()]);
  const [subject, findings] = await Promise.all([subjectOf(address, schedules, slots, recent), findingsOf(schedules, slots)]);
  if (!isCurrent()) return;
  const { job } = subject;
  draw(find("#slots"), overview.slots(slots, recent));
  draw(find("#absences"), findings.absences.map(({ text }) => note(...withCode(text))));
  showJobs(page, slots, job?.job_id);
  draw(find("#verdict"), verdict(subject, schedules, findings));
  draw(find("#job"), job ? describe(job, subject) : []);
  find("#job").hidden = !job;
  frame(status, [job?.provisional && "provisional", job && stateOf(job) === "wrong" && "wrong"].filter(Boolean).join(" "));
  showResult(subject);
}

/** @type {(why: string) => string} */
const outOfDate = (why) => `This page is out of date: ${why}`;

async function refresh() {
  clearTimeout(timer);
  const mine = ++round;
  if (api.token.get() === null) return showSignIn(true);
  if (document.hidden) return showTrouble(outOfDate("it was in the background."));
  timer = window.setTimeout(() => showTrouble(outOfDate(island || isolation || "the box has not answered yet.")), api.ANSWER_MS_USUAL_MAX);
  const error = await update(() => mine === round).then(() => null, (/** @type {Error} */ cause) => cause);
  if (mine !== round) return;
  clearTimeout(timer);
  if (error instanceof api.Unauthorized) return signOut(error.message);
  showTrouble(error ? outOfDate(isolation || error.message) : island, Boolean(error));
  timer = window.setTimeout(refresh, api.REFRESH_MS);
}

/**
 * @param {string} text
 * @param {boolean} isStale
 */
function showTrouble(text, isStale = Boolean(text)) {
  Object.assign(find("#trouble"), { textContent: text, hidden: !text });
  find("main").classList.toggle("stale", isStale);
}

/** @param {boolean} isShown */
function showSignIn(isShown) {
  find("#sign-in").hidden = !isShown;
  find("main").hidden = find("#sign-out").hidden = isShown;
}

/** @param {string} reason */
function signOut(reason) {
  api.token.forget();
  for (const part of ["#viewpoint", "#verdict", "#job", "#slots", "#absences", "#grid", "#jobs"]) draw(find(part), []);
  forgetResult();
  forgetLive();
  forgetFindings();
  showTrouble(reason);
  refreshAll();
}

function refreshAll() {
  void refreshWarnings();
  void refresh();
}

find("#sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const input = /** @type {HTMLInputElement} */ (find("#token"));
  api.token.set(input.value);
  input.value = "";
  refreshAll();
});
find("#sign-out").addEventListener("click", () => signOut(""));
window.addEventListener("hashchange", async () => {
  const from = document.activeElement;
  await refresh();
  // The next Tab goes on from what was opened, unless the reader has moved on meanwhile.
  if ([from, document.body].includes(document.activeElement) && from instanceof HTMLAnchorElement) find("#verdict").focus({ preventScroll: true });
  find("#verdict").scrollIntoView({ block: "nearest" });
});
turnJobsBy(refresh);
document.addEventListener("visibilitychange", refreshAll);
refreshAll();
