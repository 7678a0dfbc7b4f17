from django.db import models


class Topic(models.Model):
    author = models.CharField(max_length=40, db_index=True)
    title = models.CharField(max_length=200)
    details = models.JSONField(default=dict)
    created = models.DateTimeField(auto_now_add=True)

    class Meta:
        db_table = "django_topics"


class Reply(models.Model):
    topic = models.ForeignKey(Topic, models.CASCADE, related_name="replies")
    body = models.TextField()

    class Meta:
        db_table = "django_replies"
