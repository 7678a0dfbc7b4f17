from django.db import migrations, models


class Migration(migrations.Migration):
    operations = [
        migrations.CreateModel(
            "Topic",
            [
                ("id", models.BigAutoField(primary_key=True)),
                ("author", models.CharField(max_length=40, db_index=True)),
                ("title", models.CharField(max_length=100)),
                ("details", models.JSONField(default=dict)),
                ("created", models.DateTimeField(auto_now_add=True)),
            ],
            options={"db_table": "django_topics"},
        ),
        migrations.CreateModel(
            "Reply",
            [
                ("id", models.AutoField(primary_key=True)),
                ("topic", models.ForeignKey("board.Topic", models.CASCADE, related_name="replies")),
                ("body", models.TextField()),
            ],
            options={"db_table": "django_replies"},
        ),
    ]
