"""`nextval` with CACHE 1 and `clock_timestamp` must ascend with the updates of a row, also beside `n = n + 1`."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from uuid import uuid4

import pytest

from faults.fast_paths import FastPathMeter
from harness import wait_until

WRITER_COUNT = 6
DURATION_SECONDS = 6
ASSIGNMENTS = {"version": "nextval('{table}_versions')", "updated_at": "clock_timestamp()"}


def list_regressions(cluster, column: str, counter_expression: str) -> list[tuple]:
    """Polls one row while autocommit UPDATEs change it. Returns the consecutive reads in which `column` decreased."""
    table = f"stock_{uuid4().hex}"
    cluster.query(
        f"""CREATE SEQUENCE {table}_versions;
            CREATE TABLE {table} (id int PRIMARY KEY, quantity bigint, version bigint, updated_at timestamptz);
            INSERT INTO {table} VALUES (1, 0, 0, now())"""
    )
    assignment = ASSIGNMENTS[column].format(table=table)
    deadline = time.monotonic() + DURATION_SECONDS

    def repeat_update(writer_index: int) -> None:
        with cluster.connect_postgres(writer_index % 2) as connection:
            while time.monotonic() < deadline:
                connection.execute(
                    f"UPDATE {table} SET quantity = {counter_expression}, {column} = {assignment} WHERE id = 1"
                )

    values = []
    with ThreadPoolExecutor(WRITER_COUNT) as executor, cluster.connect_postgres() as reader:
        results = executor.map(repeat_update, range(WRITER_COUNT))
        while time.monotonic() < deadline:
            values.append(reader.execute(f"SELECT {column} FROM {table} WHERE id = 1").fetchone()[0])
        list(results)
    return [(earlier, later) for earlier, later in itertools.pairwise(values) if later < earlier]


@pytest.mark.parametrize("column", ASSIGNMENTS)
def test_generated_value_ascends_beside_an_increment(shared_cluster, column):
    assert len(list_regressions(shared_cluster, column, "quantity + 1")) == 0


@pytest.mark.parametrize("column", ASSIGNMENTS)
def test_generated_value_ascends_without_an_increment_control(shared_cluster, column):
    assert len(list_regressions(shared_cluster, column, "abs(quantity) + 1")) == 0


def test_update_that_reads_the_clock_is_not_an_increment(shared_cluster):
    def count_increments(assignment: str) -> int:
        meter = FastPathMeter(shared_cluster)
        old_count = meter.read_counters("compute-0")["increment_commit"]
        for _ in range(50):
            connection.execute(f"UPDATE clocked SET quantity = quantity + 1, updated_at = {assignment} WHERE id = 1")
        return meter.read_counters("compute-0")["increment_commit"] - old_count

    with shared_cluster.connect_postgres() as connection:
        connection.execute("CREATE TABLE clocked (id int PRIMARY KEY, quantity bigint, updated_at timestamptz)")
        connection.execute("INSERT INTO clocked VALUES (1, 0)")
        wait_until(lambda: count_increments("now()") > 0, "an increment")
        assert count_increments("clock_timestamp()") == 0
