// Figures and lists, as words.

const NAMES_SHOWN_MAX = 30;

/** @param {string[]} all */
export function names(all) {
  const more = all.length - NAMES_SHOWN_MAX;
  return all.slice(0, NAMES_SHOWN_MAX).join(", ") + (more > 0 ? ` and ${more} more` : "");
}

/**
 * Quotes a name that could be taken for another, and spells out its characters that do not show.
 * @param {string} name
 */
export function legible(name) {
  const unseen = /(?! )[\s\p{Cc}\p{Default_Ignorable_Code_Point}]/gu;
  if (name.search(unseen) < 0 && !/^[ "]| $| {2}/.test(name)) return name;
  return `"${name.replaceAll("\\", "\\\\").replace(unseen, (it) => `\\u{${it.codePointAt(0)?.toString(16)}}`)}"`;
}

/** @type {(value: number) => string} */
export const count = (value) => value.toLocaleString("en");

/** @type {(value: number, one: string, many?: string) => string} */
export const counted = (value, one, many = `${one}s`) => `${count(value)} ${value === 1 ? one : many}`;

/** @type {(share: number) => string} A share above zero never reads as zero. */
export const percent = (share) => share.toLocaleString("en", { style: "percent", maximumSignificantDigits: share < 0.99 ? 2 : 4 });

/** @type {(unix_ms: number) => string} */
export const timeOfDay = (unix_ms) => `${new Date(unix_ms).toISOString().slice(11, 19)}Z`;

/** @type {(seconds: number) => string} */
export const duration = (seconds) =>
  seconds < 120 ? `${seconds.toFixed(seconds < 1 ? 2 : 1)} s` : `${(seconds / 60).toFixed(0)} min`;

/** @param {number} bytes */
export function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(bytes, 1)) / 3));
  return `${(bytes / 1000 ** power).toFixed(power ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}
