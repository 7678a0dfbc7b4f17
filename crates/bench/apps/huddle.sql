-- Huddle: team chat, as Prisma writes it, with raw SQL for the sidebar. Over half of its pages write,
-- mostly to what is being read. apps/README.md explains this file's form.

CREATE TYPE "Presence" AS ENUM ('ACTIVE', 'AWAY', 'OFFLINE');

CREATE TABLE "User" (
    "id" integer PRIMARY KEY, "name" text NOT NULL, "image" text, "createdAt" timestamp(3) NOT NULL);
ROWS User(20000, 0.8): id = id, name = text(14), image = maybe(70, concat('https://example.com/u/', id, '.png')),
    createdAt = time;

CREATE TABLE "Status" ("userId" integer PRIMARY KEY, "presence" "Presence" NOT NULL, "seenAt" timestamp(3) NOT NULL);
ROWS Status(20000, 0.8): userId = id, presence = pick('ACTIVE', 'AWAY', 'OFFLINE', 'OFFLINE'), seenAt = time;

CREATE TABLE "Channel" (
    "id" integer PRIMARY KEY, "name" text NOT NULL, "topic" text, "isPrivate" boolean NOT NULL,
    "createdAt" timestamp(3) NOT NULL);
ROWS Channel(8000, 0.8): id = id, name = text(12), topic = maybe(60, text(60)), isPrivate = either(30, 't', 'f'),
    createdAt = time;

CREATE TABLE "Member" (
    "userId" integer NOT NULL, "channelId" integer NOT NULL, "muted" boolean NOT NULL, "lastReadAt" timestamp(3) NOT NULL,
    PRIMARY KEY ("userId", "channelId"));
ROWS Member(120000, 0.8, userId, channelId): userId = parent(6), channelId = either(50, skewed(Channel), any(Channel)),
    muted = either(10, 't', 'f'), lastReadAt = days_ago(int(0, 20));

CREATE TABLE "Message" (
    "id" integer PRIMARY KEY, "channelId" integer NOT NULL, "authorId" integer NOT NULL, "parentId" integer,
    "body" text NOT NULL, "createdAt" timestamp(3) NOT NULL, "editedAt" timestamp(3), "deletedAt" timestamp(3));
ROWS Message(400000, 0.8): id = id, _member = child(skewed(User), 6), channelId = Member.channelId(_member),
    authorId = Member.userId(_member), parentId = maybe(15, any(Message)), body = text(90), createdAt = time,
    editedAt = maybe(3, time), deletedAt = maybe(1, time);

CREATE TABLE "Reaction" (
    "messageId" integer NOT NULL, "userId" integer NOT NULL, "emoji" text NOT NULL, "createdAt" timestamp(3) NOT NULL,
    PRIMARY KEY ("messageId", "userId", "emoji"));
ROWS Reaction(120000, 0.8, messageId, userId, emoji): messageId = skewed(Message), userId = skewed(User),
    emoji = pick('+1', '+1', 'eyes', 'heart', 'tada'), createdAt = time;

CREATE TABLE "Mention" (
    "userId" integer NOT NULL, "messageId" integer NOT NULL, "seen" boolean NOT NULL, PRIMARY KEY ("userId", "messageId"));
ROWS Mention(50000, 0.8, userId, messageId): userId = skewed(User), messageId = any(Message), seen = either(90, 't', 'f');

CREATE INDEX ON "Member" ("channelId", "userId");
CREATE INDEX ON "Message" ("channelId", "createdAt" DESC, "id" DESC) WHERE "parentId" IS NULL AND "deletedAt" IS NULL;
CREATE INDEX ON "Message" ("parentId", "createdAt", "id") WHERE "parentId" IS NOT NULL;
CREATE INDEX ON "Mention" ("userId") WHERE NOT "seen";
CREATE INDEX ON "User" ("id") INCLUDE ("name", "image");

CREATE CACHE membership AS
SELECT "public"."Member"."userId", "public"."Member"."channelId", "public"."Member"."muted" FROM "public"."Member"
WHERE (("public"."Member"."userId" = $1 AND "public"."Member"."channelId" = $2) AND 1=1) LIMIT $3 OFFSET $4;

CREATE CACHE sidebar AS
SELECT c."id", c."name", m."muted",
    (SELECT count(*) FROM (SELECT 1 FROM "Message" x
        WHERE x."channelId" = m."channelId" AND x."createdAt" > m."lastReadAt"
            AND x."parentId" IS NULL AND x."deletedAt" IS NULL LIMIT 10) newer)::int AS "unread"
FROM "Member" m JOIN "Channel" c ON c."id" = m."channelId" WHERE m."userId" = $1 ORDER BY c."name", c."id";

CREATE CACHE channel AS
SELECT "t1"."id", "t1"."name", "t1"."topic", "t1"."isPrivate",
    JSONB_BUILD_OBJECT('members', COALESCE("t2"."_aggr_count_members", 0)) AS "_count"
FROM "public"."Channel" AS "t1"
LEFT JOIN LATERAL (SELECT COUNT(*) AS "_aggr_count_members" FROM "public"."Member" AS "t3"
    WHERE "t1"."id" = "t3"."channelId") AS "t2" ON true
WHERE ("t1"."id" = $1 AND 1=1) LIMIT $2;

CREATE CACHE history AS
SELECT "t1"."id", "t1"."body", "t1"."createdAt", "t1"."editedAt", "Message_author"."__prisma_data__" AS "author",
    "Message_reactions"."__prisma_data__" AS "reactions"
FROM "public"."Message" AS "t1"
LEFT JOIN LATERAL (SELECT JSONB_BUILD_OBJECT('id', "t2"."id", 'name', "t2"."name", 'image', "t2"."image") AS "__prisma_data__"
    FROM "public"."User" AS "t2" WHERE "t1"."authorId" = "t2"."id" LIMIT $1) AS "Message_author" ON true
LEFT JOIN LATERAL (SELECT COALESCE(JSONB_AGG("__prisma_data__"), '[]') AS "__prisma_data__"
    FROM (SELECT "t5"."__prisma_data__"
        FROM (SELECT JSONB_BUILD_OBJECT('emoji', "t4"."emoji", 'userId', "t4"."userId") AS "__prisma_data__", "t4"."userId", "t4"."emoji"
            FROM (SELECT "t3".* FROM "public"."Reaction" AS "t3" WHERE "t1"."id" = "t3"."messageId") AS "t4") AS "t5"
        ORDER BY "t5"."userId" ASC, "t5"."emoji" ASC) AS "t6") AS "Message_reactions" ON true
WHERE ("t1"."channelId" = $2 AND "t1"."parentId" IS NULL AND "t1"."deletedAt" IS NULL)
ORDER BY "t1"."createdAt" DESC, "t1"."id" DESC LIMIT $3;

CREATE CACHE earlier AS
SELECT "t1"."id", "t1"."body", "t1"."createdAt", "t1"."editedAt", "Message_author"."__prisma_data__" AS "author"
FROM "public"."Message" AS "t1"
LEFT JOIN LATERAL (SELECT JSONB_BUILD_OBJECT('id', "t2"."id", 'name', "t2"."name", 'image', "t2"."image") AS "__prisma_data__"
    FROM "public"."User" AS "t2" WHERE "t1"."authorId" = "t2"."id" LIMIT $1) AS "Message_author" ON true
WHERE ("t1"."channelId" = $2 AND "t1"."parentId" IS NULL AND "t1"."deletedAt" IS NULL AND "t1"."createdAt" < $3)
ORDER BY "t1"."createdAt" DESC, "t1"."id" DESC LIMIT $4;

CREATE CACHE reply_counts AS
SELECT COUNT(*) AS "_count$_all", MAX("public"."Message"."createdAt") AS "_max$createdAt", "public"."Message"."parentId"
FROM "public"."Message" WHERE ("public"."Message"."parentId" = ANY($1) AND "public"."Message"."deletedAt" IS NULL)
GROUP BY "public"."Message"."parentId" OFFSET $2;

CREATE CACHE replies AS
SELECT "public"."Message"."id", "public"."Message"."authorId", "public"."Message"."body", "public"."Message"."createdAt"
FROM "public"."Message" WHERE ("public"."Message"."parentId" = $1 AND "public"."Message"."deletedAt" IS NULL)
ORDER BY "public"."Message"."createdAt" ASC, "public"."Message"."id" ASC LIMIT $2 OFFSET $3;

CREATE CACHE authors AS
SELECT "public"."User"."id", "public"."User"."name", "public"."User"."image" FROM "public"."User"
WHERE "public"."User"."id" = ANY($1) OFFSET $2;

CREATE CACHE online AS
SELECT "public"."User"."id", "public"."User"."name" FROM "public"."User"
LEFT JOIN "public"."Status" AS "j0" ON ("j0"."userId") = ("public"."User"."id")
WHERE (EXISTS(SELECT "t1"."userId" FROM "public"."Member" AS "t1"
        WHERE ("t1"."channelId" = $1 AND ("public"."User"."id") = ("t1"."userId") AND "t1"."userId" IS NOT NULL))
    AND ("j0"."presence" = CAST($2::text AS "public"."Presence") AND ("j0"."userId" IS NOT NULL)))
ORDER BY "public"."User"."id" ASC LIMIT $3 OFFSET $4;

CREATE CACHE badge AS
SELECT COUNT(*) AS "_count$_all" FROM (SELECT "public"."Mention"."userId", "public"."Mention"."messageId"
    FROM "public"."Mention" WHERE ("public"."Mention"."userId" = $1 AND "public"."Mention"."seen" = false) OFFSET $2) AS "sub";

CREATE CACHE mentions AS
SELECT "t1"."messageId", "t1"."seen", "Mention_message"."__prisma_data__" AS "message" FROM "public"."Mention" AS "t1"
LEFT JOIN LATERAL (SELECT JSONB_BUILD_OBJECT('body', "t2"."body", 'channelId', "t2"."channelId", 'createdAt', "t2"."createdAt") AS "__prisma_data__"
    FROM "public"."Message" AS "t2" WHERE "t1"."messageId" = "t2"."id" LIMIT $1) AS "Mention_message" ON true
WHERE "t1"."userId" = $2 ORDER BY "t1"."messageId" DESC LIMIT $3;

PREPARE add_message AS
INSERT INTO "public"."Message" ("id", "channelId", "authorId", "parentId", "body", "createdAt") VALUES ($1, $2, $3, $4, $5, $6)
RETURNING "public"."Message"."id", "public"."Message"."createdAt";
PREPARE add_mention AS INSERT INTO "public"."Mention" ("userId", "messageId", "seen") VALUES ($1, $2, false);
PREPARE edit_message AS
UPDATE "public"."Message" SET "body" = $1, "editedAt" = $2 WHERE ("public"."Message"."id" = $3 AND 1=1)
RETURNING "public"."Message"."id";
PREPARE delete_message AS
UPDATE "public"."Message" SET "deletedAt" = $1 WHERE ("public"."Message"."id" = $2 AND 1=1) RETURNING "public"."Message"."id";
PREPARE mark_read AS
UPDATE "public"."Member" SET "lastReadAt" = $1
WHERE (("public"."Member"."userId" = $2 AND "public"."Member"."channelId" = $3) AND 1=1) RETURNING "public"."Member"."lastReadAt";
PREPARE add_reaction AS
INSERT INTO "public"."Reaction" ("messageId", "userId", "emoji", "createdAt") VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING;
PREPARE see_mention AS
UPDATE "public"."Mention" SET "seen" = true WHERE ("public"."Mention"."userId" = $1 AND "public"."Mention"."messageId" = ANY($2)
    AND "public"."Mention"."seen" = false);
PREPARE set_presence AS
INSERT INTO "public"."Status" ("userId", "presence", "seenAt") VALUES ($1, CAST($2::text AS "public"."Presence"), $3)
ON CONFLICT ("userId") DO UPDATE SET "presence" = CAST($4::text AS "public"."Presence"), "seenAt" = $5
WHERE ("public"."Status"."userId" = $6 AND 1=1) RETURNING "public"."Status"."userId";

PAGE refresh(170): u = hot(User), sidebar(u), badge(u, 0);
PAGE open_channel(130): u = hot(User), c = Member.channelId(child(u, 6)), membership(u, c, 1, 0), channel(c, 1),
    history(1, c, 25), reply_counts(all(history.id), 0);
PAGE scroll_back(20): c = Member.channelId(child(hot(User), 6)), history(1, c, 25), earlier(1, c, last(history.createdAt), 25);
PAGE open_thread(30): c = Member.channelId(child(hot(User), 6)), history(1, c, 25), reply_counts(all(history.id), 0),
    replies(some(reply_counts.parentId), 50, 0), authors(all(replies.authorId), 0);
PAGE who_is_here(30): online(Member.channelId(child(hot(User), 6)), 'ACTIVE', 20, 0);
PAGE read_mentions(20): u = hot(User), mentions(1, u, 20), see_mention(u, all(mentions.messageId));
PAGE send(220): u = hot(User), c = Member.channelId(child(u, 6)), membership(u, c, 1, 0),
    add_message(new(Message), c, u, null, text(90), now);
PAGE send_with_mention(25): u = hot(User), c = Member.channelId(child(u, 6)), membership(u, c, 1, 0), m = new(Message),
    begin(), add_message(m, c, u, null, text(90), now), add_mention(hot(User), m), commit();
PAGE reply(35): u = hot(User), c = Member.channelId(child(u, 6)), history(1, c, 25),
    add_message(new(Message), c, u, some(history.id), text(90), now);
PAGE catch_up(170): u = hot(User), mark_read(now, u, Member.channelId(child(u, 6)));
PAGE react(55): u = hot(User), history(1, Member.channelId(child(u, 6)), 25),
    add_reaction(some(history.id), u, pick('+1', '+1', 'eyes', 'heart', 'tada'), now);
PAGE edit(10): history(1, Member.channelId(child(hot(User), 6)), 25), edit_message(text(90), now, first(history.id));
PAGE delete(5): history(1, Member.channelId(child(hot(User), 6)), 25), delete_message(now, first(history.id));
PAGE heartbeat(80): u = hot(User), p = either(80, 'ACTIVE', 'AWAY'), t = now, set_presence(u, p, t, p, t, u);
