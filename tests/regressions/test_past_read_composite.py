"""A past read must return the position's values or 72000 after the documented way to alter a stored composite type."""

import psycopg
import pytest

from harness import Cluster


def check_past_read(cluster: Cluster, type_change: str) -> None:
    with cluster.connect_postgres() as connection:
        connection.execute("CREATE TYPE price AS (discount int, amount int)")
        connection.execute("CREATE TABLE items (id int PRIMARY KEY, price price)")
        connection.execute("INSERT INTO items VALUES (1, '(10,20)')")
        lsn = cluster.get_current_lsn()
        connection.execute("ALTER TABLE items ALTER price TYPE text")
        connection.execute(type_change)
        connection.execute("ALTER TABLE items ALTER price TYPE price USING ROW(20, 0)::price")
        connection.execute(f"SET waterline.read_lsn = {lsn}")
        try:
            assert connection.execute("SELECT (price).amount FROM items").fetchall() == [(20,)]
        except psycopg.Error as error:
            assert error.sqlstate == "72000"


@pytest.mark.xfail(reason="known issue", strict=True)
def test_past_read_after_attribute_change(cluster: Cluster):
    check_past_read(cluster, "ALTER TYPE price DROP ATTRIBUTE discount, ADD ATTRIBUTE tax int")


def test_past_read_after_attribute_change_control(cluster: Cluster):
    check_past_read(cluster, "COMMENT ON TYPE price IS 'unchanged'")
