"""The query server cannot read a virtual generated column, so it must refuse a statement in which PostgreSQL does."""

from contextlib import suppress

import adbc_driver_manager
import pytest

from harness import Cluster

SCHEMA = """
CREATE TABLE orders (order_id int PRIMARY KEY, total int);
INSERT INTO orders VALUES (1, 120), (2, 90);
CREATE TABLE virtual_lines (
    line_id int PRIMARY KEY, order_id int, quantity int, price int, total int GENERATED ALWAYS AS (quantity * price));
CREATE TABLE stored_lines (
    line_id int PRIMARY KEY, order_id int, quantity int, price int,
    total int GENERATED ALWAYS AS (quantity * price) STORED);
INSERT INTO virtual_lines VALUES (1, 1, 1, 60), (2, 1, 2, 30), (3, 2, 1, 110), (4, 2, 1, -20);
INSERT INTO stored_lines SELECT line_id, order_id, quantity, price FROM virtual_lines"""
CASES = {
    "subquery": (
        "SELECT order_id FROM orders WHERE EXISTS (SELECT FROM {} WHERE order_id = orders.order_id AND total > 100)",
        [(2,)],
    ),
    "grouping": (
        "SELECT count(*) FROM (SELECT 1 + 0 * price AS total FROM {} GROUP BY total, price) AS groups",
        [(4,)],
    ),
    "distinct": ("SELECT count(*) FROM (SELECT DISTINCT * FROM {}) AS lines", [(4,)]),
    "natural_join": ("SELECT count(*) FROM orders NATURAL JOIN {}", [(0,)]),
}


@pytest.fixture(scope="module")
def order_cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(SCHEMA)
    return shared_cluster


@pytest.mark.parametrize("case_name", CASES)
def test_virtual_column_is_read_or_refused(order_cluster: Cluster, case_name: str) -> None:
    template, expected = CASES[case_name]
    query = template.format("virtual_lines")
    assert order_cluster.query(query) == expected
    with suppress(adbc_driver_manager.NotSupportedError):
        assert order_cluster.query(query, "query-server") == expected


@pytest.mark.parametrize("case_name", CASES)
def test_stored_column_control(order_cluster: Cluster, case_name: str) -> None:
    template, expected = CASES[case_name]
    query = template.format("stored_lines")
    assert order_cluster.query(query) == expected
    assert order_cluster.query(query, "query-server") == expected


def test_unused_virtual_column_keeps_its_position(order_cluster: Cluster) -> None:
    order_cluster.query("""
        CREATE TABLE fees (id int, former int, doubled int GENERATED ALWAYS AS (2 * id), amount int);
        ALTER TABLE fees DROP former; INSERT INTO fees (id, amount) VALUES (1, 7)""")
    for query, expected in [
        ("SELECT * FROM fees", [(1, 7)]),
        ("SELECT third FROM (SELECT * FROM fees) AS renamed (first, second, third)", [(7,)]),
        ("SELECT id FROM fees WHERE EXISTS (SELECT * FROM fees)", [(1,)]),
    ]:
        assert order_cluster.query(query, "query-server") == expected


def test_dropped_column_takes_no_part_in_names_control(order_cluster: Cluster) -> None:
    order_cluster.query("CREATE TABLE rebates (order_id int, total int, amount int)")
    order_cluster.query("INSERT INTO rebates VALUES (1, 5, 7)")
    assert order_cluster.query("TABLE rebates", "query-server") == [(1, 5, 7)]
    order_cluster.query("ALTER TABLE rebates DROP total")
    for query, expected in [
        ("SELECT second FROM (SELECT * FROM rebates) AS renamed (first, second)", [(7,)]),
        ("SELECT count(*) FROM orders NATURAL JOIN rebates", [(1,)]),
        ("SELECT order_id FROM orders WHERE EXISTS (SELECT FROM rebates WHERE total > 100)", [(1,)]),
    ]:
        assert order_cluster.query(query, "query-server") == expected


def test_names_follow_later_ddl(order_cluster: Cluster) -> None:
    query = "SELECT order_id FROM orders WHERE EXISTS (SELECT FROM credits WHERE total > 100)"
    order_cluster.query("""
        CREATE TABLE credits (id int PRIMARY KEY, doubled int GENERATED ALWAYS AS (2 * id)) PARTITION BY HASH (id);
        CREATE TABLE all_credits PARTITION OF credits FOR VALUES WITH (MODULUS 1, REMAINDER 0);
        INSERT INTO credits VALUES (1)""")
    assert order_cluster.query(query, "query-server") == [(1,)]
    for statement in [
        "ALTER TABLE credits RENAME doubled TO total",
        "TRUNCATE credits; INSERT INTO credits VALUES (1)",
    ]:
        order_cluster.query(statement)
        for table in ["credits", "all_credits"]:
            with pytest.raises(adbc_driver_manager.NotSupportedError, match='virtual generated column "total"'):
                order_cluster.query(query.replace("credits", table), "query-server")
    order_cluster.query("ALTER TABLE credits DROP total")
    assert order_cluster.query(query, "query-server") == [(1,)]
    order_cluster.query("ALTER TABLE credits ADD total int DEFAULT 7")
    assert order_cluster.query("SELECT total FROM credits", "query-server") == [(7,)]


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""], ids=["keyed", "keyless"])
def test_whole_rows_are_compared(order_cluster: Cluster, key: str) -> None:
    order_cluster.query(f"""
        DROP TABLE IF EXISTS items;
        CREATE TABLE items (id int {key}, doubled int GENERATED ALWAYS AS (2 * id), name text);
        INSERT INTO items (id, name) VALUES (1, 'a'), (2, NULL), (3, 'c');
        INSERT INTO items (id, name) VALUES (1, 'a'), (2, NULL) ON CONFLICT DO NOTHING""")
    operators = ["UNION", "EXCEPT", "EXCEPT ALL", "INTERSECT", "INTERSECT ALL", "UNION ALL TABLE items EXCEPT"]
    queries = [f"TABLE items {operator} SELECT * FROM items WHERE id > 1" for operator in operators]
    for query in [*queries, "SELECT DISTINCT * FROM items", "SELECT DISTINCT items.* FROM items, orders"]:
        expected = [(row[0], row[2]) for row in order_cluster.query(f"{query} ORDER BY id")]
        assert order_cluster.query(f"{query} ORDER BY id", "query-server") == expected


@pytest.mark.parametrize(
    "query",
    [
        "SELECT DISTINCT * FROM scales",
        "TABLE doubles UNION TABLE triples",
        "SELECT DISTINCT doubles.* FROM orders LEFT JOIN doubles ON order_id = 1",
        "SELECT * FROM doubles, triples UNION SELECT * FROM triples, doubles",
    ],
)
def test_rows_that_differ_in_virtual_column_are_not_merged(order_cluster: Cluster, query: str) -> None:
    order_cluster.query("""
        DROP TABLE IF EXISTS scales, doubles, triples;
        CREATE TABLE scales (amount numeric, digits int GENERATED ALWAYS AS (scale(amount)));
        CREATE TABLE doubles (id int, result int GENERATED ALWAYS AS (coalesce(id, 2)));
        CREATE TABLE triples (id int, result int GENERATED ALWAYS AS (coalesce(id, 3)));
        INSERT INTO scales VALUES (1.0), (1.00);
        INSERT INTO doubles VALUES (NULL); INSERT INTO triples VALUES (NULL)""")
    assert len(order_cluster.query(query)) == 2
    with suppress(adbc_driver_manager.NotSupportedError):
        assert len(order_cluster.query(query, "query-server")) == 2


@pytest.mark.xfail(
    strict=True,
    raises=adbc_driver_manager.NotSupportedError,
    reason="other: The query server refuses a statement that reads or compares a virtual generated column.",
)
def test_virtual_column_is_computed(order_cluster: Cluster) -> None:
    assert order_cluster.query("SELECT sum(total) FROM virtual_lines", "query-server") == [(210,)]
