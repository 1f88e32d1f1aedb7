"""A second reader of a CTE must get the error of its failing row, and an earlier row's error must come first."""

from harness import Cluster
from harness.oracle import Oracle

SCHEMA = """CREATE TABLE items (id int PRIMARY KEY, amount int CHECK (amount IN (0, 5)), document text);
            INSERT INTO items VALUES (1, 0, '1'), (2, 0, '{')"""
UPSERT = """WITH input AS (SELECT id, 0 / ({} - id) AS amount FROM generate_series(1, 5) id)
            INSERT INTO items SELECT * FROM input
            ON CONFLICT (id) DO UPDATE SET amount = (SELECT count(*) FROM input)"""


def test_second_reader_gets_the_error(shared_cluster: Cluster) -> None:
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(SCHEMA, UPSERT.format(3))


def test_error_with_context_is_postponed(shared_cluster: Cluster) -> None:
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(SCHEMA, "UPDATE items SET amount = -1 WHERE document::jsonb = '1'")


def test_second_reader_gets_the_error_control(shared_cluster: Cluster) -> None:
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(SCHEMA, UPSERT.format(9), "SELECT * FROM items")
