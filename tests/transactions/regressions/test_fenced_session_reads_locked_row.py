"""A transaction whose session was fenced read the outdated version of a row that it had locked."""

from harness.sessions import get_summary, open_sessions

READ_SQL = "SELECT amount + 0 FROM items WHERE id = {}"


def test_read_after_a_pause_reports_the_lost_lock(start_cluster) -> None:
    cluster = start_cluster()
    with open_sessions(cluster, 1, 0, 0) as (remote, *blocks):
        remote.run_checked(
            "CREATE TABLE items (id int PRIMARY KEY, amount int); INSERT INTO items VALUES (0, 1), (1, 1)"
        )
        for index, block in enumerate(blocks):
            # Only the first block speculates.
            sql = READ_SQL.format(index) + " LIMIT 1" * index
            for statement in "BEGIN" + "; SAVEPOINT first" * index, sql, sql, f"{sql} FOR UPDATE":
                block.run_checked(statement)
        cluster.pause_node("compute-0")
        remote.run_checked("UPDATE items SET amount = 2")
        results = [block.start(READ_SQL.format(index) + " LIMIT 1" * index) for index, block in enumerate(blocks)]
        cluster.resume_node("compute-0")
        assert list(map(get_summary, results)) == ["40001"] * 2
