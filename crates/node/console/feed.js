// Follows a schedule's changes, to know which of its results are outdated or wrong, however old they are.

import * as api from "./api.js";

/** @typedef {{cursor: string, faults: Map<number, string>}} Standings A fault is `outdated` or `void`, by the start of its window. */

/** @type {{schedule: string, standings: Standings} | null} */
let known = null;

/** @type {(schedule: string) => Promise<Standings>} */
export async function standingsOf(schedule) {
  const before = known?.schedule === schedule ? known.standings : null;
  const standings = { cursor: before?.cursor ?? "", faults: new Map(before?.faults) };
  // After an error it starts again, since a forced recovery may have made the cursor useless.
  known = null;
  for (;;) {
    const { changes, cursor } = await api.changes(schedule, standings.cursor);
    if (!changes.length) break;
    for (const { kind, window } of changes) {
      if (kind === "outdated" || kind === "void") standings.faults.set(Date.parse(window), kind);
      else standings.faults.delete(Date.parse(window));
    }
    standings.cursor = cursor;
  }
  known = { schedule, standings };
  return standings;
}
