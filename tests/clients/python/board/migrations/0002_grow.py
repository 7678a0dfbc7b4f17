from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies = [("board", "0001_initial")]
    operations = [
        migrations.AddField("Topic", "views", models.IntegerField(db_default=5)),
        migrations.AlterField("Topic", "title", models.CharField(max_length=200)),
        migrations.AlterField("Reply", "id", models.BigAutoField(primary_key=True)),
    ]
