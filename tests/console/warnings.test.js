// What is firing, in a real browser.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { textOf } from "./page.js";
import { readings, windowBack } from "./readings.js";
import { close, deliver, open, write, xorcast } from "./site.js";

after(() => close());

test("warnings come first, as text, and go with the token", async (t) => {
  const window = windowBack(1);
  write("t.sql", "CREATE TABLE t (circuit VARCHAR, ts TIMESTAMP, kw DECIMAL(9,3))");
  write("hot.sql", "SELECT circuit, max(kw) > 100 AS is_over, max(kw) AS kw, count(kw) AS n FROM t GROUP BY 1");
  xorcast("cluster up --segments 1 --nodes-per-segment 3");
  xorcast("table create --schema t.sql");
  const page = await open(t);
  await page.getByText("No schedule is set.").waitFor();
  assert.equal(await page.locator("#warnings").isVisible(), false);

  deliver("n001/t", window, readings(window, [["<b>Mill</b>", "400"], ["quiet", "1"]]));
  xorcast(`schedule set --name hot --sql hot.sql --from ${window} --key circuit --count n --alert circuit --when is_over --stale-after 9000`);
  await page.getByRole("heading", { name: "1 warning" }).waitFor();
  assert.deepEqual((await page.locator("#firing td").allInnerTexts()).slice(0, 4), ["<b>Mill</b>", "hot", window, "kw = 400.000, n = 1"]);
  const [warnings, main] = [await page.locator("#warnings").boundingBox(), await page.locator("main").boundingBox()];
  assert.ok(warnings && main && warnings.y < main.y);

  await page.getByRole("button", { name: "Sign out" }).click();
  assert.equal(await textOf(page, "#firing"), "");
});
