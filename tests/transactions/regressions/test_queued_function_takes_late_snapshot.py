"""An UPDATE inside a volatile function must keep its snapshot, however many calls wait for its row."""

from collections import Counter
from contextlib import ExitStack

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.blocked_statement import LOCK_WAITERS_SQL, RESET_SQL
from harness.pending_queries import receive_outcome
from harness.stock_postgres import run_stock_postgres

CHARGE_SQL = "UPDATE charges SET amount = get_stable_price() WHERE id = 1 RETURNING amount INTO price"
INCREMENT_SQL = "UPDATE charges SET amount = amount + 1 WHERE id = 1 RETURNING amount INTO new_amount"
# The body of a function, and its result.
CASES = {
    "read_in_update": (CHARGE_SQL, b"10"),
    "read_after_notification": (f"PERFORM pg_notify('charges', ''); {CHARGE_SQL}", b"10"),
    "read_before_update": (f"price = get_volatile_price(); {INCREMENT_SQL}", b"10"),
    "read_after_update": (f"{INCREMENT_SQL}; price = get_stable_price()", b"11"),
    "reads_around_update": (f"price = get_stable_price(); {INCREMENT_SQL}; price = price + get_stable_price()", b"21"),
}
CLIENT_COUNT = 20


def check_prices(url: str, case_name: str) -> None:
    body, expected_price = CASES[case_name]
    function_sql = f"""CREATE FUNCTION charge_price(OUT price int) LANGUAGE plpgsql AS $$
        DECLARE new_amount int; BEGIN {body}; END $$"""
    with ExitStack() as stack, psycopg.connect(url, autocommit=True) as holder:
        holder.execute(f"{RESET_SQL}; {function_sql}".encode())
        observer = stack.enter_context(psycopg.connect(url, autocommit=True))
        waiters = [stack.enter_context(psycopg.connect(url, autocommit=True)).pgconn for _ in range(CLIENT_COUNT)]
        with holder.transaction():
            holder.execute("UPDATE charges SET amount = 1 WHERE id = 1")
            for waiter in waiters:
                waiter.send_query(b"SELECT charge_price()")
            wait_until(lambda: observer.execute(LOCK_WAITERS_SQL).rowcount == CLIENT_COUNT, "the waits of all clients")
            holder.execute("UPDATE prices SET amount = 11")
        assert Counter(map(receive_outcome, waiters)) == {expected_price: CLIENT_COUNT}


@pytest.mark.parametrize("case_name", CASES)
def test_more_waiters_than_row_tickets(shared_cluster: Cluster, case_name: str) -> None:
    check_prices(shared_cluster.get_postgres_url(), case_name)


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        for case_name in CASES:
            check_prices(url, case_name)
