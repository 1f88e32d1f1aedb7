"""Nested loops and lists of ranges that are read in batches give the rows that a heap gives."""

import pytest

from harness import Cluster
from harness.oracle import Oracle

TABLES = (
    "CREATE TABLE orders (id bigint PRIMARY KEY, customer_id int, code varchar(10), divisor int)",
    "CREATE TABLE customers (id bigint PRIMARY KEY, code text UNIQUE, region int)",
    "CREATE TABLE lines (order_id int, number int, product_id int, note text, PRIMARY KEY (order_id, number))",
    "CREATE INDEX ON orders (customer_id DESC)",
    "INSERT INTO orders SELECT n, nullif(n * 7 % 300, 5), 'c' || n % 400, n - 200 FROM generate_series(1, 1500) AS n",
    "INSERT INTO customers SELECT n, 'c' || n, n % 7 FROM generate_series(1, 250) AS n",
    "INSERT INTO lines SELECT n, generate_series(1, n % 4), n % 90, 'x' FROM generate_series(1, 1500) AS n",
    "ANALYZE",
    # These rows exceed the size of a batch.
    "INSERT INTO lines SELECT 700, generate_series(10, 3000), 1, repeat('y', 2000)",
    "SET enable_hashjoin = off; SET enable_mergejoin = off; SET enable_seqscan = off; SET join_collapse_limit = 1",
)
QUERIES = (
    "SELECT o.id, c.* FROM orders o LEFT JOIN customers c ON c.id = o.customer_id",
    "SELECT o.id, c.id FROM orders o JOIN customers c ON c.code = o.code WHERE o.id % 50 = 0",
    "SELECT o.id, l.number, length(note) FROM orders o LEFT JOIN lines l ON l.order_id = o.id",
    "SELECT o.id, l.number FROM orders o JOIN lines l ON (l.order_id, l.number) = (o.id, o.customer_id)",
    "SELECT o.id, l.number FROM orders o JOIN lines l ON l.order_id = o.id AND l.number >= o.customer_id",
    "SELECT o.id, l.number FROM orders o JOIN lines l ON l.order_id < o.id WHERE o.id < 9",
    "SELECT c.id, o.id FROM customers c LEFT JOIN orders o ON o.customer_id = c.id",
    "SELECT c.id, o.id, l.number FROM customers c LEFT JOIN orders o ON o.customer_id = c.id "
    "LEFT JOIN lines l ON l.order_id = o.id LEFT JOIN orders same ON same.id = c.id",
    "SELECT id FROM orders o WHERE NOT EXISTS (SELECT FROM lines WHERE order_id = o.id)",
    "SELECT 1 / divisor, region FROM orders o LEFT JOIN customers c ON c.id = customer_id ORDER BY o.id LIMIT 190",
    "SELECT page.id, region FROM (SELECT * FROM orders ORDER BY id DESC LIMIT 50) page "
    "JOIN customers c ON c.id = customer_id",
    "SELECT id FROM orders WHERE customer_id = ANY (ARRAY(SELECT generate_series(0, 400, 3)))",
    "SELECT order_id, number FROM lines WHERE order_id = ANY (ARRAY(SELECT generate_series(0, 2000, 2))) "
    "ORDER BY order_id DESC, number DESC",
    "SELECT order_id, number FROM lines WHERE order_id IN (1, 699, 700, 701) AND number > 1 ORDER BY 1, 2 LIMIT 2500",
)
CHANGES = (
    "UPDATE customers SET region = -1 FROM orders o WHERE customers.id = o.customer_id AND o.id < 100",
    "DELETE FROM lines USING orders o WHERE order_id = o.id AND o.customer_id < 30",
    "UPDATE orders SET customer_id = customer_id + 1 WHERE id % 9 = 0",
    "INSERT INTO customers SELECT generate_series(260, 270)",
)


@pytest.mark.parametrize("has_memoize", ["on", "off"])
def test_batched_reads_match_heap(shared_cluster: Cluster, has_memoize: str) -> None:
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(*TABLES, f"SET enable_memoize = {has_memoize}", *QUERIES)
        oracle.check_statements(f"PREPARE joined AS {QUERIES[0]}", "EXECUTE joined")
        oracle.check_statements("BEGIN", *CHANGES, *QUERIES, "EXECUTE joined", "COMMIT")
        shared_cluster.tier(evict=True)
        oracle.check_statements(*QUERIES, "EXECUTE joined")
