"""Usage: django_client.py URL. Prints what it observes."""

import datetime
import sys
import urllib.parse

import django
from django.apps import apps
from django.conf import settings
from django.core.management import call_command
from django.db import IntegrityError, connection, transaction
from django.db.models import F, Sum
from django.db.models.functions import TruncMonth

url = urllib.parse.urlsplit(sys.argv[1])
settings.configure(
    DATABASES={
        "default": {
            "ENGINE": "django.db.backends.postgresql",
            "HOST": url.hostname,
            "PORT": url.port,
            "NAME": url.path[1:],
            "USER": url.username,
            "PASSWORD": url.password,
        }
    },
    INSTALLED_APPS=[
        *(f"django.contrib.{name}" for name in ("auth", "contenttypes", "sessions", "sites")),
        "django_ledger",
    ],
    DEFAULT_AUTO_FIELD="django.db.models.BigAutoField",
    TIME_ZONE="Europe/Warsaw",
    USE_TZ=True,
)
django.setup()
User, Account, Entry = map(
    apps.get_model, ("auth.User", "django_ledger.Account", "django_ledger.Entry")
)

call_command("migrate", "django_ledger", "0001")
user = User.objects.create(username="ada", date_joined="2024-01-31T23:30Z")
with connection.cursor() as cursor:
    cursor.execute("INSERT INTO django_ledger_account (owner_id, code) VALUES (1, 'A')")
    cursor.execute("INSERT INTO django_ledger_entry (account_id, amount, memo) VALUES (1, 5, '')")
call_command("migrate")
call_command("makemigrations", "--check", "--dry-run")
call_command("inspectdb", *connection.introspection.table_names())
with connection.cursor() as cursor:
    for table in ("django_ledger_account", "django_ledger_entry"):
        print(*sorted(connection.introspection.get_constraints(cursor, table).items()), sep="\n")
        print(connection.introspection.get_sequences(cursor, table))

with transaction.atomic():
    # The foreign key is deferred.
    Entry.objects.bulk_create(
        Entry(account_id=2, amount=n, details={"n": n}, term=datetime.timedelta(n)) for n in (1, 20)
    )
    account, _ = Account.objects.select_for_update().get_or_create(owner=user, number="B")
    account.viewers.create(name="finance")
    Account.objects.filter(number__iexact="b").update(balance=F("balance") + 21)
    try:
        with transaction.atomic():
            Account.objects.update(balance=F("balance") - 1)
    except IntegrityError as error:
        print(error.__cause__.diag.constraint_name)
try:
    with transaction.atomic():
        Entry.objects.create(account_id=99, amount=1)
        print("inserted")
except IntegrityError as error:
    print(error.__cause__.diag.constraint_name)
for account in Account.objects.annotate(total=Sum("entry__amount")).order_by("id"):
    print(account.number, account.balance, account.total, account.viewers.count())
print(Entry.objects.filter(details__n__gt=1).values())
print(User.objects.values(month=TruncMonth("date_joined")))
print(user.delete())
call_command("flush", "--no-input")
call_command("migrate", "django_ledger", "zero")
print(connection.introspection.table_names())
