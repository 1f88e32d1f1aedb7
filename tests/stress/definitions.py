"""A client that replaces a function on any compute node, and then calls it on every node."""

import itertools
import random
from contextlib import closing
from multiprocessing.synchronize import Event

import psycopg

from harness import Cluster
from harness.engines import Row
from stress.connection import get_error_code
from stress.records import Machine, RecordWriter


class DefinitionClient:
    """Keeps its connections and prepared statements, so that each change has to invalidate a plan."""

    def __init__(self, cluster: Cluster, writer: RecordWriter) -> None:
        self.cluster, self.writer = cluster, writer
        self.compute_count = len(cluster.get_node_names("compute"))
        self.connections: dict[int, psycopg.Connection[Row]] = {}
        self.function_number = 0
        self.last_start_times = [writer.machine.get_time()] * self.compute_count

    def execute_statement(self, compute_index: int, sql: str) -> psycopg.Cursor[Row] | None:
        """Returns `None` after an error."""
        # A fault while the connection is idle shows in the next statement.
        previous_start_time = self.last_start_times[compute_index]
        self.last_start_times[compute_index] = self.writer.machine.get_time()
        try:
            if compute_index not in self.connections or self.connections[compute_index].closed:
                self.connections[compute_index] = self.cluster.connect_postgres(compute_index)
            return self.connections[compute_index].execute(sql, prepare=sql.startswith("SELECT"))
        except psycopg.Error as error:
            self.writer.add_error("ddl", get_error_code(error), str(error), compute_index, previous_start_time)
            return None

    def change_definition(self, version: int) -> None:
        call = f"stress.get_version_{self.function_number}()"
        statement = f"CREATE OR REPLACE FUNCTION {call} RETURNS bigint LANGUAGE sql RETURN {version}"
        if self.execute_statement(random.randrange(self.compute_count), statement) is None:
            # The statement may still commit.
            self.function_number += 1
            return
        for compute_index in random.sample(range(self.compute_count), self.compute_count):
            # DDL skips an unreachable node, which has to apply the change before it serves a position.
            if self.execute_statement(compute_index, "SELECT waterline.current_lsn()") is None:
                continue
            for (actual,) in self.execute_statement(compute_index, f"SELECT {call}") or ():
                self.writer.add_json("definitions", compute_index=compute_index, expected=version, actual=actual)


def run_definition_changes(cluster: Cluster, machine: Machine, interval_seconds: float, stop_event: Event) -> None:
    with closing(RecordWriter(machine, "ddl")) as writer:
        client = DefinitionClient(cluster, writer)
        for version in itertools.count():
            if stop_event.wait(random.uniform(0, 2 * interval_seconds)):
                return
            client.change_definition(version)
