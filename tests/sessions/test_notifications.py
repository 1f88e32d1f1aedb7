"""LISTEN and NOTIFY on two compute nodes must behave like those of one stock PostgreSQL."""

import random
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, wait_until
from harness.notifications import connect_client, list_notifications, parse_notification, read_notification, run_checked
from harness.stock_postgres import run_stock_postgres
from harness.wire import SYNC, Message, build_bind, build_execute, build_parse, build_query, parse_error

SCHEMA = """CREATE TABLE deferred_keys (id int UNIQUE DEFERRABLE INITIALLY DEFERRED);
    CREATE TABLE jobs (id int PRIMARY KEY);
    CREATE FUNCTION announce_job() RETURNS trigger LANGUAGE plpgsql AS
        $$BEGIN PERFORM pg_notify('a', NEW.id::text); RETURN NULL; END$$;
    CREATE TRIGGER announce AFTER INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION announce_job();
    CREATE RULE announce AS ON DELETE TO jobs DO ALSO NOTIFY a, 'deleted';
    CREATE PROCEDURE notify_in_steps() LANGUAGE plpgsql AS
        $$BEGIN LISTEN b; NOTIFY b, '1'; COMMIT; NOTIFY b, '2'; ROLLBACK; NOTIFY b, '1'; END$$"""
CHANNELS = "SELECT pg_listening_channels()"
FAILING_COMMIT = "INSERT INTO deferred_keys VALUES (1), (1)"
# Statements are separated by "|". One with the prefix ">" runs in a second session, on the other compute node.
SCRIPTS = {
    "delivery": ">NOTIFY a, 'early'|LISTEN a|>NOTIFY a|>NOTIFY b|>SELECT pg_notify('a', 'é')|SELECT 1|NOTIFY a, 'own'",
    "duplicates": "LISTEN a|LISTEN b|>BEGIN|>NOTIFY a, '1'|>NOTIFY b, '1'|>SAVEPOINT s|>NOTIFY a, '1'|>NOTIFY a, '2'"
    "|>ROLLBACK TO s|>NOTIFY a, '3'|>NOTIFY a, '2'|>COMMIT|>NOTIFY a, '1'|SELECT 1",
    "aborts": f"LISTEN a|>BEGIN|>NOTIFY a|>ROLLBACK|>BEGIN|>NOTIFY a|>{FAILING_COMMIT}|>COMMIT"
    "|>DO $$BEGIN NOTIFY a, '1'; PERFORM 1/0; EXCEPTION WHEN OTHERS THEN NOTIFY a, '2'; END$$|SELECT 1",
    "trigger_and_rule": "LISTEN a|>INSERT INTO jobs VALUES (1), (2)|>INSERT INTO jobs VALUES (3), (1)|>DELETE FROM jobs"
    "|SELECT 1",
    "long_block": "BEGIN|SELECT 1|LISTEN a|INSERT INTO jobs VALUES (4)|SELECT 1|COMMIT|>BEGIN"
    "|>SELECT pg_notify('a', '5')|>INSERT INTO jobs VALUES (5), (6)|>SELECT 1|>COMMIT|DELETE FROM jobs",
    "savepoints": "BEGIN|INSERT INTO jobs VALUES (7)|SAVEPOINT s|LISTEN a|SAVEPOINT r|LISTEN b|UNLISTEN a"
    f"|INSERT INTO jobs VALUES (8), (7)|ROLLBACK TO r|INSERT INTO jobs VALUES (9)|COMMIT|{CHANNELS}|DELETE FROM jobs",
    "listen_at_commit": f"BEGIN|NOTIFY a, 'own'|LISTEN a|{CHANNELS}|>NOTIFY a, 'early'|COMMIT|{CHANNELS}",
    "failed_listen": f"LISTEN b|BEGIN|LISTEN a|UNLISTEN b|{FAILING_COMMIT}|>NOTIFY b|COMMIT|>NOTIFY a|{CHANNELS}",
    "open_transaction": "LISTEN a|BEGIN|>NOTIFY a|SELECT 1|SELECT 1/0|ROLLBACK AND CHAIN|SELECT 1|COMMIT",
    "unlisten": f"LISTEN b|LISTEN a|LISTEN b|{CHANNELS}|BEGIN|>NOTIFY a|>NOTIFY b|UNLISTEN a|COMMIT|DISCARD ALL"
    "|>NOTIFY b|SELECT * FROM pg_listening_channels()",
    "procedure": f"CALL notify_in_steps()|{CHANNELS}",
    "read_only": "LISTEN a|>BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY|>SELECT count(*) FROM jobs|>NOTIFY a"
    "|>SELECT pg_current_xact_id_if_assigned()|>COMMIT|SELECT 1",
    "arguments": 'LISTEN "A""; b"|LISTEN a|SELECT pg_notify(\'A"; b\', NULL)|SELECT pg_notify(NULL, NULL)'
    "|SELECT pg_notify(repeat('c', 63), '')|SELECT pg_notify(repeat('c', 64), '')"
    "|SELECT pg_notify('a', repeat('p', 7999))|SELECT pg_notify('a', repeat('p', 8000))",
    "encodings": "LISTEN a|SET client_encoding = WIN1252|>NOTIFY a, 'é€'|SELECT 1|RESET client_encoding|>NOTIFY a, 'é'"
    "|SELECT 1|BEGIN|SET LOCAL client_encoding = LATIN1|>NOTIFY a, '€'|COMMIT"
    "|SET client_encoding = SJIS|>NOTIFY a, 'ascii'|SELECT 1",
}


@pytest.fixture(scope="module")
def stock_url() -> Iterator[str]:
    with run_stock_postgres() as url, connect_client(url, SCHEMA):
        yield url


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(SCHEMA)
    return shared_cluster


def summarize_message(message: Message) -> object:
    tag, body = message
    if tag == b"E":
        return [parse_error(body)[field] for field in "CM"]
    return parse_notification(body) if tag == b"A" else message


def run_script(urls: list[str], script: str, is_extended: bool) -> list[object]:
    """Returns the replies to each statement. The notifications come last, because their position is not defined."""
    transcript: list[object] = []
    with connect_client(urls[0]) as first, connect_client(urls[1]) as second:
        for step in script.split("|"):
            sql = step.removeprefix(">")
            request = (
                build_parse("", sql) + build_bind("") + build_execute() + SYNC if is_extended else build_query(sql)
            )
            messages = (first if sql == step else second).exchange_messages(request)
            transcript += [step, *map(summarize_message, sorted(messages, key=lambda message: message[0] == b"A"))]
    return transcript


def compare_script(cluster: Cluster, stock_url: str, script: str, is_extended: bool) -> None:
    urls = [cluster.get_postgres_url(index) for index in (0, 1)]
    assert run_script(urls, script, is_extended) == run_script([stock_url] * 2, script, is_extended)


@pytest.mark.parametrize("is_extended", [False, True])
@pytest.mark.parametrize("name", SCRIPTS)
def test_script_matches_postgres(cluster: Cluster, stock_url: str, name: str, is_extended: bool) -> None:
    compare_script(cluster, stock_url, SCRIPTS[name], is_extended)


@pytest.mark.parametrize("seed", range(2))
def test_random_script_matches_postgres(cluster: Cluster, stock_url: str, seed: int) -> None:
    """Uses one session, because PostgreSQL's signal to another can arrive before or after that one's next BEGIN."""
    generator = random.Random(seed)
    templates = (
        "BEGIN|BEGIN|COMMIT|ROLLBACK|SAVEPOINT s|SAVEPOINT s|ROLLBACK TO s|RELEASE s|LISTEN {0}|LISTEN {0}|UNLISTEN {0}"
        f"|UNLISTEN *|NOTIFY {{0}}, '{{1}}'|SELECT pg_notify('{{0}}', '{{1}}')|SELECT FROM jobs|{CHANNELS}"
    ).split("|")
    steps = [generator.choice(templates).format(generator.choice("abc"), generator.randrange(2)) for _ in range(500)]
    compare_script(cluster, stock_url, "|".join(steps), is_extended=seed == 1)


def test_dedicated_backends_match_postgres(start_cluster, stock_url: str) -> None:
    cluster = start_cluster({"settings.backend_pool_size": 0})
    cluster.query(SCHEMA)
    for script in SCRIPTS.values():
        compare_script(cluster, stock_url, script, is_extended=False)
    with connect_client(cluster.get_postgres_url(1), "LISTEN a") as listener:
        cluster.query("NOTIFY a, 'idle'")
        assert read_notification(listener) == "a:idle"
        with cluster.connect_postgres() as sender:
            for number in range(100):
                sender.execute(f"NOTIFY a, '{number}'".encode())
                assert run_checked(listener, "UNLISTEN a") == [f"a:{number}"]
                sender.execute("NOTIFY a, 'ignored'")
                assert run_checked(listener, "LISTEN a") == []


def test_pipeline_gets_notifications_before_unlisten(cluster: Cluster) -> None:
    statements = ["LISTEN a", "NOTIFY a, '1'", "UNLISTEN a", "NOTIFY a, '2'", "SELECT 1"]
    pipeline = b"".join(build_parse("", sql) + build_bind("") + build_execute() + SYNC for sql in statements)
    with connect_client(cluster.get_postgres_url()) as client:
        messages = client.exchange_messages(pipeline)
        messages += [message for _ in statements[1:] for message in client.read_until()]
        assert list_notifications(messages) == ["a:1"]


def test_listener_holds_no_backend(start_cluster) -> None:
    cluster = start_cluster({"settings.max_backends": 10})
    listeners = [connect_client(cluster.get_postgres_url(1), "LISTEN a; SELECT pg_notify('b', '')") for _ in range(30)]
    with cluster.connect_postgres() as sender:
        sender.execute("NOTIFY a, 'all'")
        for listener in listeners:
            with listener:
                assert listener.read_until(b"A") == [(b"A", sender.info.backend_pid.to_bytes(4) + b"a\0all\0")]
    node_name = cluster.get_node_names("compute")[1]
    wait_until(
        lambda: cluster.get_metrics(node_name)["waterline_compute_listened_channels"] == 0, "no listened channel"
    )


def test_rejected_commit_keeps_subscription(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE skewed (id int PRIMARY KEY)")
    sql = "BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE skewed; INSERT INTO skewed VALUES ({})"
    with connect_client(cluster.get_postgres_url(1), "LISTEN b") as listener:
        run_checked(listener, f"{sql.format(1)}; LISTEN a; UNLISTEN b; NOTIFY b, 'rejected'")
        cluster.query(f"{sql.format(2)}; NOTIFY b, 'queued'; COMMIT")
        error, notification, _ = listener.exchange_messages(build_query("COMMIT"))
        assert (parse_error(error[1])["C"], parse_notification(notification[1])) == ("40001", "b:queued")
        assert run_checked(listener, "NOTIFY a; NOTIFY b") == ["b:"]


def test_concurrent_senders_arrive_once_in_commit_order(cluster: Cluster) -> None:
    """The senders conflict on one row, so some of their speculations run again."""
    cluster.query(
        """CREATE TABLE counters (id int PRIMARY KEY, value int); INSERT INTO counters VALUES (1, 0);
        CREATE FUNCTION increment_counter() RETURNS void LANGUAGE plpgsql AS $$DECLARE new_value int; BEGIN
            UPDATE counters SET value = value + 1 WHERE id = 1 RETURNING value INTO new_value;
            PERFORM pg_notify('counter', new_value::text); END$$"""
    )

    def send_notifications(compute_index: int) -> None:
        with cluster.connect_postgres(compute_index) as connection:
            for _ in range(100):
                connection.execute("SELECT increment_counter()")

    with (
        connect_client(cluster.get_postgres_url(1), "LISTEN counter") as listener,
        cluster.connect_postgres(1) as reader,
        ThreadPoolExecutor(4) as executor,
    ):
        results = executor.map(send_notifications, [0, 1, 0, 1])
        for value in range(1, 401):
            assert read_notification(listener) == f"counter:{value}"
            assert reader.execute("SELECT value >= %s FROM counters WHERE id = 1", [value]).fetchall() == [(True,)]
        list(results)
        assert run_checked(listener, "SELECT 1") == []


@pytest.mark.parametrize("compute_index", [0, 1])
def test_listener_sees_ddl_of_commit(cluster: Cluster, compute_index: int) -> None:
    with cluster.connect_postgres(compute_index) as listener, ThreadPoolExecutor(1) as executor:
        listener.execute("LISTEN ddl")
        for index in range(5):
            call = f"get_value_{compute_index}_{index}()"
            future = executor.submit(cluster.query, f"CREATE FUNCTION {call} RETURNS int RETURN 7; NOTIFY ddl")
            assert len(list(listener.notifies(timeout=60, stop_after=1))) == 1
            assert listener.execute(f"SELECT {call}".encode()).fetchall() == [(7,)]
            future.result()


def test_notifications_do_not_restart_idle_timeout(cluster: Cluster) -> None:
    with (
        cluster.connect_postgres() as sender,
        connect_client(cluster.get_postgres_url(), "LISTEN a; SET idle_session_timeout = '1s'") as listener,
        ThreadPoolExecutor(1) as executor,
    ):
        future = executor.submit(listener.read_until, b"E")
        wait_until(lambda: sender.execute("NOTIFY a") and future.done(), "the end of the idle session")
        assert parse_error(future.result()[-1][1])["C"] == "57P05"


def test_size_limit_counts_distinct_notifications(cluster: Cluster) -> None:
    sql = "SELECT count(pg_notify('a', repeat('p', 7900) || n % {})) FROM generate_series(1, 9000) n"
    with connect_client(cluster.get_postgres_url(), "LISTEN a") as client:
        messages = client.exchange_messages(build_query(sql.format(9000)))
        assert [parse_error(body)["C"] for tag, body in messages if tag in b"AE"] == ["54000"]
        assert len(run_checked(client, sql.format(300))) == 300
