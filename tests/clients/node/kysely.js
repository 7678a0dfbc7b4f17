// The board of python/test_orms.py, in Kysely.

import assert from "node:assert/strict";
import { Kysely, Migrator, PostgresDialect, sql } from "kysely";
import pg from "pg";

const db = new Kysely({ dialect: new PostgresDialect({ pool: new pg.Pool() }) });

const migrations = {
  1: {
    async up({ schema }) {
      await schema.createType("kysely_state").asEnum(["open", "closed"]).execute();
      await schema
        .createTable("kysely_topics")
        .addColumn("id", "serial", (it) => it.primaryKey())
        .addColumn("author", "text", (it) => it.notNull())
        .addColumn("title", "varchar(100)")
        .addColumn("state", sql`kysely_state`, (it) => it.defaultTo("open"))
        .addColumn("created", "timestamptz", (it) => it.defaultTo(sql`now()`))
        .execute();
      await schema
        .createTable("kysely_replies")
        .addColumn("id", "serial", (it) => it.primaryKey())
        .addColumn("topic_id", "integer", (it) => it.references("kysely_topics.id").onDelete("cascade"))
        .addColumn("body", "text")
        .execute();
    },
  },
  2: {
    async up({ schema }) {
      await schema.alterTable("kysely_topics").addColumn("views", "integer", (it) => it.defaultTo(5)).execute();
      await schema.alterTable("kysely_replies").alterColumn("id", (it) => it.setDataType("bigint")).execute();
      await schema.createIndex("kysely_authors").on("kysely_topics").column("author").execute();
    },
  },
};

async function migrate(version) {
  const { error } = await new Migrator({ db, provider: { getMigrations: async () => migrations } }).migrateTo(version);
  assert.ifError(error);
}

const latest = () => db.selectFrom("kysely_topics").selectAll().where("author", "=", "ada").where("state", "=", "open").orderBy("id", "desc").limit(3).execute();
const replies = (topic) => db.selectFrom("kysely_replies").where("topic_id", "=", topic.id);
const count = async (topic) => (await replies(topic).select(db.fn.countAll().as("n")).executeTakeFirst()).n;

const steps = {
  migrate1: () => migrate("1"),
  migrate2: () => migrate("2"),
  async post() {
    const topic = await db.transaction().execute(async (tx) => {
      const made = await tx.insertInto("kysely_topics").values({ author: "ada", title: "Inks" }).returning("id").executeTakeFirst();
      await tx.insertInto("kysely_replies").values(["gall", "søt"].map((body) => ({ topic_id: made.id, body }))).execute();
      return made;
    });
    // At once, so that the pool uses other connections than the one that wrote.
    const [topics, ...counts] = await Promise.all([latest(), count(topic), count(topic)]);
    assert.deepEqual([topics[0].id, counts], [topic.id, ["2", "2"]]);
  },
  async page() {
    for (const topic of await latest()) {
      console.log(JSON.stringify([topic, await count(topic), await replies(topic).selectAll().orderBy("id").execute()]));
    }
  },
};

for (const step of process.argv.slice(2)) await steps[step]();
await db.destroy();
