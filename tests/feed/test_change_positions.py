"""A consumer that resumes after a change's position skips any other change with that position, so each is unique."""

from pathlib import Path

from harness import Cluster

ROW_COUNT = 140_000
POSITIONS = """SELECT count(*), count(DISTINCT lsn), bool_and(lsn > previous_lsn) FROM (
    SELECT lsn, lag(lsn) OVER (PARTITION BY xid::text ORDER BY ordinality) AS previous_lsn
    FROM pg_logical_slot_peek_binary_changes('feed', NULL, NULL, 'proto_version', '1', 'publication_names', 'feed')
        WITH ORDINALITY
    WHERE chr(get_byte(data, 0)) IN ('I', 'D', 'C'))"""


def test_changes_of_large_transactions_have_unique_positions(start_cluster, tmp_path: Path) -> None:
    cluster: Cluster = start_cluster()
    (tmp_path / "rows.csv").write_text("".join(f"{index}\n" for index in range(ROW_COUNT)))
    cluster.query("CREATE TABLE items (id int PRIMARY KEY); CREATE PUBLICATION feed FOR TABLE items")
    cluster.query("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
    cluster.run_command("load", "items", tmp_path / "rows.csv")
    cluster.query("DELETE FROM items")
    cluster.query(f"INSERT INTO items SELECT generate_series(1, {ROW_COUNT})")
    expected_count = 3 * (ROW_COUNT + 1)
    assert cluster.query(POSITIONS) == [(expected_count, expected_count, True)]
