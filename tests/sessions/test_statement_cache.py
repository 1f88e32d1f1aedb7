"""A recurring unprepared statement is cached, and still gets the replies of stock PostgreSQL, message for message."""

import random
import struct
import uuid
from collections.abc import Iterator, Sequence
from functools import partial

import pytest

from harness import Cluster, wait_until
from harness.sessions import open_sessions
from harness.stock_postgres import run_stock_postgres
from harness.wire import WireClient, build_execute, build_message, build_parse, build_query, parse_error

# The third use creates the entry, and the fourth its generic plan.
WARMUP_COUNT = 5
FIRST_USER_OID = 16384
SCHEMA = """CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE TABLE items (id int PRIMARY KEY, owner_id int, state text, code varchar(3), price numeric(5,2), mood mood,
    weight positive, added_at timestamptz, tags text[], number serial);
CREATE INDEX ON items (owner_id); CREATE INDEX ON items (state);
INSERT INTO items SELECT n, n / 3, CASE n WHEN 7 THEN 'open' ELSE 'done' END FROM generate_series(1, 900) n;
CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY HASH (id);
CREATE TABLE parts_0 PARTITION OF parts FOR VALUES WITH (MODULUS 1, REMAINDER 0);
CREATE TABLE jobs (id int PRIMARY KEY, queue int); CREATE UNIQUE INDEX ON jobs (queue) WHERE queue > 5;
CREATE FUNCTION list_items(first_id int, divisor int) RETURNS TABLE (id int) LANGUAGE sql STABLE
    AS 'SELECT id + 10 / divisor FROM items WHERE id = first_id';
ANALYZE items"""
COUNT_CONTEXTS = "SELECT count(*) FROM pg_backend_memory_contexts WHERE name = '{}' AND ident LIKE '%{}%'; SELECT"

Values = Sequence[int | float | str | None]


def format_literal(value: int | float | str | None) -> str:
    return "NULL" if value is None else "'" + value.replace("'", "''") + "'" if isinstance(value, str) else str(value)


def build_execution(values: Values) -> bytes:
    encoded = [None if value is None else str(value).encode() for value in values]
    fields = b"".join(struct.pack("!i", -1 if each is None else len(each)) + (each or b"") for each in encoded)
    bind = build_message(b"B", b"\0\0" + struct.pack("!HH", 0, len(values)) + fields + b"\0\0")
    return bind + build_message(b"D", b"P\0") + build_execute()


def mask_oid(oid: bytes) -> int:
    """The OIDs of users' objects differ between servers."""
    return min(int.from_bytes(oid), FIRST_USER_OID)


class ServerPair:
    def __init__(self, client: WireClient, stock_client: WireClient, protocol: str) -> None:
        self.client, self.stock_client, self.protocol = client, stock_client, protocol

    def compare_replies(self, data: bytes) -> list[object]:
        def normalize_message(tag: bytes, body: bytes) -> object:
            if tag in b"EN":
                return tag, {name: value for name, value in parse_error(body).items() if name in "CMDP"}
            if tag == b"t":
                return [mask_oid(body[offset : offset + 4]) for offset in range(2, len(body), 4)]
            if tag != b"T":
                return tag, body
            columns, body = [], body[2:]
            while body:
                name, body = body.split(b"\0", 1)
                columns.append((name, mask_oid(body[:4]), body[4:6], mask_oid(body[6:10]), body[10:18]))
                body = body[18:]
            return columns

        actual, expected = (
            [normalize_message(*message) for message in client.exchange_messages(data)]
            for client in (self.client, self.stock_client)
        )
        assert actual == expected, data
        return actual

    def run_queries(self, *queries: str) -> None:
        for sql in queries:
            self.compare_replies(build_query(sql))

    def run_template(self, template: str, values: Values) -> None:
        if self.protocol == "simple":
            return self.run_queries(template.format(*map(format_literal, values)))
        parse = build_parse("", template.format(*(f"${number + 1}" for number in range(len(values)))))
        self.compare_replies(parse + build_message(b"D", b"S\0") + build_execution(values) + build_message(b"S"))

    def cache_template(self, template: str, values: Values) -> None:
        for _ in range(WARMUP_COUNT):
            self.run_template(template, values)

    def count_contexts(self, name: str, text: str) -> int:
        messages = self.client.exchange_messages(build_query(COUNT_CONTEXTS.format(name, text)))
        return next(int(body[6:]) for tag, body in messages if tag == b"D")


@pytest.fixture(scope="module")
def stock_url() -> Iterator[str]:
    with run_stock_postgres() as url:
        yield url


@pytest.fixture(params=["simple", "extended"])
def pair(request: pytest.FixtureRequest, shared_cluster: Cluster, stock_url: str) -> Iterator[ServerPair]:
    with WireClient(shared_cluster.get_postgres_url()) as client, WireClient(stock_url) as stock_client:
        client.log_in()
        stock_client.send_startup()
        stock_client.read_until()
        pair, schema = ServerPair(client, stock_client, request.param), f"schema_{uuid.uuid4().hex}"
        # PREPARE keeps the session on one backend.
        pair.run_queries(f"CREATE SCHEMA {schema}", f"SET search_path = {schema}", SCHEMA, "PREPARE pin AS SELECT")
        yield pair


CASES: list[tuple[str, list[Values]]] = [
    ("SELECT * FROM items WHERE id = {}", [[1], [-2], [2**31], [-(2**31)], [2**40], [2**70], [2.0], ["x"], [None]]),
    ("SELECT {}, {} AS b, pg_typeof({} + 0)", [[1, "a", 1], [2**31 - 1, "it's", 2], [0, "é\\", 2**31], [1, "", 1.50]]),
    ("SELECT owner_id, id FROM items WHERE id < {} ORDER BY {} DESC, 2 LIMIT {}", [[9, 1, 2], [9, 2, 2], [8, 1, 4]]),
    ("SELECT id / {} FROM items WHERE id < 9 GROUP BY id / {} ORDER BY 1", [[2, 2], [3, 2], [2, 3], [4, 4]]),
    ("SELECT id * {} FROM items WHERE id < 4 ORDER BY id * {}, id DESC", [[1, 1], [0, 1], [1, 0]]),
    ("SELECT id FROM items WHERE {} BETWEEN id AND id + {} ORDER BY 1", [[5, 1], [7, 2]]),
    ("SELECT id FROM items WHERE id IN ({}, {}) ORDER BY 1", [[1, 2], [3, 3], [4, None], ["5", "x"]]),
    ("UPDATE items SET code = {} WHERE id = {} RETURNING code", [["a", 1], ["abcd", 0], ["abc ", 1], [None, 1]]),
    ("UPDATE items SET price = {} WHERE id = {} RETURNING price", [[1.5, 1], [1.239, 2], [1000.5, 0]]),
    ("UPDATE items SET mood = {}, weight = {} WHERE id = 1 RETURNING *", [["sad", 1], ["mad", 1], ["glad", 0]]),
    ("UPDATE items SET state = {}, added_at = {} WHERE id = 1", [["a", "2020-01-01"], ["longer", "2020-13-01"]]),
    ("SELECT {}::interval year, {}::text[], {}::char(2)", [["1", "{a}", "a"], ["2", "{b,c}", "abc"], ["3", "{", ""]]),
    ("INSERT INTO items (id, code) VALUES ({}, {}) RETURNING number", [[1, "a"], [0, "abcd"], [0, None], [901, "b"]]),
    ("INSERT INTO jobs VALUES ({}, 6) ON CONFLICT (queue) WHERE queue > {} DO NOTHING", [[1, 5], [2, 6], [3, 4]]),
    ("SELECT CASE WHEN {} = 1 THEN 1 ELSE 1 / 0 END", [[1], [2], [1]]),
    ("SELECT id FROM items WHERE id = 1 AND (1 / owner_id = 1 OR {} = 1)", [[1], [2]]),
    ("SELECT 1 / owner_id + {} FROM items WHERE id = 1", [[None], [1], [None]]),
    ("SELECT 1 / owner_id + nullif({}::int, 1) FROM items WHERE id = 1", [[1], [2]]),
    ("SELECT nextval('items_number_seq') + ({}::jsonb ->> 0)::int, currval('items_number_seq')", [["[]"], ["[1]"]]),
    ("SELECT b.id FROM items a LEFT JOIN items b ON b.id = 1 / a.owner_id AND {} = 1 WHERE a.id = 1", [[0], [1]]),
    ("SELECT * FROM list_items({}, {})", [[1, 1], [2, 5], [0, 0]]),
    ("SELECT {}::timestamptz = now(), 'now'::timestamptz = now()", [["2020-01-01"], ["now"], ["now"]]),
    ("SELECT {}::timestamptz = now()", [["2020-01-01"], ["now"], ["now"]]),
    ("SELECT {}::timestamp(9) AS " + "long" * 20, [["2020-01-01"], ["2021-01-01"]]),
    ("SELECT current_query(), {} /* 1 */ -- '\n;", [[1], [22]]),
    ("SELECT * FROM generate_series({}::int, {}::int + 1)", [[1, 2], [3, 5], [1, 2**31 - 1]]),
    ("SELECT * FROM unnest({}::int[])", [["{1}"], ["{2,3}"]]),
    ("SELECT {} INTO copies", [[1], [2]]),
    ("SELECT missing, {} FROM items", [[1], [22]]),
    ("SELECT {} FROM WHERE", [[1], [22]]),
    ("WITH gone AS (DELETE FROM items WHERE id = {} RETURNING id) SELECT id + {} FROM gone", [[5, 1], [6, 2]]),
    ("MERGE INTO jobs USING (SELECT {}::int n) s ON id = n WHEN NOT MATCHED THEN INSERT VALUES (n)", [[8], [9]]),
]


@pytest.mark.parametrize("begin", ["", "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"])
def test_values_do_not_change_the_meaning(pair: ServerPair, begin: str) -> None:
    for template, rows in CASES:
        for values in rows[:1] * WARMUP_COUNT + rows + rows:
            pair.run_queries(begin)
            pair.run_template(template, values)
            pair.run_queries(begin and "COMMIT")


def test_deep_expression_keeps_its_first_reply(pair: ServerPair) -> None:
    """Does not compare with stock PostgreSQL, because the supported depth depends on the build."""
    sql = "SELECT 1" + " + id" * 1000 + " FROM items WHERE id = 1"
    extended_batch = build_parse("", sql) + build_execution([]) + build_message(b"S")
    batch = build_query(sql) if pair.protocol == "simple" else extended_batch
    replies = [pair.client.exchange_messages(batch) for _ in range(WARMUP_COUNT)]
    assert replies == replies[:1] * WARMUP_COUNT


def test_deep_expression_does_not_exhaust_the_stack(pair: ServerPair) -> None:
    pair.cache_template("SELECT {}" + " + id" * 500 + " FROM items WHERE id = 1", [1])


def test_random_tokens_are_read_as_by_postgres(pair: ServerPair) -> None:
    generator = random.Random(1)
    tokens = ["{}", "{}", "{}.{}", ".{}", "{}e{}", "0x{}", "'{}'", "'{}''a'", "E'{}\\\\'", "e'\\{}'", "B'1'", "U&'{}'"]
    tokens += [
        "$${}$$",
        ' "a{}" ',
        " a{} ",
        "-",
        "-",
        "+",
        ",",
        ",",
        ",",
        " ",
        "\n",
        "/*{}*/",
        "--{}\n",
        "::text",
        "||",
    ]
    for _ in range(600):
        template = "SELECT 0, " + "".join(generator.choices(tokens, k=generator.randint(1, 4)))
        for _ in range(WARMUP_COUNT + 1):
            pair.run_template(template.format(*generator.choices(range(1, 8), k=8)), [])


CHANGES = [
    ("SELECT * FROM items WHERE id = {}", "ALTER TABLE items ADD extra int DEFAULT 4"),
    ("SELECT id FROM jobs WHERE id = {}", "ALTER TABLE jobs ALTER id TYPE text"),
    (
        "SELECT * FROM list_items({}, 1)",
        "CREATE OR REPLACE FUNCTION list_items(first_id int, divisor int) RETURNS TABLE (id int) "
        "LANGUAGE sql AS 'SELECT 0'",
    ),
    ("SELECT sqrt({}::int)", "CREATE FUNCTION sqrt(int) RETURNS text LANGUAGE sql AS $$SELECT 'overload'$$"),
    ("INSERT INTO parts VALUES ({})", "CREATE RULE skip AS ON INSERT TO parts DO INSTEAD NOTHING"),
    ("DELETE FROM parts WHERE id = {}", "CREATE RULE copy AS ON DELETE TO parts DO ALSO SELECT 1"),
    ("SELECT '01/02/2020'::date + {}::int", "SET datestyle = dmy"),
    ("SELECT extract(epoch FROM '2020-01-01'::timestamptz), {}", "SELECT set_config('timezone', 'Asia/Tokyo', false)"),
    ("SELECT {}::int = NULL", "SET transform_null_equals = on"),
    ("SELECT 'a\\\\b', {}", "SET standard_conforming_strings = off"),
    ("SELECT * FROM parts WHERE id = {}", "CREATE TEMP TABLE parts AS SELECT 1 id, 2 other"),
    ("SELECT id FROM items WHERE id = {}", "SET ROLE pg_monitor"),
    ("SELECT id FROM items WHERE id = {}", "RESET ROLE"),
    ("SELECT id FROM items WHERE id = {}", "SET search_path = pg_catalog"),
]


@pytest.mark.parametrize("is_in_block", [False, True])
def test_changes_apply_to_the_next_statement(pair: ServerPair, is_in_block: bool) -> None:
    for template, change in CHANGES:
        pair.cache_template(template, [1])
        if is_in_block:
            pair.run_queries("BEGIN", change)
            pair.cache_template(template, [1])
            pair.run_queries("ROLLBACK")
        else:
            pair.run_queries(change)
        pair.cache_template(template, [1])


def test_only_plans_that_suit_all_values_are_reused(pair: ServerPair) -> None:
    cases: list[tuple[str, Values, bool]] = [
        ("SELECT * FROM items WHERE id = {} AND state = {} LIMIT {}", [1, "done", 1], True),
        ("SELECT id FROM items WHERE owner_id = {} ORDER BY id", [1], True),
        ("SELECT sum(owner_id) FROM items WHERE id BETWEEN {} AND {}", [1, 9], True),
        ("UPDATE items SET code = {}, price = price + {} WHERE id = {}", ["a", 1.5, 1], True),
        ("INSERT INTO jobs VALUES ({}, {}) ON CONFLICT DO NOTHING", [1, None], True),
        ("SELECT * FROM list_items({}, {})", [1, 1], True),
        ("SELECT id FROM items WHERE id IN (" + "{}, " * 9 + "{}) ORDER BY 1", range(10), True),
        ("SELECT id FROM items WHERE number IN (" + "{}, " * 9 + "{}) ORDER BY 1", range(10), False),
        ("SELECT owner_id FROM items WHERE id BETWEEN {} AND {} ORDER BY owner_id LIMIT 2", [1, 2], False),
        ("SELECT id FROM items WHERE state = {}", ["open"], False),
        ("SELECT id FROM items WHERE state LIKE {}", ["op%"], False),
        ("SELECT count(*) FROM items WHERE owner_id > {}", [290], False),
        ("SELECT id FROM jobs WHERE queue = {}", [6], False),
        ("SELECT id FROM parts WHERE id = {}", [1], False),
    ]

    def has_expected_entry(index: int) -> bool:
        """Has to be repeated if a table is analyzed in the background, which empties the cache."""
        template, values, is_generic = cases[index]
        pair.cache_template(f"{template} /* case {index} */", values)
        names = ("CachedPlanSource", "Waterline generic plan")
        return [pair.count_contexts(name, f"case {index} ") > 0 for name in names] == [True, is_generic]

    for index, case in enumerate(cases):
        wait_until(partial(has_expected_entry, index), f"the cache entry of {case}")


def test_unnamed_statement_outlives_its_batch(pair: ServerPair) -> None:
    sync = build_message(b"S")
    first = build_parse("", "SELECT 1 / owner_id + $2 FROM items WHERE id = $1")
    second = build_parse("", "SELECT * FROM items WHERE id = $1")
    for _ in range(WARMUP_COUNT):
        pair.compare_replies(
            second + build_execution([1]) + build_execution([2]) + first + build_execution([3, 1]) + sync
        )
    for values in ([1, None], [1, 1], [4, 2]):
        pair.compare_replies(build_execution(values) + sync)


def test_memory_is_bounded(pair: ServerPair) -> None:
    pair.run_queries("SET waterline.statement_cache_size = '256kB'")
    for index in range(200):
        pair.cache_template(f"SELECT id AS bounded_{index} FROM items WHERE id = {{}}", [1])
    assert pair.count_contexts("CachedPlanSource", "bounded_") < 40


@pytest.mark.parametrize("is_extended", [False, True])
def test_statement_that_waits_for_ddl_is_analyzed_again(shared_cluster: Cluster, is_extended: bool) -> None:
    sql = "SELECT * FROM items WHERE id = '01'"
    with open_sessions(shared_cluster, 0, 1, 0) as (reader, changer, observer):
        reader.connection.prepare_threshold = None
        reader.run_checked(
            "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1); PREPARE pin AS SELECT"
        )

        def fetch_rows() -> object:
            return reader.connection.execute(sql.encode(), binary=is_extended).fetchall()

        for _ in range(WARMUP_COUNT):
            assert fetch_rows() == [(1,)]
        changer.run_checked("BEGIN; ALTER TABLE items ALTER id TYPE text USING '0' || id, ADD extra int DEFAULT 4")
        future = reader.executor.submit(fetch_rows)
        wait_until(reader.is_blocked, "the reader's lock wait")
        assert observer.run(f"SELECT query FROM pg_stat_activity WHERE pid = {reader.pid}") == sql
        changer.run_checked("COMMIT")
        assert future.result() == [("01", 4)]
