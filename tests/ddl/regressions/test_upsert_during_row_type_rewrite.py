"""An upsert in a `table_rewrite` trigger can use an index whose keys have the rewritten table's row type."""

import psycopg
import pytest

from ddl.regressions.test_event_trigger_upsert_never_ends import SCHEMA
from harness import Cluster
from harness.oracle import run_statement
from harness.stock_postgres import run_stock_postgres

XFAIL_REASON = (
    "other: While ALTER TABLE changes a column and rewrites the table, an upsert in its `table_rewrite` trigger or in "
    "a default fails with 55006 if the unique index has keys of that table's row type."
)


def rewrite_key_table(url: str) -> str | None:
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(SCHEMA.replace("TYPE account_key AS", "TABLE account_key"))
        connection.execute("INSERT INTO accounts VALUES (5, 5); SET statement_timeout = '30s'")
        connection.execute("CREATE EVENT TRIGGER add_account ON table_rewrite EXECUTE FUNCTION add_account()")
        return run_statement(connection, "ALTER TABLE account_key ADD branch int DEFAULT random()").sqlstate


@pytest.mark.xfail(reason=XFAIL_REASON, strict=True)
def test_upsert_succeeds(cluster: Cluster) -> None:
    assert rewrite_key_table(cluster.get_postgres_url()) is None


def test_upsert_ends(cluster: Cluster) -> None:
    assert rewrite_key_table(cluster.get_postgres_url()) in (None, "55006")


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        assert rewrite_key_table(url) is None
