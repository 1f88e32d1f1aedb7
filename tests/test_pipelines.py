"""The statements of a pipeline share round trips, and have the replies, waits and locks of stock PostgreSQL."""

import random
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass

import pytest
from psycopg.conninfo import make_conninfo

from harness import Cluster, wait_until
from harness.oracle import Oracle
from harness.pipelines import (
    ENCODERS,
    SHAPES,
    TABLE_QUERIES,
    Calls,
    encode_calls,
    encode_pipeline,
    format_schema,
)
from harness.wire import FLUSH, SYNC, build_bind, build_execute, build_parse, build_query
from programs.wire import Connection

ROW_COUNT = 1000
UPDATE = SHAPES["update"].statement
FILTERED_UPDATE = SHAPES["update-with-filter"].statement


@dataclass
class Server:
    """Three sessions of one system. On Waterline the first has a compute node to itself."""

    sessions: list[Connection]

    def is_waiting(self, session: Connection) -> bool:
        sql = f"SELECT wait_event_type = 'Lock' FROM pg_stat_activity WHERE pid = {session.pid}"
        return self.sessions[-1].run_query(sql) == ["t"]


def read_reply(session: Connection) -> list[str]:
    messages: list[str] = []
    while not messages or messages[-1][0] != "Z":
        messages += session.receive_messages()
    return messages


def exchange_messages(session: Connection, *requests: bytes | str) -> list[str]:
    messages = []
    for request in requests:
        session.socket.sendall(build_query(request) if isinstance(request, str) else request)
        messages += read_reply(session)
    return messages


def list_locked_items(session: Connection) -> list[str]:
    return session.run_query(
        "SELECT id FROM items EXCEPT SELECT * FROM (SELECT id FROM items FOR UPDATE SKIP LOCKED) ORDER BY 1"
    )


Scenario = Callable[[Server], object]


@pytest.fixture
def check_scenario(shared_cluster: Cluster) -> Iterator[Callable[[Scenario], None]]:
    """The scenario must return the same on both systems, and leave the same rows."""
    with Oracle.connect(shared_cluster) as oracle, ExitStack() as stack:
        oracle.check_statements(format_schema(ROW_COUNT))

        def open_server(urls: list[str]) -> Server:
            urls = [make_conninfo(url, options=f"-c search_path={oracle.schema}") for url in urls]
            return Server([stack.enter_context(closing(Connection(url))) for url in urls])

        stored = open_server([shared_cluster.get_postgres_url(index) for index in (0, 1, 0)])
        stock = open_server([oracle.heap.info.dsn] * 3)

        def check(scenario: Scenario) -> None:
            assert scenario(stored) == scenario(stock)
            oracle.check_statements(*TABLE_QUERIES)

        yield check


def count_requests(cluster: Cluster) -> float:
    return cluster.get_metrics("compute-0").get("waterline_client_pooled_requests_total", 0)


def generate_calls(seed: str) -> Calls:
    """A tenth of the keys are absent from `items`."""
    generator = random.Random(seed)
    return [(key, generator.randrange(10)) for key in generator.sample(range(1, ROW_COUNT * 11 // 10), ROW_COUNT)]


@pytest.mark.parametrize("encoder", ENCODERS)
def test_batches_match_postgres_with_few_requests(shared_cluster: Cluster, check_scenario, encoder: str) -> None:
    for name, shape in SHAPES.items():
        requests = list(ENCODERS[encoder](shape.statement, generate_calls(name)))
        old_count = count_requests(shared_cluster)
        check_scenario(
            lambda server, requests=requests: exchange_messages(
                server.sessions[0], "BEGIN", *requests, *TABLE_QUERIES, "ROLLBACK"
            )
        )
        assert count_requests(shared_cluster) - old_count < ROW_COUNT / 4, name


@pytest.mark.parametrize("name", SHAPES)
def test_batch_outside_a_block_matches_postgres_with_few_requests(shared_cluster, check_scenario, name: str) -> None:
    requests = list(encode_pipeline(SHAPES[name].statement, generate_calls(name)))
    old_count = count_requests(shared_cluster)
    check_scenario(lambda server: exchange_messages(server.sessions[0], *requests))
    assert count_requests(shared_cluster) - old_count < ROW_COUNT / 4


def test_row_is_predicted_from_its_index_entry(shared_cluster: Cluster, check_scenario) -> None:
    calls = [(f"user{key}",) for key, _ in generate_calls("users")]
    for statement in ("SELECT id FROM users WHERE email = $1", "DELETE FROM users WHERE email = $1"):
        requests = list(encode_pipeline(statement, calls))
        old_count = count_requests(shared_cluster)
        check_scenario(lambda server, requests=requests: exchange_messages(server.sessions[0], *requests))
        assert count_requests(shared_cluster) - old_count < ROW_COUNT / 4, statement


def test_switch_turns_the_lookahead_off(shared_cluster: Cluster, check_scenario) -> None:
    requests = ["BEGIN; SET waterline.enable_pipeline_lookahead = off", *encode_pipeline(UPDATE, generate_calls(""))]
    old_count = count_requests(shared_cluster)
    check_scenario(lambda server: exchange_messages(server.sessions[0], *requests, "COMMIT"))
    assert count_requests(shared_cluster) - old_count >= ROW_COUNT


@pytest.mark.parametrize("encoder", ENCODERS)
@pytest.mark.parametrize("ending", ["none", "error", "duplicate"])
def test_batch_keeps_exactly_the_locks_of_postgres(check_scenario, encoder: str, ending: str) -> None:
    calls: list[tuple[object, ...]] = [(key, 1) for key in (*range(1, 200), 5000, *range(200, 300))]
    statement = FILTERED_UPDATE
    if ending == "error":
        calls[100] = (101, 2**31 - 1)
    elif ending == "duplicate":
        statement, calls = "INSERT INTO items VALUES ($1, $2)", [(key, 1) for key in range(1100, 900, -1)]

    def run_scenario(server: Server) -> object:
        writer, other, _ = server.sessions
        replies = exchange_messages(writer, "BEGIN; UPDATE items SET amount = 0 WHERE id = 900; SAVEPOINT batch")
        replies += exchange_messages(writer, *ENCODERS[encoder](statement, calls))
        replies += exchange_messages(other, "INSERT INTO items VALUES (5000, 0)")
        return replies, list_locked_items(other), exchange_messages(writer, "COMMIT")

    check_scenario(run_scenario)


def test_batch_beyond_escalation_releases_its_unused_locks(check_scenario) -> None:
    [request] = encode_pipeline(FILTERED_UPDATE, [(key, 1) for key in range(1, 50_001)])

    def run_scenario(server: Server) -> object:
        writer, other, _ = server.sessions
        writer.run_query("INSERT INTO items SELECT n, n % 10 FROM generate_series(1001, 50000) AS n")
        writer.run_query("BEGIN")
        with ThreadPoolExecutor() as executor:
            # The replies exceed the socket's buffer.
            executor.submit(writer.socket.sendall, request)
            replies = read_reply(writer)
        rejected_rows = exchange_messages(other, "SELECT FROM items WHERE amount = 3 FOR UPDATE NOWAIT")
        return replies, rejected_rows, exchange_messages(writer, "COMMIT")

    check_scenario(run_scenario)


def test_batch_of_wide_rows_matches_postgres(check_scenario) -> None:
    """The rows of the first window exceed one reply."""
    setup = """CREATE TABLE documents (id int PRIMARY KEY, body text);
               INSERT INTO documents SELECT n, repeat(md5(n::text), 60000) FROM generate_series(1, 40) AS n"""
    statements = [f"SELECT md5(body) FROM documents WHERE id = $1 {lock}" for lock in ("", "FOR UPDATE")]
    requests = [request for sql in statements for request in encode_pipeline(sql, [(key,) for key in range(45)])]
    check_scenario(lambda server: exchange_messages(server.sessions[0], setup, *requests))


def test_batch_that_loses_a_lock_owner_commits_all_or_nothing(cluster: Cluster) -> None:
    cluster.query(format_schema(ROW_COUNT) + "; UPDATE items SET amount = 0")
    [request] = encode_pipeline(UPDATE, [(key, 1) for key in range(1, ROW_COUNT + 1)])

    def run_batches(compute_index: int) -> int:
        commit_count = 0
        with closing(Connection(cluster.get_postgres_url(compute_index))) as session:
            while not restarts.done():
                replies = exchange_messages(session, "BEGIN", request, "COMMIT")
                assert {reply for reply in replies if reply[0] == "E"} <= {"E 40001"}
                commit_count += "C COMMIT" in replies
        return commit_count

    with ThreadPoolExecutor() as executor:
        restarts = executor.submit(
            lambda: [cluster.restart_node(name) for name in cluster.get_node_names("pageserver")]
        )
        commit_count = sum(executor.map(run_batches, range(2)))
        restarts.result()
    assert commit_count > 0
    assert cluster.query("SELECT DISTINCT amount FROM items") == [(commit_count,)]


WAITS = {
    "row": ("UPDATE items SET amount = 100 WHERE id = 50", UPDATE),
    "insert": ("INSERT INTO notes VALUES (50, 1)", f"WITH changed AS ({UPDATE}) INSERT INTO notes VALUES ($1, 1)"),
    "advisory": (
        "SELECT pg_advisory_xact_lock(50)",
        f"WITH changed AS ({UPDATE} RETURNING id) SELECT pg_advisory_xact_lock(id) FROM changed",
    ),
}


@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK"])
@pytest.mark.parametrize("wait", [*WAITS, "table"])
def test_waiting_batch_holds_no_lock_of_a_later_statement(check_scenario, wait: str, ending: str) -> None:
    calls = [(key, 1) for key in range(1, 100)]
    if wait == "table":
        lock = "LOCK TABLE notes"
        request = build_parse("update", UPDATE) + encode_calls("update", calls[:50])
        request += build_parse("", "TABLE notes") + encode_calls("", [()]) + encode_calls("update", calls[50:]) + SYNC
    else:
        lock, statement = WAITS[wait]
        [request] = encode_pipeline(statement, calls)

    def run_scenario(server: Server) -> object:
        writer, holder, _ = server.sessions
        exchange_messages(holder, f"BEGIN; {lock}")
        exchange_messages(writer, "BEGIN")
        writer.socket.sendall(request)
        wait_until(lambda: server.is_waiting(writer))
        # Whether an inserting CTE precedes its main statement is unspecified.
        locked_items = set(list_locked_items(server.sessions[2])) - {"50"}
        replies = exchange_messages(holder, "UPDATE items SET amount = 200 WHERE id = 60", ending)
        return locked_items, replies, read_reply(writer), exchange_messages(writer, "COMMIT")

    check_scenario(run_scenario)


def test_nowait_does_not_see_a_lock_that_no_statement_takes(check_scenario) -> None:
    """The filter rejects the rows 3, 13 and so on."""
    statement = "UPDATE items SET amount = length(pg_sleep($2)::text) + 5 WHERE id = $1 AND amount <> 3"
    [request] = encode_pipeline(statement, [(key, 0.002) for key in range(1, 400)])

    def run_scenario(server: Server) -> object:
        writer, other, _ = server.sessions
        replies: set[str] = set()
        with ThreadPoolExecutor() as executor:
            batch = executor.submit(exchange_messages, writer, request)
            while not batch.done():
                keys = ", ".join(map(str, range(3, 400, 10)))
                replies.update(exchange_messages(other, f"SELECT FROM items WHERE id IN ({keys}) FOR UPDATE NOWAIT"))
        return replies, batch.result()

    check_scenario(run_scenario)


def test_skip_locked_ends_while_a_batch_with_tentative_locks_waits_for_a_table(check_scenario) -> None:
    function = """CREATE FUNCTION count_notes(key int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
                      IF key = 100 THEN RETURN (SELECT count(*) FROM notes); END IF; RETURN 0; END $$"""
    statement = "UPDATE items SET amount = count_notes($1) WHERE id = $1"
    [request] = encode_pipeline(statement, [(key,) for key in range(1, 900)])

    def run_scenario(server: Server) -> object:
        writer, holder, _ = server.sessions
        exchange_messages(holder, function, "BEGIN; SET LOCAL statement_timeout = '60s'; LOCK TABLE notes")
        exchange_messages(writer, "BEGIN")
        writer.socket.sendall(request)
        wait_until(lambda: server.is_waiting(writer))
        last_row = holder.run_query("SELECT max(id) FROM (SELECT id FROM items WHERE id > 100 FOR SHARE SKIP LOCKED)")
        return last_row, exchange_messages(holder, "COMMIT"), read_reply(writer), exchange_messages(writer, "COMMIT")

    check_scenario(run_scenario)


@pytest.mark.parametrize("portal", ["", "cursor"])
def test_read_after_a_flushed_pipeline_sees_the_write_before_it(check_scenario, portal: str) -> None:
    reads = encode_calls("read", [(key, 0) for key in range(1, 21)])

    def run_scenario(server: Server) -> object:
        reader, writer, _ = server.sessions
        replies = exchange_messages(reader, "BEGIN", build_parse("read", SHAPES["select"].statement) + SYNC)
        for _ in range(10):
            reader.socket.sendall(reads + FLUSH)
            old_count = replies.count("C SELECT 1")
            while replies.count("C SELECT 1") < old_count + 20:
                replies += reader.receive_messages()
            exchange_messages(writer, "UPDATE items SET amount = amount + 1 WHERE id <= 20")
            first_read = build_bind("read", "20", "0", portal=portal) + build_execute(portal)
            replies += exchange_messages(reader, first_read + reads + SYNC, "CLOSE ALL")
        return replies + exchange_messages(reader, "COMMIT")

    check_scenario(run_scenario)


@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
def test_concurrent_batches_in_key_order_never_deadlock_or_lose_an_update(check_scenario, level: str) -> None:
    def run_batches(session: Connection, seed: int) -> set[str]:
        generator, sqlstates = random.Random(seed), set()
        for _ in range(12):
            keys = sorted(generator.sample(range(1, ROW_COUNT + 50), generator.choice((8, 30, 300))))
            encode = generator.choice(list(ENCODERS.values()))
            requests = [f"BEGIN ISOLATION LEVEL {level}", *encode(UPDATE, [(key, seed + 1) for key in keys]), "COMMIT"]
            while errors := {reply[2:7] for reply in exchange_messages(session, *requests) if reply[0] == "E"}:
                sqlstates |= errors
        return sqlstates

    def run_scenario(server: Server) -> object:
        with ThreadPoolExecutor() as executor:
            sqlstates = set().union(*executor.map(run_batches, server.sessions, range(3)))
        return sqlstates if level == "READ COMMITTED" else sqlstates - {"40001", "25P02"}

    check_scenario(run_scenario)


STALLS = {"table": "PERFORM FROM notes", "sleep": "PERFORM pg_sleep(600)", "computation": "LOOP END LOOP"}


@pytest.mark.parametrize("stall", STALLS)
@pytest.mark.parametrize("request_kind", ["skip", "wait"])
def test_stalled_batch_holds_exactly_the_locks_of_postgres(check_scenario, stall: str, request_kind: str) -> None:
    """The statement for the key 100 stalls before it locks its row. The filter rejects the rows 3, 13 and so on."""
    function = f"""CREATE FUNCTION stall_at_100(key int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
                       IF key = 100 THEN PERFORM set_config('application_name', 'stalled', true);
                       {STALLS[stall]}; END IF;
                       RETURN 0; END $$"""
    statement = "UPDATE items SET amount = stall_at_100($1) WHERE id = $1 AND amount <> 3"
    [request] = encode_pipeline(statement, [(key,) for key in range(1, 900)])

    def run_scenario(server: Server) -> object:
        writer, holder, observer = server.sessions
        exchange_messages(holder, function, "BEGIN; SET LOCAL statement_timeout = '30s'; LOCK TABLE notes")
        exchange_messages(writer, "BEGIN")
        writer.socket.sendall(request)
        stalled_session = f"FROM pg_stat_activity WHERE pid = {writer.pid} AND application_name = 'stalled'"
        wait_until(lambda: observer.run_query(f"SELECT pid {stalled_session}"))
        try:
            replies = exchange_messages(holder, "DELETE FROM items WHERE id = 101") if request_kind == "wait" else []
            # Row 100 may be locked before its new value is computed.
            replies += exchange_messages(
                holder, "SELECT id FROM items WHERE id <> 100 ORDER BY 1 FOR UPDATE SKIP LOCKED"
            )
        finally:
            observer.run_query(f"SELECT pg_cancel_backend(pid) {stalled_session}")
        replies += read_reply(writer) + exchange_messages(holder, "COMMIT")
        return replies, list_locked_items(holder), exchange_messages(writer, "COMMIT")

    check_scenario(run_scenario)


def test_stalled_batch_sees_the_changes_to_the_keys_of_later_statements(check_scenario) -> None:
    function = """CREATE FUNCTION count_notes(key int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
                      IF key = 100 THEN RETURN (SELECT count(*) FROM notes); END IF; RETURN 1; END $$"""
    statement = "UPDATE items SET amount = amount + count_notes($1) WHERE id = $1 RETURNING amount"
    [request] = encode_pipeline(statement, [(key,) for key in range(1, 300)])

    def run_scenario(server: Server) -> object:
        writer, holder, _ = server.sessions
        exchange_messages(holder, function, "DELETE FROM items WHERE id = 101", "BEGIN; LOCK TABLE notes")
        exchange_messages(writer, "BEGIN")
        writer.socket.sendall(request)
        wait_until(lambda: server.is_waiting(writer))
        changes = "INSERT INTO items VALUES (101, 50); UPDATE items SET amount = 70 WHERE id = 102"
        replies = exchange_messages(holder, changes, "DELETE FROM items WHERE id = 103", "COMMIT")
        return replies, read_reply(writer), list_locked_items(holder), exchange_messages(writer, "COMMIT")

    check_scenario(run_scenario)


TRIGGER_BODIES = {
    "update": "UPDATE items SET amount = amount + 10 WHERE id = NEW.id + 2",
    "delete": "DELETE FROM items WHERE id = NEW.id + 2 AND id % 7 = 0",
    "key-change": "UPDATE items SET id = id + 2000 WHERE id = NEW.id + 2 AND id % 7 = 0",
    "insert": "INSERT INTO items VALUES (NEW.id + 2, 77) ON CONFLICT DO NOTHING",
    "rollback": "BEGIN DELETE FROM items WHERE id = NEW.id + 2; PERFORM 1 / (NEW.id % 3); "
    "EXCEPTION WHEN division_by_zero THEN END",
}


@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ"])
@pytest.mark.parametrize("change", TRIGGER_BODIES)
def test_batch_sees_its_triggers_changes_to_later_keys(check_scenario, change: str, level: str) -> None:
    setup = f"""CREATE FUNCTION change_later_item() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                    IF pg_trigger_depth() = 1 THEN {TRIGGER_BODIES[change]}; END IF; RETURN NEW; END $$;
                CREATE TRIGGER on_update AFTER UPDATE ON items FOR EACH ROW EXECUTE FUNCTION change_later_item()"""
    request = build_parse("read", SHAPES["select"].statement) + build_parse("write", f"{FILTERED_UPDATE} RETURNING *")
    for key in range(900, 1100):
        request += encode_calls("read", [(key, 0)]) + encode_calls("write", [(key, 1)])

    def run_scenario(server: Server) -> object:
        writer, other, _ = server.sessions
        replies = exchange_messages(writer, setup, f"BEGIN ISOLATION LEVEL {level}", request + SYNC)
        return replies, list_locked_items(other), exchange_messages(writer, "COMMIT")

    check_scenario(run_scenario)
