// The console in a real browser, on a cluster of real processes. It needs target/release/xorcast and Chromium.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

const PROGRAM = fileURLToPath(new URL("../../target/release/xorcast", import.meta.url));
const WINDOW = "2027-01-05T10:15Z";
const MARKUP = '<img src=x onerror="document.title=1">, & "more"';
const QUIET = ["--disable-quic", "--disable-background-networking", "--disable-component-update", "--disable-sync"];

const site = mkdtempSync(join(tmpdir(), "xorcast-console-"));
const executablePath = process.env["CHROMIUM"] ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
const browser = await chromium.launch({ executablePath, args: QUIET });

/** @type {(words: string, ...more: string[]) => string} */
const xorcast = (words, ...more) =>
  execFileSync(PROGRAM, [...words.split(" "), ...more, "--cluster", "c"], { cwd: site, encoding: "utf8", stdio: "pipe" });
/** @type {(name: string) => string} */
const read = (name) => readFileSync(join(site, name), "utf8");
/** @type {(name: string, text: string) => void} */
const write = (name, text) => writeFileSync(join(site, name), text);

before(() => {
  write("t.sql", "CREATE TABLE t (feeder_id VARCHAR, meter BIGINT, kw DECIMAL(9,3))");
  const rows = Array.from({ length: 40_000 }, (_, i) => `f${i % 200},${i},${i % 200}.5`);
  write("a.csv", ["feeder_id,meter,kw", ...rows, `"${MARKUP.replaceAll('"', '""')}",1,999.25`].join("\n"));
  write("job.sql", `SELECT feeder_id, median(meter) AS meter, max(kw) AS peak_kw FROM t GROUP BY 1 -- ${MARKUP}`);
  xorcast("cluster up --segments 2 --nodes-per-segment 5");
  xorcast("table create --schema t.sql");
  xorcast(`ingest --node n001 --table t --window ${WINDOW} a.csv`);
  for (const id of [MARKUP, "newest"]) xorcast(`submit --window ${WINDOW} --sql job.sql --output out.csv --job-id`, id);
});

after(async () => {
  await browser.close();
  xorcast("cluster down");
  rmSync(site, { recursive: true });
});

/**
 * The console of one box, in a tab that fails the test on any script error or outside request.
 * @param {import("node:test").TestContext} t
 */
async function open(t, box = 0, token = read("c/read.token")) {
  /** @type {string} */
  const api = JSON.parse(read("c/cluster.json")).nodes[box].api;
  const page = await browser.newPage();
  /** @type {string[]} */
  const faults = [];
  page.setDefaultTimeout(90_000);
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("request", (request) => {
    if (!request.url().startsWith(api) || request.url().includes(token.trim())) faults.push(request.url());
  });
  t.after(async () => {
    await page.close();
    assert.deepEqual(faults, []);
  });
  await page.goto(api);
  await page.getByLabel("Token").fill(token.trim());
  await page.getByRole("button", { name: "Sign in" }).click();
  return page;
}

test("a wrong token shows nothing, and signing out forgets a right one", async (t) => {
  const stranger = await open(t, 0, "wrong-token");
  await stranger.getByText("That token is not valid here.").waitFor();
  assert.equal(await stranger.locator(".box").count(), 0);

  const page = await open(t);
  await page.locator("#feeders").waitFor();
  await page.reload();
  await page.locator("#feeders").waitFor();
  await page.getByRole("button", { name: "Sign out" }).click();
  assert.equal(await page.locator(".box, td").count(), 0);
  assert.equal(await page.evaluate(() => sessionStorage.length + localStorage.length + document.cookie.length), 0);
});

test("it shows the grid, the newest job and its result by feeder", async (t) => {
  const page = await open(t, 7);
  await page.locator("#feeders").waitFor();
  assert.equal(await page.locator(".segment").count(), 2);
  assert.equal(await page.locator(".box").count(), 10);
  assert.equal(await page.locator(".box.leader").count(), 1);
  assert.match(await page.locator("#slots").innerText(), new RegExp(WINDOW));
  assert.match(await page.locator("#job").innerText(), /^newest final[^]*40,001[^]*Timeline[^]*Airtime saved by coding/);
  await page.getByLabel("Find").fill("f17");
  const peaks = await page.locator("#feeders td:nth-child(2)").allInnerTexts();
  assert.deepEqual([peaks.length, peaks[0], peaks.at(-1)], [11, "179.500", "17.500"]);
});

test("users' text stays text", async (t) => {
  const page = await open(t);
  await page.getByRole("link", { name: MARKUP }).click();
  await page.locator("#job h2").getByText(MARKUP).waitFor();
  await page.locator("#result").waitFor();
  assert.equal(await page.locator("#feeders td").first().innerText(), MARKUP);
  assert.equal(await page.locator("#job pre").textContent(), read("job.sql"));
  assert.deepEqual([await page.locator("img").count(), await page.title()], [0, "xorcast"]);
});

test("a provisional result cannot be taken for a final one", async (t) => {
  write("u.sql", "CREATE TABLE u (feeder_id VARCHAR, ts TIMESTAMP, kw BIGINT)");
  write("load.sql", "SELECT feeder_id, count(*) AS readings, sum(kw) AS kw FROM u GROUP BY 1");
  xorcast("table create --schema u.sql");
  const [earlier = "", later = ""] = [3, 2].map((back) => new Date((Math.floor(Date.now() / 9e5) - back) * 9e5).toISOString());
  /** @type {(box: string, window: string, feeders: string[]) => void} */
  const deliver = (box, window, feeders) => {
    const lastSecond = new Date(Date.parse(window) + 899_000).toISOString();
    mkdirSync(join(site, `c/spool/${box}/u`), { recursive: true });
    write(`c/spool/${box}/u/${Date.parse(window)}.csv`, `feeder_id,ts,kw\n${feeders.map((it) => `${it},${lastSecond},5\n`).join("")}`);
  };
  deliver("n002", earlier, ["whole", "half"]);
  deliver("n003", earlier, ["half", "gone"]);
  deliver("n002", later, ["whole", "half"]);
  while (xorcast("table feeds --table u").match(/Z$/gm)?.length !== 2) await sleep(100);
  xorcast(`schedule set --name load --sql load.sql --key feeder_id --count readings --from ${earlier}`);

  const page = await open(t);
  await page.locator("#slots tr", { hasText: "final" }).getByRole("link").click();
  await page.locator("#result").getByText("final").waitFor();
  assert.equal(await page.locator(".warning, section.provisional").count(), 0);
  await page.locator("#slots tr", { hasText: "provisional" }).getByRole("link").click();
  await page.locator("#result.provisional").getByText("Probably missing").waitFor();
  assert.match(await page.locator(".warning").innerText(), /^PROVISIONAL[^]*Missing boxes: n003$/);
  const lines = (await page.locator("#feeders tbody tr").allInnerTexts()).map((line) => line.trim().split(/\s*\t\s*/));
  assert.deepEqual(lines, [["gone", "nothing arrived", "100%"], ["half", "1", "50%"], ["whole", "1", "0.0%"]]);
});

test("a dead box turns red, and its own console says that it is out of date", async (t) => {
  const [page, ofTheDead] = [await open(t), await open(t, 9)];
  await ofTheDead.locator("#feeders").waitFor();
  xorcast("cluster fault kill n009");
  await page.getByRole("img", { name: "n009: down" }).waitFor();
  await ofTheDead.getByText("This page is out of date").waitFor();
});
