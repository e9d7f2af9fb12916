"""Django's own migrations, inspectdb, the ORM and the test runner."""

import os
import sys

import django
from django.conf import settings
from django.core.management import call_command
from django.db import IntegrityError, connection, transaction
from django.test import TestCase, TransactionTestCase

DATABASE = os.environ["PGDATABASE"]
settings.configure(
    SECRET_KEY="test", USE_TZ=True, SITE_ID=1,
    SILENCED_SYSTEM_CHECKS=["admin.E403", "admin.E406", "admin.E408", "admin.E409", "admin.E410"],
    DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "NAME": DATABASE}},
    INSTALLED_APPS=[f"django.contrib.{name}" for name in (
        "admin", "auth", "contenttypes", "sessions", "sites", "flatpages", "redirects")])
django.setup()

from django.contrib.auth.models import Group, User  # noqa: E402


class NestedTransactionTest(TestCase):
    def test_inner_error_keeps_outer_rows(self):
        user = User.objects.create(username="a")
        user.groups.add(Group.objects.create(name="g"))
        with self.assertRaises(IntegrityError), transaction.atomic():
            User.objects.create(username="a")
        self.assertEqual(User.objects.filter(groups__name__iexact="G").count(), 1)


class DeferredKeyTest(TransactionTestCase):
    def test_commit_refuses_a_missing_parent(self):
        with self.assertRaises(IntegrityError), transaction.atomic():
            User.groups.through.objects.create(user_id=998, group_id=999)


call_command("migrate")
call_command("inspectdb")
with connection.cursor() as cursor:
    for table in connection.introspection.table_names():
        print(sorted(connection.introspection.get_constraints(cursor, table).items()))
print(User.objects.get_or_create(username="first"), list(User.objects.iterator()))
print(User.objects.all().delete())
sys.stdout.flush()
call_command("test", "__main__", verbosity=0)  # It creates, migrates and drops a database.
call_command("migrate", "auth", "zero")
print("done")
