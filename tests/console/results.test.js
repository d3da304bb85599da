// Results that could mislead: wrong, replaced or short ones. Each test has a table and a schedule of its own.

/** @import {Page} from "playwright-core" */
/** @import {Job} from "../../crates/node/console/api.js" */
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { eventually, linesOf, textOf } from "./page.js";
import { meters, readings, windowBack } from "./readings.js";
import { close, deliver, move, once, open, write, xorcast } from "./site.js";

const LOAD = "count(*) AS readings, sum(kw) AS peak_kw";
const SMALL = meters(20, () => "mill", "1");
const LARGE = meters(1, () => "mill", "5000");
/** Its window has no slot any more. */
const LONG_AGO = 30;

const stamp = (/** @type {number} */ unixMs) => new Date(unixMs).toISOString().replace(".000", "");

before(() => xorcast("cluster up --segments 1 --nodes-per-segment 5"));
after(() => close());

/** @param {string} table */
function createTable(table) {
  write("table.sql", `CREATE TABLE ${table} (circuit VARCHAR, ts TIMESTAMP, kw BIGINT)`);
  xorcast("table create --schema table.sql");
}

/**
 * Gives the file's digest once the cluster has it and its receipt.
 * @param {string} table
 * @param {string} box
 * @param {string} window
 * @param {[string, string][]} rows
 */
async function feed(table, box, window, rows) {
  const digest = deliver(`${box}/${table}`, window, readings(window, rows));
  await once(`/v1/windows?table=${table}`, (/** @type {{window: string, input: {rows: number}, missing_boxes: string[]}[]} */ all) =>
    all.find((it) => it.window === window && it.input.rows >= rows.length && !it.missing_boxes.includes(box)),
  );
  return digest;
}

/** @type {(table: string, window: string) => Promise<string>} Gives the digest of the large meter's file. */
async function feedWhole(table, window) {
  const digest = deliver(`n003/${table}`, window, readings(window, LARGE));
  await feed(table, "n002", window, SMALL);
  await once(`/v1/windows?table=${table}`, (/** @type {{window: string, input: {files: number}, missing_boxes: string[]}[]} */ all) =>
    all.find((it) => it.window === window && it.input.files === 2 && !it.missing_boxes.length),
  );
  return digest;
}

/** @type {(table: string, from: string, columns?: string) => void} */
function schedule(table, from, columns = LOAD) {
  write("schedule.sql", `SELECT circuit, ${columns} FROM ${table} GROUP BY 1`);
  xorcast(`schedule set --name ${table} --sql schedule.sql --key circuit --count readings --from ${from}`);
}

/** @type {(name: string, window: string, isWanted?: (job: Job) => boolean) => Promise<Job>} */
const resultOnce = (name, window, isWanted = () => true) =>
  once(`/v1/result?schedule=${name}&window=${window}&provisional=true&shares=false`, (/** @type {Job} */ job) =>
    job.job_id && isWanted(job) ? job : undefined,
  );

/** @type {(table: string, window: string, digest: string) => string} */
const withdraw = (table, window, digest) => xorcast(`table withdraw --table ${table} --node n003 --window ${window} --file ${digest}`);

/** @type {(page: Page, selector: string, pattern: RegExp) => Promise<void>} */
const shows = (page, selector, pattern) => eventually(async () => assert.match(await textOf(page, selector), pattern));

/** @type {(page: Page, lines: string[][]) => Promise<void>} */
const lists = (page, lines) => eventually(async () => assert.deepEqual(await linesOf(page), lines));

test("a result that holds a withdrawn file is called wrong, also while its rerun fails, and so is a roll-up over it", async (t) => {
  const [earlier, window] = [windowBack(4), windowBack(3)];
  createTable("wrong");
  await feedWhole("wrong", earlier);
  const digest = await feedWhole("wrong", window);
  schedule("wrong", earlier, "count(*) AS readings, sum(kw) / (max(kw) - 1) AS peak_kw");
  await Promise.all([earlier, window].map((it) => resultOnce("wrong", it)));
  write("over.sql", "SELECT circuit, max(peak_kw) AS peak_kw FROM results.wrong GROUP BY 1");
  xorcast(`submit --window ${window} --sql over.sql --output out.csv --job-id over-wrong`);
  const page = await open(t, { address: { schedule: "wrong" } });
  await shows(page, "#lacking", /No feeder has fewer readings than usual/);

  withdraw("wrong", window, digest);
  await shows(page, "#verdict", /WRONG\s+[^]*a file that has been withdrawn[^]*Its rerun has failed: [^]*division by zero/);
  assert.doesNotMatch(await textOf(page, "#result"), /final|No feeder has fewer/);
  await shows(page, "#slots", new RegExp(`${window}\\s+WRONG\\s+wrong`));
  const [download] = await Promise.all([page.waitForEvent("download"), page.getByRole("button", { name: "Download" }).click()]);
  assert.match(download.suggestedFilename(), /^WRONG-wrong@/);
  await shows(await open(t, { address: { job: "over-wrong" } }), "#verdict h2", /WRONG$/);
});

test("a roll-up over a result that has been revised is not called final", async (t) => {
  const window = windowBack(3);
  createTable("revised");
  await feedWhole("revised", window);
  schedule("revised", window);
  await resultOnce("revised", window);
  write("over.sql", "SELECT circuit, max(peak_kw) AS peak_kw FROM results.revised GROUP BY 1");
  xorcast(`schedule set --name over-revised --sql over.sql --from ${window}`);
  const page = await open(t, { address: { job: (await resultOnce("over-revised", window)).job_id } });
  await shows(page, "#verdict h2", /final$/);
  xorcast(`schedule backfill --name revised --from ${window} --to ${windowBack(2)}`);
  await shows(page, "#verdict", /OUTDATED\s+[^]*A result that it read has been revised/);
});

for (const [table, back] of Object.entries({ recent: 4, old: LONG_AGO })) {
  test(`a replaced result of the ${table} window says so, and lists the run that replaced it`, async (t) => {
    const [window, newest] = [windowBack(back), windowBack(2)];
    createTable(table);
    const digest = await feedWhole(table, window);
    await feedWhole(table, newest);
    schedule(table, window);
    const [{ job_id }] = await Promise.all([resultOnce(table, window), resultOnce(table, newest)]);
    const page = await open(t, { address: { job: job_id } });
    await shows(page, "#verdict", /This is not the newest window/);
    assert.doesNotMatch(await textOf(page, "#verdict"), /replaced/);

    withdraw(table, window, digest);
    await shows(page, "#verdict", /A later run has replaced this result/);
    await shows(page, "#job", /1: wrong[^]*2: final/);
    await page.getByRole("link", { name: "Open the window's result." }).click();
    await shows(page, "#feeders tbody", /^mill\s.*\s20\s*$/s);
    assert.match(await textOf(page, "#job"), /1: (wrong|provisional)[^]*2: final/);
  });
}

test("a feeder whose load fell is flagged, though it has as many readings as before", async (t) => {
  const [whole, short] = [windowBack(3), windowBack(2)];
  createTable("fallen");
  await feedWhole("fallen", whole);
  await feed("fallen", "n002", short, [...SMALL, ["mill", "1"]]);
  schedule("fallen", whole);
  await Promise.all([whole, short].map((it) => resultOnce("fallen", it)));
  const page = await open(t, { address: { schedule: "fallen" } });
  await lists(page, [["mill", "0%, but fell by 99.58%", "21", "5020"]]);
  assert.equal(await page.locator(".lacking").count(), 1);
  assert.match(await textOf(page, "#lacking"), /Fell with no fewer readings: 1 of 1 feeder/);
});

test("a short result is compared with the last final one, however old, and an earlier value that is short says so", async (t) => {
  const [whole, earlier, newest] = [windowBack(LONG_AGO), windowBack(3), windowBack(2)];
  createTable("short");
  await feedWhole("short", whole);
  for (const window of [earlier, newest]) await feed("short", "n002", window, SMALL);
  schedule("short", whole);
  await Promise.all([whole, earlier, newest].map((it) => resultOnce("short", it)));
  const page = await open(t, { address: { schedule: "short" } });
  await lists(page, [["mill", "4.8%", "20", "5020"]]);

  xorcast(`table declare-lost --table short --node n003 --window ${earlier}`);
  await resultOnce("short", earlier, (job) => !job.provisional);
  await lists(page, [["mill", "4.8%", "20", "20 (may be short)"]]);
});

test("a result of which readings were given up says so, and is compared with the last whole one", async (t) => {
  const [whole, earlier, newest] = [windowBack(4), windowBack(3), windowBack(2)];
  createTable("lost");
  await feedWhole("lost", whole);
  for (const window of [earlier, newest]) {
    await feed("lost", "n002", window, SMALL);
    xorcast(`table declare-lost --table lost --all-nodes --window ${window}`);
  }
  schedule("lost", whole);
  await Promise.all([whole, earlier, newest].map((it) => resultOnce("lost", it, (job) => !job.provisional)));
  const page = await open(t, { address: { schedule: "lost" } });
  await lists(page, [["mill", "4.8%", "20", "5020"]]);
  await shows(page, "#verdict", /Readings of n003 were given up/);
});

test("a result that lacks late rows is marked everywhere, and says why its rerun failed", async (t) => {
  const [whole, window, next] = [windowBack(4), windowBack(3), windowBack(2)];
  createTable("late");
  for (const it of [whole, window, next]) await feedWhole("late", it);
  schedule("late", whole, "count(*) AS readings, sum(CAST(kw AS SMALLINT)) AS peak_kw");
  await Promise.all([whole, next].map((it) => resultOnce("late", it)));
  const { job_id } = await resultOnce("late", window);
  deliver("n002/late", window, readings(window, [["mill", "40000"]]));
  const page = await open(t, { address: { job: job_id } });
  await shows(page, "#verdict h2", /OUTDATED$/);
  await shows(page, "#job", /1: outdated/);
  const [download] = await Promise.all([page.waitForEvent("download"), page.getByRole("button", { name: "Download" }).click()]);
  assert.match(download.suggestedFilename(), /^OUTDATED-late@/);

  // The receipt came first, and may have led to a provisional result.
  const last = await resultOnce("late", window, (job) => job.later_rows > 0);
  await shows(await open(t, { address: { job: last.job_id } }), "#verdict", /Its rerun has failed: [^]*40000/);
  await shows(await open(t, { address: { schedule: "late" } }), "#feeders thead", new RegExp(`Highest at \\S*${whole.slice(11)}`, "i"));
});

test("the chart follows an old window: it marks an outdated result, leaves out a wrong one, and shows the next", async (t) => {
  const [window, newest] = [windowBack(LONG_AGO), windowBack(2)];
  createTable("charted");
  const digest = await feedWhole("charted", window);
  await feed("charted", "n002", newest, SMALL);
  schedule("charted", window, "count(*) AS readings, sum(CAST(kw AS SMALLINT)) AS peak_kw");
  await Promise.all([window, newest].map((it) => resultOnce("charted", it)));
  const page = await open(t, { address: { schedule: "charted" } });
  await page.getByLabel("Find").fill("mill");
  await shows(page, "#history-text", new RegExp(`Highest of 2 windows: 5020 at ${window}\\.`));

  write("late.csv", readings(window, [["mill", "40000"]]));
  xorcast(`ingest --node n001 --table charted --window ${window} late.csv`);
  await shows(page, "#history-text", new RegExp(`5020 at ${window} \\(outdated`));
  withdraw("charted", window, digest);
  await shows(page, "#history-text", /Highest of 1 window: 20 at .* Left out, as they are wrong: 1\./);
  xorcast(`table withdraw --table charted --node n001 --window ${window} --file late.csv`);
  await shows(page, "#history-text", /Highest of 2 windows: 20 at/);
});

test("every row of live figures has its share, and so has a feeder without readings", async (t) => {
  createTable("listed");
  await feed("listed", "n002", windowBack(2), [...SMALL, ["dark", "1"]]);
  schedule("listed", windowBack(2));
  await resultOnce("listed", windowBack(2));
  const page = await open(t, { address: { live: "listed" } });
  await shows(page, "#feeders", /dark\s+0%/);
  await feed("listed", "n002", windowBack(1), SMALL.slice(10));
  await page.getByLabel("Every row").check();
  await shows(page, "#feeders", /missing_share\s+mill\s+10\s+10\s+0\.5\s+dark[^]*\s1\s*$/i);
});

test("live figures go when their only file is withdrawn, and when the SQL fails", async (t) => {
  const window = windowBack(1);
  createTable("gone");
  const digest = await feed("gone", "n003", window, LARGE);
  schedule("gone", window, "count(*) AS readings, sum(kw) / (min(kw) - 1) AS peak_kw");
  const page = await open(t, { address: { live: "gone" } });
  await shows(page, "#feeders", /mill/);
  const unchanged = await page.waitForResponse((it) => it.url().includes("/v1/live?") && it.status() === 304);
  assert.ok(unchanged.headers()["xorcast-live-id"]);
  await shows(page, "#feeders", /mill/);
  withdraw("gone", window, digest);
  await shows(page, "#verdict", /No live figures[^]*has no rows in reach/);
  assert.equal(await page.locator("#browse").isVisible(), false);
  await feed("gone", "n002", window, meters(1, () => "mill", "7"));
  await shows(page, "#feeders", /mill/);
  await feed("gone", "n004", window, SMALL);
  await shows(page, "#verdict", /No live figures[^]*division by zero/);
  xorcast("schedule remove --name gone");
});

test("each command that the page advises makes its window final", async (t) => {
  createTable("mended");
  const [silent, unnamed, flawed, lost] = [windowBack(5), windowBack(4), windowBack(3), windowBack(2)];
  for (const window of [windowBack(6), unnamed]) await feedWhole("mended", window);
  for (const window of [silent, flawed, lost]) await feed("mended", "n002", window, SMALL);
  deliver("n003/mended", flawed, readings(flawed, [["mill", "1"], ["mill", "many"]]));
  for (const [name, text] of Object.entries({ "late.csv": readings(unnamed, [["late", "1"]]), [`${lost}.receipt`]: `${"0".repeat(64)}  lost.csv\n` })) {
    write(name, text);
    move(name, `c/spool/n003/mended/${name}`);
  }
  /** @type {[string, string, string][]} */
  const cases = [[silent, "no receipt", "declare-lost"], [unnamed, "no receipt names", "dismiss"], [flawed, "is flawed", "dismiss"], [lost, "not delivered", "withdraw"]];
  // A result keeps the reasons that its job saw, so the spool must have been read first.
  for (const [window, reason] of cases) {
    const sql = `SELECT count(*) FROM mended WHERE ts >= '${window}' AND ts < '${window.replace("Z", ":01Z")}'`;
    await eventually(async () => assert.throws(() => xorcast("sql", sql), new RegExp(reason)));
  }
  schedule("mended", silent);
  const page = await open(t);
  for (const [window, reason, verb] of cases) {
    await page.evaluate((hash) => (location.hash = hash), `schedule=mended&window=${window}`);
    await shows(page, "#verdict", new RegExp(`mended for ${window}[^]*${reason}[^]*What to do`));
    const advised = await eventually(async () => {
      const first = await page.locator(".advice code").first().innerText();
      assert.match(first, new RegExp(`^xorcast table ${verb} .* --cluster FOLDER$`), await textOf(page, "#verdict"));
      return first;
    });
    xorcast(advised.slice("xorcast ".length, -" --cluster FOLDER".length).replace("NAME", window === lost ? "lost.csv" : "late.csv"));
    await shows(page, "#verdict h2", /FINAL/i);
  }
  xorcast("schedule remove --name mended");
});

test("the page says what to do about a provisional window and why one is absent, by the box's clock", async (t) => {
  const [first, short] = [windowBack(4), windowBack(3)];
  createTable("advised");
  await feedWhole("advised", first);
  await feed("advised", "n002", short, SMALL);
  schedule("advised", first, "count(*) AS readings, sum(kw) AS total_kw");
  await resultOnce("advised", short);
  const page = await open(t, { address: { schedule: "advised" }, width: 390 });
  await shows(page, ".advice", new RegExp(`xorcast table declare-lost --table advised --window ${short} --node n003`));
  await shows(page, "#verdict", /advised has no job for .* No readings have come/);
  await shows(page, "#absences", /advised has no job for/);
  await eventually(async () => assert.equal(await page.locator("#measure").inputValue(), "total_kw"));
  assert.equal(await page.locator(".warning ul").evaluate((list) => getComputedStyle(list).maxHeight), "none");

  await page.clock.setSystemTime(Date.now() + 5 * 3_600_000);
  await page.locator("#slots tr", { hasText: "advised" }).getByRole("link", { name: first }).click();
  await shows(page, "#verdict", new RegExp(`advised for ${first}`));
  await eventually(async () => assert.equal(await page.evaluate(() => document.activeElement?.id), "verdict"));
  const hours = [-60_000, 0].map((ms) => new Date(Date.now() + ms).toISOString().slice(11, 14));
  assert.match(await textOf(page, "#viewpoint"), new RegExp(`saw it at (${hours.join("|")})`));
  xorcast("schedule remove --name advised");
});

test("a feeder that reports once, early in its window, never reads as whole in live figures while it lacks meters", async (t) => {
  const windowMs = 20_000;
  /** @type {(start: number, count: number) => string} */
  const report = (start, count) => deliver("n002/early", stamp(start), `circuit,ts,kw\n${`mill,${stamp(start)},1\n`.repeat(count)}`);
  write("table.sql", "CREATE TABLE early (circuit VARCHAR, ts TIMESTAMP, kw BIGINT) WITH (window_seconds = 20)");
  xorcast("table create --schema table.sql");
  const whole = (Math.floor(Date.now() / windowMs) - 3) * windowMs;
  report(whole, 40);
  schedule("early", stamp(whole));
  t.after(() => xorcast("schedule remove --name early"));
  const page = await open(t, { address: { live: "early" } });
  await shows(page, "#feeders", /mill\s+0%\s+40/);

  const start = Math.ceil(Date.now() / windowMs) * windowMs;
  await sleep(start - Date.now());
  report(start, 30);
  // Another feeder's files have the figures made anew, while the window catches up with the first.
  while (Date.now() < start + windowMs) {
    write("c/spool/n002/early/.other", `circuit,ts,kw\nother,${stamp(start)},${Date.now()}\n`);
    move("c/spool/n002/early/.other", `c/spool/n002/early/${Date.now()}.csv`);
    assert.match(await textOf(page, "#feeders"), /mill\s+(0%\s+40|(unknown|25%)\s+30)/);
    await sleep(500);
  }
  await shows(page, "#feeders", /mill\s+25%\s+30/);
});

test("the place in a long list and its focus outlast the next result", async (t) => {
  const many = meters(90, (index) => `f${index}`, "1");
  createTable("long");
  await feed("long", "n002", windowBack(3), many);
  schedule("long", windowBack(3));
  const page = await open(t, { address: { schedule: "long" } });
  const place = () => page.locator("#feeders").evaluate((list) => [list.scrollTop > 1000, document.activeElement?.getAttribute("value")]);
  await page.getByRole("button", { name: "f70" }).focus();
  assert.deepEqual(await place(), [true, "f70"]);
  await feed("long", "n002", windowBack(2), [...many, ["new", "9"]]);
  await shows(page, "#feeders", /Highest at[^]*new/i);
  assert.deepEqual(await place(), [true, "f70"]);
});

test("a withdrawn file's rows are not usual, a replaced run's chart says whose it is, and a tap gives a value", async (t) => {
  const [earlier, window] = [windowBack(3), windowBack(2)];
  createTable("tapped");
  const digest = await feedWhole("tapped", earlier);
  await feed("tapped", "n003", window, LARGE);
  await feed("tapped", "n002", window, SMALL.slice(1));
  schedule("tapped", earlier, "count(*) AS readings, sum(kw) / (max(kw) - 1) AS peak_kw");
  const [{ job_id }] = await Promise.all([resultOnce("tapped", window), resultOnce("tapped", earlier)]);
  const page = await open(t, { address: { job: job_id }, width: 390, hasTouch: true });
  await shows(page, "#lacking", /Short of readings/);
  await page.getByLabel("Find").fill("mill");
  await shows(page, "#history-text", /^Last: .* of 2 windows/);
  await t.test("the tap", async () => {
    await page.locator("#plot svg").tap({ position: { x: 5, y: 20 } });
    await shows(page, "#history-text", new RegExp(`^[0-9.]+ at ${earlier}`));
  });
  await t.test("the withdrawal", async () => {
    withdraw("tapped", earlier, digest);
    await eventually(async () => assert.doesNotMatch(await textOf(page, "#lacking"), /Short of readings/));
  });
  await t.test("the replaced run", async () => {
    xorcast(`schedule backfill --name tapped --from ${window}`);
    await shows(page, "#history-text", /present result, and not the run above/);
  });
});

test("a schedule's first result says that there is nothing to compare with", async (t) => {
  const window = windowBack(2);
  createTable("first");
  await feedWhole("first", window);
  schedule("first", window);
  const page = await open(t, { address: { schedule: "first" } });
  await shows(page, "#lacking", /^No earlier result of this query was found to compare with.$/);
  assert.deepEqual(await linesOf(page), [["mill", "not compared", "5020"]]);
});

test("a roll-up names the windows that it lacks", async (t) => {
  const [whole, absent, short] = [windowBack(4), windowBack(3), windowBack(2)];
  createTable("gaps");
  await feedWhole("gaps", whole);
  await feed("gaps", "n002", short, SMALL);
  schedule("gaps", whole);
  await Promise.all([whole, short].map((it) => resultOnce("gaps", it)));
  write("over.sql", "SELECT circuit, max(peak_kw) AS peak_kw FROM results.gaps GROUP BY 1");
  xorcast(`submit --from ${whole} --to ${windowBack(1)} --provisional --sql over.sql --output out.csv --job-id over-gaps`);
  const page = await open(t, { address: { job: "over-gaps" } });
  await shows(page, ".warning", new RegExp(`results.gaps had no result for ${absent}\nresults.gaps had a provisional result for ${short}`));
});

test("names that differ in white space look different, and the highest value is exact", async (t) => {
  const window = windowBack(2);
  const rows = ['"a b",inf,1', '"a b",,1', '"a  b",1,9007199254740992', '"a  b",1,9007199254740993', '"a b ",1,9007199254740994', '"a\u00a0b",1,0'];
  write("table.sql", "CREATE TABLE odd (feeder_id VARCHAR, x DOUBLE, n BIGINT)");
  write("odd.csv", ["feeder_id,x,n", ...rows, ""].join("\n"));
  write("odd.sql", "SELECT feeder_id, coalesce(x, 'nan'::DOUBLE) AS x, n FROM odd ORDER BY 2, 3");
  xorcast("table create --schema table.sql");
  xorcast(`ingest --node n001 --table odd --window ${window} odd.csv`);
  xorcast(`submit --window ${window} --sql odd.sql --output out.csv --job-id odd`);
  const page = await open(t, { address: { job: "odd" } });
  await shows(page, "#feeders tbody", /^\s*a b\s+nan/i);
  await page.getByLabel("Column").selectOption("n");
  await lists(page, [['"a b "', "9007199254740994"], ['"a  b"', "9007199254740993"], ["a b", "1"], ['"a\\u{a0}b"', "0"]]);
});

test("a cancelled run reads cancelled among its window's runs", async (t) => {
  const window = windowBack(2);
  createTable("stopped");
  const digest = await feedWhole("stopped", window);
  schedule("stopped", window, "count(*) AS readings, sum(kw) / (max(kw) - 1) AS peak_kw");
  const { job_id } = await resultOnce("stopped", window);
  withdraw("stopped", window, digest);
  const rerun = await once(`/v1/job?id=${job_id}.2`, (/** @type {Job} */ job) => (job.state === "failed" ? job : undefined));
  // A job this small ends before it can be cancelled. Its slot is the same either way.
  const page = await open(t, { address: { job: "none yet" } });
  const cancelled = { ...rerun, state: "cancelled", reason: "cancelled by admin" };
  await page.route((url) => url.searchParams.get("id") === rerun.job_id, (route) => route.fulfill({ json: cancelled }));
  await page.evaluate((id) => void (location.hash = `job=${id}`), job_id);
  await shows(page, "#job", /2: cancelled/);
  await shows(page, "#verdict", /Its rerun was cancelled by admin/);
});

test("the job of a window that was fed while it was open says what was reused, and why coding has no figure", async (t) => {
  const window = windowBack(2);
  createTable("standing");
  await feedWhole("standing", window);
  schedule("standing", window);
  const job = await resultOnce("standing", window);
  // As the job of such a window has them. How much is done before a real close depends on the machine.
  const timeline = [{ at_s: 0.1, kind: "shuffle", boxes: [], detail: "" }, { at_s: 1.8, kind: "output", boxes: [], detail: "" }];
  const figures = {
    input: { standing: { files: 9, rows: 900, bytes: 1_450_000 } },
    bytes: { reused: 1_300_000 },
    counts: { results_reused: 0, results_reduced: 6 },
    seconds: { plan: 0.1, shuffle: 1.7, output: 0.2 },
  };
  const page = await open(t, { address: { job: "none yet" } });
  await page.route("**/v1/jobs?*", (route) => route.fulfill({ json: [{ ...job, ...figures, timeline }] }));
  await page.evaluate((id) => void (location.hash = `job=${id}`), job.job_id);
  await shows(page, "#job", /Work reused: 90% of the shuffle, 0% of the reduce[^]*Airtime saved by coding: no figure\s+.*earlier rounds/);
  await shows(page, "#job", /\nshuffle and reduce\s+1\.7 s/);
});

test("at 1,280 px the slots table is whole", async (t) => {
  createTable("load");
  await feedWhole("load", windowBack(3));
  await feed("load", "n002", windowBack(2), SMALL);
  schedule("load", windowBack(LONG_AGO));
  await resultOnce("load", windowBack(2));
  const page = await open(t, { width: 1280 });
  await page.locator("#slots .badge.provisional").first().waitFor();
  const { cut, nameLines } = await page.locator("#slots").evaluate((slots) => {
    const name = document.createRange();
    name.selectNodeContents([...slots.querySelectorAll("td")].find((it) => it.textContent === "load") ?? slots);
    // A scroll bar takes up to 17 px where it is drawn beside the content.
    slots.style.marginRight = "17px";
    return { cut: slots.scrollWidth - slots.clientWidth, nameLines: name.getClientRects().length };
  });
  assert.deepEqual([cut, nameLines], [0, 1]);
});

test("a box that is cut off says that it may be, and neither calls the others down nor advises a recovery", async (t) => {
  const page = await open(t, { box: 4 });
  await shows(page, "#grid", /5 of 5/);
  xorcast("cluster fault cut n004");
  await shows(page, "#trouble", /n004 has been without the log/);
  await shows(page, "#trouble", /n004 hears only 1 of 5 boxes, and may itself be cut off/);
  assert.match(await textOf(page, "#grid"), /Not heard: n000, n001, n002, n003/);
  assert.doesNotMatch(await textOf(page, "body"), /accept-loss|Down:/);
  xorcast("cluster fault heal n004");
  await page.locator("#trouble").waitFor({ state: "hidden" });
});

test("a box that is cut off shows live figures of its own files, with what each feeder lacks", async (t) => {
  createTable("alone");
  await feedWhole("alone", windowBack(2));
  schedule("alone", windowBack(2));
  const page = await open(t, { box: 4, address: { live: "alone" } });
  await shows(page, "#feeders", /mill\s+0%\s+5020/);
  xorcast("cluster fault cut n004");
  t.after(() => xorcast("cluster fault heal n004"));
  deliver("n004/alone", windowBack(1), readings(windowBack(1), meters(7, () => "mill", "1")));
  await shows(page, "#verdict", /^Live figures of[^]*alone for \S+ LIVE\s+These figures are not committed[^]*is not known here/);
  await shows(page, "#feeders", /mill\s+67%\s+7/);
  assert.equal(await page.locator("#jobs").isVisible(), false);
  await page.evaluate((job) => (location.hash = `job=${job}`), `alone@${windowBack(2)}`);
  await shows(page, "#verdict", /Job alone@\S+ cannot be shown without the log[^]*alone for \S+ LIVE/);

  await page.setViewportSize({ width: 390, height: 400 });
  await page.getByLabel("Find").evaluate((field) => field.scrollIntoView());
  const [bar, field] = await Promise.all([page.locator("#trouble").boundingBox(), page.getByLabel("Find").boundingBox()]);
  assert.ok(bar && field && bar.y + bar.height <= field.y, "on a phone, the warning covers no control");
});

test("the first page says why a schedule's newest job has failed", async (t) => {
  const [earlier, window] = [windowBack(4), windowBack(3)];
  createTable("failing");
  await feed("failing", "n002", earlier, LARGE);
  await feed("failing", "n002", window, SMALL);
  schedule("failing", earlier, "count(*) AS readings, sum(kw) / (max(kw) - 1) AS peak_kw");
  await resultOnce("failing", earlier);
  const page = await open(t, { address: { schedule: "failing" } });
  await shows(page, "#verdict", new RegExp(`failing for ${earlier} final[^]*The job failing@${window}\\S* has failed: [^]*division by zero`));
});

test("on a phone, the first screen says whether the window made its slot", async (t) => {
  write("table.sql", "CREATE TABLE timely (circuit VARCHAR, ts TIMESTAMP, kw BIGINT) WITH (window_seconds = 2)");
  xorcast("table create --schema table.sql");
  schedule("timely", windowBack(0));
  const window = new Date(Math.floor(Date.now() / 2000) * 2000).toISOString().replace(".000", "");
  deliver("n002/timely", window, `circuit,ts,kw\nmill,${window},1\n`);
  const page = await open(t, { address: { schedule: "timely" }, width: 390 });
  const line = page.getByText(/The window (made|missed) its slot/);
  await line.waitFor();
  assert.ok(((await line.boundingBox())?.y ?? Infinity) < 300);
  xorcast("schedule remove --name timely");
});
