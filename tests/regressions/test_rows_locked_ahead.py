"""An UPDATE that waits at its first row must hold no lock on the rows that it has not reached."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.stock_postgres import run_stock_postgres

# A statement of the transaction that blocks the UPDATE, and its rows.
CASES = {
    "skip locked": ("SELECT id FROM seats WHERE id <= 5 FOR UPDATE SKIP LOCKED", [(2,), (3,), (4,), (5,)]),
    "nowait": ("SELECT id FROM seats WHERE id = 5 FOR UPDATE NOWAIT", [(5,)]),
    "deadlock": ("UPDATE seats SET note = 'window' WHERE id = 5 RETURNING id", [(5,)]),
}


def check_unreached_rows(url: str, sql: str, expected_rows: list[tuple]) -> None:
    with psycopg.connect(url, autocommit=True) as updater, ThreadPoolExecutor(1) as executor:
        updater.execute("CREATE TABLE seats (id int PRIMARY KEY, code int UNIQUE, note text)")
        updater.execute("INSERT INTO seats SELECT n, n FROM generate_series(1, 5) n")
        with psycopg.connect(url) as blocker:
            blocker.execute("INSERT INTO seats VALUES (9, 101)")
            update = executor.submit(updater.execute, "UPDATE seats SET code = code + 100 WHERE id <= 5")
            time.sleep(1.5)
            rows = blocker.execute(sql).fetchall()
            blocker.rollback()
        assert (rows, update.result().statusmessage) == (expected_rows, "UPDATE 5")


@pytest.mark.parametrize("case_name", CASES)
@pytest.mark.xfail(reason="known issue", strict=True)
def test_unreached_rows_are_not_locked(start_cluster, case_name):
    check_unreached_rows(start_cluster(computes=1).get_postgres_url(), *CASES[case_name])


@pytest.mark.parametrize("case_name", CASES)
def test_unreached_rows_are_not_locked_control(case_name):
    with run_stock_postgres() as url:
        check_unreached_rows(url, *CASES[case_name])
