"""A server that shapes run on, through stock clients only."""

import os
from dataclasses import dataclass
from pathlib import Path

from harness import POSTGRES_BIN_DIRECTORY, Cluster
from harness.cluster import run_process


@dataclass(frozen=True)
class System:
    # libpq variables.
    endpoint: dict[str, str]
    work_directory: Path
    # Absent for stock PostgreSQL.
    cluster: Cluster | None = None

    def run_client(self, program: str, *arguments: object) -> str:
        environment = os.environ | self.endpoint | {"PGTZ": "UTC"}
        return run_process(POSTGRES_BIN_DIRECTORY / program, *arguments, environment=environment)

    def run_sql(self, *statements: str) -> str:
        """Runs each statement in its own transaction, and returns what they print."""
        return self.run_client("psql", "-XqAt", "-vON_ERROR_STOP=1", *(f"--command={text}" for text in statements))

    def finish_background_work(self, evict: bool = False) -> None:
        """Keeps the folds or checkpoints of one run out of the next. `evict` also empties Waterline's caches."""
        if self.cluster is None:
            self.run_sql("CHECKPOINT")
            return
        self.cluster.tier(evict=evict)
        if evict:
            # A compute node caches pages too.
            self.cluster.restart_node("compute-0")
