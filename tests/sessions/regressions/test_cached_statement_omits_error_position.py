"""The lock timeout error of a recurring statement must have the position of the locked table's name."""

from harness.notifications import connect_client, run_checked
from harness.stock_postgres import run_stock_postgres
from harness.wire import build_query, parse_error

QUERY = "SELECT id FROM items WHERE id = 1"
WARMUP_COUNT = 10
# Any catalog invalidation empties the statement cache, and that trial's error then has its position.
TRIAL_COUNT = 10


def check_error_position(url: str) -> None:
    with connect_client(url, "CREATE TABLE items (id int PRIMARY KEY)") as client, connect_client(url) as holder:
        for _ in range(TRIAL_COUNT):
            # The cursor keeps the client on one backend, and each backend has its own cache.
            run_checked(client, "CLOSE ALL; DECLARE pin CURSOR WITH HOLD FOR SELECT")
            for _ in range(WARMUP_COUNT):
                run_checked(client, QUERY)
            run_checked(holder, "BEGIN; LOCK items")
            run_checked(client, "SET lock_timeout = '100ms'")
            error = parse_error(dict(client.exchange_messages(build_query(QUERY)))[b"E"])
            assert error["C"] == "55P03"
            assert error["P"] == str(QUERY.index("items") + 1)
            run_checked(client, "RESET lock_timeout")
            run_checked(holder, "ROLLBACK")


def test_error_has_position(start_cluster) -> None:
    check_error_position(start_cluster(computes=1).get_postgres_url())


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        check_error_position(url)
