"""A read below a schema change returns the state at its position, or fails with a clear error."""

from collections.abc import Iterator

import pytest

from harness import Cluster
from harness.sessions import Session, open_sessions

SALES = """
    CREATE TYPE state AS ENUM ('new', 'paid');
    CREATE TABLE sales (id int, month int, amount int, fee int, state state, PRIMARY KEY (id, month))
        PARTITION BY LIST (month);
    CREATE INDEX ON sales (amount);
    CREATE TABLE sales_1 PARTITION OF sales FOR VALUES IN (1);
    CREATE TABLE sales_2 PARTITION OF sales FOR VALUES IN (2);
    CREATE TABLE other_sales PARTITION OF sales DEFAULT;
    INSERT INTO sales VALUES (1, 1, 1, NULL, 'new'), (2, 2, 10, 0, 'paid'), (3, 3, 100, 0, 'paid');
    CREATE TABLE imported (LIKE sales INCLUDING ALL); INSERT INTO imported VALUES (4, 4, 1000, NULL, 'new');
    CREATE TABLE parents (id int); CREATE TABLE children () INHERITS (parents); INSERT INTO children VALUES (1);
    CREATE VIEW amounts AS SELECT amount FROM sales;
    CREATE MATERIALIZED VIEW totals AS SELECT sum(amount) FROM sales"""
TOTAL = "SELECT sum(amount) FROM sales"
CHANGE_ROWS = "UPDATE sales SET amount = 0, fee = 0; UPDATE imported SET amount = 0, fee = 0"
DETACH = "ALTER TABLE sales DETACH PARTITION sales_1"
NEW_PARTITION = "CREATE TABLE sales_5 PARTITION OF sales FOR VALUES IN (5); INSERT INTO sales VALUES (5, 5, 5)"
# A change, a query, and its result at a position before the change.
SNAPSHOT_CASES = [
    (NEW_PARTITION, TOTAL, "111"),
    (NEW_PARTITION, "SELECT id FROM sales WHERE amount = 10", "2"),
    ("CREATE TABLE late (LIKE sales); ALTER TABLE sales ATTACH PARTITION late FOR VALUES IN (5)", TOTAL, "111"),
    ("VACUUM FULL sales", TOTAL, "111"),
    ("VACUUM FULL sales", "SELECT id FROM sales WHERE amount = 10", "2"),
    ("TRUNCATE sales", "SELECT amount FROM sales WHERE (id, month) = (2, 2)", "10"),
    ("REINDEX TABLE sales", "SELECT id FROM sales WHERE amount = 10", "2"),
    ("REFRESH MATERIALIZED VIEW totals", "TABLE totals", "111"),
    ("ALTER TABLE children ADD PRIMARY KEY (id)", "SELECT id FROM children WHERE id = 1", "1"),
    ("ALTER TABLE sales ADD note text DEFAULT 'x', DROP fee", TOTAL, "111"),
    (
        "ALTER TABLE sales RENAME amount TO price; ALTER TABLE sales RENAME TO sold",
        "SELECT sum(price) FROM sold",
        "111",
    ),
    ("ALTER TABLE sales ALTER amount TYPE numeric", TOTAL, "error"),
    ("ALTER TYPE state RENAME VALUE 'new' TO 'open'; ALTER TYPE state ADD VALUE 'new'", "TABLE imported", "error"),
]
# In these a snapshot follows the current definitions, as in PostgreSQL.
POSITION_CASES = [
    ("DROP TABLE sales_1", TOTAL, "error"),
    ("DROP TABLE sales_1, sales_2, other_sales", TOTAL, "error"),
    (DETACH, f"{TOTAL} WHERE month = 1", "error"),
    (DETACH, "SELECT count(*) FROM (TABLE amounts UNION ALL SELECT 1) AS each", "error"),
    (f"{DETACH}; DELETE FROM sales_1; ALTER TABLE sales ATTACH PARTITION sales_1 FOR VALUES IN (7)", TOTAL, "error"),
    ("ALTER TABLE sales ATTACH PARTITION imported FOR VALUES IN (4)", TOTAL, "111"),
    (
        "DELETE FROM other_sales; CREATE TABLE sales_3 PARTITION OF sales FOR VALUES IN (3)",
        f"{TOTAL} WHERE month = 3",
        "100",
    ),
    ("ALTER TABLE children NO INHERIT parents; ANALYZE parents", "TABLE parents", "error"),
    ("ALTER TABLE imported INHERIT parents", "TABLE parents", "1"),
    ("ALTER TABLE sales DROP fee, ADD fee int DEFAULT 7", "SELECT sum(fee) FROM sales", "error"),
    ("ALTER TABLE imported DROP fee, ADD fee int DEFAULT 7", "COPY imported TO '/dev/null'", "error"),
    ("ALTER TABLE sales RENAME amount TO price; ALTER TABLE sales RENAME fee TO amount", TOTAL, "error"),
    ("ALTER TABLE sales RENAME TO sold; ALTER TABLE imported RENAME TO sales", TOTAL, "error"),
    ("CREATE OR REPLACE VIEW amounts AS SELECT amount FROM imported", "TABLE amounts", "error"),
    ("CREATE TABLE later AS SELECT 1", "TABLE later", "error"),
    ("ALTER TABLE imported ALTER fee SET NOT NULL", "SELECT id FROM imported WHERE fee IS NULL", "4"),
    ("ALTER TABLE sales ADD CHECK (amount = 0)", f"{TOTAL} WHERE amount > 5", "110"),
]


@pytest.fixture
def sessions(shared_cluster: Cluster) -> Iterator[list[Session]]:
    with open_sessions(shared_cluster, 0, 1) as sessions:
        sessions[0].run_checked(SALES)
        yield sessions


def apply_change(session: Session, change: str) -> None:
    session.run_checked(CHANGE_ROWS)
    if "TYPE numeric" in change:
        session.run_checked("DROP VIEW amounts; DROP MATERIALIZED VIEW totals")
    session.run_checked(change)


@pytest.mark.parametrize(("change", "query", "expected"), SNAPSHOT_CASES + POSITION_CASES)
def test_read_at_a_past_position(sessions: list[Session], change: str, query: str, expected: str):
    writer, reader = sessions
    reader.run_checked(f"SET waterline.read_lsn = {writer.run('SELECT waterline.current_lsn()')}")
    apply_change(writer, change)
    assert reader.run(query) == expected.replace("error", "72000")


@pytest.mark.parametrize(("change", "query", "expected"), SNAPSHOT_CASES)
def test_running_report_keeps_its_snapshot(sessions: list[Session], change: str, query: str, expected: str):
    writer, reader = sessions
    reader.run_checked("BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY DEFERRABLE; SELECT 1")
    apply_change(writer, change)
    assert reader.run(query) == expected.replace("error", "40001")


def test_replaced_storage_is_read_only_and_ends_with_the_snapshot(shared_cluster: Cluster, sessions: list[Session]):
    writer, reader = sessions
    reader.run_checked("PREPARE get_amount AS SELECT amount FROM imported WHERE (id, month) = (4, 4)")
    for amount in (1000, 1001):
        assert reader.run("EXECUTE get_amount") == str(amount)
        reader.run_checked("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        writer.run_checked(f"TRUNCATE imported; INSERT INTO imported VALUES (4, 4, {amount + 1})")
        shared_cluster.tier(evict=True)
        assert [reader.run("EXECUTE get_amount") for _ in range(3)] == [str(amount)] * 3
        reader.run_checked("SET LOCAL debug_parallel_query = on")
        assert reader.run("SELECT amount FROM imported") == str(amount)
        assert reader.run("UPDATE imported SET amount = 0") == "40001"
        reader.run_checked("ROLLBACK")


def test_query_server_reads_with_the_definitions_of_the_position(shared_cluster: Cluster, sessions: list[Session]):
    writer, lsn = sessions[0], shared_cluster.get_current_lsn()
    query = f"SELECT sum(amount) FROM {writer.run('SELECT current_schema')}.sales"
    writer.run_checked("""DROP TABLE sales_1; ALTER TABLE sales ATTACH PARTITION imported FOR VALUES IN (4);
        TRUNCATE sales_2; ALTER TABLE sales DROP amount CASCADE, ADD amount int DEFAULT 7""")
    for _ in range(2):
        assert shared_cluster.query(query, "query-server", at_lsn=lsn) == [(111,)]
        shared_cluster.tier(evict=True)
