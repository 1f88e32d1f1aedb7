"""`waterline verify --pin` must report a pin's damaged index, whatever DDL has followed the pin."""

import pytest

from harness import Cluster, CommandError, wait_until
from operations.regressions.test_verify_skips_indexed_values import FUNCTION


def pin_damaged_index(cluster: Cluster) -> None:
    cluster.query(
        f"""{FUNCTION.format("total")};
            CREATE TABLE orders AS SELECT 1 AS total; CREATE INDEX by_total ON orders (adjust(total))"""
    )
    cluster.query(FUNCTION.format("total + 1"))
    cluster.run_command("pin create", "nightly")


@pytest.mark.parametrize(
    "statement", ["REINDEX INDEX by_total", "DROP INDEX by_total", "DROP TABLE orders", FUNCTION.format("total")]
)
def test_pin_stays_damaged_after_ddl(start_cluster, statement: str) -> None:
    cluster: Cluster = start_cluster(computes=1)
    pin_damaged_index(cluster)
    cluster.query(statement)
    with pytest.raises(CommandError, match="do not have the values"):
        cluster.run_command("verify", "--pin=nightly")


def test_intact_pin_is_recomputed_after_ddl(start_cluster) -> None:
    cluster: Cluster = start_cluster({"settings.retention_seconds": 2}, computes=1)
    cluster.query("CREATE DATABASE shop")
    for database in ("postgres", "shop"):
        with cluster.connect_postgres(database=database) as connection:
            connection.execute(
                f"""{FUNCTION.format("total")};
                CREATE TABLE orders (id serial PRIMARY KEY, total int, note text); INSERT INTO orders VALUES (1, 5);
                CREATE INDEX ON orders (adjust(total));
                CREATE MATERIALIZED VIEW totals AS TABLE orders WITH NO DATA; CREATE INDEX ON totals (total);
                CREATE TABLE events (id int PRIMARY KEY) PARTITION BY LIST (id);
                CREATE TABLE other_events PARTITION OF events DEFAULT"""
            )
    cluster.run_command("pin create", "nightly")
    cluster.query(f"{FUNCTION.format('total + 1')}; DROP TABLE events")
    later_lsn = cluster.get_current_lsn()
    cluster.query("DROP DATABASE shop WITH (FORCE)")

    def has_retention_ended() -> bool:
        cluster.query("UPDATE orders SET note = 'shipped'")
        cluster.tier(evict=True)
        try:
            cluster.run_command("files", "--at-lsn", later_lsn)
        except CommandError:
            return True
        return False

    wait_until(has_retention_ended, "the expiry of the positions after the pin")
    cluster.kill_node("compute-0")
    assert "recomputed the entries of 8 indexes" in cluster.run_command("verify", "--pin=nightly")


def test_pin_is_verified_beside_a_table_lock(start_cluster) -> None:
    cluster: Cluster = start_cluster(computes=1)
    pin_damaged_index(cluster)
    with cluster.connect_postgres() as connection, pytest.raises(CommandError, match="do not have the values"):
        connection.execute("BEGIN; LOCK orders")
        cluster.run_command("verify", "--pin=nightly")


def test_pin_does_not_pass_without_the_log(start_cluster) -> None:
    cluster: Cluster = start_cluster(computes=1)
    pin_damaged_index(cluster)
    cluster.kill_node(*cluster.get_node_names("log"))
    with pytest.raises(CommandError, match=r"(?s)status 3:.*recomputed the entries of only 0 indexes"):
        cluster.run_command("verify", "--pin=nightly")


def test_restored_pin_control(start_cluster) -> None:
    source, copy = start_cluster(computes=1), start_cluster(computes=1)
    pin_damaged_index(source)
    source.query("REINDEX INDEX by_total")
    copy.stop()
    for node_name in copy.get_node_names():
        copy.delete_node_data(node_name)
    copy.run_command("restore", "--from", source.config_path, "--pin=nightly")
    copy.start()
    with pytest.raises(CommandError, match="do not have the values"):
        copy.run_command("verify")
