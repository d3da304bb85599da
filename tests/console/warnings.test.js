// What is firing, in a real browser.

/** @import {Page} from "playwright-core" */
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";
import { eventually, textOf } from "./page.js";
import { readings, windowBack } from "./readings.js";
import { close, deliver, open, write, xorcast } from "./site.js";

after(() => close());

const example = (/** @type {string} */ name) => fileURLToPath(new URL(`../../examples/${name}.sql`, import.meta.url));

test("warnings come first, as text, and go with the token", async (t) => {
  const window = windowBack(1);
  write("t.sql", "CREATE TABLE t (circuit VARCHAR, ts TIMESTAMP, kw DECIMAL(9,3))");
  write("hot.sql", "SELECT circuit, max(kw) > 100 AS is_over, max(kw) AS kw, count(kw) AS n, 1 AS due FROM t GROUP BY 1");
  xorcast("cluster up --segments 1 --nodes-per-segment 3");
  xorcast("table create --schema t.sql");
  const page = await open(t);
  await page.getByText("No schedule is set.").waitFor();
  assert.equal(await page.locator("#warnings").isVisible(), false);

  deliver("n001/t", window, readings(window, [["<b>Mill</b>", "400"], ["quiet", "1"]]));
  xorcast(`schedule set --name hot --sql hot.sql --from ${window} --key circuit --count n --expected due --alert circuit --when is_over --stale-after 9000`);
  await page.getByRole("heading", { name: "1 warning" }).waitFor();
  assert.deepEqual((await page.locator("#firing td").allInnerTexts()).slice(0, 4), ["<b>Mill</b>", "hot", window, "due = 1, kw = 400.000, n = 1"]);
  const [warnings, main] = [await page.locator("#warnings").boundingBox(), await page.locator("main").boundingBox()];
  assert.ok(warnings && main && warnings.y < main.y);

  await page.getByRole("button", { name: "Sign out" }).click();
  assert.equal(await textOf(page, "#firing"), "");
});

const HOT = { schedule: "hot", key_column: "circuit", window: windowBack(1), stale: false, trouble: null, unknown_count: 0, unknown_keys: {} };
const CALM = { firing: [], alerts: [HOT], receivers: [], node: "n000", island: false };
const WARNING = { schedule: "hot", key: "F", since: windowBack(1), window: windowBack(1), figures: {}, unknown: null };

/** @type {(page: Page, text: string) => Promise<void>} */
const untilTitle = (page, text) => eventually(async () => assert.equal(await textOf(page, "#warnings h2"), text));

/** @type {(page: Page, json: object, status?: number) => Promise<unknown>} */
const answerWith = (page, json, status = 200) => page.route("**/v1/warnings?", (route) => route.fulfill({ json, status }));

test("a box that is paused or dead gives no all-clear", async (t) => {
  xorcast("warning dismiss --name hot --key <b>Mill</b>");
  const page = await open(t, { box: 2 });
  await untilTitle(page, "No warnings");
  for (const [fault, cure] of [["pause", "resume"], ["kill", "restart"]]) {
    xorcast(`cluster fault ${fault} n002`);
    await untilTitle(page, "Warnings are unknown").finally(() => xorcast(`cluster fault ${cure} n002`));
    await untilTitle(page, "No warnings");
  }
});

test("only a present answer without a doubt is an all-clear", async (t) => {
  const page = await open(t);
  const stale = { ...WARNING, key: null, figures: { reason: "no readings" } };
  /** @type {[object, string, RegExp][]} */
  const answers = [
    [{ firing: [stale], alerts: [{ ...HOT, stale: true }] }, "No all-clear", /hot is stale: no readings/],
    [{ alerts: [{ ...HOT, trouble: "its result is void" }] }, "No all-clear", /hot cannot judge: its result is void/],
    [{ alerts: [{ ...HOT, window: null }] }, "No all-clear", /hot has judged no result/],
    [{ alerts: [{ ...HOT, unknown_count: 2, unknown_keys: { a: "it lacks half", b: "it lacks half" } }] }, "No all-clear", /2 keys\.\s*a, b: it lacks half/],
    [{ island: true }, "No all-clear", /This island/],
  ];
  for (const [answer, title, text] of answers) {
    await answerWith(page, { ...CALM, ...answer });
    await eventually(async () => assert.match(await textOf(page, "#warnings"), text));
    await untilTitle(page, title);
  }
  for (const fail of [() => answerWith(page, { message: "no box judges" }, 503), () => page.route("**/v1/warnings?", () => {})]) {
    await answerWith(page, CALM);
    await untilTitle(page, "No warnings");
    await fail();
    await untilTitle(page, "Warnings are unknown");
  }
  // Nor does a page that has never had an answer look like one without alerts.
  await answerWith(page, { message: "no box judges" }, 503);
  await page.reload();
  await page.getByText("Anything may be firing: no box judges").waitFor();
});

test("all warnings are listed, the worst first, and a phone breaks no key", async (t) => {
  const page = await open(t, { width: 390 });
  const firing = Array.from({ length: 254 }, (_, at) => ({ ...WARNING, key: `Mill-Lane-${at}`, figures: { worst_kw: `${-101 - at}`, rating_kw: "100" } }));
  await answerWith(page, { ...CALM, firing });
  await untilTitle(page, "254 warnings");
  const keys = page.locator("#firing b a");
  assert.deepEqual(await keys.allInnerTexts(), firing.map(({ key }) => key).toReversed());
  assert.equal(await keys.first().evaluate((it) => it.getClientRects().length), 1);
});

test("a kept warning says how old its figures are, and leads to their window", async (t) => {
  const page = await open(t);
  await answerWith(page, { ...CALM, firing: [{ ...WARNING, key: "quiet", figures: { kw: "400" }, unknown: "it lacks half" }] });
  await page.getByText(`Last seen in ${WARNING.window}, and may no longer stand: kw = 400`).waitFor();
  await page.locator("#firing").getByRole("link", { name: "quiet" }).click();
  await page.getByText("Follow the newest result.").click();
  await eventually(async () => assert.equal(await page.locator("#search").inputValue(), ""));
});

test("the shipped recipes warn of tomorrow's peak, and the warning leads to the load, the forecast and the rating", async (t) => {
  // The load is low now, and was highest 12 hours ago.
  const backs = Array.from({ length: 7 * 96 }, (_, index) => index + 1);
  const rows = backs.flatMap((back) => {
    const kw = 100 - 50 * Math.cos((back * Math.PI) / 48) + ((back * back) % 7);
    return [`${windowBack(back)},M1,Mill,0,${kw.toFixed(3)},0,230`, `${windowBack(back)},M2,quiet,0,${(kw / 2).toFixed(3)},0,230`];
  });
  write("history.csv", ["ts,meter_id,feeder_id,rev,kw,kvar,volts", ...rows, ""].join("\n"));
  write("ratings.csv", "feeder_id,rating_kw\nMill,140\nquiet,140\n");
  write("meters.csv", "meter_id,feeder_id,readings_due,peak_kw\nM1,Mill,1,200\nM2,quiet,1,100\n");
  const last = rows[0]?.split(",")[0];
  xorcast("schedule remove --name hot");
  for (const name of ["schema", "recipes/ratings_schema", "recipes/meters_schema"]) xorcast("table create --schema", example(name));
  xorcast("load --table readings history.csv");
  for (const name of ["ratings", "meters"]) xorcast(`ingest --node n000 --table ${name} ${name}.csv`);
  xorcast(`schedule set --name quarters --key feeder_id --count meters --expected due --lookback 0 --handles-gaps meters --from ${rows.at(-1)?.split(",")[0]} --sql`, example("recipes/quarter_load"));
  await eventually(async () => assert.match(xorcast("sql --provisional", "SELECT count(*) FROM results.quarters"), /^1344$/m));
  xorcast(`schedule set --name forecast --lookback 2419200 --handles-gaps results.quarters --from ${last} --sql`, example("recipes/forecast"));
  xorcast(`schedule set --name overload --alert feeder_id --when is_over --lookback 0 --handles-gaps ratings --stale-after 9000 --from ${last} --sql`, example("recipes/overload"));

  const page = await open(t);
  await page.getByRole("heading", { name: "1 warning" }).waitFor();
  await page.locator("#firing").getByRole("link", { name: "Mill" }).click();
  await page.getByRole("heading", { name: "Mill: load, forecast and rating" }).waitFor();
  assert.match(await textOf(page, ".legend"), /Upper bound\s*Rating 140/);
  const [load, forecast, bound, rating] = await Promise.all(["line", "forecast", "bound", "rating"].map((kind) => page.locator(`#plot .${kind}`).boundingBox()));
  assert.ok(load && forecast && bound && rating && load.x < forecast.x && bound.y < forecast.y && forecast.y < rating.y);
});
