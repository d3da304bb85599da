// Signs in, and keeps the page up to date. The address names the chosen job, so that a link can be passed on.

import * as api from "./api.js";
import { find, note } from "./dom.js";
import { describe } from "./job.js";
import * as overview from "./overview.js";
import { result } from "./result.js";

/** Every refresh asks the leader, over the shared segments. */
const REFRESH_MS = 3000;
const JOBS_SHOWN = 12;

/** What each part of the page was last drawn from. Drawing it again would lose a selection or an open list. */
const drawn = new Map();
/** Answers to an earlier refresh are dropped. */
let round = 0;
let timer = 0;

/**
 * @param {string} selector
 * @param {unknown} source
 * @param {() => (Node | string)[]} build
 */
function draw(selector, source, build) {
  const text = JSON.stringify(source);
  if (drawn.get(selector) !== text) find(selector).replaceChildren(...build());
  drawn.set(selector, text);
}

/** @param {() => boolean} isCurrent */
async function update(isCurrent) {
  const status = await api.status();
  if (!isCurrent()) return;
  showSignIn(false);
  find("#viewpoint").textContent = `as ${status.name} sees it, at ${new Date().toISOString().slice(11, 19)}Z`;
  draw("#grid", status, () => overview.grid(status));

  const [slots, jobs] = await Promise.all([api.slots(), api.jobs(JOBS_SHOWN)]);
  const newest = jobs.find((job) => job.state === "committed") ?? jobs[0];
  const id = new URLSearchParams(location.hash.slice(1)).get("job") ?? newest?.job_id;
  if (!isCurrent()) return;
  const ticking = jobs.some((job) => job.state === "running") && round;
  draw("#slots", [slots, jobs, ticking], () => overview.slots(slots, jobs));
  draw("#jobs", [jobs, id, ticking], () => overview.jobs(jobs, id));
  if (id === undefined) return draw("#job", null, () => [note("A job's timeline and result will appear here.")]);

  const job = jobs.find((it) => it.job_id === id && it.state !== "running") ?? (await api.job(id));
  if (!isCurrent()) return;
  draw("#job", job, () => describe(job));
  for (const part of ["#job", "#result"]) find(part).classList.toggle("provisional", job.provisional);
  // One job's numbers must never stand under another's heading.
  find("#result").hidden = drawn.get("#result") !== JSON.stringify(id);
  if (job.state !== "committed" || !find("#result").hidden) return;
  const content = await result(job);
  if (!isCurrent()) return;
  draw("#result", id, () => content);
  find("#result").hidden = false;
}

async function refresh() {
  clearTimeout(timer);
  const mine = ++round;
  if (api.token.get() === null) return showSignIn(true);
  if (document.hidden) return;
  const error = await update(() => mine === round).then(() => null, (/** @type {Error} */ cause) => cause);
  if (mine !== round) return;
  if (error instanceof api.Unauthorized) return signOut(error.message);
  showTrouble(error ? `This page is out of date: ${error.message}` : "");
  timer = window.setTimeout(refresh, REFRESH_MS);
}

/** @param {string} text */
function showTrouble(text) {
  Object.assign(find("#trouble"), { textContent: text, hidden: !text });
  find("main").classList.toggle("stale", Boolean(text));
}

/** @param {boolean} isShown */
function showSignIn(isShown) {
  find("#sign-in").hidden = !isShown;
  find("main").hidden = find("#sign-out").hidden = isShown;
}

/** @param {string} reason */
function signOut(reason) {
  api.token.forget();
  for (const selector of [...drawn.keys(), "#viewpoint"]) find(selector).replaceChildren();
  drawn.clear();
  showTrouble(reason);
  void refresh();
}

find("#sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const input = /** @type {HTMLInputElement} */ (find("#token"));
  api.token.set(input.value);
  input.value = "";
  void refresh();
});
find("#sign-out").addEventListener("click", () => signOut(""));
window.addEventListener("hashchange", refresh);
document.addEventListener("visibilitychange", refresh);
void refresh();
