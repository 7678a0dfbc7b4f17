"""django-machina, an open-source forum, before and after its suggested caches are pasted in.

    pip install django-machina==1.3.1 'django<5' 'psycopg[binary]'
    createdb machina
    tributary cluster up --dir /tmp/forum --unlimited-slot --auto-cache off --follow postgres://postgres@127.0.0.1:5432/machina
    PGHOST=127.0.0.1 PGUSER=postgres python measure.py 5432 7400

The arguments are PostgreSQL's port and a node's. PostgreSQL must be on this machine, for its CPU time.
Automatic caches are off, or they would answer in the run that measures relaying.
"""

import difflib
import random
import re
import statistics
import sys
import time

import django
from django.conf import settings
from machina import MACHINA_MAIN_TEMPLATE_DIR

POSTGRES, NODE = sys.argv[1:3]
APPS = "forum forum_conversation forum_conversation.forum_attachments forum_conversation.forum_polls forum_feeds forum_moderation forum_search forum_tracking forum_member forum_permission"
MIDDLEWARE = ["django.contrib.sessions.middleware.SessionMiddleware", "django.contrib.auth.middleware.AuthenticationMiddleware", "django.contrib.messages.middleware.MessageMiddleware", "machina.apps.forum_permission.middleware.ForumPermissionMiddleware"]
PROCESSORS = ["django.template.context_processors.request", "django.contrib.auth.context_processors.auth", "machina.core.context_processors.metadata"]
settings.configure(
    ALLOWED_HOSTS=["*"],
    CACHES={name: {"BACKEND": "django.core.cache.backends.locmem.LocMemCache"} for name in ("default", "machina_attachments")},
    DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "NAME": "machina", "PORT": NODE, "CONN_MAX_AGE": None}},
    DEFAULT_AUTO_FIELD="django.db.models.AutoField",
    HAYSTACK_CONNECTIONS={"default": {"ENGINE": "haystack.backends.simple_backend.SimpleEngine"}},
    INSTALLED_APPS=[f"django.contrib.{app}" for app in ("auth", "contenttypes", "sessions", "messages", "staticfiles")]
    + ["mptt", "haystack", "widget_tweaks", "machina"] + [f"machina.apps.{app}" for app in APPS.split()],
    MIDDLEWARE=MIDDLEWARE,
    ROOT_URLCONF="machina.urls",
    SECRET_KEY="not a secret",
    STATIC_URL="/static/",
    TEMPLATES=[{"BACKEND": "django.template.backends.django.DjangoTemplates", "DIRS": [MACHINA_MAIN_TEMPLATE_DIR], "APP_DIRS": True, "OPTIONS": {"context_processors": PROCESSORS}}],
    TIME_ZONE="UTC",
    USE_TZ=True,
)
django.setup()

from django.core.management import call_command
from django.db import connection
from django.test import Client
from machina.apps.forum.models import Forum
from machina.apps.forum_permission.shortcuts import assign_perm
from django.contrib.auth.models import AnonymousUser

FORUMS, USERS, TOPICS, POSTS = 8, 5_000, 40_000, 400_000
ROWS = f"""
INSERT INTO auth_user (password, is_superuser, username, first_name, last_name, email, is_staff, is_active, date_joined)
SELECT '', false, 'user' || g, '', '', '', false, true, '2020-01-01' FROM generate_series(1, {USERS}) g;
INSERT INTO forum_member_forumprofile (user_id, posts_count) SELECT id, {POSTS // USERS} FROM auth_user;
INSERT INTO forum_conversation_topic (forum_id, poster_id, subject, slug, type, status, approved, posts_count, views_count, created, updated)
SELECT 1 + g % {FORUMS}, 1 + g * 7 % {USERS}, 'Topic ' || g, 't', 0, 0, true, {POSTS // TOPICS}, 0, at, at
FROM generate_series(1, {TOPICS}) g, LATERAL (SELECT '2020-01-01'::timestamptz + g * interval '1 hour' AS at) a;
INSERT INTO forum_conversation_post (topic_id, poster_id, subject, content, _content_rendered, approved, enable_signature, updates_count, created, updated)
SELECT 1 + g % {TOPICS}, 1 + g * 13 % {USERS}, 'Re ' || g, body, '<p>' || body || '</p>', true, true, 0, at, at
FROM generate_series(1, {POSTS}) g, LATERAL (SELECT '2025-01-01'::timestamptz + g * interval '1 minute' AS at, repeat(md5(g::text) || ' ', 6) AS body) a;
UPDATE forum_conversation_topic t SET first_post_id = first, last_post_id = last, last_post_on = at
FROM (SELECT topic_id, min(id) AS first, max(id) AS last, max(created) AS at FROM forum_conversation_post GROUP BY 1) p WHERE topic_id = t.id;
UPDATE forum_forum f SET direct_topics_count = {TOPICS // FORUMS}, direct_posts_count = {POSTS // FORUMS},
    last_post_id = (SELECT max(last_post_id) FROM forum_conversation_topic WHERE forum_id = f.id)
"""


def query(sql):
    with connection.cursor() as cursor:
        cursor.execute(sql)
        return cursor.fetchall() if cursor.description else None


def use(port):
    connection.close()
    connection.settings_dict["PORT"] = port


def postgres_seconds():
    """The CPU time of all its processes that are running now."""
    with open(query("SHOW data_directory")[0][0] + "/postmaster.pid") as file:
        parent = file.readline().strip()
    with open(f"/proc/{parent}/task/{parent}/children") as file:
        children = file.read().split()
    return sum(int(open(f"/proc/{pid}/schedstat").read().split()[0]) for pid in children) / 1e9


def visit(urls):
    """Returns the pages, the median milliseconds for one, and PostgreSQL's CPU milliseconds for one."""
    pages, times, before = [], [], postgres_seconds()
    for url in urls:
        started = time.perf_counter()
        response = browser.get(url)
        times.append(time.perf_counter() - started)
        assert response.status_code == 200, url
        # Each page says when it was made.
        pages.append(re.sub(rb'<meta name="created".*', b"", response.content))
    return pages, 1000 * statistics.median(times), 1000 * (postgres_seconds() - before) / len(urls)


def measure(port):
    use(port)
    results = {}
    for name, urls in PAGES.items():
        # Lists show how often each topic was read.
        query("UPDATE forum_conversation_topic SET views_count = 0 WHERE views_count > 0")
        visit(urls)
        results[name] = visit(urls)
    return results


call_command("migrate", verbosity=0)
if not Forum.objects.exists():
    for number in range(FORUMS):
        Forum.objects.create(name=f"Forum {number}", type=Forum.FORUM_POST)
    for permission in ("can_see_forum", "can_read_forum"):
        assign_perm(permission, AnonymousUser())
    query(ROWS)
    query("VACUUM ANALYZE")
for name, *_ in query("SHOW CACHES"):
    query(f"DROP CACHE {name}")

random.seed(1)
skewed = lambda count: int(count ** random.random())
forum = lambda id: f"/forum/forum-{id - 1}-{id}/"
topic = lambda id: f"{forum(1 + id % FORUMS)}topic/t-{id}/"
PAGES = {
    "the index": ["/"] * 60,
    "a forum": [forum(skewed(FORUMS + 1)) for _ in range(60)],
    "a topic": [topic(skewed(TOPICS)) for _ in range(60)],
    "a member": [f"/member/profile/{skewed(USERS)}/" for _ in range(60)],
}
browser = Client()
direct, relayed = measure(POSTGRES), measure(NODE)
for _, _, _, suggestion, *_ in query("SHOW UNCACHED QUERIES"):
    if suggestion.startswith("CREATE"):
        query(suggestion)
    else:
        print(suggestion[:150], file=sys.stderr)
cached = measure(NODE)
print(f"{len(query('SHOW CACHES'))} caches. Milliseconds for a page, and PostgreSQL's CPU milliseconds:\n")
print("| page | PostgreSQL | relayed | cached | the same bytes |\n| --- | --- | --- | --- | --- |")
for name in PAGES:
    runs = [run[name] for run in (direct, relayed, cached)]
    same = "yes" if runs[0][0] == runs[1][0] == runs[2][0] else "NO"
    for expected, *others in zip(*(pages for pages, _, _ in runs)):
        for other in others:
            sys.stderr.writelines(difflib.unified_diff(*(page.decode().splitlines(True) for page in (expected, other)), n=0))
    print(f"| {name} |", *(f"{wall:.1f}, {cpu:.1f} |" for _, wall, cpu in runs), f"{same} |")
