"""The action of a nested rule must not see what was committed while an earlier action of its statement waited."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until
from harness.stock_postgres import run_stock_postgres

SCHEMA = """DROP SCHEMA public CASCADE; CREATE SCHEMA public;
    CREATE TABLE prices (amount int); INSERT INTO prices VALUES (10);
    CREATE TABLE copies (amount int); INSERT INTO copies VALUES (0);
    CREATE TABLE charges (id int PRIMARY KEY, amount int); INSERT INTO charges VALUES (1);
    CREATE VIEW requests AS SELECT 1 AS id; CREATE VIEW events AS SELECT 1 AS id;
    CREATE RULE copy_price AS ON {command} TO events DO INSTEAD (
        INSERT INTO charges VALUES (1) ON CONFLICT (id) DO UPDATE SET amount = 1;
        UPDATE copies SET amount = prices.amount FROM prices);
    CREATE RULE forward_request AS ON INSERT TO requests DO INSTEAD {action}"""
ACTIONS = {
    "INSERT": "INSERT INTO events VALUES (1)",
    "UPDATE": "UPDATE events SET id = 1",
    "DELETE": "DELETE FROM events",
}
WAIT_QUERY = "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock'"


def check_price(url: str, command: str) -> None:
    with (
        ThreadPoolExecutor(1) as executor,
        psycopg.connect(url, autocommit=True) as waiter,
        psycopg.connect(url, autocommit=True) as monitor,
        psycopg.connect(url) as holder,
    ):
        waiter.execute(SCHEMA.format(command=command, action=ACTIONS[command]))
        holder.execute("SELECT FROM charges FOR UPDATE")
        future = executor.submit(waiter.execute, "INSERT INTO requests VALUES (1)")
        wait_until(lambda: monitor.execute(WAIT_QUERY).rowcount, "the lock wait")
        holder.execute("UPDATE prices SET amount = 20")
        holder.commit()
        future.result()
        assert waiter.execute("TABLE copies").fetchall() == [(10,)]


@pytest.mark.parametrize("command", ["UPDATE", "DELETE"])
def test_inner_rule_of_another_command(shared_cluster, command: str) -> None:
    check_price(shared_cluster.get_postgres_url(), command)


def test_inner_rule_of_the_same_command_control(shared_cluster) -> None:
    check_price(shared_cluster.get_postgres_url(), "INSERT")


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        for command in ACTIONS:
            check_price(url, command)
