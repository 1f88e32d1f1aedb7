"""A stable trigger function must read at its statement's snapshot, also after a wait for the row."""

from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness import Cluster, wait_until
from harness.stock_postgres import run_stock_postgres


def check_stable_trigger(url: str) -> None:
    with (
        ThreadPoolExecutor(1) as executor,
        psycopg.connect(url, autocommit=True) as waiter,
        psycopg.connect(url, autocommit=True) as monitor,
        psycopg.connect(url) as holder,
    ):
        waiter.execute(
            """CREATE TABLE prices AS SELECT 10 AS amount;
               CREATE TABLE lines (id int PRIMARY KEY, quantity int, price int); INSERT INTO lines VALUES (1, 1, 0);
               CREATE FUNCTION set_price() RETURNS trigger STABLE LANGUAGE plpgsql
                   AS 'BEGIN NEW.price = (SELECT amount FROM prices); RETURN NEW; END';
               CREATE TRIGGER set_price BEFORE UPDATE ON lines FOR EACH ROW EXECUTE FUNCTION set_price()"""
        )
        holder.execute("UPDATE lines SET quantity = 2")
        future = executor.submit(waiter.execute, "UPDATE lines SET quantity = 3 WHERE id = 1 RETURNING price")
        wait_sql = "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
        wait_until(lambda: monitor.execute(wait_sql).rowcount, "the lock wait")
        holder.execute("UPDATE prices SET amount = 20")
        holder.commit()
        assert future.result().fetchall() == [(10,)]


def test_stable_trigger_reads_at_statement_snapshot(shared_cluster: Cluster) -> None:
    check_stable_trigger(shared_cluster.get_postgres_url())


def test_stable_trigger_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        check_stable_trigger(url)
