"""A READ COMMITTED snapshot must include the commits that were acknowledged before it was taken.

That also holds for a trigger's statement, which runs after the client has sent the row of its COPY.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness import Cluster
from harness.stock_postgres import run_stock_postgres
from harness.wire import WireClient, build_message, build_query

ROUND_COUNT = 4
SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, total int DEFAULT 10);
CREATE TABLE refunds (order_id int REFERENCES orders, amount int);
CREATE FUNCTION set_amount() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    SELECT total INTO NEW.amount FROM orders WHERE id = NEW.order_id;
    RETURN NEW;
END $$;
CREATE TRIGGER set_amount BEFORE INSERT ON refunds FOR EACH ROW EXECUTE FUNCTION set_amount();
"""
SLEEP_SCHEMA = """
CREATE TABLE events (id int PRIMARY KEY);
CREATE FUNCTION count_after_sleep() RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_sleep(3);
    RETURN (SELECT count(*) FROM events);
END $$;
"""


def copy_refunds(url: str) -> list[int]:
    """Commits each order after its refund's COPY has begun, and before its row is sent. Returns the amounts."""
    with psycopg.connect(url, autocommit=True) as loader, psycopg.connect(url, autocommit=True) as writer:
        writer.execute(SCHEMA)
        for order_id in range(ROUND_COUNT):
            with loader.cursor().copy("COPY refunds (order_id) FROM STDIN") as copy:
                writer.execute("INSERT INTO orders VALUES (%s)", [order_id])
                time.sleep(1)
                copy.write_row((order_id,))
        return [amount for (amount,) in writer.execute("SELECT amount FROM refunds ORDER BY order_id")]


def count_stale_reads_in_one_copy(url: str) -> int:
    """Sends 100 refunds in one COPY, each right after its order's commit. Returns how many have no amount."""
    with WireClient(url) as loader, psycopg.connect(url, autocommit=True) as writer:
        writer.execute(SCHEMA)
        loader.log_in()
        loader.exchange_messages(build_query("COPY refunds (order_id) FROM STDIN"), b"G")
        for order_id in range(100):
            writer.execute("INSERT INTO orders VALUES (%s)", [order_id])
            loader.socket.sendall(build_message(b"d", f"{order_id}\n".encode()))
        assert loader.exchange_messages(build_message(b"c"))[0] == (b"C", b"COPY 100\0")
        return int(writer.execute("SELECT count(*) FROM refunds WHERE amount IS NULL").fetchall()[0][0])


def count_events_after_sleep(url: str) -> list[int]:
    """Commits one event during each call's sleep, and returns the counts that the calls have read after it."""
    counts = []
    with psycopg.connect(url) as reader, psycopg.connect(url, autocommit=True) as writer, ThreadPoolExecutor() as pool:
        writer.execute(SLEEP_SCHEMA)
        for event_id in range(ROUND_COUNT):
            call = pool.submit(reader.execute, "SELECT count_after_sleep()")
            time.sleep(0.5)
            writer.execute("INSERT INTO events VALUES (%s)", [event_id])
            counts.append(call.result().fetchall()[0][0])
            reader.commit()
    return counts


def test_trigger_reads_order_committed_before_its_row(cluster: Cluster) -> None:
    assert copy_refunds(cluster.get_postgres_url()) == [10] * ROUND_COUNT


def test_later_rows_of_one_copy_read_new_commits(cluster: Cluster) -> None:
    assert count_stale_reads_in_one_copy(cluster.get_postgres_url()) == 0


def test_first_read_after_sleep_includes_commit(cluster: Cluster) -> None:
    assert count_events_after_sleep(cluster.get_postgres_url()) == [1, 2, 3, 4]


def test_disabled_prefetch_control(start_cluster) -> None:
    url = start_cluster({"settings.enable_prefetch": False}).get_postgres_url()
    assert (copy_refunds(url), count_events_after_sleep(url)) == ([10] * ROUND_COUNT, [1, 2, 3, 4])


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        assert (copy_refunds(url), count_events_after_sleep(url)) == ([10] * ROUND_COUNT, [1, 2, 3, 4])
    with run_stock_postgres() as url:
        assert count_stale_reads_in_one_copy(url) == 0
