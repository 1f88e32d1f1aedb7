"""A read at a pin interprets a column as the pin's catalog defines it, or fails with 72000."""

import psycopg
import pytest

from harness import Cluster

SWAP_SQL = "{rename} latitude TO swapped; {rename} longitude TO latitude; {rename} swapped TO longitude"
CASE_INSENSITIVE_SQL = """
CREATE COLLATION case_insensitive (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
CREATE TABLE customers (id int PRIMARY KEY, email text);
INSERT INTO customers VALUES (1, 'ada@example.com'), (2, 'ADA@example.com');
"""
COLLATION_QUERY = "SELECT count(*) FROM customers WHERE email = 'ada@example.com'"
COLLATION_CHANGE = "ALTER TABLE customers ALTER email TYPE text COLLATE case_insensitive"
ATTRIBUTE_SQL = """
CREATE TYPE location AS (latitude int, longitude int);
CREATE TABLE stores (id int PRIMARY KEY, location location);
INSERT INTO stores VALUES (1, (52, 13));
"""
ATTRIBUTE_QUERY = "SELECT (location).latitude FROM stores"


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster(computes=1, log_nodes=1, page_servers=1)


def check_read_at_pin(cluster: Cluster, name: str, schema_sql: str, query: str, later_sql: str) -> None:
    """Checks that `query` at a pin that precedes `later_sql` gives its earlier rows, or 72000."""
    with cluster.connect_postgres() as connection:
        connection.execute(f"CREATE SCHEMA {name}; SET search_path = {name}; {schema_sql}")
        expected_rows = connection.execute(query).fetchall()
        pinned_lsn = cluster.run_command("pin create", name).split()[1]
        connection.execute(later_sql)
        connection.execute(f"SET waterline.read_lsn = {pinned_lsn}")
        try:
            rows = connection.execute(query).fetchall()
        except psycopg.Error as error:
            assert error.sqlstate == "72000"
            return
        assert rows == expected_rows


def test_read_at_pin_after_swapped_attribute_names(shared_cluster: Cluster) -> None:
    later_sql = SWAP_SQL.format(rename="ALTER TYPE location RENAME ATTRIBUTE")
    check_read_at_pin(shared_cluster, "attributes", ATTRIBUTE_SQL, ATTRIBUTE_QUERY, later_sql)


def test_read_at_pin_after_a_collation_change(shared_cluster: Cluster) -> None:
    check_read_at_pin(shared_cluster, "collation_change", CASE_INSENSITIVE_SQL, COLLATION_QUERY, COLLATION_CHANGE)


def test_read_at_pin_after_a_swap_in_a_child(shared_cluster: Cluster) -> None:
    schema_sql = """CREATE TABLE stores (latitude int, longitude int); CREATE TABLE outlets () INHERITS (stores);
        INSERT INTO outlets VALUES (52, 13)"""
    swap_sql = SWAP_SQL.format(rename="ALTER TABLE outlets RENAME")
    later_sql = f"ALTER TABLE outlets NO INHERIT stores; {swap_sql}; ALTER TABLE outlets INHERIT stores"
    check_read_at_pin(shared_cluster, "child", schema_sql, "SELECT latitude FROM stores", later_sql)


def test_read_at_pin_succeeds_after_harmless_changes(shared_cluster: Cluster) -> None:
    with shared_cluster.connect_postgres() as connection:
        connection.execute(f"{ATTRIBUTE_SQL}; ALTER TABLE stores ADD name varchar(9); UPDATE stores SET name = 'a'")
        pinned_lsn = shared_cluster.run_command("pin create", "harmless").split()[1]
        connection.execute("ALTER TABLE stores ALTER name TYPE text; ALTER TABLE stores RENAME id TO store_id")
        connection.execute("ALTER TYPE location RENAME ATTRIBUTE longitude TO east")
        connection.execute(f"SET waterline.read_lsn = {pinned_lsn}")
        assert connection.execute("SELECT store_id, name, (location).* FROM stores").fetchall() == [(1, "a", 52, 13)]
