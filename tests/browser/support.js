// Servers and a browser for one test file. Everything started here is stopped when the file ends.

import { execFileSync, spawn } from "node:child_process";
import { chownSync, existsSync, mkdtempSync, readFileSync, readdirSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { after } from "node:test";
import { chromium } from "playwright-core";

const BASE_PORT = Number(process.env.BASE_PORT ?? 28600);
const chores = [];
after(async () => {
  for (const chore of chores.reverse()) await chore();
});

function scratch() {
  const dir = mkdtempSync(`${tmpdir()}/tributary-browser-`);
  chores.push(() => rmSync(dir, { recursive: true, force: true }));
  return dir;
}

const output = (program, args, options) => execFileSync(program, args, { encoding: "utf8", stdio: "pipe", ...options }).trim();

/** Three nodes. Each has a `pid`, a `url` for SQL and an `http` address. */
export function startCluster(portOffset) {
  const dir = scratch();
  const cluster = (...args) => output(process.env.TRIBUTARY, ["cluster", ...args, "--dir", dir]);
  chores.push(() => cluster("down"));
  cluster("up", "--nodes", "3", "--shards", "12", "--threads", "2", "--base-port", `${BASE_PORT + portOffset}`);
  const { nodes } = JSON.parse(readFileSync(`${dir}/cluster.json`));
  return nodes.map((node) => ({ ...node, url: `postgres://tributary@${node.sql}/tributary` }));
}

/** Starts a program, and returns the first match of `ready` in what it prints. */
export function startUntil(ready, program, args, env) {
  const child = spawn(program, args, { env: { ...process.env, ...env }, stdio: ["ignore", "pipe", "inherit"] });
  chores.push(() => child.kill());
  return new Promise((resolve, reject) => {
    let printed = "";
    child.stdout.on("data", (more) => (printed += more).match(ready) && resolve(printed.match(ready)[0]));
    child.on("error", reject).on("exit", () => reject(new Error(`${program} ended: ${printed}`)));
  });
}

export async function startRedis(portOffset) {
  const port = BASE_PORT + portOffset;
  await startUntil(/Ready to accept/, "redis-server", ["--bind", "127.0.0.1", "--port", `${port}`, "--save", ""]);
  return `redis://127.0.0.1:${port}`;
}

export function startPostgres(portOffset) {
  const debian = "/usr/lib/postgresql";
  const bin = existsSync(debian) ? `${debian}/${readdirSync(debian).at(-1)}/bin` : output("pg_config", ["--bindir"]);
  const [port, options] = [BASE_PORT + portOffset, { cwd: scratch() }];
  // PostgreSQL refuses to run as root.
  if (process.getuid() === 0) {
    [options.uid, options.gid] = ["-u", "-g"].map((flag) => Number(output("id", [flag, "postgres"])));
    chownSync(options.cwd, options.uid, options.gid);
  }
  const control = (...args) => output(`${bin}/pg_ctl`, ["-D", "data", ...args], options);
  control("init", "-o", "--username=postgres --auth=trust --no-sync");
  control("start", "-l", "log", "-o", `-p ${port} -h 127.0.0.1 -k ''`);
  chores.push(() => control("stop", "-m", "immediate"));
  return `postgres://postgres@127.0.0.1:${port}/postgres`;
}

/** `newPage` gives a visitor with cookies of their own. `page.problems` lists errors in scripts and styles. */
export async function startBrowser() {
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM, args: ["--disable-gpu", "--disable-quic"] });
  chores.push(() => browser.close());
  return async function newPage() {
    const page = await (await browser.newContext({ viewport: { width: 1360, height: 900 } })).newPage();
    page.problems = [];
    page.on("pageerror", (error) => page.problems.push(error.message));
    page.on("console", (message) => message.type() === "error" && page.problems.push(message.text()));
    return page;
  };
}
