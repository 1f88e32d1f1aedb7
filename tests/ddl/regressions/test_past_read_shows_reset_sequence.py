"""A read at a pin shows a sequence at or past the values that the pin's rows use, or fails."""

import os

import psycopg
import pytest

from harness import POSTGRES_BIN_DIRECTORY, Cluster
from harness.cluster import run_process
from harness.stock_postgres import run_stock_postgres

ROW_COUNT = 100
RESETS = {
    "restart_identity": "TRUNCATE orders RESTART IDENTITY",
    "set_value": "DELETE FROM orders; SELECT setval('orders_id_seq', 1, false)",
    "restart": "ALTER SEQUENCE orders_id_seq RESTART",
}


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster(computes=1, log_nodes=1, page_servers=1)


def pin_orders(cluster: Cluster, database: str, later_sql: str) -> int:
    """Returns the LSN of a pin that follows ROW_COUNT inserts and precedes `later_sql`."""
    cluster.query(f"CREATE DATABASE {database}")
    with cluster.connect_postgres(database=database) as connection:
        connection.execute("CREATE TABLE orders (id serial, amount int)")
        connection.execute(f"INSERT INTO orders (amount) SELECT generate_series(1, {ROW_COUNT})")
        pinned_lsn = int(cluster.run_command("pin create", database).split()[1])
        # The newest manifest then has no state of the pin.
        cluster.tier()
        connection.execute(later_sql)
        cluster.tier()
    return pinned_lsn


def restore_dump_and_insert(cluster: Cluster, database: str, pinned_lsn: int) -> tuple[int, int]:
    """Returns the counts of rows and of distinct ids after one insert into a restored dump of `pinned_lsn`."""
    environment = os.environ | {"PGOPTIONS": f"-c waterline.read_lsn={pinned_lsn}"}
    source_url = cluster.get_postgres_url(database=database)
    dump = run_process(POSTGRES_BIN_DIRECTORY / "pg_dump", "--inserts", source_url, environment=environment)
    with run_stock_postgres() as url, psycopg.connect(url, autocommit=True) as connection:
        connection.execute("\n".join(line for line in dump.splitlines() if not line.startswith("\\")).encode())
        connection.execute("INSERT INTO public.orders (amount) VALUES (0)")
        [counts] = connection.execute("SELECT count(*), count(DISTINCT id) FROM public.orders").fetchall()
        return counts


@pytest.mark.parametrize("name", RESETS)
def test_sequence_at_pin_covers_its_rows(shared_cluster: Cluster, name: str) -> None:
    pinned_lsn = pin_orders(shared_cluster, f"query_{name}", RESETS[name])
    with shared_cluster.connect_postgres(database=f"query_{name}") as connection:
        connection.execute(f"SET waterline.read_lsn = {pinned_lsn}")
        assert connection.execute("SELECT max(id) FROM orders").fetchall() == [(ROW_COUNT,)]
        assert connection.execute(f"SELECT last_value >= {ROW_COUNT} FROM pg_sequences").fetchall() == [(True,)]
        try:
            [(last_value,)] = connection.execute("SELECT last_value FROM orders_id_seq").fetchall()
        except psycopg.Error as error:
            assert error.sqlstate == "72000"
            return
        assert last_value >= ROW_COUNT


@pytest.mark.parametrize("name", RESETS)
def test_dump_of_pin_repeats_no_id(shared_cluster: Cluster, name: str) -> None:
    pinned_lsn = pin_orders(shared_cluster, f"dump_{name}", RESETS[name])
    assert restore_dump_and_insert(shared_cluster, f"dump_{name}", pinned_lsn) == (ROW_COUNT + 1, ROW_COUNT + 1)


def test_dump_of_pin_without_a_reset_control(shared_cluster: Cluster) -> None:
    pinned_lsn = pin_orders(shared_cluster, "dump_without_reset", "TRUNCATE orders")
    assert restore_dump_and_insert(shared_cluster, "dump_without_reset", pinned_lsn) == (ROW_COUNT + 1, ROW_COUNT + 1)
