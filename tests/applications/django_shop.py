"""A Django project in one file. Applies Django's own migrations, changes a schema, and uses the ORM on two nodes.

Usage: django_shop.py FIRST_URL SECOND_URL
"""

import sys
from decimal import Decimal
from urllib.parse import urlsplit

import django
from django.conf import settings
from django.core.management import call_command
from django.db import IntegrityError, connection, migrations, models, transaction
from django.db.migrations.executor import MigrationExecutor


def describe_database(url: str) -> dict[str, object]:
    parts = urlsplit(url)
    credentials = {"USER": parts.username, "PASSWORD": parts.password, "HOST": parts.hostname, "PORT": parts.port}
    return {"ENGINE": "django.db.backends.postgresql", "NAME": parts.path[1:], **credentials}


def apply_operations(state, *operations):
    migration = migrations.Migration("change", "shop")
    migration.operations = list(operations)
    with connection.schema_editor() as editor:
        return migration.apply(state, editor)


def main() -> None:
    settings.configure(
        DATABASES={"default": describe_database(sys.argv[1]), "second": describe_database(sys.argv[2])},
        INSTALLED_APPS=[
            f"django.contrib.{name}" for name in ("contenttypes", "auth", "sessions", "sites", "flatpages")
        ],
        USE_TZ=True,
    )
    django.setup()
    call_command("migrate", verbosity=0)
    fields = [
        ("id", models.AutoField(primary_key=True)),
        ("user", models.ForeignKey("auth.User", models.CASCADE)),
        ("reference", models.CharField(max_length=10, unique=True)),
        ("total", models.DecimalField(max_digits=6, decimal_places=2)),
    ]
    state = apply_operations(
        MigrationExecutor(connection).loader.project_state(), migrations.CreateModel("Order", fields)
    )
    user_model, order_model = state.apps.get_model("auth", "User"), state.apps.get_model("shop", "Order")
    user = user_model.objects.create(username="ada")
    order_model.objects.bulk_create(order_model(user=user, reference=f"r{index}", total=index) for index in range(100))
    state = apply_operations(
        state,
        migrations.AddField("Order", "details", models.JSONField(default=dict)),
        migrations.AlterField("Order", "id", models.BigAutoField(primary_key=True)),
        migrations.AlterField("Order", "total", models.DecimalField(max_digits=12, decimal_places=2, db_index=True)),
        migrations.RenameField("Order", "reference", "code"),
    )
    orders = state.apps.get_model("shop", "Order").objects.using("second")
    assert orders.create(user_id=user.pk, code="new", total=50, details={"gift": True}).pk > 100
    with transaction.atomic("second"):
        assert orders.select_for_update().get(details__gift=True).code == "new"
        orders.filter(code__startswith="r1").update(total=models.F("total") + 1)
    try:
        orders.create(user_id=user.pk + 1000, code="orphan", total=1)
        raise AssertionError("the foreign key was not checked")
    except IntegrityError:
        pass
    assert orders.aggregate(sum=models.Sum("total")) == {"sum": Decimal(4950 + 50 + 11)}
    state.apps.get_model("auth", "User").objects.all().delete()
    assert orders.count() == 0
    apply_operations(state, migrations.DeleteModel("Order"))
    call_command("migrate", "auth", "zero", database="second", verbosity=0)


if __name__ == "__main__":
    main()
