// The console in a real browser. The tests share one cluster, and each builds on those before it.

/** @import {Page} from "playwright-core" */
/** @import {Slot} from "../../crates/node/console/api.js" */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, test } from "node:test";
import { eventually, linesOf, textOf } from "./page.js";
import { meters, readings, windowBack } from "./readings.js";
import { close, deliver, once, open, read, write, xorcast } from "./site.js";

const WINDOW = "2027-01-05T10:15Z";
const MARKUP = '<img src=x onerror="document.title=1">, & "more"';
const [OLDEST, WHOLE, SHORT] = [windowBack(4), windowBack(3), windowBack(2)];

/** @type {(id: string) => string} */
const query = (id) => xorcast(`submit --window ${WINDOW} --sql job.sql --output out.csv --job-id`, id);

before(() => {
  write("t.sql", "CREATE TABLE t (feeder_id VARCHAR, meter BIGINT, kw DECIMAL(9,3))");
  const rows = Array.from({ length: 40_000 }, (_, i) => `f${i % 200},${i},${i % 200}.5`);
  write("a.csv", ["feeder_id,meter,kw", ...rows, `"${MARKUP.replaceAll('"', '""')}",1,999.25`, ""].join("\n"));
  write("job.sql", `SELECT feeder_id, median(meter) AS meter, max(kw) AS peak_kw FROM t GROUP BY 1 -- ${MARKUP}`);
  xorcast("cluster up --segments 2 --nodes-per-segment 5");
  xorcast("table create --schema t.sql");
  xorcast(`ingest --node n001 --table t --window ${WINDOW} a.csv`);
  for (const id of [MARKUP, "by-hand"]) query(id);
});

after(() => close());

/** One box has most meters. The other has a tenth of 150 circuits' meters, and the one that is most of the mill's load. */
const MOST = [...meters(1350, (i) => `c${i % 150}`, "1"), ...meters(240, () => "Mill", "0.125"), ...meters(1, () => "whole", "inf")];
const REST = [...meters(150, (i) => `c${i}`, "1"), ...meters(1, () => "Mill", "400"), ...meters(1, () => "gone", "5")];

/** @type {(window: string, state: string, otherThan?: string | null) => Promise<Slot>} */
const slotOnce = (window, state, otherThan) =>
  once("/v1/slots", (/** @type {Slot[]} */ slots) =>
    slots.find((it) => it.schedule === "load" && it.window === window && it.state === state && it.job_id !== otherThan),
  );

/** @param {Page} page */
async function nextRefresh(page) {
  await page.locator("#viewpoint").filter({ hasNotText: await textOf(page, "#viewpoint") }).waitFor();
}

test("a wrong token shows nothing, and signing out forgets a right one", async (t) => {
  const stranger = await open(t, { token: "wrong-token" });
  await stranger.getByText("That token is not valid here.").waitFor();
  assert.equal(await stranger.locator(".box").count(), 0);

  const page = await open(t, { address: { job: "by-hand" } });
  await page.locator("#feeders table").waitFor();
  await page.reload();
  await page.locator("#feeders table").waitFor();
  await page.getByRole("button", { name: "Sign out" }).click();
  assert.equal(await page.locator(".box, td, #plot *, select:not(#history-length) option").count(), 0);
  assert.equal(await page.evaluate(() => sessionStorage.length + localStorage.length + document.cookie.length), 0);
});

test("it shows the grid, and a query only when it is chosen", async (t) => {
  const page = await open(t, { box: 7 });
  await page.getByText("No schedule is set.").waitFor();
  assert.deepEqual(await Promise.all([".segment", ".box", ".box.leader"].map((it) => page.locator(it).count())), [2, 10, 1]);
  assert.match(await textOf(page, "#slots"), new RegExp(WINDOW));
  await page.getByRole("link", { name: "by-hand" }).click();
  await page.locator("#feeders table").waitFor();
  assert.match(await textOf(page, "#verdict"), new RegExp(`^Query by-hand for ${WINDOW} final[^]*no schedule's result`));
  assert.match(await textOf(page, "#job"), /^by-hand final[^]*40,001[^]*Timeline[^]*\nplan\s+[\d.]+ s\s[^]*Airtime saved by coding/);
  await page.getByLabel("Find").fill("F17");
  const peaks = await page.locator("#feeders td:nth-child(2)").allInnerTexts();
  assert.deepEqual([peaks.length, peaks[0], peaks[1], peaks.at(-1)], [11, "17.500", "179.500", "170.500"]);
});

test("users' text stays text", async (t) => {
  const page = await open(t);
  await page.getByRole("link", { name: MARKUP }).click();
  await page.locator("#job h2").getByText(MARKUP).waitFor();
  assert.equal(await page.locator("#feeders td").first().innerText(), MARKUP);
  assert.equal(await page.locator("#job pre").textContent(), read("job.sql"));
  assert.deepEqual([await page.locator("img").count(), await page.title()], [0, "xorcast"]);
});

test("a link to an unknown job or schedule says just that", async (t) => {
  for (const kind of ["job", "schedule"]) {
    const page = await open(t, { address: { [kind]: `no ${MARKUP}` } });
    await page.getByText(`There is no ${kind} "no ${MARKUP}".`).waitFor();
    assert.equal(await page.locator("#trouble").isVisible(), false);
  }
});

test("a result is downloaded byte for byte, also one that cannot be shown", async (t) => {
  for (const format of ["csv", "parquet"]) {
    xorcast(`submit --window ${WINDOW} --sql job.sql --output saved --format ${format} --job-id ${format}`);
    const page = await open(t, { address: { job: format } });
    const [download] = await Promise.all([page.waitForEvent("download"), page.getByRole("button", { name: "Download" }).click()]);
    assert.equal(download.suggestedFilename(), `${format}.${format}`);
    assert.equal(readFileSync(await download.path(), "latin1"), read("saved", "latin1"));
  }
});

test("a final result goes by its schedule's key, and keeps a column that has an infinity", async (t) => {
  write("u.sql", "CREATE TABLE u (circuit VARCHAR, ts TIMESTAMP, kw DOUBLE) WITH (bad_rows_percent = 1)");
  write("load.sql", "SELECT 'all' AS feeder_id, circuit, count(*) AS readings, sum(kw) AS peak_kw FROM u GROUP BY circuit");
  xorcast("table create --schema u.sql");
  for (const window of [OLDEST, WHOLE]) {
    deliver("n002/u", window, readings(window, MOST));
    deliver("n003/u/scada", window, readings(window, REST));
  }
  await once("/v1/windows?table=u", (/** @type {{input: {files: number}, missing_boxes: string[]}[]} */ windows) =>
    windows.filter((it) => it.input.files === 2 && !it.missing_boxes.length).at(1),
  );
  xorcast(`schedule set --name load --sql load.sql --key circuit --count readings --from ${OLDEST}`);
  await slotOnce(WHOLE, "final");

  const page = await open(t, { address: { job: String((await slotOnce(OLDEST, "final")).job_id) } });
  await page.locator("#feeders table").waitFor();
  assert.equal(await page.locator(".warning, section.provisional, .lacking").count(), 0);
  assert.deepEqual((await linesOf(page)).slice(0, 2).map((line) => [line[0], line.at(-1)]), [["whole", "inf"], ["Mill", "430.0"]]);
  assert.match(await textOf(page, "#verdict"), new RegExp(`load for ${OLDEST} final[^]*This is not the newest window`));
});

test("no feeder that lacks readings is hidden, and the result says who owes them", async (t) => {
  deliver("n002/u", SHORT, readings(SHORT, MOST));
  await slotOnce(SHORT, "provisional");
  const page = await open(t);
  await page.locator("#result.provisional").getByText("Highest at").waitFor();
  assert.equal(await textOf(page, ".warning li"), "n003/scada has sent no receipt for table u");
  assert.match(await textOf(page, "#lacking"), /^Probably missing: 8.7% of all readings. Short of readings: 152 of 153 feeders./);
  const first = await linesOf(page);
  assert.deepEqual(first.slice(0, 2), [["gone", "100%", "no rows", "5.0"], ["Mill", "0.42%", "30.0", "430.0"]]);
  assert.equal(await page.locator(".lacking").count(), 100);
  await page.getByRole("button", { name: "Next" }).click();
  const second = await linesOf(page);
  assert.equal(await textOf(page, "#page"), "101–153 of 153");
  assert.equal(new Set([...first, ...second].map(([name]) => name)).size, 153);
  assert.deepEqual([await page.locator(".lacking").count(), second.at(-1)], [52, ["whole", "0%", "inf", "inf"]]);
});

test("neither a rerun of an old window, a query nor a lesser schedule displaces the result", async (t) => {
  const { job_id: replaced } = await slotOnce(WHOLE, "final");
  const implausible = "late,1970-01-01T00:00:00Z,1\n";
  deliver("n002/u", WHOLE, readings(WHOLE, meters(200, () => "c0", "0")) + implausible);
  await slotOnce(WHOLE, "final", replaced);
  xorcast(`schedule set --name aside --sql load.sql --from ${SHORT}`);
  query("analyst");

  const page = await open(t);
  await page.locator("#feeders table").waitFor();
  assert.equal(await textOf(page, "#verdict h2"), `load for ${SHORT} PROVISIONAL`);
  assert.match(await textOf(page, "#verdict .notice"), /^This is not the newest window. .* no result/);

  const slot = page.locator("#slots tr", { hasText: WHOLE });
  await slot.getByRole("link", { name: "before the schedule" }).click();
  await page.getByText("It lacks 200 rows that arrived after").waitFor();
  assert.equal(await textOf(page, "#job h2"), `${replaced} OUTDATED`);
  assert.match(await textOf(page, "#job"), /from the close[^]*This run was submitted \d+ min after the close/);
  await page.locator("#job .lane a").last().click();
  await page.getByText("It lacks 1 row set aside").waitFor();
  assert.equal(await page.getByText("arrived after").count(), 0);
});

test("a feeder's load is charted over its windows, with their times, a scale and what may be short", async (t) => {
  const page = await open(t);
  await page.getByLabel("Find").fill("mill");
  await page.getByText("Highest of 3 windows").waitFor();
  assert.equal(
    await textOf(page, "#history-text"),
    `Last: 30.0 at ${SHORT} (provisional, 0.42% probably missing). Highest of 3 windows: 430.0 at ${WHOLE}. Amber, as they may be short: 1.`,
  );
  assert.deepEqual(await page.locator("#plot .scale span").allInnerTexts(), ["600", "400", "200", "0"]);
  assert.deepEqual(await page.locator("#plot .times span").allInnerTexts(), [OLDEST, WHOLE, SHORT].map((it) => it.replace("T", " ")));
  assert.equal(await page.locator("#plot .line").getAttribute("d"), "M0.000 28.33h0L50.000 28.33L100.000 95.00");
  await page.locator("#plot").press("ArrowLeft");
  assert.match(await textOf(page, "#history-text"), new RegExp(`^430.0 at ${WHOLE}\\.`));

  await page.getByLabel("Find").fill("c14");
  assert.equal((await linesOf(page))[0]?.[0], "c14");
  await page.getByRole("button", { name: "c149" }).click();
  await page.getByText(`Last: 9.0 at ${SHORT}`).waitFor();
  assert.equal(await textOf(page, "#history-title"), "c149: highest peak_kw of each window");
});

test("queries do not hide the scheduled jobs, and older jobs are a page away", async (t) => {
  for (let index = 0; index < 13; index++) query(`many-${index}`);
  const page = await open(t);
  const ids = () => page.locator("#jobs td:first-child").allInnerTexts();
  await page.getByText("Scheduled jobs before those").waitFor();
  assert.deepEqual([(await ids()).slice(0, 12), (await ids()).includes(`load@${SHORT}`)], [Array.from({ length: 12 }, (_, it) => `many-${12 - it}`), true]);
  await page.getByRole("button", { name: "Older" }).click();
  await eventually(async () => assert.equal((await ids())[0], "many-0"));
  await page.getByRole("button", { name: "Newer" }).click();
  await eventually(async () => assert.equal((await ids())[0], "many-12"));
});

test("at 390 px nothing is cut off or broken in the middle", async (t) => {
  const page = await open(t, { width: 390 });
  await page.getByText("Highest at").waitFor();
  const faults = await page.evaluate(() => {
    const wide = [...document.querySelectorAll("html, #slots, #jobs, #feeders")].filter((it) => it.scrollWidth > it.clientWidth);
    const whole = document.querySelectorAll("#slots a, #jobs a[href*=load], .badge, .figures b, .lacking");
    const broken = [...whole].filter((it) => it.getClientRects().length > 1);
    return [...wide, ...broken].map((it) => it.id || it.textContent);
  });
  assert.deepEqual(faults, []);
});

test("the focus, the search and an open list outlast refreshes and a new result", async (t) => {
  const page = await open(t);
  const focused = () => page.evaluate(() => document.activeElement?.id || document.activeElement?.textContent);
  await page.getByLabel("Column").selectOption("readings");
  await page.locator("#job summary", { hasText: "SQL" }).click();
  await page.locator("#slots").getByRole("link", { name: WHOLE }).focus();
  await nextRefresh(page);
  assert.equal(await focused(), WHOLE);

  await page.getByRole("button", { name: "Next" }).click();
  const shown = await textOf(page, "#job h2");
  deliver("n002/u", SHORT, readings(SHORT, meters(1, () => "c1", "0")));
  await page.locator("#job h2").filter({ hasNotText: shown }).filter({ hasText: /Z\.\d+ / }).waitFor();
  await page.getByText("Highest at").waitFor();
  assert.equal(await textOf(page, "#page"), "101–153 of 153");

  await page.getByLabel("Find").fill("mill");
  deliver("n003/u/scada", SHORT, readings(SHORT, REST));
  await page.locator("#verdict h2", { hasText: "final" }).waitFor();
  await eventually(async () => assert.deepEqual((await linesOf(page)).map((line) => line.slice(0, 3)), [["Mill", "0%", "241"]]));
  assert.deepEqual([await focused(), await page.locator("#job pre").isVisible()], ["search", true]);

  // The window before had 200 more readings of c0, and a final result says so too.
  await page.getByText("Short of readings: 1 of 153 feeders").waitFor();
});

test("the figures of reuse and of further times show when a job has them", async (t) => {
  const page = await open(t);
  await page.locator("#feeders table").waitFor();
  await page.route(/\/v1\/jobs?\?/, async (route) => {
    const jobs = await (await route.fetch()).json();
    for (const { counts, bytes, seconds } of [jobs].flat()) {
      Object.assign(counts, { results_reused: 30, results_reduced: 10 });
      Object.assign(bytes, { reused: 2500 });
      Object.assign(seconds, { some_wait: 99 });
    }
    await route.fulfill({ json: jobs });
  });
  await page.getByText("75% of the reduce").waitFor();
  assert.match(await textOf(page, "#job"), /some wait: 99.0 s[^]*2.5 kB/);
  await page.unrouteAll({ behavior: "wait" });
});

test("an output that does not come leaves no other on show, and is given up and asked for again", async (t) => {
  const page = await open(t);
  await page.locator("#feeders table").waitFor();
  // The second try waits until the failure has been seen, since its success takes that away.
  const hasFailed = page.getByText("The result cannot be loaded: the box does not answer").waitFor();
  await page.route("**/v1/job/output?id=analyst*", (route) => hasFailed.then(() => route.continue()));
  await page.route("**/v1/job/output?id=analyst*", () => {}, { times: 1 });
  await page.getByRole("button", { name: "Older" }).click();
  await page.getByRole("link", { name: "analyst" }).click();
  await page.getByText("Loading the result").waitFor();
  await nextRefresh(page);
  assert.equal(await page.locator("#feeders td").count(), 0);
  await hasFailed;
  await page.locator("#feeders").getByText(MARKUP).waitFor();
});

test("a paused box's console says that it is out of date while it still waits, and recovers", async (t) => {
  const page = await open(t, { box: 8 });
  await page.locator("#feeders table").waitFor();
  xorcast("cluster fault pause n008");
  await page.getByText("This page is out of date: the box has not answered yet.").waitFor();
  xorcast("cluster fault resume n008");
  await page.locator("#trouble").waitFor({ state: "hidden" });
});

test("a dead box turns red, and its own console says that it is out of date", async (t) => {
  const [page, ofTheDead] = [await open(t), await open(t, { box: 9 })];
  await ofTheDead.locator("#feeders table").waitFor();
  xorcast("cluster fault kill n009");
  await page.getByRole("img", { name: "n009: down" }).waitFor();
  await ofTheDead.getByText("This page is out of date: the box cannot be reached").waitFor();
});
