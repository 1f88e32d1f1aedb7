"""Autocommit calls that update one hot row must queue for it, and not fail with 40001 in READ COMMITTED."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.pending_queries import receive_outcome, send_queries
from sessions.regressions.test_autocommit_waiters_exhaust_backends import SCHEMA as PRODUCTS_SCHEMA
from sessions.regressions.test_autocommit_waiters_exhaust_backends import SPECULATIVE_STATEMENTS

MAX_BACKENDS = 40
CLIENT_COUNT = 80
CALL_COUNT = 10
SCHEMA = f"""DROP SCHEMA public CASCADE; CREATE SCHEMA public;
    CREATE TABLE customers (id int PRIMARY KEY, status text);
    INSERT INTO customers SELECT generate_series(0, {CLIENT_COUNT});
    CREATE TABLE products (id int PRIMARY KEY, stock int); INSERT INTO products VALUES (1, 1000000);
    CREATE TABLE orders (id bigserial PRIMARY KEY, customer_id int REFERENCES customers);
    CREATE TABLE order_lines (id bigserial PRIMARY KEY, order_id bigint);
    CREATE FUNCTION place_order(buyer_id int) RETURNS void LANGUAGE plpgsql AS $$ DECLARE new_id bigint; BEGIN
        INSERT INTO orders (customer_id) VALUES (buyer_id) RETURNING id INTO new_id;
        INSERT INTO order_lines (order_id) VALUES (new_id);
        UPDATE products SET stock = stock - 1 WHERE id = 1;
    END $$;
    CREATE FUNCTION reserve_product(buyer_id int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        UPDATE customers SET status = 'reserved' WHERE id = buyer_id;
        UPDATE products SET stock = stock - 1 WHERE id = 1;
    END $$"""


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster({"settings.max_backends": MAX_BACKENDS}, computes=1)


def count_errors(cluster: Cluster, function: str, holder_statement: str, schema: str = SCHEMA) -> Counter[str | None]:
    def list_sqlstates(customer_id: int) -> list[str | None]:
        sqlstates = []
        for _ in range(CALL_COUNT):
            try:
                connections[customer_id].execute(f"SELECT {function}({customer_id})")
            except psycopg.Error as error:
                sqlstates.append(error.sqlstate)
        return sqlstates

    cluster.query(schema)
    with ExitStack() as stack, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        holder, *connections = [stack.enter_context(cluster.connect_postgres()) for _ in range(CLIENT_COUNT + 1)]
        holder.execute(f"BEGIN; {holder_statement}")
        results = executor.map(list_sqlstates, range(CLIENT_COUNT))
        time.sleep(2)
        holder.execute("COMMIT")
        return Counter(sqlstate for sqlstates in results for sqlstate in sqlstates)


def test_serial_key_after_foreign_key_check(cluster: Cluster) -> None:
    assert count_errors(cluster, "place_order", "SELECT") == {}


def test_serial_key_without_foreign_key_control(cluster: Cluster) -> None:
    assert count_errors(cluster, "place_order", "SELECT", SCHEMA.replace("REFERENCES customers", "")) == {}


def test_wait_for_another_row(cluster: Cluster) -> None:
    assert count_errors(cluster, "reserve_product", "SELECT FROM customers FOR UPDATE") == {}


def test_no_wait_for_another_row_control(cluster: Cluster) -> None:
    assert count_errors(cluster, "reserve_product", "SELECT FROM customers") == {}


@pytest.mark.parametrize("case", SPECULATIVE_STATEMENTS)
def test_more_waiters_than_the_limit_for_blocks(cluster: Cluster, case: str) -> None:
    waiter_count = MAX_BACKENDS // 2
    cluster.query(PRODUCTS_SCHEMA)
    with ExitStack() as stack:
        holder, *_ = [stack.enter_context(cluster.connect_postgres()) for _ in range(CLIENT_COUNT)]
        with holder.transaction():
            holder.execute("SELECT FROM products FOR UPDATE")
            waiters = send_queries(stack, cluster, SPECULATIVE_STATEMENTS[case].encode(), waiter_count)
            wait_until(lambda: f"{waiter_count} transactions wait" in cluster.run_command("status"), "all lock waits")
        assert list(map(receive_outcome, waiters)) == [None] * waiter_count
    assert cluster.query("SELECT stock FROM products") == [(1000 - waiter_count,)]
