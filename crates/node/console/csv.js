// A result's file, as rows.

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
