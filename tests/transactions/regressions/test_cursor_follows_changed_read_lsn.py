"""A cursor must return the rows of the position at which it was declared, whatever `waterline.read_lsn` is later."""

from harness import Cluster
from harness.engines import Row

OLD_ROWS = [(1, 10), (2, 20)]


def move_row(cluster: Cluster, table: str) -> tuple[int, int]:
    """Creates `table` with `OLD_ROWS`, and moves one to the second partition. Returns the LSNs before and after."""
    cluster.query(
        f"""CREATE TABLE {table} (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id);
            CREATE TABLE {table}_low PARTITION OF {table} FOR VALUES FROM (0) TO (100);
            CREATE TABLE {table}_high PARTITION OF {table} FOR VALUES FROM (100) TO (200);
            INSERT INTO {table} VALUES (1, 10), (2, 20)"""
    )
    old_lsn = cluster.get_current_lsn()
    cluster.query(f"UPDATE {table} SET id = 101 WHERE id = 1")
    return old_lsn, cluster.get_current_lsn()


def fetch_around_statement(cluster: Cluster, table: str, statement: str) -> list[Row]:
    """Returns the rows of a cursor at the old position. `statement` runs after the first row."""
    old_lsn, _ = move_row(cluster, table)
    with cluster.connect_postgres() as connection, connection.transaction(), connection.cursor("report") as cursor:
        connection.execute(f"SET waterline.read_lsn = {old_lsn}")
        rows = cursor.execute(f"SELECT * FROM {table}").fetchmany(1)
        connection.execute(statement)
        return rows + cursor.fetchall()


def test_cursor_keeps_its_position_after_reset(shared_cluster: Cluster) -> None:
    assert fetch_around_statement(shared_cluster, "refunds", "RESET waterline.read_lsn") == OLD_ROWS


def test_two_cursors_read_two_positions(shared_cluster: Cluster) -> None:
    lsns = move_row(shared_cluster, "compared")
    with shared_cluster.connect_postgres() as connection, connection.transaction():
        for lsn in lsns:
            connection.execute(f"SET waterline.read_lsn = {lsn}; DECLARE at_{lsn} CURSOR FOR SELECT * FROM compared")
        results = [connection.execute(f"FETCH ALL at_{lsn}").fetchall() for lsn in lsns]
    assert results == [OLD_ROWS, [(2, 20), (101, 10)]]


def test_unchanged_setting_control(shared_cluster: Cluster) -> None:
    assert fetch_around_statement(shared_cluster, "unchanged", "RESET work_mem") == OLD_ROWS
