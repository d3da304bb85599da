// What is firing. It goes above all else, and is fetched by itself, so that it needs no leader.

import * as api from "./api.js";
import { alarm, draw, el, find, link, note, table } from "./dom.js";
import { names } from "./format.js";

const ROWS_MAX = 200;

let isAsking = false;

/** A slow answer holds up nothing else. */
export async function showWarnings() {
  if (isAsking) return;
  isAsking = true;
  const answer = await api.warnings().catch((/** @type {Error} */ error) => error);
  isAsking = false;
  if (api.token.get() === null) return;
  // What was firing stays in view.
  draw(find("#warnings-trouble"), answer instanceof Error ? [alarm(`These warnings are out of date: ${answer.message}`)] : []);
  if (answer instanceof Error) return;
  find("#warnings").hidden = !answer.alerts.length;
  draw(find("#firing"), describe(answer));
}

export function forgetWarnings() {
  find("#warnings").hidden = true;
  draw(find("#firing"), []);
}

/** @param {api.Warnings} warnings */
function describe({ firing, alerts, receivers, island }) {
  const keyed = firing.filter(({ key }) => key !== null);
  const shown = keyed.slice(0, ROWS_MAX);
  const rows = shown.map(({ schedule, key, since, figures, unknown }) => [
    el("b", { class: "bad" }, link({ schedule, key: key ?? "" }, key ?? "")),
    link({ schedule }, schedule),
    since,
    Object.entries(figures).map(([name, cell]) => `${name} = ${cell}`).join(", "),
    unknown ? `Kept, since ${unknown}` : "",
  ]);
  const isSure = alerts.every(({ window, stale, unknown_count }) => window && !stale && !unknown_count) && !island;
  const title = keyed.length ? `${keyed.length} ${keyed.length > 1 ? "warnings" : "warning"}` : isSure ? "No warnings" : "No warnings, as far as is known";
  return [
    el("h2", {}, title),
    ...firing.filter(({ key }) => key === null).map(({ schedule, figures }) => alarm(`The alert ${schedule} is stale: ${figures["reason"]}`)),
    rows.length ? el("div", { class: "scroll" }, table(["Key", "Alert", "Since", "Figures", ""], rows, shown.map(({ schedule, key }) => `${schedule} ${key}`))) : "",
    keyed.length > ROWS_MAX ? note("xorcast warning list has the rest.") : "",
    ...alerts.filter(({ unknown_count }) => unknown_count).map(({ schedule, unknown_count, unknown_keys }) => note(`${schedule} cannot tell for ${unknown_count}: ${names(Object.keys(unknown_keys))}`)),
    ...receivers.filter(({ error }) => error).map(({ name, error }) => alarm(`Warnings do not reach ${name}: ${error}`)),
    island ? note("This island judges only the keys of which it has readings.") : "",
  ];
}
