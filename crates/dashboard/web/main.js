// Polls the node that served the page, and draws what it says. A hidden page asks for nothing.

import { bar, bytes, count, element, grid, legend, percent, plot, seconds, table } from "./draw.js";

const HISTORY_MS = 10 * 60_000;
const SHORTEST_AXIS_MS = 30_000;
/** A longer silence is drawn as a gap. */
const GAP_MS = 10_000;
/** Past this many nodes, the table lists only those that most need a look. */
const NODES_LISTED = 8;
const GROUPS_LISTED = 5;
const SEVERITY = ["down", "unavailable", "silent", "degraded", "recovering", "moving", "up", "healthy"];

const hitRate = ({ hits, misses }) => hits / (hits + misses);
const CHARTS = [
  { title: "Reads per second", tone: "blue", format: count, value: (t) => t.reads, note: (t) => `${count(t.reads - t.hits - t.misses)} uncached` },
  { title: "Writes per second", tone: "violet", format: count, value: (t) => t.writes, note: (t) => `p99 ${seconds(t.writeP99)}` },
  { title: "Hit rate", tone: "teal", format: percent, value: hitRate, note: (t) => `${count(t.misses)} misses a second` },
  { title: "Read p99", tone: "blue", format: seconds, value: (t) => t.readP99, note: () => "inside the server" },
  { title: "Freshness", tone: "violet", format: seconds, value: (t) => t.freshness, note: () => "p99, from commit to every cache" },
  { title: "Cache memory", tone: "teal", format: bytes, value: (t) => t.memory, note: (t) => `of ${bytes(t.budget)}` },
];

let history = [];
let overview;
let chosenCache;

/** Leaves a section alone if it is unchanged, or if text in it is being selected. */
function fill(id, subtitle, ...content) {
  const section = document.getElementById(id);
  const [old, body] = [section.querySelector(".body"), element("div.body", ...content)];
  if (subtitle !== null) section.querySelector("small").textContent = subtitle;
  if (old.isEqualNode(body) || (!getSelection().isCollapsed && old.contains(getSelection().anchorNode))) return;
  const focused = old.contains(document.activeElement) && document.activeElement.textContent;
  old.replaceChildren(...body.childNodes);
  [...old.querySelectorAll("button")].find((button) => button.textContent === focused)?.focus({ preventScroll: true });
}

function setVerdict(tone, text) {
  Object.assign(document.getElementById("verdict"), { className: `pill ${tone}`, textContent: text });
}

const stateOf = (node) => (node.state !== "down" && !node.vitals ? "silent" : node.state);
const bySeverity = (state) => (a, b) => SEVERITY.indexOf(state(a)) - SEVERITY.indexOf(state(b));

function drawHeader({ cluster, node, epoch, cutOff, nodes, groups, totals, following }) {
  document.getElementById("identity").textContent = `cluster ${cluster} · from node ${node} · epoch ${epoch}`;
  const lost = groups.filter((group) => group.health === "unavailable").length;
  const unwell = nodes.filter((it) => stateOf(it) !== "up").length;
  if (cutOff) setVerdict("down", "This node is cut off from the sequencer");
  else if (lost) setVerdict("down", `${lost} of ${groups.length} groups unavailable`);
  else if (unwell) setVerdict("degraded", `${unwell} of ${nodes.length} nodes not up`);
  else if (following?.lag_seconds >= 1) setVerdict("degraded", `${seconds(following.lag_seconds)} behind PostgreSQL`);
  else if (totals.refusals >= 1) setVerdict("degraded", `Refusing ${count(totals.refusals)} statements a second`);
  else setVerdict("healthy", "Healthy");
}

function drawCharts({ totals }) {
  const end = history.at(-1).time;
  const span = Math.max(SHORTEST_AXIS_MS, end - history[0].time);
  const ago = span < 120_000 ? `${Math.round(span / 1000)} s` : `${Math.round(span / 60_000)} min`;
  const chart = ({ title, tone, format, value, note }) => {
    const points = history.map((sample) => [sample.time, value(sample.totals)]);
    const peak = Math.max(...points.map(([, level]) => level).filter(Number.isFinite));
    return element(
      `div.chart.${tone}`,
      element("h2", title),
      element("b", format(value(totals))),
      element("small", note(totals)),
      plot(points, end - span, end, peak),
      element("div.axis", element("span", `last ${ago}`), element("span", `peak ${format(peak)}`)),
    );
  };
  document.getElementById("charts").replaceChildren(...CHARTS.map(chart));
}

function drawFollowing({ following, totals }) {
  document.getElementById("following").hidden = !following;
  if (!following) return;
  const summary = table([following], {
    Follower: (it) => [element("b", `node ${it.follower}`), " ", element(`span.state.${it.trouble ? "down" : "up"}`, it.trouble ?? "streaming")],
    Lag: (it) => seconds(it.lag_seconds),
    "Log held by the slot": (it) => bytes(it.slot_bytes),
    "Reads spared": () => percent((totals.hits + totals.misses) / totals.reads),
  });
  const tone = { followed: "up", copying: "recovering", upstream: "degraded" };
  const state = (it) => element("p.note", element(`span.state.${tone[it.state]}`, it.name), ` ${it.state}${it.detail && ": "}${it.detail}`);
  const [followed, others] = [true, false].map((wanted) => following.tables.filter((it) => (it.state === "followed") === wanted));
  const names = followed.map((it) => it.name).join(", ");
  fill("following", following.server, summary, names ? state({ name: names, state: "followed", detail: "" }) : null, others.map(state));
}

function drawNodes({ nodes }) {
  const isLarge = nodes.length > NODES_LISTED;
  const busiest = [...nodes].sort((a, b) => (b.vitals?.reads ?? 0) - (a.vitals?.reads ?? 0));
  const listed = isLarge ? busiest.sort(bySeverity(stateOf)).slice(0, NODES_LISTED) : nodes;
  const square = (it) => ({ state: stateOf(it), label: it.id, title: `node ${it.id} at ${it.address}: ${stateOf(it)}` });
  const rows = table(listed, {
    Node: (it) => [element("b", it.id), " ", element("small", `${it.address} ${it.zone} ${it.role}`)],
    State: (it) => element(`span.state.${stateOf(it)}`, stateOf(it), it.draining ? ", draining" : null),
    Clients: (it) => count(it.vitals?.connections),
    "Reads/s": (it) => count(it.vitals?.reads),
    "Writes/s": (it) => count(it.vitals?.writes),
    "Upqueries/s": (it) => count(it.vitals?.upqueries),
    Lag: (it) => seconds(it.vitals?.lag),
    Memory: (it) => [bytes(it.vitals?.memory), bar(it.vitals?.memory / it.vitals?.budget)],
  });
  const map = isLarge ? [grid(nodes.map(square), 64_000), legend(nodes.map(stateOf))] : [];
  fill("nodes", isLarge ? `${nodes.length}; the unwell, then the busiest` : `${nodes.length}`, map, rows);
}

function drawShards({ groups }) {
  const place = (it) => `led by node ${it.leader ?? "none"}, on ${it.replicas.join(", ")}`;
  const label = (it) => it.name.split(" ")[1] ?? "S";
  const square = (it) => ({ state: it.health, label: label(it), title: `${it.name}: ${it.health}, ${place(it)}` });
  const unwell = groups.filter((it) => it.health !== "healthy").sort(bySeverity((it) => it.health));
  const line = (it) => element("p.note", element(`span.state.${it.health}`, it.name), ` ${place(it)}${it.advice ? `; ${it.advice}` : ""}`);
  const squares = grid(groups.map(square), 64_000);
  const lines = unwell.slice(0, GROUPS_LISTED).map(line);
  fill("shards", `${groups.length - 1}, and the sequencer`, squares, legend(groups.map((it) => it.health)), lines);
}

function drawCaches({ caches }) {
  const chosen = caches.find((it) => it.name === chosenCache) ?? [...caches].sort((a, b) => b.steps.length - a.steps.length)[0];
  const name = (it) => [element("button", it.name), it.ready ? null : element("small.state.building", "building")];
  const columns = {
    Name: name,
    "Reads/s": (it) => count(it.hits + it.misses),
    Hits: (it) => percent(hitRate(it)),
    Keys: (it) => count(it.keys),
    Memory: (it) => bytes(it.bytes),
  };
  const rows = table(caches, columns, "None yet. CREATE CACHE name AS SELECT … makes one.");
  rows.tBodies?.[0].rows[caches.indexOf(chosen)].classList.add("chosen");
  fill("caches", null, rows);
  if (!chosen) return fill("graph", "", element("p.note", "A cache's operators are drawn here."));
  const key = element("div.legend.note", element("span.state.blue", "in memory, for resident keys"), element("span.state.teal", "on the shards, where upqueries go"));
  fill("graph", `of ${chosen.name}`, element("code.query", chosen.sql), branch(chosen, [...chosen.steps]), key);
}

/** Takes the first step off the list with all that feed it, which are those that follow and are deeper. */
function branch(cache, steps) {
  const { depth, name, detail, upqueries } = steps.shift();
  const inputs = [];
  while (steps[0]?.depth > depth) inputs.push(branch(cache, steps));
  const isSource = upqueries !== null;
  const box = element(
    `div.operator.${isSource ? "teal" : "blue"}${inputs.length ? ".fed" : ""}`,
    isSource ? element("em", `${count(upqueries)} upqueries/s`) : null,
    element("b", name),
    element("small", detail.replace(/^[ ,]+/, "")),
    depth === 0 ? [`${count(cache.keys)} keys resident`, bytes(cache.bytes)].map((line) => element("em", line)) : null,
  );
  return element("div.branch", box, inputs.length ? element("div.inputs", inputs) : null);
}

function drawQueries({ hotKeys, queries }) {
  const keyColumns = {
    Key: (it) => element("code", `${it.cache}(${it.key})`),
    "Reads/s": (it) => [count(it.reads), bar(it.reads / hotKeys[0].reads)],
  };
  fill("hot", null, table(hotKeys, keyColumns, "No cached reads just now."));
  const queryColumns = {
    Query: (it) => [element("code", it.suggestion ?? it.query), it.reason ? element("div", element("small", it.reason)) : null],
    "Served by": (it) => it.served_by,
    Calls: (it) => count(it.calls),
    Spent: (it) => seconds(it.spent),
    Saved: (it) => seconds(it.saved),
    Cost: (it) => seconds(it.cost),
  };
  fill("queries", null, table(queries, queryColumns, "Every query has been served by a cache."));
}

function remember({ totals }) {
  const time = performance.now();
  if (time - history.at(-1)?.time > GAP_MS) history.push({ time, totals: {} });
  history = [...history.filter((sample) => time - sample.time < HISTORY_MS), { time, totals }];
}

async function refresh() {
  // The page's own address may hold a password, and `fetch` refuses those.
  const url = `${location.origin}${location.pathname}dashboard/overview`;
  const response = await fetch(url, { signal: AbortSignal.timeout(GAP_MS) }).catch(() => null);
  const fresh = response?.ok && (await response.json().catch(() => null));
  document.body.classList.toggle("stale", !fresh);
  if (!fresh) {
    return setVerdict("down", response?.status === 503 ? "This node is waiting to join a cluster" : "This node does not answer");
  }
  overview = fresh;
  remember(overview);
  for (const draw of [drawHeader, drawCharts, drawFollowing, drawNodes, drawShards, drawCaches, drawQueries]) draw(overview);
}

document.getElementById("caches").addEventListener("click", ({ target }) => {
  chosenCache = target.closest("tr")?.querySelector("button")?.textContent ?? chosenCache;
  if (overview) drawCaches(overview);
});

for (;;) {
  if (!document.hidden) await refresh();
  await new Promise((resolve) => setTimeout(resolve, overview?.nodes.length > 100 ? 3000 : 1000));
}
