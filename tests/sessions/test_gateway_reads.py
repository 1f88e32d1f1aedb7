"""The gateway answers a recurring SELECT by primary key with the bytes that a backend would send."""

import random
import struct
import uuid
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, wait_until
from harness.sessions import Session, get_summary, open_sessions
from harness.wire import SYNC, WireClient, build_execute, build_message, build_query

READ = "SELECT value FROM items WHERE id = 1"
KEY_UUID = uuid.UUID("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11")
FLOATS = ["0", "-0", "NaN", "Infinity", "-Infinity", "1e-45", "3.4e38", "1e15", "123456", "1234567", "0.0001", "1e23"]
TIMESTAMPS = ["infinity", "-infinity", "4713-01-01 BC", "0001-12-31 23:59:59.5 BC", "294276-12-31 23:59:59.999999"]
TIMESTAMPS += ["294247-01-10 04:00:54.775807", "1900-01-01", "1969-12-31 23:59:59.000001", "2099-12-31 23:59:59"]
TIMESTAMPS += ["2100-07-01", "2024-03-10 06:59:59.999999+00", "2024-03-10 07:00+00", "2024-11-03 06:00+00"]
EXTREME_VALUES = {
    "bool": ["t", "f"],
    "int2": ["-32768", "32767", "0"],
    "int4": ["-2147483648", "2147483647"],
    "int8": ["-9223372036854775808", "9223372036854775807"],
    "float4": FLOATS,
    "float8": [*FLOATS, "5e-324", "1.7976931348623157e308", "999999999999999"],
    "numeric": ["0", "0.000", "-0.00001", "1e300", "10000", "9999.99990", "NaN", "Infinity", "-Infinity", "1e-900"],
    "numeric(38,0)": ["9" * 38, "-" + "9" * 38, "0", "100000000"],
    "numeric(38,38)": ["0", "-." + "9" * 38, "1e-38", "NaN"],
    "numeric(5,-2)": ["1234567", "0"],
    "price": ["0", "-0.05", "0.5", "1"],
    "date": ["infinity", "-infinity", "4713-01-01 BC", "5874897-12-31", "0001-01-01", "2000-02-29"],
    "time": ["00:00", "24:00", "23:59:59.999999", "10:00:00.10"],
    "timestamp": TIMESTAMPS,
    "timestamptz": TIMESTAMPS,
    "uuid": [str(KEY_UUID), "0" * 32],
    "text": ["", "é\\\n😀", "x" * 9000],
    "varchar(4)": ["a  ", "éééé"],
    "char(4)": ["", "é"],
    "json": ['{"b": 1,  "a": 1.0e3}'],
    "jsonb": ['{"b": "\\u00e9\\n",  "a": [1.50, 1e3, null]}', "null"],
    "bytea": ["", "\\x00ff5c"],
}
RANDOM_VALUES = {
    "float4": "(random() - 0.5) * 10 ^ random(-30, 30)",
    "float8": "(random() - 0.5) * 10 ^ random(-30, 30)",
    "numeric": "round(random(-1e9, 1e9) / 10::numeric ^ random(0, 15), random(-6, 12))",
    "price": "random(-1e5, 1e5) / 100",
    "date": "date '2000-01-01' + random(-1000000, 1000000)",
    "timestamp": "to_timestamp((random() - 0.5) * 2e11)",
    "timestamptz": "to_timestamp(random() * 6.3e9 - 2.2e9)",
}


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster(computes=2)


@pytest.fixture
def sessions(cluster: Cluster) -> Iterator[list[Session]]:
    """A reader, and two other sessions: one on its node and one on another."""
    with open_sessions(cluster, 0, 0, 1) as sessions:
        sessions[1].run_checked("CREATE TABLE items (id int PRIMARY KEY, value int); INSERT INTO items VALUES (1, 0)")
        yield sessions


def count_gateway_reads(cluster: Cluster) -> float:
    return cluster.get_metrics("compute-0").get("waterline_compute_gateway_reads_total", 0)


def certify_read(session: Session, sql: str = READ) -> None:
    def is_certified() -> bool:
        for _ in range(8):
            session.run_checked(sql)
        return count_gateway_reads(session.cluster) > initial_count

    initial_count = count_gateway_reads(session.cluster)
    wait_until(is_certified, f"a gateway read of {sql!r}")


def build_typed_parse(name: str, sql: str, type_oids: Sequence[int] = ()) -> bytes:
    types = struct.pack(f"!H{len(type_oids)}I", len(type_oids), *type_oids)
    return build_message(b"P", f"{name}\0{sql}\0".encode() + types)


def build_call(
    name: str,
    *values: bytes | None,
    formats: Sequence[int] = (),
    result_formats: Sequence[int] = (),
    max_row_count: int = 0,
) -> bytes:
    def pack_formats(codes: Sequence[int]) -> bytes:
        return struct.pack(f"!{len(codes) + 1}H", len(codes), *codes)

    fields = b"".join(struct.pack("!i", -1 if value is None else len(value)) + (value or b"") for value in values)
    arguments = pack_formats(formats) + struct.pack("!H", len(values)) + fields + pack_formats(result_formats)
    bind = build_message(b"B", f"\0{name}\0".encode() + arguments)
    return bind + build_message(b"D", b"P\0") + build_execute(max_row_count=max_row_count) + SYNC


class ClientPair:
    """Two sessions, of which only the first allows gateway reads."""

    def __init__(self, cluster: Cluster, clients: Sequence[WireClient]) -> None:
        self.cluster, self.clients = cluster, clients

    def compare_replies(self, data: bytes) -> bytes:
        """Returns the types of the replies."""
        actual, expected = (client.exchange_messages(data) for client in self.clients)
        assert actual == expected, data
        return b"".join(tag for tag, _ in actual)

    def certify_batch(self, data: bytes) -> None:
        def is_certified() -> bool:
            assert all(b"E" not in self.compare_replies(data) for _ in range(8))
            return count_gateway_reads(self.cluster) > initial_count

        initial_count = count_gateway_reads(self.cluster)
        wait_until(is_certified, f"a gateway read of {data!r}")


@pytest.fixture
def pair(cluster: Cluster, sessions: list[Session]) -> Iterator[ClientPair]:
    options = f"-c search_path={sessions[0].run('SHOW search_path')} -c waterline.enable_gateway_reads="
    with WireClient(cluster.get_postgres_url()) as first, WireClient(cluster.get_postgres_url()) as second:
        first.log_in(options=options + "on")
        second.log_in(options=options + "off")
        yield ClientPair(cluster, [first, second])


def test_every_type_has_the_bytes_of_a_backend(pair: ClientPair, sessions: list[Session]) -> None:
    statements = ["CREATE DOMAIN price AS numeric(12,2); SELECT setseed(0.25)"]
    for index, (type_name, values) in enumerate(EXTREME_VALUES.items()):
        expression = RANDOM_VALUES.get(type_name, "NULL")
        statements += [
            f"CREATE TABLE typed_{index} (id int PRIMARY KEY, value {type_name})",
            *(f"INSERT INTO typed_{index} VALUES ({key}, '{value}')" for key, value in enumerate(values)),
            f"INSERT INTO typed_{index} SELECT n, {expression} FROM generate_series(20, 59) n",
        ]
    sessions[1].run_checked(";".join(statements))

    def compare_rows(type_name: str) -> None:
        parse = build_typed_parse("", f"SELECT * FROM typed_{list(EXTREME_VALUES).index(type_name)} WHERE id = $1")
        pair.certify_batch(parse + build_call("", b"20"))
        for key in range(60 if type_name in RANDOM_VALUES else 21):
            for result_formats in (1, 0), (1,):
                assert b"E" not in pair.compare_replies(
                    parse + build_call("", b"%d" % key, result_formats=result_formats)
                )

    for type_name in EXTREME_VALUES:
        compare_rows(type_name)
    for zone in "'America/New_York'", "'Asia/Kathmandu'", "'Africa/Monrovia'", "'Europe/Dublin'", "-3.5", "'AAA3BBB'":
        pair.compare_replies(build_query(f"SET TIME ZONE {zone}"))
        compare_rows("timestamptz")


@pytest.mark.parametrize(
    "setting", ["DateStyle = German", "extra_float_digits = 0", "bytea_output = escape", "client_encoding = LATIN1"]
)
def test_output_follows_a_changed_setting(pair: ClientPair, sessions: list[Session], setting: str) -> None:
    sessions[1].run_checked(
        "ALTER TABLE items DROP value, ADD day date DEFAULT '2020-01-02', ADD ratio float8 DEFAULT 1 / 3::float8, "
        "ADD data bytea DEFAULT 'a', ADD name text DEFAULT 'é', ADD absent int"
    )
    query = build_query("SELECT * FROM items WHERE id = 1")
    pair.certify_batch(query)
    for sql in f"BEGIN; SET LOCAL {setting}", "COMMIT", f"SET {setting}":
        pair.compare_replies(build_query(sql))
        assert {pair.compare_replies(query) for _ in range(10)} == {b"TDCZ"}


def test_arguments_are_read_or_rejected_as_in_a_backend(pair: ClientPair, sessions: list[Session]) -> None:
    sessions[1].run_checked(
        "CREATE TABLE keys (number int8, name varchar(3), token uuid, PRIMARY KEY (name, number, token));"
        f"INSERT INTO keys VALUES (7, 'é', '{KEY_UUID}'), (-7, 'é', '{KEY_UUID}'), (40000, 'é', '{KEY_UUID}'),"
        f"(7, 'a''\\', '{KEY_UUID}')"
    )
    sql = "SELECT number AS n, * FROM keys WHERE {}::int4 = number AND name = {} AND token = {} ORDER BY name LIMIT {}"
    pair.compare_replies(build_typed_parse("read", sql.format("$1", "$2", "$3", "$4"), [21]) + SYNC)
    token = str(KEY_UUID).encode()
    text_values, binary_values = [b"7", "é".encode(), token, b"1"], [b"\0\7", "é".encode(), KEY_UUID.bytes, b"\1" * 8]
    other_values = [None, b"", b"-7", b"+7", b" 7", b"007", b"0x7", b"7.0", b"40000", b"0", b"9" * 30, b"\xff\xf9"]
    other_values += [b"a\0", "é ".encode(), b"x" * 20_000, token.upper(), b"{%s}" % token, b"urn:uuid:" + token]
    for format_code, values in enumerate([text_values, binary_values]):
        pair.certify_batch(build_call("read", *values, formats=[format_code]))
        for index in range(len(values)):
            for value in other_values:
                arguments = [*values[:index], value, *values[index + 1 :]]
                pair.compare_replies(build_call("read", *arguments, formats=[format_code]))
    for count in range(6):
        pair.compare_replies(build_call("read", *(text_values * 2)[:count]))
        pair.compare_replies(build_call("read", *text_values, formats=[0] * count))
        pair.compare_replies(build_call("read", *text_values, result_formats=[1] * count))
        pair.compare_replies(build_call("read", *text_values, result_formats=[count]))
        pair.compare_replies(build_call("read", *text_values, max_row_count=count))
    pair.certify_batch(build_query(sql.format(7, "'é'", f"'{KEY_UUID}'", 1)))
    for number in 7, -7, 8, -8, "'7'", "'x'", 2**31, 2**40, 7.4:
        for name, limit in [("'é'", 1), ("'é'", 0), ("'a''\\'", 21), ("E'a''\\\\'", 1)] * 5:
            pair.compare_replies(build_query(sql.format(number, name, f"'{KEY_UUID}'", limit)))
    pair.compare_replies(build_query("DEALLOCATE read"))
    assert pair.compare_replies(build_call("read", *text_values)) == b"EZ"


def test_other_statements_keep_their_results(pair: ClientPair, sessions: list[Session]) -> None:
    sessions[1].run_checked(
        "INSERT INTO items VALUES (2, 2), (-1, 3); ALTER TABLE items ADD doubled int GENERATED ALWAYS AS (2 * value);"
        "CREATE VIEW positive AS SELECT * FROM items WHERE value > 0; CREATE TABLE parent (id int PRIMARY KEY);"
        "CREATE TABLE child () INHERITS (parent); INSERT INTO child VALUES (1), (1)"
    )
    conditions = ["id = {} AND 1 = {}", "id = {} AND id = {}", "id = {} OR id = {}", "id = {} OFFSET {}", "id >= {}"]
    conditions += ["id = {} AND value = {}", "id = -{}::int", "id = {} + 1", "id = {} FOR UPDATE", "id = -1 LIMIT {}"]
    templates = [f"SELECT id FROM items WHERE {condition}" for condition in conditions]
    outputs = ["", "doubled", "items", "tableoid", "{}::int", "count(*)", f"id AS {'a' * 70}", "value::int2"]
    templates += [f"SELECT {output} FROM items WHERE id = {{}}" for output in outputs]
    templates += [f"SELECT id FROM {table} WHERE id = {{}}" for table in ("positive", "parent", "ONLY parent")]
    generator = random.Random(1)
    for template in templates:
        for _ in range(20):
            values = [generator.randrange(-1, 3) for _ in range(template.count("{}"))]
            pair.compare_replies(build_query(template.format(*values)))
            call = build_call("", *(b"%d" % value for value in values))
            pair.compare_replies(build_typed_parse("", template.format("$1", "$2")) + call)


def test_read_replaces_the_unnamed_statement(pair: ClientPair, sessions: list[Session]) -> None:
    call = build_call("", b"1")
    batch = build_typed_parse("", "SELECT * FROM items WHERE id = $1") + call
    pair.certify_batch(build_query(READ))
    pair.certify_batch(batch)
    assert [pair.compare_replies(data) for data in (call, build_query(READ), call)] == [b"2TDCZ", b"TDCZ", b"EZ"]
    pair.compare_replies(batch)
    sessions[2].run_checked("ALTER TABLE items ADD extra int")
    assert pair.compare_replies(call) == b"EZ"


def test_read_sees_each_write_of_another_node(cluster: Cluster, sessions: list[Session]) -> None:
    reader, _, writer = sessions
    certify_read(reader)
    for value in range(1, 60):
        for sql, expected in [
            (f"UPDATE items SET value = {value} WHERE id = 1", str(value)),
            ("DELETE FROM items WHERE id = 1", "SELECT 0"),
            (f"INSERT INTO items VALUES (1, {-value})", str(-value)),
        ]:
            writer.run_checked(sql)
            assert reader.run(READ) == expected
    writer.run_checked("INSERT INTO items VALUES (2, 22)")
    cluster.tier(evict=True)
    certify_read(reader)
    assert reader.run("SELECT value FROM items WHERE id = 2") == "22"


@pytest.mark.parametrize("owner_index", [1, 2])
def test_catalog_change_applies_to_the_next_read(sessions: list[Session], owner_index: int) -> None:
    reader, owner, schema = sessions[0], sessions[owner_index], sessions[0].run("SHOW search_path")
    owner.run_checked(
        f"CREATE ROLE {schema}_group; CREATE ROLE {schema} IN ROLE {schema}_group;"
        f"GRANT USAGE ON SCHEMA {schema} TO {schema}; GRANT SELECT ON items TO {schema}_group"
    )
    # After a rewrite the planner knows that the table has one row, and prefers a sequential scan.
    reader.run_checked(f"SET ROLE {schema}; SET enable_seqscan = off")
    for change, expected, undo in [
        (f"REVOKE SELECT ON items FROM {schema}_group", "42501", f"GRANT SELECT ON items TO {schema}_group"),
        (f"REVOKE {schema}_group FROM {schema}", "42501", f"GRANT {schema}_group TO {schema}"),
        (f"REVOKE USAGE ON SCHEMA {schema} FROM {schema}", "42P01", f"GRANT USAGE ON SCHEMA {schema} TO {schema}"),
        ("ALTER TABLE items ENABLE ROW LEVEL SECURITY", "SELECT 0", "ALTER TABLE items DISABLE ROW LEVEL SECURITY"),
        ("ALTER TABLE items RENAME value TO amount", "42703", "ALTER TABLE items RENAME amount TO value"),
        ("TRUNCATE items", "SELECT 0", "INSERT INTO items VALUES (1, 0)"),
        ("ALTER TABLE items RENAME TO goods", "42P01", "ALTER TABLE goods RENAME TO items"),
        ("ALTER TABLE items ALTER value TYPE int USING 7", "7", "UPDATE items SET value = 0"),
        ("CREATE TABLE child () INHERITS (items); INSERT INTO child VALUES (1, 5)", "0 5", "DROP TABLE child"),
    ]:
        certify_read(reader)
        owner.run_checked(change)
        assert {reader.run(READ) for _ in range(10)} == {expected}, change
        owner.run_checked(undo)


def test_plan_is_not_shared_with_another_role(sessions: list[Session]) -> None:
    reader, schema = sessions[0], sessions[0].run("SHOW search_path")
    sessions[1].run_checked(f"CREATE ROLE {schema}; GRANT USAGE ON SCHEMA {schema} TO {schema}")
    for change, undo in (f"SET ROLE {schema}", "RESET ROLE"), (f"BEGIN; SET LOCAL ROLE {schema}", "ROLLBACK"):
        certify_read(reader)
        reader.run_checked(change)
        assert reader.run(READ) == "42501"
        reader.run_checked(undo)


@pytest.mark.parametrize("owner_index", [1, 2])
def test_read_waits_for_a_table_lock_and_holds_its_own(sessions: list[Session], owner_index: int) -> None:
    reader, owner = sessions[0], sessions[owner_index]
    certify_read(reader)
    owner.run_checked("BEGIN; LOCK items NOWAIT")
    blocked_read = reader.start_blocked(READ)
    owner.run_checked("UPDATE items SET value = 1; COMMIT")
    assert get_summary(blocked_read) == "1"

    certify_read(reader)
    assert [reader.run(sql) for sql in ("BEGIN", READ)] == ["BEGIN", "1"]
    truncation = owner.start_blocked("TRUNCATE items")
    assert [reader.run(sql) for sql in (READ, "COMMIT")] == ["1", "COMMIT"]
    assert (get_summary(truncation), reader.run(READ)) == ("TRUNCATE TABLE", "SELECT 0")


def test_block_reads_its_own_writes_and_newer_commits(sessions: list[Session]) -> None:
    reader, _, writer = sessions
    certify_read(reader)
    reader.run_checked("BEGIN")
    for session, sql, expected in [
        (writer, "UPDATE items SET value = 1", "1"),
        (writer, "UPDATE items SET value = 2", "2"),
        (reader, "UPDATE items SET value = value + 1 WHERE id = 1", "3"),
        (reader, "SAVEPOINT before_delete", "3"),
        (reader, "DELETE FROM items WHERE id = 1", "SELECT 0"),
        (reader, "INSERT INTO items VALUES (1, 4)", "4"),
        (reader, "ROLLBACK TO before_delete", "3"),
        (reader, "COMMIT", "3"),
    ]:
        session.run_checked(sql)
        assert reader.run(READ) == expected, sql
        certify_read(reader)
        assert reader.run(READ) == expected, sql
    assert writer.run(READ) == "3"
    script = ["BEGIN", READ, "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", READ, "COMMIT"]
    assert list(map(reader.run, script)) == ["BEGIN", "3", "25001", "25P02", "ROLLBACK"]


@pytest.mark.parametrize("is_default", [False, True])
def test_repeatable_read_keeps_its_snapshot(sessions: list[Session], is_default: bool) -> None:
    reader, _, writer = sessions
    certify_read(reader)
    if is_default:
        reader.run_checked("SET default_transaction_isolation = 'repeatable read'")
    for sql in "BEGIN", "COMMIT", "BEGIN ISOLATION LEVEL READ COMMITTED", *[READ] * 10, "COMMIT":
        reader.run_checked(sql)
    reader.run_checked("BEGIN" if is_default else "BEGIN ISOLATION LEVEL REPEATABLE READ")
    assert reader.run(READ) == "0"
    writer.run_checked("UPDATE items SET value = 1")
    assert reader.run(READ) == "0"


def test_reads_beside_rewrites_are_never_stale(sessions: list[Session]) -> None:
    reader, *writers = sessions
    acknowledged_values = [0]

    def rewrite_table() -> None:
        for value in range(1, 25):
            writers[value % 2].run_checked(f"TRUNCATE items; INSERT INTO items VALUES (1, {value})")
            acknowledged_values.append(value)

    certify_read(reader)
    with ThreadPoolExecutor(1) as executor:
        rewrites = executor.submit(rewrite_table)
        while not rewrites.done():
            assert acknowledged_values[-1] <= int(reader.run(READ)) < 25
        rewrites.result()


def test_read_without_the_log_times_out_or_is_canceled(cluster: Cluster, sessions: list[Session]) -> None:
    timed_reader, canceled_reader, _ = sessions
    timed_reader.run_checked("SET statement_timeout = 1000")
    for reader in timed_reader, canceled_reader:
        certify_read(reader)
    timed_reader.run_checked("BEGIN")
    cluster.pause_node(*cluster.get_node_names("log"))
    try:
        canceled_read = canceled_reader.start(READ)
        assert timed_reader.run(READ) == "57014"
        canceled_reader.connection.cancel_safe()
        assert get_summary(canceled_read) == "57014"
    finally:
        cluster.resume_node(*cluster.get_node_names("log"))
    assert [timed_reader.run(sql) for sql in (READ, "COMMIT")] == ["25P02", "ROLLBACK"]
    assert canceled_reader.run(READ) == "0"
