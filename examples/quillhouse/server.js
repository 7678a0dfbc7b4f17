// Quillhouse, a small discussion site. It keeps no state of its own, so run as many as you like.
// It has no passwords: anyone may sign in under any name.

import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import pg from "pg";
import { openWatches } from "./data/live.js";
import * as pages from "./pages.js";

const { PORT = 3000, DATA_LAYER = "tributary", DATABASE_URL = "postgres://tributary@127.0.0.1:7400/tributary" } = process.env;
const MAX_FORM_BYTES = 10_000;
const ATTEMPTS = 3;
const SETUP_LOCK = 1;

// Each route gives a page, or a place to go next.
const routes = {
  "GET /": async ({ read }) => ({ page: pages.threads("Front page", await read("front_page")) }),
  "GET /feed": async ({ read }, { user }) => ({ page: pages.threads("Your feed", await read("feed", user ?? 0)) }),
  "GET /threads/:id": async ({ read }, { id }) => {
    const [thread] = await read("thread", id);
    return thread ? { page: pages.thread(thread, await read("thread_comments", id)) } : problem(404, "There is no such thread.");
  },
  "POST /sign-in": async ({ write }, { form }, visitor) => {
    [{ id: visitor.user }] = await write("signIn", form.get("name"));
    return {};
  },
  "POST /rename": ({ write }, { user, form }) => write("rename", user, form.get("name")),
  "POST /threads": async ({ write }, { user, form }) => ({ next: `/threads/${(await write("post", user, form.get("title")))[0].id}` }),
  "POST /threads/:id/votes": ({ write }, { user, id }) => write("vote", user, id),
  "POST /threads/:id/comments": ({ write }, { user, id, form }) => write("comment", user, id, form.get("body")),
  "POST /users/:id/followers": async ({ write }, { user, id }) => {
    await write("follow", user, id);
    return { next: "/feed" };
  },
};

// The query behind each page whose votes are live.
const liveReads = {
  "GET /live/": () => ["front_page"],
  "GET /live/feed": ({ user }) => ["feed", Number(user ?? 0)],
  "GET /live/threads/:id": ({ id }) => ["thread", Number(id)],
};

const problem = (status, message) => ({ status, page: pages.problem(message) });

function routeOf(request) {
  const [, before, id, after] = request.url.split("?")[0].match(/^(\D*)(\d{1,15})?(.*)$/);
  return { id, name: `${request.method} ${before}${id ? ":id" : ""}${after}` };
}

/** Sends a page its votes, as server-sent events, whenever they may have changed. */
function streamVotes(response, [name, ...values]) {
  // 204 tells the browser not to ask again.
  if (!watch) return response.writeHead(204).end();
  response.writeHead(200, { "Content-Type": "text/event-stream" });
  // One read at a time, so that an older answer never follows a newer. Changes that come meanwhile share the next.
  let [turn, waiting] = [Promise.resolve()];
  async function send() {
    const visitor = waiting;
    waiting = undefined;
    const rows = await visit(visitor, ({ read }) => read(name, ...values));
    await new Promise((sent) => response.write(`data: ${JSON.stringify(rows.map(({ id, votes }) => [id, votes]))}\n\n`, sent));
  }
  const stop = watch(name, values, (token) => {
    if (!waiting) turn = turn.then(send).catch(() => response.destroy());
    waiting = { token };
  });
  response.once("close", stop);
}

async function answer(request, { name, id }, visitor) {
  if (!routes[name]) return problem(404, "There is no such page.");
  const isPost = request.method === "POST";
  if (isPost && !(request.headers["content-length"] <= MAX_FORM_BYTES)) return problem(413, "That is too long.");
  if (isPost && !visitor.user && name !== "POST /sign-in") return problem(403, "Sign in first.");
  const input = { id, user: visitor.user, form: new URLSearchParams(isPost ? await text(request) : "") };
  for (let attempt = 1; ; attempt++) {
    try {
      return await visit(visitor, async (data) => {
        const result = await routes[name](data, input, visitor);
        return { ...result, me: result.page && visitor.user && (await data.read("user_name", visitor.user))[0] };
      });
    } catch (error) {
      if (error.code === "23505") return problem(409, "That name is taken.");
      // 40001 means that nothing happened.
      if (error.code !== "40001" || attempt === ATTEMPTS) throw error;
    }
  }
}

async function serve(request, response) {
  const cookie = (name, pattern) => request.headers.cookie?.match(`(?:^|; )${name}=(${pattern})(?:;|$)`)?.[1];
  const visitor = { user: cookie("user", "\\d{1,15}"), token: cookie("token", "[\\w.-]+") };
  const route = routeOf(request);
  if (liveReads[route.name]) return streamVotes(response, liveReads[route.name]({ ...route, ...visitor }));
  const { status = 200, page, me, next } = await answer(request, route, visitor).catch((error) => {
    console.error(error);
    return problem(503, "Something went wrong. Please try again.");
  });
  const cookies = Object.entries(visitor).filter(([, value]) => value);
  response.setHeader("Set-Cookie", cookies.map(([name, value]) => `${name}=${value}; Path=/; HttpOnly; SameSite=Lax`));
  if (page) response.writeHead(status, { "Content-Type": "text/html; charset=utf-8" }).end(pages.frame(page, me));
  else response.writeHead(303, { Location: next ?? request.headers.referer ?? "/" }).end();
}

const pool = new pg.Pool({ connectionString: DATABASE_URL }).on("error", console.error);
// Servers that start together take turns to make the tables and caches. The lock ends with its connection.
const turn = await pool.connect();
await turn.query("SELECT pg_advisory_lock($1)", [SETUP_LOCK]);
await turn.query(await readFile(new URL("schema.sql", import.meta.url), "utf8"));
const visit = await (await import(`./data/${DATA_LAYER}.js`)).open(pool);
turn.release(true);
const watch = DATA_LAYER === "tributary" && openWatches(DATABASE_URL);
const server = createServer(serve).listen(PORT, "127.0.0.1", () => {
  console.log(`Quillhouse is at http://127.0.0.1:${server.address().port}/`);
});
