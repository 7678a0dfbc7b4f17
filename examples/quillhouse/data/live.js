// Live pages. One connection watches the keys of all this server's open pages.

import pg from "pg";

const RECONNECT_MS = 500;

/** Returns `watch(name, values, changed)`, which calls `changed(token)` once at first and after each change. It returns a way to stop. */
export function openWatches(connectionString) {
  const pages = new Map(); // The callbacks for each key, by its JSON.
  let db;
  const tell = (key, token) => pages.get(key)?.forEach((changed) => changed(token));

  /** If this fails, everything is watched again on a new connection. */
  function send(verb, key) {
    const [client, [name, ...values]] = [db, JSON.parse(key)];
    const sent = client?.query(`${verb} CACHE ${name} (${values.map((_, at) => `$${at + 1}`)})`, values);
    // Watch first and read second, so that no change falls between the two.
    sent?.then(() => tell(key), () => client.end());
  }

  async function connect() {
    const client = new pg.Client({ connectionString, keepAlive: true });
    client.on("error", (error) => console.error(`Watches ended: ${error.message}`));
    client.once("end", () => ((db = undefined), setTimeout(connect, RECONNECT_MS)));
    client.on("notification", ({ channel, payload }) => {
      const { key, token } = JSON.parse(payload);
      tell(JSON.stringify([channel, ...key]), token);
    });
    db = await client.connect().then(() => client, () => void client.end());
    for (const key of pages.keys()) send("WATCH", key);
  }
  connect();

  return function watch(name, values, changed) {
    const key = JSON.stringify([name, ...values.map(String)]);
    pages.set(key, (pages.get(key) ?? new Set()).add(changed));
    if (pages.get(key).size === 1) send("WATCH", key);
    else changed();
    return function stop() {
      pages.get(key).delete(changed);
      if (pages.get(key).size === 0 && pages.delete(key)) send("UNWATCH", key);
    };
  };
}
