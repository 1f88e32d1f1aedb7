"""Clients that share backends get the same messages as from stock PostgreSQL, where each has its own.

One thread drives all clients, so consecutive clients are served by the same backend unless the first has kept it.
"""

import random
import socket
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from harness import Cluster, wire
from harness.sessions import KEEP_BACKEND
from harness.stock_postgres import run_stock_postgres
from harness.wire import WireClient, build_bind, build_execute, build_message, build_parse, build_query

SYNC = build_message(b"S")
FLUSH = build_message(b"H")
SCHEMA = r"""
    CREATE TABLE items (id int PRIMARY KEY, value int CHECK (value >= 0));
    INSERT INTO items SELECT id, 0 FROM generate_series(0, 99) AS id;
    CREATE TABLE copied (value int);
    CREATE SEQUENCE numbers;
    CREATE SCHEMA other;
    CREATE TABLE other.items AS SELECT id, -1 AS value FROM items;
    CREATE FUNCTION add(item int, amount int) RETURNS int LANGUAGE plpgsql AS $$
        BEGIN UPDATE items SET value = value + amount WHERE id = item RETURNING value INTO amount;
        RAISE NOTICE 'value %', amount; RETURN amount; END $$;
    CREATE FUNCTION set_tenant(name text) RETURNS text LANGUAGE plpgsql AS $$
        BEGIN RETURN set_config('app.tenant', name, false); END $$;
    CREATE FUNCTION with_clause() RETURNS int LANGUAGE sql SET app.clause = 1 AS 'SELECT 1';
    CREATE FUNCTION get_tenant() RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT current_setting('app.tenant') $$;
    CREATE FUNCTION get_user() RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN current_user; END $$;
    CREATE FUNCTION fold_tenant() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN get_tenant(); END $$;
    CREATE FUNCTION fold_user() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN get_user(); END $$;
    CREATE FUNCTION fold_constants() RETURNS text LANGUAGE plpgsql AS $$
        BEGIN RETURN concat_ws(' ', 'A'::bytea::text, (0.1::float8 + 0.2)::text, length('a\n'), NULL = NULL,
            extract(epoch FROM '01/02/2020'::timestamptz), extract(epoch FROM '-1 2:00'::interval), '{NULL}'::text[]);
        END $$;
    CREATE FUNCTION read_ambiguous(value int) RETURNS int LANGUAGE plpgsql AS $$
        BEGIN RETURN (SELECT value FROM items WHERE id = 0); END $$;
    GRANT USAGE ON SCHEMA other TO PUBLIC;
    GRANT ALL ON items, other.items, copied, numbers TO PUBLIC;
"""


def summarize_messages(messages):
    def summarize_body(tag, body):
        if tag in b"EN":
            return [wire.parse_error(body).get(field) for field in "SCM"]
        # A column's description includes the OID of its table.
        return body.split(b"\0")[1] if tag == b"T" else body

    # The order of ParameterStatus messages is not defined.
    statuses = sorted(body for tag, body in messages if tag == b"S")
    return [(tag, summarize_body(tag, body)) for tag, body in messages if tag != b"S"] + statuses


class ClientPairs:
    """Connects each numbered client to both servers at its first use."""

    def __init__(self, urls):
        self.urls = urls
        self.pairs = {}

    def run_on_both(self, client_index, exchange, description):
        if client_index not in self.pairs:
            self.pairs[client_index] = [WireClient(url) for url in self.urls]
            assert [client.log_in()[-1] for client in self.pairs[client_index]] == [(b"Z", b"I")] * 2
        expected, actual = (summarize_messages(exchange(client)) for client in self.pairs[client_index])
        assert actual == expected, f"client {client_index}: {description}"
        return actual

    def send_batches(self, client_index, batches, description):
        def exchange(client):
            client.socket.sendall(b"".join(batches))
            messages = [message for _ in batches for message in client.read_until()]
            return messages

        messages = self.run_on_both(client_index, exchange, description)
        if [message[0] for message in messages].count(b"Z") < len(batches):
            assert "FATAL" in str(messages), description
            self.disconnect_after(client_index, b"")
        return messages

    def disconnect_after(self, client_index, data):
        def exchange(client):
            with client:
                with suppress(OSError):
                    client.socket.sendall(data)
                    client.socket.shutdown(socket.SHUT_WR)
                return client.read_until(b"")

        self.run_on_both(client_index, exchange, data)
        del self.pairs[client_index]

    def close(self):
        for pair in self.pairs.values():
            for client in pair:
                client.socket.close()


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster({"settings.backend_pool_size": 1}, computes=1)


@pytest.fixture(scope="module")
def server_urls(shared_cluster: Cluster):
    with run_stock_postgres() as stock_url:
        urls = [stock_url, shared_cluster.get_postgres_url()]
        for url in urls:
            with psycopg.connect(url, autocommit=True) as connection:
                connection.execute("CREATE ROLE reader")
        yield urls


@contextmanager
def open_clients(server_urls):
    """Yields the clients and the name of their new database and role, which is a superuser."""
    name = f"test_{uuid.uuid4().hex}"
    urls = [make_conninfo(url, dbname=name, user=name, password="secret") for url in server_urls]
    with ExitStack() as stack:
        for server_url, url in zip(server_urls, urls, strict=True):
            admin = stack.enter_context(psycopg.connect(server_url, autocommit=True))
            admin.execute(f"CREATE USER {name} SUPERUSER PASSWORD 'secret'")
            admin.execute(f"CREATE DATABASE {name}")
            stack.callback(admin.execute, f"DROP DATABASE {name} WITH (FORCE)")
            with psycopg.connect(url, application_name="setup") as connection:
                connection.execute(SCHEMA)
        yield stack.enter_context(closing(ClientPairs(urls))), name


def run_prepared(statement, sql=None):
    return (build_parse(statement, sql) if sql else b"") + build_bind(statement) + build_execute() + SYNC


SEEDED_VALUE_SQL = "SELECT random() = 0.9851677175347999"
SEEDING_STATEMENTS = [
    "SELECT setseed(0.5)",
    "SET seed = 0.5",
    'BEGIN; SET "SEED" = 0.5; ROLLBACK',
    "SELECT set_config('seed', '0.5', true)",
]
FOLDED_SETTINGS = [
    "bytea_output = escape",
    "extra_float_digits = 0",
    "standard_conforming_strings = off",
    "transform_null_equals = on",
    "timezone = 'Asia/Tokyo'",
    "datestyle = dmy",
    "intervalstyle = sql_standard",
    "array_nulls = off",
]
EXPLAIN = "EXPLAIN (COSTS off) EXECUTE s"
LATIN1 = "SET client_encoding = latin1"
LOGIN_TRIGGER = """
    CREATE FUNCTION on_login() RETURNS event_trigger LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO copied VALUES (1); PERFORM set_config('app.login', 'fired', false); END $$;
    CREATE EVENT TRIGGER on_login ON login EXECUTE FUNCTION on_login()"""
REVOKE_ACCESS = """
    REVOKE ALL ON DATABASE {name} FROM PUBLIC; ALTER ROLE {name} NOLOGIN NOSUPERUSER CONNECTION LIMIT 0"""
LOGIN_STATE = "SELECT current_setting('app.login', true), count(*) FROM copied"
SLOW_FUNCTION = """CREATE FUNCTION spin() RETURNS int LANGUAGE plpgsql AS $$
    BEGIN PERFORM FROM items WHERE id = 1; LOOP END LOOP; END $$"""
DESCRIBE_PORTAL = build_message(b"D", b"P\0")
DESCRIBED_SPIN = build_parse("", "SELECT spin()") + build_bind("") + DESCRIBE_PORTAL + build_execute() + SYNC
# The absent row takes the speculation off the row cache.
NOWAIT_PIPELINE = (
    b"".join(
        build_parse("", sql) + build_bind("") + DESCRIBE_PORTAL + build_execute()
        for sql in (
            "UPDATE items SET value = (SELECT count(*) FROM items WHERE id = -1) WHERE id = 2 RETURNING value",
            "SELECT id FROM items WHERE id = 1 FOR UPDATE NOWAIT",
        )
    )
    + SYNC
)
# Each script alternates clients' numbers and their batches. `None` disconnects. After `HOLD` a client holds
# its backend, so the next one gets another.
HOLD = f"BEGIN; {KEEP_BACKEND}; SELECT 1"
SCRIPTS = {
    **{sql: [0, sql, 1, SEEDED_VALUE_SQL, 0, "SELECT random()", 0, sql, 0, None, 1, SEEDED_VALUE_SQL]
       for sql in SEEDING_STATEMENTS},
    **{
        setting: [0, f"SET {setting}", 0, "SELECT fold_constants()", 1, "SELECT fold_constants()",
                  2, f"BEGIN; SET LOCAL {setting}", 2, "SELECT fold_constants(); COMMIT", 1, "SELECT fold_constants()"]
        for setting in FOLDED_SETTINGS
    },
    "immutable function that reads a setting": [
        0, "SET app.tenant = a", 1, "SET app.tenant = b", 0, "SELECT fold_tenant()", 1, "SELECT fold_tenant()",
        0, run_prepared("s", "SELECT get_tenant()"), 1, run_prepared("s", "SELECT get_tenant()"), 0, run_prepared("s"),
        2, "BEGIN; SET LOCAL app.tenant = c; SELECT fold_tenant(); COMMIT",
        3, "BEGIN; SET LOCAL app.tenant = d; SELECT fold_tenant(); COMMIT",
    ],
    "immutable function that reads the role": [0, "SET ROLE reader", 0, "SELECT fold_user()", 1, "SELECT fold_user()"],
    "compiler option": [
        0, "SET plpgsql.variable_conflict = use_column", 0, "SELECT read_ambiguous(7)", 1, "SELECT read_ambiguous(7)",
        2, "SET plpgsql.variable_conflict = use_variable", 2, "SELECT read_ambiguous(7)",
    ],
    "string syntax": [
        0, "BEGIN; SET LOCAL standard_conforming_strings = off; SELECT fold_constants(); COMMIT",
        1, "SELECT fold_constants()",
    ],
    "planner setting": [
        0, "SET enable_seqscan = off", 0, run_prepared("s", "TABLE pg_enum"), 0, EXPLAIN,
        1, run_prepared("s", "TABLE pg_enum"), 1, EXPLAIN, 0, EXPLAIN,
    ],
    "setting of a failed statement": [
        0, "SELECT set_config('bytea_output', 'escape', true), fold_constants(), add(0, -1)",
        1, "SELECT fold_constants()",
    ],
    "sequence values": [
        0, "SELECT setval('numbers', 7)", 1, "SELECT currval('numbers')", 0, "SELECT currval('numbers')",
        0, "CREATE SEQUENCE fresh; SELECT nextval('fresh')", 1, "SELECT currval('fresh')", 1, "SELECT lastval()",
        1, HOLD, 0, "SELECT currval('fresh'), lastval()",
    ],
    "superuser parameter of a library that is not loaded": [
        0, "SET ROLE reader", 0, "SET plpgsql.variable_conflict = use_column", 1, "SELECT 1",
        2, "SET plpgsql.variable_conflict = error", 2, "SELECT 1", 2, HOLD, 3, HOLD, 4, HOLD,
        0, "SET client_min_messages = error", 0, "SELECT read_ambiguous(7)",
    ],
    "setting that names a dropped object": [
        0, "CREATE TEXT SEARCH CONFIGURATION words (COPY = english)", 0, "SET default_text_search_config = words",
        1, "DROP TEXT SEARCH CONFIGURATION words", 0, "SHOW default_text_search_config",
    ],
    "statement name in another encoding": [
        0, LATIN1, 1, LATIN1, 0, run_prepared("é", "SELECT 'private'"), 1, run_prepared("é"), 1, HOLD,
        0, run_prepared("é"),
    ],
    "temporary objects": [
        0, "CREATE TEMP TABLE private AS SELECT 1", 1, "TABLE private", 0, "TABLE private",
        2, "CREATE FUNCTION pg_temp.private() RETURNS int LANGUAGE sql AS 'SELECT 1'", 1, "SELECT pg_temp.private()",
        3, "SET search_path = pg_temp; SELECT current_schema() IS NULL", 1, "SELECT pg_my_temp_schema()",
        0, None, 1, "TABLE private",
    ],
    "changed defaults": [
        0, "SELECT 1", 1, "ALTER ROLE {name} SET search_path = other; ALTER DATABASE {name} SET app.tenant = a",
        1, HOLD,
        0, "RESET ALL; SHOW search_path", 0, "SELECT nullif(current_setting('app.tenant', true), '')",
        2, "SHOW search_path",
        3, "ALTER ROLE {name} RESET ALL; ALTER ROLE {name} SET role = reader", 3, HOLD,
        2, "SELECT current_user, current_setting('search_path')", 4, "SELECT current_user",
    ],
    "login trigger": [
        0, "SELECT 1", 1, LOGIN_TRIGGER, 1, HOLD, 0, "SELECT add(0, -1)", 0, LOGIN_STATE, 2, LOGIN_STATE,
        3, LOGIN_STATE,
    ],
    "role that may no longer connect": [
        0, "SELECT 1", 1, REVOKE_ACCESS, 1, HOLD,
        0, "SELECT current_user, has_database_privilege('{name}', 'CONNECT, TEMP')",
    ],
    "renamed role": [
        0, "SELECT 1", 1, "SET SESSION AUTHORIZATION postgres", 1, "ALTER ROLE {name} RENAME TO {name}_new",
        0, "SELECT current_user",
    ],
    "variable type from the search path": [
        0, "CREATE DOMAIN amount AS numeric(9, 0); CREATE DOMAIN other.amount AS numeric(9, 2)",
        0, "CREATE FUNCTION convert() RETURNS text LANGUAGE plpgsql AS 'DECLARE a amount = 1.25; BEGIN RETURN a; END'",
        1, "SET search_path = other, public", 1, run_prepared("s", "SELECT convert() AS own"), 0, "SELECT convert()",
        1, run_prepared("s"), 0, "SELECT convert()", 2, "SET LOCAL search_path = other, public; SELECT convert()",
        0, "CREATE SCHEMA AUTHORIZATION reader; CREATE DOMAIN reader.amount AS numeric(9, 1)", 3, "SET ROLE reader",
        0, "SELECT convert()", 3, "SELECT convert()", 0, "SELECT convert()",
    ],
    "EXECUTE of a statement from another backend": [0, run_prepared("s", "SELECT 1::int2, 2.5::float8, 'a'"), 1, HOLD,
        0, "EXECUTE s"],
    "failed chained commit": [
        0, "CREATE TABLE pairs (id int UNIQUE DEFERRABLE INITIALLY DEFERRED); INSERT INTO pairs VALUES (1)",
        0, "BEGIN; INSERT INTO pairs VALUES (2)", 0, "COMMIT AND CHAIN", 1, "SELECT count(*) FROM pairs",
        0, "INSERT INTO pairs VALUES (1)", 0, "COMMIT AND CHAIN", 0, "SELECT count(*) FROM pairs",
    ],
    "unnamed statement after an error": [
        0, run_prepared("", "SELECT 'kept'"), 0, build_bind("missing") + run_prepared("", "SELECT 'skipped'"), 1, HOLD,
        0, run_prepared(""), 0, build_bind("missing") + build_message(b"C", b"S\0") + SYNC, 0, run_prepared(""),
        0, run_prepared("", "SELECT 1 / value FROM items")[:-len(SYNC)] + run_prepared("", "SELECT 'skipped'"),
        2, HOLD, 0, run_prepared(""), 0, run_prepared("", "SELEC"), 0, run_prepared(""),
    ],
    "timeout in a speculation": [
        0, SLOW_FUNCTION, 0, "SET statement_timeout = 300", 0, "SELECT spin()", 0, DESCRIBED_SPIN, 0, DESCRIBED_SPIN,
    ],
    "NOWAIT in a speculation": [
        1, "BEGIN; SELECT FROM items WHERE id = 1 FOR UPDATE", 0, NOWAIT_PIPELINE, 0, NOWAIT_PIPELINE,
        0, run_prepared(""),
    ],
    "table lock timeout in a speculation": [
        1, "BEGIN; LOCK copied", 0, "SET lock_timeout = 50", 0, "SELECT * FROM items WHERE id = 2",
        0, "UPDATE items SET value = 1 WHERE id = 2 RETURNING value; TABLE copied",
    ],
    "domain constraint that reads a setting": [
        0, "CREATE DOMAIN own_tenant AS text CHECK (VALUE = get_tenant())", 0, "SET app.tenant = a",
        1, "SET app.tenant = b", 0, "SELECT 'a'::own_tenant", 1, "SELECT 'b'::own_tenant", 1, "SELECT 'a'::own_tenant",
    ],
    "function below SECURITY DEFINER": [
        0, """CREATE SCHEMA hidden; CREATE FUNCTION hidden.get_secret() RETURNS int LANGUAGE plpgsql AS
                  'BEGIN RETURN 7; END';
              CREATE FUNCTION read_secret() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN hidden.get_secret(); END';
              CREATE FUNCTION check_secret() RETURNS bool SECURITY DEFINER LANGUAGE plpgsql AS
                  'BEGIN RETURN read_secret() > 0; END'""",
        1, "SET ROLE reader", 2, "SET ROLE reader", 1, "SELECT check_secret()", 2, "SELECT read_secret()",
    ],
    "relative time in an inlined function": [
        0, "CREATE FUNCTION get_time() RETURNS timestamptz STABLE LANGUAGE sql AS $$ SELECT 'now'::timestamptz $$",
        0, "CREATE FUNCTION is_now() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN get_time() = now(); END'",
        1, "SELECT is_now()", 2, "SELECT is_now()",
    ],
    "function compiled under DDL that is rolled back": [
        0, "CREATE TABLE prices (amount numeric(9, 2))",
        0, """CREATE FUNCTION get_price() RETURNS text LANGUAGE plpgsql AS
                  'DECLARE price prices.amount%TYPE = 1.25; BEGIN RETURN price; END'""",
        1, "SELECT get_price()", 2, "BEGIN; ALTER TABLE prices ALTER amount TYPE numeric(9, 0)",
        2, "SELECT get_price(); ROLLBACK", 3, "SELECT get_price()",
    ],
    "custom parameter of another session": [
        0, "SET app.tenant = a", 1, "SHOW app.tenant", 0, "RESET app.tenant", 1, "SHOW app.tenant",
        0, "SHOW app.tenant", 1, "SET app.tenant = b", 2, "SELECT current_setting('app.tenant', true) IS NULL",
    ],
    "result type of the unnamed statement": [
        0, run_prepared("", "TABLE copied"), 1, "ALTER TABLE copied ADD note text", 0, run_prepared(""),
        1, "ALTER TABLE copied DROP note", 0, run_prepared(""),
    ],
    "prepared statement with an escaped quote": [
        0, run_prepared("s", r"SELECT E'a\'b'"), 0, "SET backslash_quote = off", 1, HOLD, 0, run_prepared("s"),
    ],
    "large statement": [
        0, run_prepared("", f"SELECT length('{'x' * 2_000_000}')"), 1, run_prepared(""), 0, run_prepared(""),
        0, run_prepared("s", f"SELECT length('{'x' * 2_000_000}')"), 0, "SELECT 1", 1, HOLD, 0, run_prepared("s"),
    ],
}  # fmt: skip


@pytest.mark.parametrize("script_name", SCRIPTS)
def test_script(server_urls, script_name):
    script = SCRIPTS[script_name]
    with open_clients(server_urls) as (clients, name):
        for step_index, (client_index, batch) in enumerate(zip(script[::2], script[1::2], strict=True)):
            if batch is None:
                clients.disconnect_after(client_index, build_message(b"X"))
            else:
                data = build_query(batch.replace("{name}", name)) if isinstance(batch, str) else batch
                clients.send_batches(client_index, [data], f"step {step_index}, {batch!r:.200}")


def generate_sql(generator: random.Random, client_index: int) -> str:
    number = generator.randrange(1, 4)
    statement = generator.choice("ab")
    scope = generator.choice(["", "LOCAL"])
    common_choices = [
        *["BEGIN", "COMMIT", "COMMIT", "ROLLBACK", "ROLLBACK", "SAVEPOINT s", "ROLLBACK TO s", "COMMIT AND CHAIN"],
        *["", "SELECT 1 / 0", "SELEC", f"SELECT {number}", "SELECT generate_series(1, 3)", f"SELECT {client_index}, 1"],
        *[f"SET {scope} work_mem = '{number}MB'", f"SET {scope} application_name = '{number}'", "RESET work_mem"],
        *[f"SET {scope} search_path = other, public", f"SET {scope} ROLE reader", "RESET ROLE", "RESET ALL"],
        *[f"SET {scope} TIME ZONE {number}", f"SET default_transaction_read_only = {number == 1}", "DISCARD ALL"],
        *["SELECT nextval('numbers')", "SELECT currval('numbers')", "SELECT lastval()", "DISCARD SEQUENCES"],
        *[f"SELECT add({client_index}, {number})", f"SELECT add({client_index}, -5), nextval('numbers')"] * 2,
        f"UPDATE items SET value = value + 1 WHERE id = {client_index} RETURNING value",
        *[f"EXECUTE {statement}", f"DEALLOCATE {statement}", "DEALLOCATE ALL", "DISCARD PLANS"],
        *["DECLARE c CURSOR FOR SELECT generate_series(1, 9)", "FETCH c", "CLOSE c", "TABLE private"],
        *["SELECT name FROM pg_cursors ORDER BY 1", f"SELECT pg_try_advisory_xact_lock({number})"],
        *[
            """SELECT current_user, session_user, current_setting('work_mem') IN ('1MB', '2MB'),
               current_setting('search_path'), current_setting('app.tenant', true), current_setting('timezone'),
               current_setting('app.clause', true), current_setting('application_name')"""
        ] * 5,
    ]  # fmt: skip
    # A backend that has run one of these cannot serve every other client.
    rare_choices = [
        *[f"SET {scope} app.tenant = '{number}'", f"SELECT set_tenant('{client_index}')", "SELECT with_clause()"],
        *[f"SELECT pg_try_advisory_lock({number})", f"CREATE TEMP TABLE private AS SELECT {client_index}"],
        *[f"PREPARE {statement} AS SELECT {client_index}", "SELECT name FROM pg_prepared_statements ORDER BY 1"],
        *["DECLARE c CURSOR WITH HOLD FOR SELECT generate_series(1, 9)", f"SET {scope} SESSION AUTHORIZATION reader"],
    ]
    return generator.choice(rare_choices if generator.random() < 0.015 else common_choices)


def generate_batch(generator: random.Random, client_index: int) -> bytes:
    def generate_messages():
        statement = generator.choice(["", "", "a", "b", "n" * 63 + generator.choice("xy")])
        portal = generator.choice(["", "", "", "c"])
        sql = generate_sql(generator, client_index)
        # A statement that executes itself overflows the stack.
        parse = build_parse(statement, "SELECT 1" if statement in ("a", "b") and "EXECUTE" in sql else sql)
        bind = build_bind(statement, portal=portal)
        execute = build_execute(portal, generator.choice([0, 0, 0, 1]))
        # PostgreSQL 18.6 can crash on the unnamed portal, which therefore has its own test below.
        target = generator.choice([f"S{statement}\0", "Pc\0"]).encode()
        close = build_message(b"C", f"S{statement}\0".encode())
        single_messages = [
            parse,
            bind,
            build_execute("c", 1),
            build_message(b"D", target),
            build_message(b"C", target),
            FLUSH,
        ]
        return generator.choice(
            [close + parse + bind + execute, parse + bind + execute, bind + execute] * 2 + single_messages
        )

    count = generator.choice([1, 1, 1, 2, 3])
    if generator.random() < 0.02:
        ending = generator.choice([build_message(b"c"), build_message(b"f", b"reason\0")])
        return build_query("COPY copied FROM STDIN") + build_message(b"d", generator.choice([b"1\n", b"x\n"])) + ending
    if generator.random() < 0.5:
        return build_query("; ".join(generate_sql(generator, client_index) for _ in range(count)))
    return b"".join(generate_messages() for _ in range(count)) + SYNC


@pytest.mark.parametrize("seed", range(3))
def test_random_sessions(server_urls, is_full_size, seed):
    generator = random.Random(seed)
    histories = [[] for _ in range(20)]
    with open_clients(server_urls) as (clients, _):
        for _ in range(100_000 if is_full_size else 2000):
            client_index = generator.randrange(len(histories))
            batches = [generate_batch(generator, client_index)]
            batches += [generate_batch(generator, client_index) for _ in range(generator.choice([0, 0, 0, 2]))]
            histories[client_index].append(batches)
            clients.send_batches(client_index, batches, histories[client_index][-10:])
            if generator.random() < 0.03:
                clients.disconnect_after(client_index, generator.choice([b"", build_message(b"X")]))
                histories[client_index].clear()


def test_unnamed_portal_after_random_batches(shared_cluster: Cluster, server_urls, is_full_size):
    """Stock PostgreSQL can crash on these messages, so only Waterline gets them."""
    generator = random.Random(0)
    with open_clients(server_urls) as (clients, _), WireClient(clients.urls[1]) as client:
        client.log_in()
        for _ in range(10_000 if is_full_size else 200):
            client.exchange_messages(generate_batch(generator, 0))
            client.exchange_messages(build_query("ROLLBACK; BEGIN"))
            rows = ",".join(["(0)"] * generator.choice([2, 100, 10_000]))
            client.exchange_messages(build_query(f"SELECT 1 / n FROM (VALUES {rows}) AS zeros (n)"))
            reply = client.exchange_messages(generator.choice([build_execute(), DESCRIBE_PORTAL]) + SYNC)
            assert wire.parse_error(dict(reply)[b"E"])["C"] == "25P02"
    assert "terminated by signal" not in shared_cluster.read_log("compute-0")


def pad_last_header(data: bytes) -> bytes:
    """PostgreSQL rejects a message's type without its length, whereas the gateway waits for the whole header."""
    offset = 0
    while offset + 5 <= len(data):
        offset += 1 + max(4, int.from_bytes(data[offset + 1 : offset + 5]))
    return data.ljust(offset + 5, b"\0") if offset < len(data) else data


@pytest.mark.parametrize(
    "data",
    [
        build_message(b"H", b"x") + run_prepared("", "SELECT 1"),
        build_query("COPY copied FROM STDIN") + build_parse("", "SELECT 1")[:-3],
    ],
    ids=["Flush with a body", "truncated Parse during COPY"],
)
def test_malformed_message(server_urls, data):
    with open_clients(server_urls) as (clients, _):
        clients.disconnect_after(0, data)


def test_malformed_sessions(server_urls, is_full_size):
    generator = random.Random(1)
    with open_clients(server_urls) as (clients, _):
        for _ in range(10_000 if is_full_size else 200):
            data = bytearray(b"".join(generate_batch(generator, 0) for _ in range(3)))
            offset = generator.choice([index for index, byte in enumerate(data) if byte < 32]) + generator.randint(
                -1, 1
            )
            replacement = generator.choices(
                b"\0\0\0\x01\x04\x05\xffBCDEFHPQSXcdfp", k=generator.choice([0, 1, 1, 1, 2])
            )
            data[offset : offset + 1] = replacement
            clients.disconnect_after(0, pad_last_header(bytes(data)))
            batch = generate_batch(generator, 1)
            clients.send_batches(1, [batch], batch)


def test_long_stream_keeps_its_statements(server_urls):
    """The gateway divides a stream that parses this many statements."""
    close = build_message(b"C", b"Ss\0")
    batches = [close + run_prepared("s", f"SELECT {number}") + run_prepared("", "SELECT") for number in range(20_000)]
    with WireClient(server_urls[1]) as client, ThreadPoolExecutor(1) as executor:
        client.log_in()
        client.exchange_messages(build_parse("", "SELECT") + FLUSH, b"1")
        executor.submit(client.socket.sendall, b"".join(batches))
        for number in range(len(batches)):
            assert dict(client.read_until())[b"D"][6:] == b"%d" % number
            assert b"E" not in dict(client.read_until())
        assert dict(client.exchange_messages(run_prepared("s")))[b"D"][6:] == b"%d" % number


def test_later_backend_has_the_settings_of_the_login(server_urls):
    options = """-e -c role=reader -c work_mem=3MB -c cursor_tuple_fraction=0.123456789 -c ignore_system_indexes=off
        -c search_path=absent -c timezone=Japan -c app.tenant=a -c session_preload_libraries=pg_trgm"""
    sql = """SELECT name, setting, source, reset_val, current_user, current_setting('app.tenant'),
                    current_setting('is_superuser') FROM pg_settings ORDER BY 1"""
    with ExitStack() as stack:
        first, second = (
            stack.enter_context(psycopg.connect(server_urls[1], options=options, client_encoding="latin1"))
            for _ in range(2)
        )
        # The first block keeps the backend of the login.
        assert first.execute(sql).fetchall() == second.execute(sql).fetchall()


def test_clients_share_backends(shared_cluster: Cluster):
    def count_starts():
        return shared_cluster.get_metrics("compute-0").get("waterline_compute_backend_starts_total", 0)

    initial_count = count_starts()
    with ExitStack() as stack:
        connections = [stack.enter_context(shared_cluster.connect_postgres()) for _ in range(100)]
        for index, connection in enumerate(connections):
            connection.execute(f"SET work_mem = {1000 + index}")
        for index, connection in enumerate(connections):
            sql = "SELECT setting::int FROM pg_settings WHERE name = 'work_mem'"
            assert connection.execute(sql, prepare=True).fetchall() == [(1000 + index,)]
    assert count_starts() - initial_count <= 2
