"""A read at a pin returns the rows of a default partition that a later bound of its parent excludes."""

import psycopg
import pytest

from harness import Cluster

# Each scenario has a schema with the orders 1 and 2, and DDL that narrows the partition constraint of `orders`.
SCENARIOS = {
    "attached_to_new_parent": (
        """
        CREATE TABLE orders (id int, year int) PARTITION BY RANGE (year);
        CREATE TABLE orders_2026 PARTITION OF orders FOR VALUES FROM (2026) TO (2027);
        CREATE TABLE orders_default PARTITION OF orders DEFAULT;
        """,
        """
        CREATE TABLE all_orders (id int, year int) PARTITION BY RANGE (year);
        ALTER TABLE all_orders ATTACH PARTITION orders FOR VALUES FROM (2026) TO (MAXVALUE);
        """,
    ),
    "default_partition_with_new_sibling": (
        """
        CREATE TABLE all_orders (id int, year int) PARTITION BY RANGE (year);
        CREATE TABLE orders PARTITION OF all_orders DEFAULT PARTITION BY RANGE (year);
        CREATE TABLE orders_2026 PARTITION OF orders FOR VALUES FROM (2026) TO (2027);
        CREATE TABLE orders_default PARTITION OF orders DEFAULT;
        """,
        "CREATE TABLE archived_orders PARTITION OF all_orders FOR VALUES FROM (MINVALUE) TO (2026)",
    ),
}
QUERY = "SELECT id FROM orders WHERE year <= 2026 ORDER BY id"
EXPECTED_ROWS = [(1,), (2,)]


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster(computes=1, log_nodes=1, page_servers=1)


def read_at_pin(cluster: Cluster, name: str, schema_sql: str, later_sql: str) -> object:
    """Returns the rows of QUERY at a pin that precedes `later_sql`, or the SQLSTATE of its error."""
    with cluster.connect_postgres() as connection:
        connection.execute(f"CREATE SCHEMA {name}; SET search_path = {name}; {schema_sql}")
        connection.execute("INSERT INTO orders VALUES (1, 2019), (2, 2026)")
        assert connection.execute(QUERY).fetchall() == EXPECTED_ROWS
        pinned_lsn = cluster.run_command("pin create", name).split()[1]
        connection.execute(f"DELETE FROM orders WHERE year < 2026; {later_sql}")
        connection.execute(f"SET waterline.read_lsn = {pinned_lsn}")
        try:
            return connection.execute(QUERY).fetchall()
        except psycopg.Error as error:
            return error.sqlstate


@pytest.mark.parametrize("name", SCENARIOS)
def test_read_at_pin_has_the_rows_outside_a_later_bound(shared_cluster: Cluster, name: str) -> None:
    assert read_at_pin(shared_cluster, name, *SCENARIOS[name]) == EXPECTED_ROWS


@pytest.mark.parametrize("name", SCENARIOS)
def test_read_at_pin_without_a_later_bound_control(shared_cluster: Cluster, name: str) -> None:
    schema_sql, _ = SCENARIOS[name]
    later_sql = "CREATE TABLE unrelated (id int)"
    assert read_at_pin(shared_cluster, f"{name}_unchanged", schema_sql, later_sql) == EXPECTED_ROWS
