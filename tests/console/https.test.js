// The console of a real box, which serves it over HTTPS.

import assert from "node:assert/strict";
import { randomInt } from "node:crypto";
import { after, test } from "node:test";
import { eventually, linesOf } from "./page.js";
import { windowBack } from "./readings.js";
import { close, open, runBox, write, xorcast } from "./site.js";

/** @type {(() => unknown)[]} */
const stops = [];
after(() => close(() => Promise.all(stops.map((stop) => stop()))));

test("a real box shows a result over HTTPS", async (t) => {
  // The ports are fixed, so the addresses and the segment's multicast group must differ from those of other tests.
  const [high, low] = [randomInt(1, 255), randomInt(1, 255)];
  const rows = [1, 2, 3].map((box) => `b${box},127.${high}.${low}.${box},${256 * high + low},200\n`);
  write("inventory.csv", `name,address,segment,mbps\n${rows.join("")}`);
  xorcast("cluster init --inventory inventory.csv");
  stops.push(...["b1", "b2", "b3"].map(runBox));
  await eventually(async () => xorcast("cluster found"));

  write("t.sql", "CREATE TABLE t (feeder_id VARCHAR, kw BIGINT)");
  write("a.csv", "feeder_id,kw\nf1,2\nf1,3\n");
  write("job.sql", "SELECT feeder_id, sum(kw) AS kw FROM t GROUP BY 1");
  xorcast("table create --schema t.sql");
  xorcast(`ingest --node b1 --table t --window ${windowBack(2)} a.csv`);
  xorcast(`submit --window ${windowBack(2)} --sql job.sql --output out.csv --job-id sum`);
  const page = await open(t, { address: { job: "sum" } });
  await eventually(async () => assert.deepEqual(await linesOf(page), [["f1", "5"]]));
  assert.match(page.url(), /^https:/);
});
