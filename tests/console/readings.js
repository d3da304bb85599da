// Made-up readings, and the windows that they are for.

const WINDOW_MS = 900_000;
/** Fixed at the start, so that a close during the tests moves no window. */
const OPEN_WINDOW = Math.floor(Date.now() / WINDOW_MS);

/** @type {(back: number) => string} */
export const windowBack = (back) => `${new Date((OPEN_WINDOW - back) * WINDOW_MS).toISOString().slice(0, 16)}Z`;

/** @type {(window: string, meters: [circuit: string, kw: string][]) => string} */
export const readings = (window, meters) =>
  `circuit,ts,kw\n${meters.map(([circuit, kw]) => `${circuit},${window.replace("Z", ":00Z")},${kw}\n`).join("")}`;

/** @type {(length: number, name: (index: number) => string, kw: string) => [string, string][]} */
export const meters = (length, name, kw) => Array.from({ length }, (_, index) => [name(index), kw]);
