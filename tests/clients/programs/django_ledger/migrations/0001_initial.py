from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies = [("auth", "0012_alter_user_first_name_max_length")]
    operations = [
        migrations.CreateModel(
            "Account",
            [
                ("id", models.AutoField(primary_key=True)),
                ("owner", models.ForeignKey("auth.User", models.CASCADE)),
                ("code", models.CharField(max_length=10, unique=True)),
                ("viewers", models.ManyToManyField("auth.Group")),
            ],
        ),
        migrations.CreateModel(
            "Entry",
            [
                ("id", models.AutoField(primary_key=True)),
                ("account", models.ForeignKey("django_ledger.account", models.CASCADE)),
                ("amount", models.IntegerField(null=True)),
                ("memo", models.TextField(db_index=True)),
            ],
            {"unique_together": {("account", "memo")}},
        ),
    ]
