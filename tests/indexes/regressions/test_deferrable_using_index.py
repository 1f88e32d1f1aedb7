"""ADD CONSTRAINT ... UNIQUE USING INDEX ... DEFERRABLE must leave the index consistent with its table."""

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres


def check_promoted_index(connection: psycopg.Connection) -> None:
    connection.execute("CREATE TABLE items (id int PRIMARY KEY, position int)")
    connection.execute("INSERT INTO items SELECT id, id FROM generate_series(1, 5000) AS id")
    connection.execute("ANALYZE items")
    connection.execute("CREATE UNIQUE INDEX CONCURRENTLY items_position ON items (position)")
    connection.execute("ALTER TABLE items ADD UNIQUE USING INDEX items_position DEFERRABLE INITIALLY DEFERRED")

    connection.execute("UPDATE items SET position = 7000 WHERE id = 4")
    selected_rows = connection.execute("SELECT * FROM items WHERE position = 4").fetchall()
    deleted_rows = connection.execute("DELETE FROM items WHERE position = 4 RETURNING *").fetchall()
    assert (selected_rows, deleted_rows) == ([], [])
    connection.execute("DELETE FROM items WHERE id = 5")
    assert connection.execute("SELECT * FROM items WHERE position = 5").fetchall() == []
    connection.execute("INSERT INTO items VALUES (6000, 5)")
    connection.execute("UPDATE items SET position = 3 - position WHERE id IN (1, 2)")


def test_index_promoted_to_deferrable_constraint(cluster: Cluster):
    with cluster.connect_postgres() as connection:
        check_promoted_index(connection)


def test_index_promoted_to_deferrable_constraint_control():
    with run_stock_postgres() as url, psycopg.connect(url, autocommit=True) as connection:
        check_promoted_index(connection)


def test_foreign_key_beside_a_promoted_primary_key(cluster: Cluster):
    with cluster.connect_postgres() as connection:
        connection.execute(
            """CREATE TABLE items (id int, parent_id int); INSERT INTO items SELECT generate_series(1, 2000), 1;
               CREATE UNIQUE INDEX items_id ON items (id); ANALYZE items; SET enable_material = off;
               SET enable_seqscan = off; SET enable_hashjoin = off; SET enable_mergejoin = off"""
        )
        connection.execute(
            """ALTER TABLE items ADD CONSTRAINT items_key PRIMARY KEY USING INDEX items_id,
                                 ADD FOREIGN KEY (parent_id) REFERENCES items (id)"""
        )
        with pytest.raises(psycopg.errors.ForeignKeyViolation):
            connection.execute("DELETE FROM items WHERE id = 1")
