"""The fault test with the default timeouts, beside bulk loads and a subscriber of the change feed."""

from contextlib import suppress
from pathlib import Path

import psycopg

from faults.injector import Injector, Schedule
from faults.recorder import RECOVERY_TIMEOUT_SECONDS, record_history
from faults.runner import CLUSTER_OPTIONS
from harness import ENGINES, Cluster, CommandError, wait_until
from harness.change_feed import create_subscription
from harness.history import repeat_in_background
from harness.network import create_network
from harness.stock_postgres import run_stock_postgres

LOADED_IDS = range(20_000)
# Without keys, the subscriber shows a repeated insert as a second row.
SUBSCRIBER_SCHEMA = """CREATE TABLE accounts (account int PRIMARY KEY, version bigint, balance bigint);
    CREATE TABLE sales (sale bigint, token bigint, quantity int)"""
PUBLISHED_ROWS_QUERY = "SELECT * FROM accounts UNION ALL SELECT * FROM sales ORDER BY 1, 2, 3"


class Loader:
    """Loads one file into a new table each time."""

    def __init__(self, cluster: Cluster, path: Path) -> None:
        self.cluster, self.path = cluster, path
        self.attempt_count = 0
        self.acknowledged_tables: set[str] = set()
        path.write_text("".join(f"{row_id}\n" for row_id in LOADED_IDS))

    def run_load(self) -> None:
        self.attempt_count += 1
        table = f"loaded_{self.attempt_count}"
        with suppress(psycopg.OperationalError, CommandError):
            self.cluster.query(f"CREATE TABLE {table} (id int PRIMARY KEY)")
            self.cluster.run_command("load", "--task-size=8KiB", "--jobs=2", table, self.path)
            self.acknowledged_tables.add(table)

    def wait_for_load(self) -> None:
        old_count = len(self.acknowledged_tables)
        wait_until(lambda: len(self.acknowledged_tables) > old_count, "a successful load", RECOVERY_TIMEOUT_SECONDS)

    def check_tables(self) -> None:
        """An acknowledged load is complete, and any other is complete or absent."""
        tables = {name for (name,) in self.cluster.query("SELECT tablename FROM pg_tables WHERE tablename ~ '^loaded'")}
        assert self.acknowledged_tables <= tables
        complete_totals = (len(LOADED_IDS), sum(LOADED_IDS))
        for table in tables:
            [totals] = {self.cluster.query(f"SELECT count(*), sum(id) FROM {table}", engine)[0] for engine in ENGINES}
            assert totals == complete_totals or (totals == (0, None) and table not in self.acknowledged_tables), table


def test_loads_and_feed_keep_the_promises(start_cluster, tmp_path: Path) -> None:
    cluster = start_cluster(**CLUSTER_OPTIONS)
    schedule = Schedule(seed=7, roles=["compute", "pageserver", "log"], kinds=["kill"])
    loader = Loader(cluster, tmp_path / "ids.csv")
    with (
        run_stock_postgres("wal_retrieve_retry_interval=200ms") as stock_url,
        psycopg.connect(stock_url, autocommit=True) as subscriber,
        create_network(cluster) as network,
    ):
        with record_history(cluster, schedule.seed) as recorder:
            cluster.query("CREATE PUBLICATION bank FOR TABLE accounts, sales")
            subscriber.execute(SUBSCRIBER_SCHEMA)
            create_subscription(cluster, subscriber, "bank")
            injector = Injector(cluster, recorder, network, schedule.seed)
            with repeat_in_background(loader.run_load):
                for faults in injector.generate_rounds(schedule):
                    loader.wait_for_load()
                    injector.run_round(faults)
        loader.check_tables()
        expected_rows = cluster.query(PUBLISHED_ROWS_QUERY)
        wait_until(
            lambda: subscriber.execute(PUBLISHED_ROWS_QUERY).fetchall() == expected_rows,
            "the subscriber to have the publisher's rows",
            RECOVERY_TIMEOUT_SECONDS,
        )
        print(f"{len(loader.acknowledged_tables)} of {loader.attempt_count} loads; {len(expected_rows)} published rows")
