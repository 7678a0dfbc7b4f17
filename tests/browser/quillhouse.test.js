// The example app, as two servers. Cookies go by host and not by port, so a visitor can move between them.

import assert from "node:assert/strict";
import { before, test } from "node:test";
import { fileURLToPath } from "node:url";
import pg from "pg";
import { reads } from "../../examples/quillhouse/data/queries.js";
import { startBrowser, startCluster, startPostgres, startRedis, startUntil } from "./support.js";

const SERVER = fileURLToPath(new URL("../../examples/quillhouse/server.js", import.meta.url));
const startApp = (env) => startUntil(/http:\S+/, process.execPath, [SERVER], { PORT: 0, ...env });
let newPage;
before(async () => (newPage = await startBrowser()));

async function press(page, button) {
  await Promise.all([page.waitForEvent("load"), button.click()]);
}

async function submit(page, name, text) {
  const button = page.getByRole("button", { name, exact: true });
  await page.locator("form", { has: button }).locator("input").fill(text);
  await press(page, button);
}

/** Each check is of the first page that loads. Nothing here waits for a cache to catch up. */
async function tour(one, other) {
  const [dana, emil] = [await newPage(), await newPage()];
  // Or a page that loaded with old votes could put itself right before it was checked.
  for (const page of [dana, emil]) await page.route("**/live/**", (route) => route.fulfill({ status: 204 }));
  const shown = async (page, url, selector) => (await page.goto(url), page.locator(selector).allTextContents());
  await dana.goto(one);
  await submit(dana, "Sign in", "dana");
  assert.deepEqual(await shown(dana, other, "#thread-3 .votes"), ["0"]);

  await dana.goto(one);
  await press(dana, dana.locator("#thread-3 button"));
  assert.deepEqual(await shown(dana, other, "#thread-3 .votes"), ["1"]);
  await press(dana, dana.locator("#thread-3 button"));
  assert.deepEqual(await shown(dana, one, "#thread-3 .votes"), ["1"], "a visitor has one vote");

  await submit(dana, "Post", "<b>Sealing wax</b>");
  const thread = new URL(dana.url()).pathname.slice(1);
  await submit(dana, "Comment", "Red is best.");
  await emil.goto(other + thread);
  await submit(emil, "Sign in", "emil");
  await press(emil, emil.getByRole("button", { name: "Follow dana" }));
  assert.deepEqual(await shown(emil, `${one}feed`, "article a"), ["<b>Sealing wax</b>"]);
  await press(emil, emil.locator("article button"));
  assert.deepEqual(await shown(emil, `${other}feed`, ".votes"), ["1"]);

  await submit(dana, "Rename", "dana the scribe");
  assert.deepEqual(await shown(dana, other + thread, ".comment"), ["dana the scribe Red is best."]);
  assert.deepEqual(await shown(emil, `${other}feed`, ".author"), ["dana the scribe"]);
  assert.deepEqual([...dana.problems, ...emil.problems], []);
  return dana;
}

test("on Tributary, a vote through one node is seen through another", async () => {
  const nodes = startCluster(0);
  // They start together, so each may find another making the tables.
  const [one, other] = await Promise.all([...nodes, ...nodes].map((node) => startApp({ DATABASE_URL: node.url })));
  const page = await tour(one, other);

  const db = new pg.Client(nodes[2].url);
  await db.connect();
  const { value: token } = (await page.context().cookies()).find((cookie) => cookie.name === "token");
  await db.query(`SET tributary.token = '${token}'`);
  const { rows: caches } = await db.query("SHOW CACHES").finally(() => db.end());
  assert.deepEqual(caches.filter((cache) => cache.hits === "0").map((cache) => cache.name), []);

  await page.context().addCookies([{ name: "token", value: "mangled", url: one }]);
  assert.equal((await page.goto(one)).status(), 200);
});

test("on Tributary, open pages show votes as they are cast, without loading again", async () => {
  const nodes = startCluster(30);
  const [one, other] = [await startApp({ DATABASE_URL: nodes[0].url }), await startApp({ DATABASE_URL: nodes[1].url })];
  const [front, thread, voter] = [await newPage(), await newPage(), await newPage()];
  await front.goto(other);
  await thread.goto(`${other}threads/3`);
  let loads = 0;
  for (const page of [front, thread]) page.on("load", () => loads++);
  async function vote(name, votes) {
    await voter.context().clearCookies();
    await voter.goto(one);
    await submit(voter, "Sign in", name);
    await press(voter, voter.locator("#thread-3 button"));
    for (const page of [front, thread]) await page.locator("#thread-3 .votes").getByText(votes, { exact: true }).waitFor();
  }
  await vote("dana", "1");

  const db = new pg.Client(nodes[2].url);
  await db.connect();
  await db.query("EVICT CACHE front_page; EVICT CACHE thread");
  await vote("emil", "2");

  // This ends the server's watches with an error, so it has to connect again.
  await db.query("DROP CACHE thread");
  await db.query(`CREATE CACHE thread AS ${reads.thread}`).finally(() => db.end());
  await vote("fay", "3");
  assert.deepEqual([loads, ...front.problems, ...thread.problems], [0]);
});

test("on PostgreSQL and Redis, the site is the same", async () => {
  const env = { DATA_LAYER: "redis", DATABASE_URL: startPostgres(10), REDIS_URL: await startRedis(11) };
  await tour(await startApp(env), await startApp(env));
});
