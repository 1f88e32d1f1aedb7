"""A function that runs again after a wait in the gateway must not read at a snapshot older than its own values."""

from contextlib import ExitStack

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.blocked_statement import LOCK_WAITERS_SQL, RESET_SQL
from harness.pending_queries import receive_outcome
from harness.stock_postgres import run_stock_postgres

# Each expression ascends with time.
EXPRESSIONS = {
    "nextval": "nextval('event_ids')",
    "last_value": "(SELECT last_value FROM event_ids)",
    "clock_timestamp": "(extract(epoch FROM clock_timestamp()) * 1e6)::bigint",
}
ALL_WAITERS_SQL = f"{LOCK_WAITERS_SQL} OR wait_event = 'WaterlineGateway'"
CLIENT_COUNT = 20
MAX_REQUESTS_PER_ROW = 8


def check_prices(url: str, expression: str) -> None:
    setup_sql = f"""CREATE SEQUENCE event_ids; SELECT nextval('event_ids');
        CREATE FUNCTION charge_price(OUT result text) LANGUAGE plpgsql AS $$ BEGIN
            result = {expression};
            result = result || ' ' || get_volatile_price();
            PERFORM FROM charges WHERE id = 1 FOR UPDATE; END $$"""
    with ExitStack() as stack:
        holder, observer, *waiters = (
            stack.enter_context(psycopg.connect(url, autocommit=True)) for _ in range(2 + CLIENT_COUNT)
        )
        holder.execute(f"{RESET_SQL}; {setup_sql}".encode())
        with holder.transaction():
            holder.execute("UPDATE charges SET amount = 1 WHERE id = 1")
            for waiter in waiters:
                waiter.pgconn.send_query(b"SELECT charge_price()")
            wait_until(lambda: observer.execute(LOCK_WAITERS_SQL).rowcount >= MAX_REQUESTS_PER_ROW, "the listed waits")
            wait_until(lambda: observer.execute(ALL_WAITERS_SQL).rowcount == CLIENT_COUNT, "the waits of all clients")
            listed_pids = observer.execute("SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock'").fetchall()
            observer.execute("UPDATE prices SET amount = 11")
            observer.execute("SELECT nextval('event_ids')")
            [(value_after_commit,)] = observer.execute(f"SELECT {expression}".encode()).fetchall()
        outcomes = {waiter.info.backend_pid: receive_outcome(waiter.pgconn) or b"" for waiter in waiters}
        for pid, outcome in outcomes.items():
            value, price = map(int, outcome.split())
            assert value < value_after_commit or price == 11
            assert (pid,) not in listed_pids or price == 10


@pytest.mark.parametrize("expression_name", EXPRESSIONS)
def test_snapshot_follows_earlier_value(shared_cluster: Cluster, expression_name: str) -> None:
    check_prices(shared_cluster.get_postgres_url(), EXPRESSIONS[expression_name])


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        for expression in EXPRESSIONS.values():
            check_prices(url, expression)
