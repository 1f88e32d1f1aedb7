"""DDL that changes another session's temporary table must leave no catalog row of that table on other nodes."""

import time
import uuid
from collections.abc import Callable

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

Connection = psycopg.Connection


def run_beside_temporary_table(url: str, definition: str, statement: str) -> None:
    """Runs `statement` while another session has the temporary table of `definition`, which it then drops."""
    with psycopg.connect(url, autocommit=True) as owner, psycopg.connect(url, autocommit=True) as administrator:
        owner.execute(definition.encode())
        administrator.execute(statement.encode())
        owner.execute("DISCARD TEMP")


def check_role_drop(url: str, other: Connection) -> None:
    former, current = (f"{prefix}_{uuid.uuid4().hex[:8]}" for prefix in ("former", "current"))
    other.execute(f"CREATE ROLE {former}; CREATE ROLE {current}".encode())
    definition = f"CREATE TEMP TABLE drafts (id int); CREATE POLICY own ON drafts TO {former}, {current} USING (true)"
    run_beside_temporary_table(url, definition, f"DROP OWNED BY {former}")
    try:
        other.execute(f"DROP ROLE {current}".encode())
    except psycopg.errors.InternalError_ as error:
        pytest.fail(f"DROP ROLE of a role without objects failed: {error}")


def check_orphaned_columns(url: str, other: Connection) -> None:
    name = f"next_number_{time.monotonic_ns()}"
    query = "SELECT count(*) FROM pg_attribute WHERE attrelid NOT IN (SELECT oid FROM pg_class)"
    other.execute(f"CREATE FUNCTION {name}() RETURNS int RETURN 1".encode())
    previous_count = other.execute(query).fetchall()
    definition = f"CREATE TEMP TABLE drafts (number int DEFAULT {name}())"
    run_beside_temporary_table(url, definition, f"DROP FUNCTION {name} CASCADE")
    assert other.execute(query).fetchall() == previous_count


def check_aggregate(url: str, other: Connection) -> None:
    with psycopg.connect(url, autocommit=True) as owner:
        owner.execute("CREATE AGGREGATE pg_temp.total(int) (SFUNC = int4pl, STYPE = int)")
        assert other.execute("SELECT FROM pg_aggregate WHERE aggfnoid NOT IN (SELECT oid FROM pg_proc)").rowcount == 0


Check = Callable[[str, Connection], None]
with_each_check = pytest.mark.parametrize("check", [check_role_drop, check_orphaned_columns, check_aggregate])


@with_each_check
def test_other_node_has_no_temporary_rows(shared_cluster: Cluster, check: Check) -> None:
    with psycopg.connect(shared_cluster.get_postgres_url(1), autocommit=True) as other:
        check(shared_cluster.get_postgres_url(0), other)


@with_each_check
def test_stock_postgres_control(check: Check) -> None:
    with run_stock_postgres() as url, psycopg.connect(url, autocommit=True) as other:
        check(url, other)
