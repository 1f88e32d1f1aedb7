"""`waterline purge` removes the replaced values of a column that was the primary key."""

import pytest

from harness import Cluster, CommandError
from tiering.regressions.test_purge_keeps_unmaintained_index import insert_customers
from tiering.regressions.test_purge_skips_invalid_index import count_stored_values


def drop_key_without_rewrite(cluster: Cluster, table: str, constraint: str, setup_sql: str = "") -> None:
    """Leaves the rows' keys as formats 1 to 3 did. Only an extension's script may edit `pg_index`."""
    [(data_directory,)] = cluster.query("SHOW data_directory")
    script = f"UPDATE pg_index SET indisprimary = false WHERE indexrelid = $${constraint}$$::regclass"
    cluster.query(
        f"""{setup_sql};
            COPY (SELECT 'default_version = 1') TO PROGRAM 'mkdir -p extension && cat > extension/unkey.control';
            COPY (SELECT '{script}') TO '{data_directory}/extension/unkey--1.sql';
            SET LOCAL extension_control_path = '{data_directory}'; CREATE EXTENSION unkey; DROP EXTENSION unkey;
            ALTER TABLE {table} DROP CONSTRAINT {constraint}"""
    )


@pytest.mark.parametrize("is_rewritten", [False, True])
def test_purge_removes_the_values_of_a_former_key(start_cluster, is_rewritten: bool) -> None:
    cluster: Cluster = start_cluster(computes=1)
    cluster.query("CREATE TABLE customers (id int, passport_number text PRIMARY KEY)")
    sample = insert_customers(cluster)
    drop_key_without_rewrite(cluster, "customers", "customers_pkey")
    cluster.query("UPDATE customers SET passport_number = ''")
    if is_rewritten:
        cluster.query("VACUUM FULL customers")
    cluster.run_command("purge", "customers")
    assert count_stored_values(cluster, sample) == 0


def test_key_that_was_never_committed(start_cluster) -> None:
    """No descriptor records this key, as after format 1."""
    cluster: Cluster = start_cluster(computes=2)
    cluster.query(
        """CREATE TABLE customers (id int, passport_number text) PARTITION BY RANGE (id);
           CREATE INDEX ON customers (id);
           CREATE TABLE "Old; customers" PARTITION OF customers FOR VALUES FROM (0) TO (15000);
           CREATE TABLE new_customers PARTITION OF customers DEFAULT"""
    )
    sample = insert_customers(cluster)
    add_key = 'ALTER TABLE "Old; customers" ADD CONSTRAINT former_key PRIMARY KEY (passport_number)'
    drop_key_without_rewrite(cluster, '"Old; customers"', "former_key", add_key)
    cluster.query("ALTER TABLE customers DROP passport_number")
    storage_query = "SELECT pg_relation_filenode('new_customers')"
    storage_id = cluster.query(storage_query)
    cluster.run_command("purge", "customers")
    assert cluster.query("SELECT count(*) FROM customers") == [(20_000,)]
    assert count_stored_values(cluster, sample) == 0
    assert cluster.query(storage_query) == storage_id
    cluster.run_command("verify")


def test_purge_fails_if_it_cannot_replace_the_keys(start_cluster) -> None:
    cluster: Cluster = start_cluster(computes=1)
    cluster.query("CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (1)")
    drop_key_without_rewrite(cluster, "customers", "customers_pkey")
    cluster.query("CREATE TABLE visits AS SELECT 1 AS id")
    cluster.kill_node(cluster.get_node_names("compute")[0])
    cluster.run_command("purge", "visits")
    with pytest.raises(CommandError, match="dropped primary key"):
        cluster.run_command("purge", "customers")
