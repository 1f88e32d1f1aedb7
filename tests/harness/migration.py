"""A run of `waterline migrate` from a stock server."""

import fcntl
import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psutil
import psycopg
from psycopg.conninfo import conninfo_to_dict

from harness.cluster import Cluster, run_process
from harness.engines import Row
from harness.paths import POSTGRES_BIN_DIRECTORY, WORKLOAD_DIRECTORY
from harness.polling import wait_until
from harness.workload import LoadOptions, PgbenchRun


def fetch_rows(url: str, sql: str) -> list[Row]:
    with psycopg.connect(url, autocommit=True, options="-c timezone=UTC -c datestyle=ISO") as connection:
        cursor = connection.execute(sql)
        return cursor.fetchall() if cursor.description else []


@dataclass
class Migration:
    cluster: Cluster
    source_url: str
    database: str
    state_directory: Path

    def query_source(self, sql: str) -> list[Row]:
        return fetch_rows(self.source_url, sql)

    def query_target(self, sql: str) -> list[Row]:
        return fetch_rows(self.cluster.get_postgres_url(database=self.database), sql)

    def has_target_lock_waiter(self) -> bool:
        query = "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
        node_count = len(self.cluster.get_node_names("compute"))
        return any(fetch_rows(self.cluster.get_postgres_url(index), query) for index in range(node_count))

    def get_path(self, name: str) -> Path:
        return self.state_directory / "waterline-migration" / name

    def format_command(self, action: str, *arguments: str) -> list[str]:
        directories = f"--dir={self.cluster.directory}", f"--state-directory={self.state_directory}"
        return [str(self.cluster.binary), "migrate", action, *directories, *arguments]

    def run_command(self, action: str, *arguments: str) -> str:
        return run_process(*self.format_command(action, *arguments))

    def start_migration(self, *arguments: str) -> None:
        self.run_command("start", "--source", self.source_url, *arguments)

    def spawn_command(self, action: str, *arguments: str) -> subprocess.Popen[str]:
        command = self.format_command(action, *arguments)
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def get_status(self) -> dict[str, Any]:
        return dict(json.loads(self.run_command("status", "--json"))) if self.get_path("plan.json").exists() else {}

    def kill_worker(self) -> None:
        psutil.Process(self.get_status()["worker_pid"]).kill()
        wait_until(lambda: self.get_status()["phase"] == "interrupted", "the worker's exit")

    @contextmanager
    def pause_applier(self) -> Iterator[None]:
        """Takes the locks that `verify` takes, so that changes accumulate in the spool."""
        with self.get_path("pause.lock").open("w") as pause_lock, self.get_path("apply.lock").open("w") as apply_lock:
            fcntl.flock(pause_lock, fcntl.LOCK_EX)
            fcntl.flock(apply_lock, fcntl.LOCK_EX)
            yield

    def wait_until_received(self) -> None:
        [(lsn,)] = self.query_source("SELECT pg_current_wal_flush_lsn()")
        query = f"SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn >= '{lsn}' AND NOT temporary"
        wait_until(lambda: self.query_source(query), "the slot's confirmation")

    def load_workload(self, order_count: int) -> None:
        files = (f"--file={WORKLOAD_DIRECTORY / name}.sql" for name in ("schema", "load", "functions"))
        variables = "-vON_ERROR_STOP=1", f"-vorder_count={order_count}"
        run_process(POSTGRES_BIN_DIRECTORY / "psql", "-Xq", *variables, *files, self.source_url)

    def run_workload(self, options: LoadOptions) -> PgbenchRun:
        parameters = conninfo_to_dict(self.source_url)
        variables = {f"PG{name.upper()}": str(parameters[name]) for name in ("host", "port", "user")}
        return PgbenchRun([variables | {"PGDATABASE": self.database}], options)


@contextmanager
def create_migration(
    cluster: Cluster, server_url: str, database: str, state_directory: Path, options: str = ""
) -> Iterator[Migration]:
    """Creates the empty source `database` on a server of `run_stock_postgres`. Aborts an unfinished migration."""
    fetch_rows(server_url, f"CREATE DATABASE {database} {options}")
    migration = Migration(cluster, server_url.replace("/postgres?", f"/{database}?"), database, state_directory)
    try:
        yield migration
    finally:
        if migration.get_path("plan.json").exists():
            migration.run_command("abort")
