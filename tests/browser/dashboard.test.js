// The dashboard of three real nodes under traffic, and the same page given a thousand.

import assert from "node:assert/strict";
import { before, test } from "node:test";
import pg from "pg";
import { startBrowser, startCluster } from "./support.js";

const SCHEMA = `
  CREATE TABLE notes (topic text, id int, PRIMARY KEY (topic, id));
  CREATE CACHE note_count AS SELECT count(*) FROM notes WHERE topic = $1;
  CREATE CACHE latest AS SELECT id FROM notes WHERE topic = $1 ORDER BY id DESC LIMIT 5`;
const HOT_TOPIC = "<img src=x>";
let nodes, newPage;
before(async () => {
  nodes = startCluster(20);
  newPage = await startBrowser();
});

const shows = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

async function traffic(db, signal) {
  for (let id = 0; !signal.aborted; id++) {
    await db.query("INSERT INTO notes VALUES ($1, $2)", [`topic ${id % 100}`, id]);
    for (let i = 0; i < 20; i++) await db.query("SELECT count(*) FROM notes WHERE topic = $1", [HOT_TOPIC]);
    await db.query("SELECT id FROM notes WHERE topic = $1 ORDER BY id DESC LIMIT 5", [`cold ${id}`]);
    // A cache is suggested only for a query whose arguments repeat.
    await db.query("SELECT topic FROM notes WHERE id = $1", [id % 10]);
  }
}

test("one node's page shows another's traffic, and fetches nothing from elsewhere", async () => {
  const [db, stop, page, origins] = [new pg.Client(nodes[1].url), new AbortController(), await newPage(), new Set()];
  await db.connect();
  await db.query(SCHEMA);
  const running = traffic(db, stop.signal).finally(() => db.end());
  try {
    page.on("request", (request) => origins.add(new URL(request.url()).host));
    await page.goto(`http://${nodes[0].http}/`);
    await shows(page, "#verdict", "Healthy");
    for (const title of ["Reads per second", "Writes per second", "Hit rate", "Read p99", "Cache memory"]) {
      await shows(page, `.chart:has(h2:text-is("${title}")) b`, /^[1-9]/);
    }
    await shows(page, "#shards .legend", "13 healthy");
    await shows(page, "#hot tbody tr:first-child", `note_count(${HOT_TOPIC})`);
    await shows(page, "#queries code", "AS SELECT topic FROM notes WHERE id = $1");
    await page.getByRole("button", { name: "latest" }).click();
    await shows(page, "#graph .operator.teal", /^[1-9]\S* upqueries\/sTable/);
    await shows(page, "#graph .operator.blue", /[1-9]\S* keys/);
  } finally {
    stop.abort();
    await running;
  }
  assert.deepEqual([...origins], [nodes[0].http]);
  assert.deepEqual(page.problems, []);
  await page.close();
});

test("a thousand nodes fit on the page, with the unwell first", async () => {
  const real = await (await fetch(`http://${nodes[0].http}/dashboard/overview`)).json();
  const many = (length, make) => Array.from({ length }, (_, index) => make(index + 1));
  const json = {
    ...real,
    nodes: many(1000, (id) => ({ ...real.nodes[0], id, state: id === 777 ? "down" : "up" })),
    groups: many(4001, (id) => ({ ...real.groups[1], name: `shard ${id}`, health: id % 333 ? "healthy" : "degraded" })),
  };
  const page = await newPage();
  await page.route("**/overview", (route) => route.fulfill({ json }));
  await page.goto(`http://${nodes[0].http}/`);
  await shows(page, "#verdict", "1 of 1000 nodes not up");
  await shows(page, "#nodes tbody tr:first-child", /^777.*down/);
  assert.equal(await page.locator(".grid i").count(), 5001);
  const { y, height } = await page.locator("#nodes").boundingBox();
  assert.ok(y + height <= page.viewportSize().height, "the nodes and shards are all on the first screen");
  assert.deepEqual(page.problems, []);
  await page.close();
});

test("it shows a node that dies, and says so when its own does", async () => {
  const page = await newPage();
  await page.goto(`http://${nodes[0].http}/`);
  await shows(page, "#verdict", "Healthy");
  process.kill(nodes[2].pid, "SIGKILL");
  await shows(page, "#nodes tbody tr:nth-child(3)", "down");
  await shows(page, "#shards .legend", "13 degraded");
  process.kill(nodes[0].pid, "SIGKILL");
  await shows(page, "#verdict", "This node does not answer");
});
