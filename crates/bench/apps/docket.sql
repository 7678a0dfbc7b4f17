-- Docket: an issue tracker for many teams, as ActiveRecord writes it. Everyone is signed in, so pages
-- begin by checking a permission, and many are personal. apps/README.md explains this file's form.

CREATE TABLE users (
    id bigint PRIMARY KEY, login varchar NOT NULL, name varchar NOT NULL, avatar_url varchar,
    created_at timestamp(6) NOT NULL);
ROWS users(12000, 0.9): id = id, login = concat('user', id), name = text(14),
    avatar_url = maybe(70, concat('https://example.com/avatars/', id, '.png')), created_at = time;

CREATE TABLE projects (
    id bigint PRIMARY KEY, name varchar NOT NULL, description text, archived boolean NOT NULL,
    created_at timestamp(6) NOT NULL);
ROWS projects(1500, 0.9): id = id, name = text(16), description = maybe(80, text(120)),
    archived = either(5, 't', 'f'), created_at = time;

CREATE TABLE memberships (
    id bigint PRIMARY KEY, user_id bigint NOT NULL, project_id bigint NOT NULL, role integer NOT NULL,
    UNIQUE (user_id, project_id));
ROWS memberships(48000, 0.9, user_id, project_id): id = id, user_id = parent(4), project_id = skewed(projects),
    role = pick(10, 20, 20, 30, 40);

CREATE TABLE milestones (
    id bigint PRIMARY KEY, project_id bigint NOT NULL, title varchar NOT NULL, state varchar NOT NULL,
    due_at timestamp(6));
ROWS milestones(9000, 0.9): id = id, project_id = parent(6), title = text(12),
    state = either(40, 'active', 'closed'), due_at = maybe(80, time);

CREATE TABLE labels (id bigint PRIMARY KEY, project_id bigint NOT NULL, title varchar NOT NULL, color varchar NOT NULL);
ROWS labels(12000, 0.9): id = id, project_id = parent(8), title = text(9), color = concat('#', int(100000, 999999));

CREATE TABLE issues (
    id bigint PRIMARY KEY, project_id bigint NOT NULL, author_id bigint NOT NULL, assignee_id bigint,
    milestone_id bigint, title varchar NOT NULL, description text, state varchar NOT NULL, priority integer NOT NULL,
    created_at timestamp(6) NOT NULL, updated_at timestamp(6) NOT NULL);
ROWS issues(120000, 0.9): id = id, _member = any(memberships), project_id = memberships.project_id(_member),
    author_id = skewed(users), assignee_id = maybe(75, memberships.user_id(_member)),
    milestone_id = maybe(50, child(project_id, 6)), title = text(45), description = maybe(90, text(300)),
    state = either(30, 'opened', 'closed'), priority = int(1, 4), created_at = time, updated_at = time;

CREATE TABLE labelings (id bigint PRIMARY KEY, issue_id bigint NOT NULL, label_id bigint NOT NULL);
ROWS labelings(160000, 0.9, issue_id, label_id): id = id, issue_id = any(issues),
    label_id = child(issues.project_id(issue_id), 8);

CREATE TABLE comments (
    id bigint PRIMARY KEY, commentable_type varchar NOT NULL, commentable_id bigint NOT NULL, user_id bigint NOT NULL,
    body text NOT NULL, created_at timestamp(6) NOT NULL, deleted_at timestamp(6));
ROWS comments(300000, 0.9): id = id, commentable_type = either(95, 'Issue', 'Document'),
    commentable_id = either(20, skewed(issues), any(issues)), user_id = skewed(users), body = text(140),
    created_at = time, deleted_at = maybe(2, time);

CREATE TABLE time_entries (
    id bigint PRIMARY KEY, issue_id bigint NOT NULL, user_id bigint NOT NULL, minutes integer NOT NULL,
    created_at timestamp(6) NOT NULL);
ROWS time_entries(80000, 0.9): id = id, issue_id = any(issues), user_id = skewed(users), minutes = int(5, 480),
    created_at = time;

CREATE TABLE notifications (
    id bigint PRIMARY KEY, user_id bigint NOT NULL, issue_id bigint NOT NULL, reason varchar NOT NULL,
    read_at timestamp(6), created_at timestamp(6) NOT NULL);
ROWS notifications(120000, 0.9): id = id, user_id = skewed(users), issue_id = any(issues),
    reason = pick('assigned', 'commented', 'mentioned'), read_at = maybe(85, time), created_at = time;

CREATE INDEX ON memberships (user_id, project_id) INCLUDE (role);
CREATE INDEX ON milestones (project_id, state);
CREATE INDEX ON issues (project_id, state, created_at DESC, id DESC);
CREATE INDEX ON issues (project_id, state);
CREATE INDEX ON issues (assignee_id, state, project_id);
CREATE INDEX ON issues (milestone_id) INCLUDE (id, state);
CREATE INDEX ON labelings (issue_id, label_id);
CREATE INDEX ON labelings (label_id, issue_id);
CREATE INDEX ON comments (commentable_id, commentable_type, created_at, id) WHERE deleted_at IS NULL;
CREATE INDEX ON time_entries (issue_id) INCLUDE (minutes);
CREATE INDEX ON notifications (user_id) WHERE read_at IS NULL;
CREATE INDEX ON notifications (user_id, id DESC);

CREATE CACHE signed_in AS SELECT "users".* FROM "users" WHERE "users"."id" = $1 LIMIT $2;

CREATE CACHE may_see AS
SELECT 1 AS one FROM "memberships"
WHERE "memberships"."user_id" = $1 AND "memberships"."project_id" = $2 AND "memberships"."role" >= $3 LIMIT $4;

CREATE CACHE unread AS
SELECT COUNT(*) FROM "notifications" WHERE "notifications"."user_id" = $1 AND "notifications"."read_at" IS NULL;

CREATE CACHE my_projects AS
SELECT projects.*, (SELECT COUNT(*) FROM issues WHERE issues.project_id = projects.id AND issues.state = 'opened') AS open_issues
FROM "projects" INNER JOIN "memberships" ON "projects"."id" = "memberships"."project_id"
WHERE "memberships"."user_id" = $1 AND "projects"."archived" = $2 ORDER BY "projects"."name" ASC, "projects"."id" ASC;

CREATE CACHE my_issues AS
SELECT "issues"."id", "issues"."project_id", "issues"."title", "issues"."priority", "issues"."updated_at" FROM "issues"
WHERE "issues"."assignee_id" = $1 AND "issues"."state" = $2
    AND "issues"."project_id" IN (SELECT "memberships"."project_id" FROM "memberships" WHERE "memberships"."user_id" = $3)
ORDER BY "issues"."priority" DESC, "issues"."updated_at" DESC, "issues"."id" DESC LIMIT $4;

CREATE CACHE newest_issues AS
SELECT "issues".* FROM "issues" WHERE "issues"."project_id" = $1 AND "issues"."state" = $2
ORDER BY "issues"."created_at" DESC, "issues"."id" DESC LIMIT $3;

CREATE CACHE older_issues AS
SELECT "issues".* FROM "issues" WHERE "issues"."project_id" = $1 AND "issues"."state" = $2
    AND ((issues.created_at, issues.id) < ($3, $4))
ORDER BY "issues"."created_at" DESC, "issues"."id" DESC LIMIT $5;

CREATE CACHE labelled_issues AS
SELECT "issues".* FROM "issues" WHERE "issues"."project_id" = $1 AND "issues"."state" = $2
    AND EXISTS (SELECT "labelings".* FROM "labelings" WHERE (labelings.issue_id = issues.id) AND "labelings"."label_id" = $3)
ORDER BY "issues"."created_at" DESC, "issues"."id" DESC LIMIT $4 OFFSET $5;

CREATE CACHE state_counts AS
SELECT COUNT(*) AS "count_all", "issues"."state" AS "issues_state" FROM "issues"
WHERE "issues"."project_id" = $1 GROUP BY "issues"."state";

CREATE CACHE preload_users AS SELECT "users".* FROM "users" WHERE "users"."id" = ANY($1);

CREATE CACHE preload_labels AS
SELECT labels.*, labelings.issue_id FROM "labels" INNER JOIN "labelings" ON "labelings"."label_id" = "labels"."id"
WHERE "labelings"."issue_id" = ANY($1);

CREATE CACHE comment_counts AS
SELECT COUNT(*) AS "count_all", "comments"."commentable_id" AS "comments_commentable_id" FROM "comments"
WHERE "comments"."deleted_at" IS NULL AND "comments"."commentable_type" = $1 AND "comments"."commentable_id" = ANY($2)
GROUP BY "comments"."commentable_id";

CREATE CACHE issue AS
SELECT "issues"."id" AS t0_r0, "issues"."title" AS t0_r1, "issues"."description" AS t0_r2, "issues"."state" AS t0_r3,
    "issues"."priority" AS t0_r4, "issues"."updated_at" AS t0_r5, "users"."id" AS t1_r0, "users"."name" AS t1_r1,
    "assignees_issues"."id" AS t2_r0, "assignees_issues"."name" AS t2_r1, "milestones"."id" AS t3_r0, "milestones"."title" AS t3_r1
FROM "issues" LEFT OUTER JOIN "users" ON "users"."id" = "issues"."author_id"
LEFT OUTER JOIN "users" "assignees_issues" ON "assignees_issues"."id" = "issues"."assignee_id"
LEFT OUTER JOIN "milestones" ON "milestones"."id" = "issues"."milestone_id"
WHERE "issues"."project_id" = $1 AND "issues"."id" = $2 LIMIT $3;

CREATE CACHE discussion AS
SELECT "comments".* FROM "comments"
WHERE "comments"."deleted_at" IS NULL AND "comments"."commentable_id" = $1 AND "comments"."commentable_type" = $2
ORDER BY "comments"."created_at" ASC, "comments"."id" ASC LIMIT $3;

CREATE CACHE time_spent AS
SELECT SUM("time_entries"."minutes") FROM "time_entries" WHERE "time_entries"."issue_id" = $1;

CREATE CACHE roadmap AS
SELECT milestones.*, COUNT(issues.id) AS total, SUM(CASE WHEN issues.state = 'closed' THEN 1 ELSE 0 END) AS done
FROM "milestones" LEFT OUTER JOIN "issues" ON "issues"."milestone_id" = "milestones"."id"
WHERE "milestones"."project_id" = $1 AND "milestones"."state" = $2
GROUP BY "milestones"."id" ORDER BY "milestones"."due_at" ASC NULLS LAST, "milestones"."id" ASC;

CREATE CACHE inbox AS
SELECT notifications.*, issues.title, projects.name FROM "notifications"
INNER JOIN "issues" ON "issues"."id" = "notifications"."issue_id"
INNER JOIN "projects" ON "projects"."id" = "issues"."project_id"
WHERE "notifications"."user_id" = $1 ORDER BY "notifications"."id" DESC LIMIT $2;

PREPARE add_issue AS
INSERT INTO "issues" ("id", "project_id", "author_id", "assignee_id", "milestone_id", "title", "description", "state",
    "priority", "created_at", "updated_at") VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11) RETURNING "id";
PREPARE add_labeling AS INSERT INTO "labelings" ("id", "issue_id", "label_id") VALUES ($1, $2, $3) RETURNING "id";
PREPARE add_comment AS
INSERT INTO "comments" ("id", "commentable_type", "commentable_id", "user_id", "body", "created_at")
VALUES ($1, $2, $3, $4, $5, $6) RETURNING "id";
PREPARE touch_issue AS UPDATE "issues" SET "updated_at" = $1 WHERE "issues"."id" = $2;
PREPARE set_state AS UPDATE "issues" SET "state" = $1, "updated_at" = $2 WHERE "issues"."id" = $3;
PREPARE add_notification AS
INSERT INTO "notifications" ("id", "user_id", "issue_id", "reason", "created_at") VALUES ($1, $2, $3, $4, $5) RETURNING "id";
PREPARE mark_read AS UPDATE "notifications" SET "read_at" = $1 WHERE "notifications"."id" = $2;
PREPARE add_time AS
INSERT INTO "time_entries" ("id", "issue_id", "user_id", "minutes", "created_at") VALUES ($1, $2, $3, $4, $5) RETURNING "id";

PAGE dashboard(150): u = hot(users), signed_in(u, 1), unread(u), my_projects(u, 'f'), my_issues(u, 'opened', u, 20);
PAGE issue_list(220): u = hot(users), p = memberships.project_id(child(u, 4)), signed_in(u, 1), may_see(u, p, 10, 1),
    unread(u), state_counts(p), newest_issues(p, either(85, 'opened', 'closed'), 20), ids = all(newest_issues.id),
    preload_users(all(newest_issues.assignee_id)), preload_labels(ids), comment_counts('Issue', ids);
PAGE scroll(40): u = hot(users), p = memberships.project_id(child(u, 4)), may_see(u, p, 10, 1), newest_issues(p, 'opened', 20),
    older_issues(p, 'opened', last(newest_issues.created_at), last(newest_issues.id), 20), ids = all(older_issues.id),
    preload_users(all(older_issues.assignee_id)), preload_labels(ids), comment_counts('Issue', ids);
PAGE by_label(60): u = hot(users), p = memberships.project_id(child(u, 4)), signed_in(u, 1), may_see(u, p, 10, 1),
    labelled_issues(p, 'opened', child(p, 8), 20, either(85, 0, 20)), preload_labels(all(labelled_issues.id));
PAGE show_issue(300): u = hot(users), p = memberships.project_id(child(u, 4)), signed_in(u, 1), may_see(u, p, 10, 1),
    unread(u), newest_issues(p, 'opened', 20), i = some(newest_issues.id), issue(p, i, 1), discussion(i, 'Issue', 50),
    preload_users(all(discussion.user_id)), time_spent(i);
PAGE linked_issue(50): u = hot(users), i = hot(issues), p = issues.project_id(i), signed_in(u, 1), may_see(u, p, 10, 1),
    issue(p, i, 1), discussion(i, 'Issue', 50), preload_users(all(discussion.user_id)), time_spent(i);
PAGE milestones(50): u = hot(users), p = memberships.project_id(child(u, 4)), signed_in(u, 1), may_see(u, p, 10, 1),
    roadmap(p, 'active');
PAGE notifications(60): u = hot(users), signed_in(u, 1), unread(u), inbox(u, 25);
PAGE open_issue(8): u = hot(users), p = memberships.project_id(child(u, 4)), may_see(u, p, 10, 1), i = new(issues), t = now,
    begin(), add_issue(i, p, u, maybe(75, u), maybe(50, child(p, 6)), text(45), text(300), 'opened', int(1, 4), t, t),
    add_labeling(new(labelings), i, child(p, 8)), commit();
PAGE comment(25): u = hot(users), p = memberships.project_id(child(u, 4)), may_see(u, p, 10, 1),
    newest_issues(p, 'opened', 20), i = some(newest_issues.id), only_if(i), t = now,
    begin(), add_comment(new(comments), 'Issue', i, u, text(140), t), touch_issue(t, i),
    add_notification(new(notifications), skewed(users), i, 'commented', t), commit();
PAGE close_issue(8): u = hot(users), p = memberships.project_id(child(u, 4)), may_see(u, p, 10, 1),
    newest_issues(p, 'opened', 20), i = some(newest_issues.id), only_if(i), begin(), set_state('closed', now, i), commit();
PAGE read_notification(22): u = hot(users), inbox(u, 25), mark_read(now, first(inbox.id));
PAGE log_time(7): u = hot(users), my_issues(u, 'opened', u, 20), i = some(my_issues.id), only_if(i),
    begin(), add_time(new(time_entries), i, u, int(5, 480), now), commit();
