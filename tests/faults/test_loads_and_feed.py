"""The fault test with the default timeouts, beside bulk loads and a subscriber of the change feed."""

import itertools
import subprocess
from contextlib import closing
from pathlib import Path

import psycopg

from faults.injector import Fault, Injector, Schedule
from faults.recorder import RECOVERY_TIMEOUT_SECONDS, Recorder, record_history
from faults.runner import CLUSTER_OPTIONS
from harness import ENGINES, Cluster, wait_until
from harness.change_feed import create_subscription
from harness.network import Network, create_network
from harness.stock_postgres import run_stock_postgres

LOADED_IDS = range(20_000)
LOAD_OPTIONS = ["--task-size=8KiB", "--jobs=2"]
LOCK_KEY = 7
# One table for each round.
LOAD_SCHEMA = f"""CREATE FUNCTION wait_for_lock() RETURNS bool LANGUAGE plpgsql
    AS 'BEGIN PERFORM pg_advisory_xact_lock_shared({LOCK_KEY}); RETURN true; END';""" + "".join(
    f"CREATE TABLE loaded_{index} (id int PRIMARY KEY CHECK (id <> 10000 OR wait_for_lock()));" for index in range(4)
)
# Without keys, the subscriber shows a repeated insert as a second row.
SUBSCRIBER_SCHEMA = """CREATE TABLE accounts (account int PRIMARY KEY, version bigint, balance bigint);
    CREATE TABLE sales (sale bigint, token bigint, quantity int)"""
PUBLISHED_ROWS_QUERY = "SELECT * FROM accounts UNION ALL SELECT * FROM sales ORDER BY 1, 2, 3"


class LoadInjector(Injector):
    """Injects each fault while a load waits for an advisory lock in the middle of its file."""

    def __init__(self, cluster: Cluster, recorder: Recorder, network: Network, seed: int, input_path: Path) -> None:
        super().__init__(cluster, recorder, network, seed)
        self.input_path = input_path
        self.loads: dict[str, subprocess.Popen[bytes]] = {}
        input_path.write_text("".join(f"{row_id}\n" for row_id in LOADED_IDS))

    def is_copying(self, table: str) -> bool:
        query = f"SELECT pid FROM pg_stat_activity WHERE state = 'active' AND query ~ '^COPY.*{table}'"
        indexes = range(len(self.cluster.get_node_names("compute")))
        return any(self.cluster.query(query, compute_index=index) for index in indexes)

    def inject_fault(self, fault: Fault, active_faults: list[Fault]) -> None:
        table = f"loaded_{len(self.loads)}"
        with closing(self.cluster.connect_postgres()) as locker:
            locker.execute(f"SELECT pg_advisory_lock({LOCK_KEY})")
            command = [self.cluster.binary, "load", "--dir", self.cluster.directory, *LOAD_OPTIONS, table]
            self.loads[table] = subprocess.Popen([*command, self.input_path])
            wait_until(lambda: self.is_copying(table), "a task of the load", RECOVERY_TIMEOUT_SECONDS)
            super().inject_fault(fault, active_faults)

    def finish_loads(self) -> None:
        """A failed load is complete or absent, and then its rerun completes it."""
        for table, process in self.loads.items():
            query = f"SELECT count(*), sum(id) FROM {table}"
            if process.wait(RECOVERY_TIMEOUT_SECONDS) != 0 and self.cluster.query(query) == [(0, None)]:
                self.cluster.run_command("load", *LOAD_OPTIONS, table, self.input_path)
            assert self.cluster.query(query) == [(len(LOADED_IDS), sum(LOADED_IDS))], table


def test_loads_and_feed_keep_the_promises(start_cluster, tmp_path: Path) -> None:
    cluster = start_cluster(**CLUSTER_OPTIONS)
    schedule = Schedule(seed=7, roles=["compute", "pageserver", "log"], kinds=["kill"])
    cluster.query(LOAD_SCHEMA)
    with (
        run_stock_postgres("wal_retrieve_retry_interval=200ms") as stock_url,
        psycopg.connect(stock_url, autocommit=True) as subscriber,
        create_network(cluster) as network,
    ):
        with record_history(cluster, schedule.seed) as recorder:
            cluster.query("CREATE PUBLICATION bank FOR TABLE accounts, sales")
            subscriber.execute(SUBSCRIBER_SCHEMA)
            create_subscription(cluster, subscriber, "bank")
            injector = LoadInjector(cluster, recorder, network, schedule.seed, tmp_path / "ids.csv")
            for faults in injector.generate_rounds(schedule):
                injector.run_round(faults)
                injector.finish_loads()
        for table, engine in itertools.product(injector.loads, ENGINES):
            assert cluster.query(f"SELECT id FROM {table} ORDER BY id", engine) == [(row_id,) for row_id in LOADED_IDS]
        expected_rows = cluster.query(PUBLISHED_ROWS_QUERY)
        wait_until(
            lambda: subscriber.execute(PUBLISHED_ROWS_QUERY).fetchall() == expected_rows,
            "the subscriber to have the publisher's rows",
            RECOVERY_TIMEOUT_SECONDS,
        )
