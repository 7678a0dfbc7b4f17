import os
import sys

import django
from django.conf import settings

settings.configure(
    DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "NAME": os.environ["PGDATABASE"]}},
    DEFAULT_AUTO_FIELD="django.db.models.BigAutoField",
    INSTALLED_APPS=[f"django.contrib.{app}" for app in ("contenttypes", "auth", "sessions", "sites")] + ["board"],
    TIME_ZONE="America/Chicago",
)
django.setup()

from django.core.management import call_command
from django.db import transaction

from board.models import Reply, Topic


def latest():
    return Topic.objects.filter(author="ada").order_by("-id")[:3]


def migrate1():
    call_command("migrate", "board", "0001", verbosity=0)


def migrate2():
    call_command("migrate", verbosity=0)


def post():
    with transaction.atomic():
        topic = Topic.objects.create(author="ada", title="Inks", details={"tags": ["oak"]})
        Reply.objects.bulk_create(Reply(topic=topic, body=body) for body in ("gall", "søt"))
    assert list(latest())[0].id == topic.id and topic.replies.count() == 2


def page():
    for topic in latest():
        bodies = [reply.body for reply in topic.replies.order_by("id")]
        print(topic.id, topic.title, topic.details, topic.created, topic.replies.count(), bodies)


for step in sys.argv[1:]:
    globals()[step]()
