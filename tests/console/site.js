// A cluster of real processes, and Chromium to open its console.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { mkdirSync, mkdtempSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";
import { eventually, PATIENCE_MS } from "./page.js";

/** With another program, the console's files come from this tree, so that a change to them needs no build. */
const OTHER_PROGRAM = process.env["XORCAST"];
const PROGRAM = OTHER_PROGRAM ?? fileURLToPath(new URL("../../target/release/xorcast", import.meta.url));
const SOURCES = fileURLToPath(new URL("../../crates/node/console", import.meta.url));
const QUIET = ["--disable-quic", "--disable-background-networking", "--disable-component-update", "--disable-sync"];

const site = mkdtempSync(join(tmpdir(), "xorcast-console-"));
const executablePath = process.env["CHROMIUM"] ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
const browser = await chromium.launch({ executablePath, args: QUIET });

/** @type {(words: string, ...more: string[]) => string} */
export const xorcast = (words, ...more) =>
  execFileSync(PROGRAM, [...words.split(" "), ...more, "--cluster", "c"], { cwd: site, encoding: "utf8", stdio: "pipe" });
/** @type {(name: string, encoding?: BufferEncoding) => string} */
export const read = (name, encoding = "utf8") => readFileSync(join(site, name), encoding);
/** @type {(name: string, text: string) => void} */
export const write = (name, text) => writeFileSync(join(site, name), text);
/** @type {(from: string, to: string) => void} */
export const move = (from, to) => renameSync(join(site, from), join(site, to));

/**
 * Hands a box's spool a receipt, and then the file that it names. Gives the file's digest.
 * @param {string} source Such as `n002/table`.
 * @param {string} window
 * @param {string} text
 */
export function deliver(source, window, text) {
  const folder = join(site, "c/spool", source);
  const digest = createHash("sha256").update(text).digest("hex");
  /** @type {(name: string, content: string) => void} */
  const put = (name, content) => {
    writeFileSync(join(folder, ".draft"), content);
    renameSync(join(folder, ".draft"), join(folder, name));
  };
  mkdirSync(folder, { recursive: true });
  put(`${window}.receipt`, `${digest}  ${digest}.csv\n`);
  put(`${digest}.csv`, text);
  return digest;
}

/**
 * Starts a real box of a grid that `cluster init` has made. Gives the function that stops it.
 * @param {string} name
 */
export function runBox(name) {
  const words = `node --config c/boxes/${name}.toml --data-dir ${name}/data --spool-dir ${name}/spool`;
  const box = spawn(PROGRAM, words.split(" "), { cwd: site, stdio: "ignore" });
  const exit = new Promise((resolve) => box.on("exit", resolve));
  return () => box.kill() && exit;
}

/** @param {() => unknown} stopBoxes */
export async function close(stopBoxes = () => xorcast("cluster down")) {
  await browser.close();
  await stopBoxes();
  rmSync(site, { recursive: true });
}

/** @type {(box: number) => string} */
const apiOf = (box) => JSON.parse(read("c/cluster.json")).nodes[box].api;

/**
 * Asks until the answer has what `find` looks for.
 * @template Answer, Found
 * @param {string} path
 * @param {(answer: Answer) => Found | undefined} find
 */
export async function once(path, find) {
  const headers = { authorization: `Bearer ${read("c/read.token").trim()}` };
  return eventually(async () => {
    const answer = await (await fetch(new URL(path, apiOf(0)), { headers })).json();
    const found = find(answer);
    assert.ok(found, `${path} still gives ${JSON.stringify(answer)}`);
    return found;
  });
}

/** @param {import("playwright-core").Route} route */
async function serveFromTree(route) {
  const name = new URL(route.request().url()).pathname.split("/").at(-1) || "index.html";
  const policy = name === "index.html" ? (await route.fetch()).headers()["content-security-policy"] : undefined;
  await route.fulfill({ path: join(SOURCES, name), headers: policy ? { "content-security-policy": policy } : {} });
}

/**
 * The console of one box, in a tab that fails the test on any script error, breach of its policy or outside request.
 * @param {import("node:test").TestContext} t
 * @param {{box?: number, token?: string, address?: Record<string, string>, width?: number, hasTouch?: boolean}} options
 */
export async function open(t, { box = 0, token = read("c/read.token"), address = {}, width = 1440, hasTouch = false } = {}) {
  const api = apiOf(box);
  // Chromium takes a grid's own certificate authority only from the user's store.
  const page = await browser.newPage({ viewport: { width, height: 900 }, hasTouch, ignoreHTTPSErrors: true });
  /** @type {string[]} */
  const faults = [];
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("console", (message) => message.text().includes("Content Security Policy") && faults.push(message.text()));
  page.on("request", (request) => {
    if (!request.url().startsWith(api) || request.url().includes(token.trim())) faults.push(request.url());
  });
  t.after(async () => {
    await page.close();
    assert.deepEqual(faults, []);
  });
  if (OTHER_PROGRAM) await page.route(({ pathname }) => !pathname.startsWith("/v1/"), serveFromTree);
  await page.goto(`${api}#${new URLSearchParams(address)}`);
  await page.getByLabel("Token").fill(token.trim());
  await page.getByRole("button", { name: "Sign in" }).click();
  return page;
}
