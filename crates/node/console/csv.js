// A result's file, as rows and numbers.

/**
 * Reads what the engine writes: commas, LF after every row, and doubled quotes.
 * @param {string} text
 */
export function parseCsv(text) {
  /** @type {string[][]} */
  const rows = [];
  let row = [];
  for (const [, quoted, bare = "", end] of text.matchAll(/(?:"([^"]*(?:""[^"]*)*)"|([^,\n]*))([,\n])/gy)) {
    row.push(quoted?.replaceAll('""', '"') ?? bare);
    if (end === "\n") {
      rows.push(row);
      row = [];
    }
  }
  return rows;
}

/** As the engine writes them, in lower case. */
const NOT_FINITE = new Map(Object.entries({ inf: Infinity, "-inf": -Infinity, nan: NaN }));

/** @type {(cell: string) => number} */
export const toNumber = (cell) => NOT_FINITE.get(cell.toLowerCase()) ?? Number(cell);

/** @type {(cell: string) => boolean} An empty cell is a null, which any column may have. */
export const isNumber = (cell) => NOT_FINITE.has(cell.toLowerCase()) || !Number.isNaN(Number(cell));

/** @type {(cell: string) => number} Null is below every number, and NaN is above, as in SQL. */
const tier = (cell) => (cell === "" ? -1 : Number(Number.isNaN(toNumber(cell))));

/**
 * Orders the cells of a column of numbers, also those that have more digits than a float.
 * @param {string} a
 * @param {string} b
 */
export function compareNumbers(a, b) {
  const roughly = tier(a) - tier(b) || toNumber(a) - toNumber(b);
  if (roughly || ![a, b].every((cell) => /^-?\d+(\.\d+)?$/.test(cell))) return roughly || 0;
  const scaled = (/** @type {string} */ cell) => {
    const [whole, fraction = ""] = cell.split(".");
    return BigInt(whole + fraction.padEnd(a.length + b.length, "0"));
  };
  return Number(scaled(a) - scaled(b));
}
