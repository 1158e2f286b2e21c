from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies = [("django_ledger", "0001_initial")]
    operations = [
        *(
            migrations.AlterField(
                model_name,
                "id",
                models.BigAutoField("ID", auto_created=True, primary_key=True, serialize=False),
            )
            for model_name in ("Account", "Entry")
        ),
        migrations.RenameField("Account", "code", "number"),
        migrations.AlterField("Account", "number", models.CharField(max_length=34, unique=True)),
        migrations.AddField(
            "Account", "balance", models.DecimalField(max_digits=18, decimal_places=2, default=0)
        ),
        migrations.AddConstraint(
            "Account", models.CheckConstraint(check=models.Q(balance__gte=0), name="no_overdraft")
        ),
        migrations.AlterUniqueTogether("Entry", set()),
        migrations.RemoveField("Entry", "memo"),
        migrations.AlterField("Entry", "amount", models.BigIntegerField()),
        migrations.AddField("Entry", "details", models.JSONField(default=dict)),
        migrations.AddField("Entry", "term", models.DurationField(null=True)),
        migrations.AddIndex(
            "Entry",
            models.Index(fields=["-amount"], condition=models.Q(amount__gt=9), name="large"),
        ),
    ]
