"""Each row of a published table must be in a new slot's snapshot or in its feed."""

from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest

from harness import Cluster
from harness.change_feed import read_changes

TABLE = "CREATE TABLE refunds (id int PRIMARY KEY)"
INSERT = "INSERT INTO refunds SELECT generate_series(1, 10)"
# The writer's statements before the slot's creation, the publication's tables, and the writer's next statement.
CASES = {
    "committed_table": ([TABLE, "BEGIN", INSERT], "FOR ALL TABLES", "SELECT"),
    "uncommitted_table": (["BEGIN", TABLE, INSERT], "FOR ALL TABLES", "SELECT"),
    "uncommitted_table_in_schema": (["BEGIN", TABLE, INSERT], "FOR TABLES IN SCHEMA public", "SELECT"),
    "table_added_by_writer": ([TABLE, "BEGIN", INSERT], "", "ALTER PUBLICATION shop ADD TABLE refunds"),
}


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster(computes=2)


@pytest.mark.parametrize("writer_index", [0, 1])
@pytest.mark.parametrize("name", CASES)
def test_open_transaction_is_whole(cluster: Cluster, name: str, writer_index: int) -> None:
    earlier_statements, tables, later_statement = CASES[name]
    with (
        ThreadPoolExecutor() as executor,
        cluster.connect_postgres() as reader,
        cluster.connect_postgres(replication="database", cursor_factory=psycopg.ClientCursor) as consumer,
        cluster.connect_postgres(writer_index) as writer,
    ):
        reader.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
        reader.execute("DROP PUBLICATION IF EXISTS shop; DROP TABLE IF EXISTS refunds")
        for statement in earlier_statements:
            writer.execute(statement)
        # Debezium starts with these two statements.
        reader.execute(f"CREATE PUBLICATION shop {tables}")
        creation = executor.submit(consumer.execute, "CREATE_REPLICATION_SLOT feed LOGICAL pgoutput")
        wait([creation], timeout=1)
        writer.execute(later_statement)
        writer.execute("INSERT INTO refunds SELECT generate_series(11, 13)")
        writer.execute("COMMIT")
        [(_, _, snapshot_name, _)] = creation.result().fetchall()
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        reader.execute(f"SET TRANSACTION SNAPSHOT '{snapshot_name}'")
        [(snapshot_row_count,)] = reader.execute("SELECT count(*) FROM refunds").fetchall()
        reader.execute("COMMIT")
        feed_row_count = sum(message[:1] == b"I" for message in read_changes(reader, "feed", "shop"))
        assert (snapshot_row_count, feed_row_count) in [(13, 0), (0, 13)]
