"""DDL in a cluster that was restored with `--from` does not reach the source cluster."""

from contextlib import suppress
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, reserve_ports

SCHEMA = """
    CREATE TABLE orders (id int PRIMARY KEY, total int);
    CREATE TABLE refunds (id int PRIMARY KEY, order_id int CONSTRAINT one_refund UNIQUE);
    CREATE TABLE notes (id int);
    INSERT INTO orders SELECT i, 10 FROM generate_series(1, 100) AS i;
    INSERT INTO refunds VALUES (1, 7);
    CREATE VIEW revenue AS SELECT sum(total) AS total FROM orders;
"""


def run_ddl_in_copy(source: Cluster, directory: Path, compute_count: int) -> None:
    source.query(SCHEMA)
    source.run_command("pin create", "nightly")
    with source.connect_postgres() as connection:
        for _ in range(200):
            connection.execute("UPDATE orders SET total = total WHERE id = 1")
    # The new cluster's file is derived from the source's: other addresses, another bucket, the same credentials.
    credentials = [f"--set=credentials.{key}={value}" for key, value in source.get_config()["credentials"].items()]
    copy = Cluster(directory)
    with reserve_ports() as base_port:
        copy.run_local("create", f"--base-port={base_port}", f"--computes={compute_count}", *credentials)
        try:
            copy.run_command("restore", "--from", source.config_path, "--pin=nightly")
            copy.start()
            copy.query("CREATE OR REPLACE VIEW revenue AS SELECT sum(total) AS total FROM orders WHERE id <= 3")
            copy.query("DROP TABLE notes")
            copy.query("ALTER TABLE refunds DROP CONSTRAINT one_refund")
        finally:
            copy.stop()


def check_source_is_unchanged(source: Cluster) -> None:
    with suppress(psycopg.errors.UniqueViolation):
        source.query("INSERT INTO refunds VALUES (2, 7)", compute_index=1)
    sql = "SELECT (SELECT total FROM revenue), to_regclass('notes')::text, (SELECT sum(id) FROM refunds)"
    assert [source.query(sql, compute_index=index) for index in range(2)] == [[(1000, "notes", 1)]] * 2
    source.tier()
    source.run_command("verify")


@pytest.mark.xfail(reason="known issue", strict=True)
def test_ddl_in_a_smaller_copy_leaves_the_source_unchanged(cluster, tmp_path):
    run_ddl_in_copy(cluster, tmp_path, compute_count=1)
    check_source_is_unchanged(cluster)


def test_ddl_in_a_copy_with_all_node_names_control(cluster, tmp_path):
    run_ddl_in_copy(cluster, tmp_path, compute_count=2)
    check_source_is_unchanged(cluster)
