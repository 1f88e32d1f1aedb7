"""GIN indexes under concurrency, DDL and the operator's tools, and the work that a search does."""

import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from harness.bulk import count_file_transfers
from harness.cluster import Cluster
from harness.engines import Row
from harness.oracle import Oracle, run_statement
from harness.sessions import open_sessions

ROW_COUNT = 30_000
Connection = psycopg.Connection[Row]


@pytest.fixture(scope="module")
def connection(shared_cluster: Cluster) -> Iterator[Connection]:
    with shared_cluster.connect_postgres() as connection:
        connection.execute(
            f"""CREATE TABLE articles (id int PRIMARY KEY, words tsvector);
            INSERT INTO articles
                SELECT n, format('common group%s unique%s half%s', n % 100, n, n * 2 / {ROW_COUNT})::tsvector
                FROM generate_series(0, {ROW_COUNT - 1}) n;
            CREATE INDEX article_words ON articles USING gin (words)""".encode()
        )
        connection.execute("ANALYZE articles")
        yield connection


@pytest.mark.parametrize(
    ("search", "row_count"),
    [
        ("'common & unique29000'", 1),
        ("'common & group7'", 300),
        ("'half1 & group7'", 150),
        ("'half0 & half1'", 0),
        ("'common & (unique5 | unique29000)'", 2),
        ("'unique:* & unique29000'", 1),
        ("'unique:* & unique2900:*'", 11),
        ("'common' LIMIT 10", 10),
    ],
)
def test_common_token_is_not_read_whole(connection: Connection, search: str, row_count: int) -> None:
    def count_read_entries() -> int:
        return connection.execute("SELECT pg_stat_get_xact_tuples_returned('article_words'::regclass)").fetchall()[0][0]

    with connection.transaction():
        connection.execute("SET LOCAL enable_seqscan = off")
        initial_count = count_read_entries()
        assert connection.execute(f"SELECT id FROM articles WHERE words @@ {search}".encode()).rowcount == row_count
        assert 0 < count_read_entries() - initial_count < ROW_COUNT / 10


def test_partial_match_above_memory_limit(connection: Connection) -> None:
    with connection.transaction():
        connection.execute("SET LOCAL enable_seqscan = off; SET LOCAL work_mem = '64kB'")
        rows = connection.execute("SELECT id FROM articles WHERE words @@ 'unique:* & !group1:*'").fetchall()
    assert sorted(rows) == [(number,) for number in range(ROW_COUNT) if not str(number % 100).startswith("1")]


@pytest.mark.parametrize(
    ("condition", "expected_node"),
    [
        ("words @@ 'unique7'", "Bitmap Index Scan on article_words"),
        ("words @@ 'common'", "Seq Scan"),
        ("words @@ '!common'", "Seq Scan"),
        ("words @@ 'group7' AND id = 7", "Index Scan using articles_pkey"),
    ],
)
def test_planner_chooses_by_selectivity(connection: Connection, condition: str, expected_node: str) -> None:
    assert expected_node in str(
        connection.execute(f"EXPLAIN SELECT * FROM articles WHERE {condition}".encode()).fetchall()
    )


def test_statements_and_schema_changes_match_stock(shared_cluster: Cluster) -> None:
    search = "SELECT * FROM posts WHERE tags @> '{3}'"
    changes = [
        "INSERT INTO posts SELECT n, ARRAY[n % 5, n % 7] FROM generate_series(1, 400) n",
        "COPY posts FROM STDIN\n  401\t{3}\n  402\t\\N",
        "UPDATE posts SET id = id + 1000 WHERE tags @> '{3,4}'",
        "ALTER TABLE posts ADD PRIMARY KEY (id)",
        "INSERT INTO posts VALUES (1, '{3}'), (3, '{}') ON CONFLICT (id) DO UPDATE SET tags = excluded.tags",
        "INSERT INTO posts VALUES (2, '{3}') ON CONFLICT DO NOTHING",
        """MERGE INTO posts USING (VALUES (6)) source (tag) ON tags @> ARRAY[tag]
            WHEN MATCHED THEN UPDATE SET tags = tags || 3""",
        "SELECT a.id, count(*) FROM posts a JOIN posts b ON b.tags @> a.tags WHERE a.id < 9 GROUP BY 1",
        "SELECT id FROM posts WHERE tags && '{1}' FOR UPDATE",
        "ALTER TABLE posts ALTER tags TYPE bigint[]",
        "ALTER INDEX old_posts_tags_idx SET (fastupdate = off)",
        "REINDEX TABLE posts",
        "REINDEX TABLE CONCURRENTLY old_posts",
        "VACUUM FULL posts",
        "VACUUM ANALYZE posts",
        "SELECT gin_clean_pending_list('old_posts_tags_idx')",
        "BEGIN; TRUNCATE posts; INSERT INTO posts VALUES (1, '{3}')",
        "ROLLBACK",
        f"BEGIN; DECLARE reader SCROLL CURSOR FOR {search}; MOVE 2 IN reader; DELETE FROM posts WHERE id % 2 = 0",
        "MOVE ALL IN reader",
        "MOVE BACKWARD ALL IN reader",
        "COMMIT",
        """CREATE MATERIALIZED VIEW saved AS TABLE posts;
            CREATE UNIQUE INDEX ON saved (id); CREATE INDEX ON saved USING gin (tags)""",
        """DO $$ BEGIN FOR n IN 1..30 LOOP
            UPDATE posts SET tags = tags[2:] || n % 4 WHERE id = n;
            INSERT INTO posts SELECT 2000 + n, ARRAY[3, count(*)] FROM posts WHERE tags @> ARRAY[n % 4::bigint];
            END LOOP; END $$""",
        "REFRESH MATERIALIZED VIEW CONCURRENTLY saved",
        "SELECT * FROM saved WHERE tags @> '{3}'",
        "CREATE TEMP TABLE copied (LIKE posts INCLUDING ALL); INSERT INTO copied TABLE posts",
        "SELECT * FROM copied WHERE tags @> '{3}'",
    ]
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(
            """CREATE TABLE posts (id int, tags int[]) PARTITION BY RANGE (id);
            CREATE TABLE old_posts PARTITION OF posts FOR VALUES FROM (0) TO (200);
            CREATE INDEX ON posts USING gin (tags); CREATE INDEX ON posts USING hash (tags);
            CREATE TABLE new_posts PARTITION OF posts DEFAULT; SET enable_seqscan = off"""
        )
        for change in changes:
            oracle.check_statements(change, search, "SELECT * FROM posts WHERE tags = '{3,3}'")
        verification = """SELECT bool_and(waterline.verify_index(indexrelid)) FROM pg_index
            WHERE indrelid IN ('old_posts'::regclass, 'new_posts'::regclass)"""
        assert oracle.stored.execute(verification.encode()).fetchall() == [(True,)]


@pytest.mark.parametrize(("inserted_tags", "expected"), [((2, 1), {"COMMIT", "40001"}), ((3, 3), {"COMMIT"})])
def test_serializable_conflicts_are_by_token(
    shared_cluster: Cluster, inserted_tags: tuple[int, int], expected: set[str]
) -> None:
    with open_sessions(shared_cluster, 0, 1) as sessions:
        sessions[0].run_checked(
            "CREATE TABLE claims (id int PRIMARY KEY, tags int[]); CREATE INDEX ON claims USING gin (tags)"
        )
        for number, session in enumerate(sessions, 1):
            session.run_checked("BEGIN ISOLATION LEVEL SERIALIZABLE; SET LOCAL enable_seqscan = off")
            session.run_checked(f"SELECT * FROM claims WHERE tags @> ARRAY[{number}]")
        for number, (session, tag) in enumerate(zip(sessions, inserted_tags, strict=True)):
            session.run_checked(f"INSERT INTO claims VALUES ({number}, ARRAY[{tag}])")
        assert {session.run("COMMIT") for session in sessions} == expected


@pytest.mark.parametrize("expression", ["to_tsvector('simple', body)", "words"])
def test_concurrent_build_beside_writer(shared_cluster: Cluster, connection: Connection, expression: str) -> None:
    connection.execute("""DROP TABLE IF EXISTS notes;
        CREATE TABLE notes (id int PRIMARY KEY, body text, words tsvector);
        INSERT INTO notes SELECT n, 'note n' || n, ('note n' || n)::tsvector FROM generate_series(0, 2999) n""")
    has_written, is_built = threading.Event(), threading.Event()

    def update_notes() -> None:
        with shared_cluster.connect_postgres(1) as writer:
            update_count = 0
            while not is_built.is_set():
                update_count += 1
                text = f"note u{update_count}"
                writer.execute(
                    "UPDATE notes SET body = %s, words = %s WHERE id = %s", [text, text, update_count * 37 % 3000]
                )
                has_written.set()

    with ThreadPoolExecutor() as pool:
        updates = pool.submit(update_notes)
        updates.add_done_callback(lambda _: has_written.set())
        try:
            has_written.wait()
            connection.execute(f"CREATE INDEX CONCURRENTLY note_words ON notes USING gin ({expression})".encode())
        finally:
            is_built.set()
        updates.result()
    assert connection.execute("SELECT waterline.verify_index('note_words')").fetchall() == [(True,)]


def test_update_writes_only_changed_tokens(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 1) as (reader, writer):
        writer.run_checked("""CREATE TABLE claims (id int PRIMARY KEY, tags int[]);
            CREATE INDEX ON claims USING gin (tags); INSERT INTO claims VALUES (1, '{1,2}')""")
        reader.run_checked("BEGIN ISOLATION LEVEL SERIALIZABLE; SET LOCAL enable_seqscan = off")
        assert reader.run("SELECT FROM claims WHERE tags @> '{1,5}'") == "SELECT 0"
        writer.run_checked("UPDATE claims SET tags = '{1,3}' WHERE id = 1")
        reader.run_checked("INSERT INTO claims VALUES (2, '{9}')")
        # A write of token 1 would be a conflict.
        assert reader.run("COMMIT") == "COMMIT"


def test_rule_finds_own_write_above_snapshot(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 1) as (first, second):
        first.run_checked("""CREATE TABLE claims (id int PRIMARY KEY, tags int[]);
            CREATE INDEX ON claims USING gin (tags); INSERT INTO claims VALUES (1, '{1}'), (2, '{2,3}');
            CREATE TABLE requests (id int); SET enable_seqscan = off;
            CREATE RULE tag_claim AS ON INSERT TO requests DO INSTEAD (
                UPDATE claims SET tags = tags || 3 WHERE id = NEW.id;
                UPDATE claims SET tags = tags || 4 WHERE tags @> '{2,3}')""")
        second.run_checked("BEGIN; UPDATE claims SET tags = '{2}' WHERE id = 1")
        insertion = first.start_blocked("INSERT INTO requests VALUES (1)")
        second.run_checked("COMMIT")
        assert insertion.result().sqlstate is None
        assert first.start("SELECT tags FROM claims").result().rows == [(b"{2,3,4}",)] * 2


def test_token_type_without_encoding_is_refused(connection: Connection) -> None:
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="on type tsvector with this operator class"):
        connection.execute("CREATE INDEX CONCURRENTLY ON articles USING gin ((ARRAY[words]))")


def test_replaced_function_is_detected_and_leaves_no_entries(connection: Connection) -> None:
    define_function = "CREATE OR REPLACE FUNCTION list_tags(id int) RETURNS int[] IMMUTABLE RETURN ARRAY[id, {}]"
    verification = "SELECT waterline.verify_index('computed_tags')"
    connection.execute(define_function.format(0).encode())
    connection.execute("""CREATE TABLE computed AS SELECT generate_series(1, 10) AS id;
        CREATE INDEX computed_tags ON computed USING gin (list_tags(id))""")
    connection.execute(define_function.format(-1).encode())
    assert run_statement(connection, verification).rows == [(b"f",)]
    connection.execute("DELETE FROM computed WHERE id > 5; UPDATE computed SET id = id + 1")
    assert run_statement(connection, verification).rows == [(b"t",)]


@pytest.mark.parametrize("method", ["copy", "load"])
def test_bulk_load_fills_indexes(shared_cluster: Cluster, tmp_path: Path, method: str) -> None:
    table, input_path = f"bulk_{method}", tmp_path / "rows.csv"
    input_path.write_text("".join(f'{number},"{{{number % 10},-1}}",w{number % 7}\n' for number in range(7000)))
    shared_cluster.query(f"""CREATE TABLE {table} (id int PRIMARY KEY, tags int[], body text);
        CREATE INDEX ON {table} USING gin (tags); CREATE INDEX ON {table} USING gin (to_tsvector('simple', body))""")
    if method == "load":
        shared_cluster.run_command("load", table, input_path)
    else:
        transfer_count = count_file_transfers(shared_cluster)
        shared_cluster.run_psql(
            "-c", "SET waterline.bulk_load_threshold = 0", "-c", f"\\copy {table} FROM '{input_path}' CSV"
        )
        assert count_file_transfers(shared_cluster) > transfer_count
    with shared_cluster.connect_postgres(1) as connection:
        connection.execute(f"SET enable_seqscan = off; DELETE FROM {table} WHERE id < 70".encode())
        for condition, row_count in ("tags @> '{3,-1}'", 693), ("to_tsvector('simple', body) @@ 'w3'", 990):
            assert connection.execute(f"SELECT id FROM {table} WHERE {condition}".encode()).rowcount == row_count
        verification = f"SELECT waterline.verify_index(indexrelid) FROM pg_index WHERE indrelid = '{table}'::regclass"
        assert connection.execute(verification.encode()).fetchall() == [(True,)] * 3


def test_dump_restores_and_verifies(shared_cluster: Cluster, connection: Connection, tmp_path: Path) -> None:
    dump_path = tmp_path / "articles.sql"
    dump_path.write_text(shared_cluster.run_postgres_client("pg_dump", "--table=articles"))
    connection.execute("CREATE DATABASE restored")
    shared_cluster.run_psql("--file", dump_path, database="restored")
    assert (
        shared_cluster.run_psql("-c", "SELECT waterline.verify_index('article_words')", database="restored").strip()
        == "t"
    )
    shared_cluster.tier(evict=True)
    assert "is consistent" in shared_cluster.run_command("verify")


def test_intarray_searches_at_current_and_past_positions(shared_cluster: Cluster) -> None:
    conditions = [f"{operator} '{{{elements}}}'" for operator in ("@>", "<@", "&&", "=") for elements in ("", "1,3,3")]
    conditions += [f"@@ '{search}'" for search in ("1&3", "!1", "!1&3", "(1|2)&!(3|4)", "1&2|3&4|5&6|0&!7&!8&!9")]
    queries = [f"SELECT id FROM sets WHERE members {condition}" for condition in conditions]
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(
            """CREATE EXTENSION intarray; SET enable_seqscan = off;
            CREATE TABLE sets (id int PRIMARY KEY, members int[]);
            CREATE INDEX ON sets USING gin (members gin__int_ops);
            INSERT INTO sets SELECT n, (ARRAY[n % 2, n % 7, n % 7])[:n % 5] FROM generate_series(1, 1000) n"""
        )
        past_outcomes, lsn = [run_statement(oracle.heap, query) for query in queries], shared_cluster.get_current_lsn()
        oracle.check_statements(
            "UPDATE sets SET members = members + 3 - 1 WHERE id % 3 = 0; DELETE FROM sets WHERE id % 11 = 0", *queries
        )
        oracle.stored.execute(f"SET waterline.read_lsn = {lsn}".encode())
        assert [run_statement(oracle.stored, query) for query in queries] == past_outcomes


@pytest.mark.parametrize(
    ("search", "old_words", "new_words"), [("a & !b", "a b", "a"), ("a:A", "a:1", "a:1A"), ("b:*", "a", "bb")]
)
def test_serializable_detects_update_into_result(
    shared_cluster: Cluster, search: str, old_words: str, new_words: str
) -> None:
    with open_sessions(shared_cluster, 0, 1) as sessions:
        sessions[0].run_checked(f"""CREATE TABLE claims (id int PRIMARY KEY, words tsvector);
            CREATE INDEX ON claims USING gin (words);
            INSERT INTO claims VALUES (0, '{old_words}'), (1, '{old_words}')""")
        for session in sessions:
            session.run_checked("BEGIN ISOLATION LEVEL SERIALIZABLE; SET LOCAL enable_seqscan = off")
            assert session.run(f"SELECT FROM claims WHERE words @@ '{search}'") == "SELECT 0"
        for number, session in enumerate(sessions):
            session.run_checked(f"UPDATE claims SET words = '{new_words}' WHERE id = {number}")
        assert {session.run("COMMIT") for session in sessions} == {"COMMIT", "40001"}


def test_search_without_tokens_skips_rows_outside_predicate(connection: Connection) -> None:
    with connection.transaction():
        connection.execute("""CREATE TABLE messages (body text); INSERT INTO messages VALUES ('{}'), ('plain text');
            CREATE FUNCTION is_json(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 IS JSON; END';
            CREATE INDEX ON messages USING gin ((body::jsonb)) WHERE is_json(body); SET LOCAL enable_seqscan = off""")
        assert connection.execute("SELECT FROM messages WHERE is_json(body) AND body::jsonb @> '{}'").rowcount == 1
        connection.execute("CREATE INDEX ON messages (body)")
        union_sql = "SELECT FROM messages WHERE is_json(body) AND body::jsonb @> '{}' OR body = 'missing'"
        assert connection.execute(union_sql).rowcount == 1
