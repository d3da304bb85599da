// Reads what a page shows.

/** @import {Page} from "playwright-core" */
import { setTimeout as sleep } from "node:timers/promises";

export const PATIENCE_MS = 90_000;

/** @type {(page: Page) => Promise<string[][]>} */
export const linesOf = async (page) => (await page.locator("#feeders tbody tr").allInnerTexts()).map((line) => line.trim().split(/\s*\t\s*/));

/** @type {(page: Page, selector: string) => Promise<string>} */
export const textOf = (page, selector) => page.locator(selector).innerText();

/**
 * Tries until the check passes. A page fills in step by step.
 * @template Value
 * @param {() => Promise<Value>} check
 */
export async function eventually(check) {
  for (const end = Date.now() + PATIENCE_MS; ; await sleep(100)) {
    try {
      return await check();
    } catch (error) {
      if (Date.now() > end) throw error;
    }
  }
}
