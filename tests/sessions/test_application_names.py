"""Sessions that differ only in `application_name`, as with a host name or process id in it, share backends."""

from contextlib import ExitStack

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres
from harness.wire import WireClient, build_query

MAX_BACKENDS = 16
SESSION_COUNT = 48
SHOW = "SELECT setting, reset_val, source FROM pg_settings WHERE name = 'application_name'"
LOGINS = [
    {"application_name": "first"},
    {"application_name": "second"},
    {"application_name": ""},
    {"application_name": "café"},
    {"application_name": "x" * 100},
    {"options": "-c application_name=option"},
    {"options": "-c application_name=option", "application_name": "packet"},
    {},
]
STATEMENTS = [SHOW, "SET application_name = first", SHOW, "RESET application_name", SHOW]
STATEMENTS += ["BEGIN; SET LOCAL application_name = block", SHOW, "COMMIT", SHOW]
STATEMENTS += ["SET application_name = other", "DISCARD ALL", SHOW]
LOGIN_TRIGGER = """CREATE FUNCTION rename_session() RETURNS event_trigger LANGUAGE plpgsql
    AS $$ BEGIN SET application_name = renamed; END $$;
CREATE EVENT TRIGGER rename_session ON login EXECUTE FUNCTION rename_session()"""


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster({"settings.max_backends": MAX_BACKENDS}, computes=1)


def test_sessions_start_no_backends(shared_cluster: Cluster) -> None:
    def count_backend_starts() -> float:
        return shared_cluster.get_metrics("compute-0")["waterline_compute_backend_starts_total"]

    names = [f"shop-{index:02}" for index in range(SESSION_COUNT)]
    with ExitStack() as stack:
        start_count = count_backend_starts()
        sessions = [stack.enter_context(shared_cluster.connect_postgres(application_name=name)) for name in names]
        for _ in range(3):
            assert [session.execute("SHOW application_name").fetchall()[0][0] for session in sessions] == names
        assert count_backend_starts() - start_count < MAX_BACKENDS
        sql = "SELECT application_name FROM pg_stat_activity WHERE application_name ^@ 'shop-' ORDER BY 1"
        assert shared_cluster.query(sql) == [(name,) for name in names]


def list_replies(url: str) -> list[object]:
    """The sessions take turns. Returns their rows, and each ParameterStatus of `application_name`."""
    with ExitStack() as stack:
        clients = [stack.enter_context(WireClient(url)) for _ in LOGINS]
        replies = [client.log_in(**parameters) for client, parameters in zip(clients, LOGINS, strict=True)]
        replies += [client.exchange_messages(build_query(sql)) for sql in STATEMENTS for client in clients]
    return [
        [body for tag, body in reply if tag in b"DE" or body.startswith(b"application_name\0")] for reply in replies
    ]


def test_each_session_has_its_own_default(shared_cluster: Cluster) -> None:
    with run_stock_postgres() as stock_url:
        assert list_replies(shared_cluster.get_postgres_url()) == list_replies(stock_url)


def test_login_trigger_changes_the_name(shared_cluster: Cluster) -> None:
    def list_login_reports(url: str) -> list[list[bytes]]:
        with psycopg.connect(url, autocommit=True) as administrator:
            administrator.execute(LOGIN_TRIGGER)
            try:
                with WireClient(url) as first, WireClient(url) as second:
                    replies = [first.log_in(application_name="first"), second.log_in(application_name="second")]
            finally:
                administrator.execute("DROP FUNCTION rename_session CASCADE")
        return [[body for _, body in reply if body.startswith(b"application_name\0")] for reply in replies]

    with run_stock_postgres() as stock_url:
        assert list_login_reports(shared_cluster.get_postgres_url()) == list_login_reports(stock_url)
