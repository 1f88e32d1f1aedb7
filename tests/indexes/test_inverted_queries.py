"""Searches of GIN and hash indexes return the same rows as on stock PostgreSQL."""

import random
from collections.abc import Iterator

import pytest

from harness.cluster import Cluster
from harness.oracle import Oracle

ROW_COUNT = 3000
# The type of each column, and its value for the number `n`.
COLUMNS = {
    "document": (
        "jsonb",
        "CASE n % 50 WHEN 1 THEN '{}' WHEN 2 THEN '[]' WHEN 3 THEN '7.0' ELSE jsonb_build_object("
        "'all', true, 'k' || n % 7, n % 11, 'list', jsonb_build_array(n % 5, 'v' || n % 301), "
        "'long', repeat('x', n % 3 * 99)) END",
    ),
    "numbers": (
        "int[]",
        "CASE n % 40 WHEN 1 THEN '{}' WHEN 2 THEN ARRAY[NULL, n % 3] ELSE ARRAY[0, n % 2, n % 13, -n, n / 500] END",
    ),
    "labels": ("varchar[]", "ARRAY['', chr(1) || n % 3, 'é' || n % 17]"),
    "amounts": ("numeric[]", "ARRAY[round(n % 9, n % 3), 'NaN']"),
    "words": (
        "tsvector",
        "setweight(to_tsvector('simple', 'all w' || n % 23), 'A') || to_tsvector('simple', 'x' || n || ' y' || n % 3)",
    ),
    "title": ("text", "CASE n % 60 WHEN 1 THEN '' ELSE 'Item ' || left(md5(n::text), 8) END"),
    "pairs": ("hstore", "hstore(ARRAY['a', 'b' || n % 4], ARRAY[(n % 6)::text, NULL])"),
    "quantity": ("int", "n % 200 - 100"),
    "price": ("numeric", "(n % 300 - 20) / 4.0"),
    "mood": ("mood", "(enum_range(NULL::mood))[n % 3 + 1]"),
    "duration": ("interval", "n % 90 * interval '1 day'"),
    "code": ('text COLLATE "und-x-icu"', "chr(65 + n % 2 * 32 + n % 26)"),
}
JSON_CONDITIONS = [
    """document @> '{"k3": 4}'""",
    """document @> '{"all": true, "list": ["v7"]}'""",
    "document @> '{}'",
    "document @> '[]'",
    "document @> '7'",
    "document @> jsonb_build_object('long', repeat('x', 198))",
    """document @> ANY (ARRAY['{"k1": 1}', '{"list": [1]}', NULL]::jsonb[])""",
    """document @? '$.list[*] ? (@ == "v9" || @ == 3)'""",
    "document @@ '$.k2 == 5 && $.all == true'",
    "document @@ '$.k2 != 5'",
    "document @> (SELECT NULL::jsonb)",
]
TEXT_QUERIES = ["w3", "all & x77", "w3 | y1", "w3 & !y1", "!w3", "!w3 | y2", "x12:*", "x:* & w1:*", "x:* & x77",
    "all <-> w4", "w4:A & y1:B", "(w1 | w2) & (y1 | x9:*)", "missing:*", "all & !x1:*", ""]  # fmt: skip
SCALARS = {"quantity": "-3", "price": "2.50", "mood": "'calm'", "duration": "'1 month'", "code": "'k'"}
CONDITIONS_BY_INDEX = {
    "gin (document) WITH (fastupdate = off, gin_pending_list_limit = 64)": [
        *JSON_CONDITIONS,
        *(
            "document ? 'k1'",
            "document ?| '{k1,k2,none}'",
            "document ?& '{k1,all}'",
            "document ?& '{}'",
            "document ?| '{}'",
        ),
    ],
    "gin (document jsonb_path_ops)": JSON_CONDITIONS,
    "gin (numbers)": [
        *(
            f"numbers {operator} '{{{elements}}}'"
            for operator in ("@>", "<@", "&&", "=")
            for elements in ("", "0", "0,-77", "1,5,3", "NULL,1", "0,1,3,-3,0")
        ),
        "numbers && ARRAY(SELECT -generate_series(1, 2000, 3))",
    ],
    "gin (labels, amounts)": [
        "labels @> '{é3,\"\"}'",
        "amounts @> '{4.000,NaN}' AND labels && ARRAY[chr(1) || 1]::varchar[]",
    ],
    "gin (words)": [f"words @@ '{query}'::tsquery" for query in TEXT_QUERIES],
    "gin (title gin_trgm_ops)": [
        "title LIKE '%a1%'",
        "title ILIKE 'ITEM c4c%'",
        "title ~ '(abc|12[0-4])'",
        "title = ''",
        "title % 'Item c4ca4238'",
        "title %> 'c4ca423'",
        "title LIKE '%tem%' AND title LIKE '%00a%'",
        "title LIKE ANY ('{%00a%,%f1%,%1234%}')",
        "title LIKE '%00a%' OR title ~ 'abc' AND title LIKE 'Item%' OR title % 'Item c4ca4238'",
    ],
    "gin (pairs)": ["pairs @> 'a=>2, b0=>NULL'", "pairs ?& '{a,b1}'", "pairs ?| '{b1,b2}'", "pairs @> ''"],
    "gin (quantity, price, mood, duration, code, numbers)": [
        *(f"{name} {operator} {value}" for name, value in SCALARS.items() for operator in ("<", "<=", "=", ">=", ">")),
        "quantity BETWEEN -50 AND 50 AND price > 3 AND numbers @> '{7}'",
        "quantity IN (1, 2) OR numbers @> '{-5}' OR id = 9",
        "quantity = ANY (ARRAY(SELECT generate_series(-99, 99, 2))) AND price = ANY ('{1.25,NULL,3.75}')",
        "quantity < ANY ('{-90,-95}') OR price > 69",
    ],
    "gin (to_tsvector('simple', title), (document -> 'list')) WHERE quantity > 0": [
        "quantity > 0",
        "quantity > 0 AND to_tsvector('simple', title) @@ 'item & a:*'::tsquery",
        "quantity > 0 AND to_tsvector('simple', title) @@ '!item'::tsquery",
        "quantity > 5 AND document -> 'list' @> '2'",
    ],
    "hash (quantity)": ["quantity = -3", "quantity = -3::bigint", "quantity IN (1, 2, 2, 500)"],
    "hash (lower(title)) WHERE id > 9": ["id > 9 AND lower(title) = ''"],
    "hash (price)": ["price = 2.5"],
}
VALUES = ", ".join(
    f"CASE WHEN (n + {offset}) % 31 > 0 THEN ({value})::{type_name.split()[0]} END"
    for offset, (type_name, value) in enumerate(COLUMNS.values())
)


@pytest.fixture(scope="module")
def oracle(shared_cluster: Cluster) -> Iterator[Oracle]:
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(
            *(f"CREATE EXTENSION {name}" for name in ("pg_trgm", "btree_gin", "hstore")),
            "CREATE TYPE mood AS ENUM ('sad', 'glad')",
            "ALTER TYPE mood ADD VALUE 'calm' BEFORE 'glad'",
        )
        for connection in oracle.nodes:
            # A partial match needs several passes within this memory limit.
            connection.execute("SET enable_seqscan = off; SET work_mem = '64kB'; SET hash_mem_multiplier = 1")
        yield oracle


def format_insert(first: int, last: int) -> str:
    return f"INSERT INTO items SELECT n, {VALUES} FROM generate_series({first}, {last}) n"


@pytest.mark.parametrize("definition", CONDITIONS_BY_INDEX)
def test_searches_match_stock(shared_cluster: Cluster, oracle: Oracle, definition: str) -> None:
    queries = [f"SELECT id FROM items WHERE {condition}" for condition in CONDITIONS_BY_INDEX[definition]]
    changes = [
        f"UPDATE items SET ({', '.join(COLUMNS)}) = (SELECT {VALUES} FROM (SELECT id + 77 AS n)) WHERE id % 9 = 0",
        "UPDATE items SET id = -id WHERE id % 14 = 0",
        f"DELETE FROM items WHERE id % 4 = 1 AND ({CONDITIONS_BY_INDEX[definition][0]})",
        format_insert(ROW_COUNT + 1, ROW_COUNT + 100),
    ]
    columns = ", ".join(f"{name} {type_name}" for name, (type_name, _) in COLUMNS.items())
    oracle.check_statements(
        "ROLLBACK",
        f"DROP TABLE IF EXISTS items; CREATE TABLE items (id int PRIMARY KEY, {columns})",
        format_insert(1, ROW_COUNT // 2),
        f"CREATE INDEX searched ON items USING {definition}",
        format_insert(ROW_COUNT // 2 + 1, ROW_COUNT),
        *queries,
    )
    for query in queries:
        assert "Bitmap Index Scan on searched" in str(oracle.stored.execute(f"EXPLAIN {query}".encode()).fetchall()), (
            query
        )
    oracle.check_statements(
        "BEGIN", "SAVEPOINT unchanged", *changes, *queries, "ROLLBACK TO unchanged", *queries, "COMMIT"
    )
    shared_cluster.tier(evict=True)
    oracle.check_statements(*queries, *changes)
    for query in queries:
        oracle.check_on_all_nodes(query)
    assert oracle.stored.execute("SELECT waterline.verify_index('searched')").fetchall() == [(True,)]


@pytest.mark.parametrize(
    "value",
    [
        "(n - 9)::smallint",
        "CASE n WHEN 1 THEN 'NaN' WHEN 2 THEN '-Infinity' ELSE n - 9.5::real END::real",
        "(n - 9)::money",
        "date '2000-01-09' - n",
        "('03:00+' || n % 12)::timetz",
        "('10.0.0.' || n || '/' || n)::inet",
        "md5(n::text)::uuid",
        "n::text::name",
        "n::char(4)",
        "n::text::bytea",
        "n::bit(5)",
        "n % 2 = 0",
    ],
)
def test_scalar_ranges_match_stock(oracle: Oracle, value: str) -> None:
    oracle.check_statements(
        "ROLLBACK; DROP TABLE IF EXISTS scalars",
        f"CREATE TABLE scalars AS SELECT n, {value} AS value FROM generate_series(1, 20) n",
        "CREATE INDEX ON scalars USING gin (value)",
        *(
            f"SELECT n, (SELECT sum(b.n) FROM scalars b WHERE b.value {operator} a.value) FROM scalars a"
            for operator in ("<", "<=", "=", ">=", ">")
        ),
    )


def test_random_text_searches_match_stock(oracle: Oracle) -> None:
    generator = random.Random(1)

    def generate_query(depth: int) -> str:
        if depth == 0 or generator.random() < 0.2:
            word = f"{generator.choice('abcde')}{generator.randrange(4)}"
            return generator.choice(["", "", "", "!"]) + word + generator.choice(["", "", ":*"])
        return f"({generate_query(depth - 1)} {generator.choice('&&|')} {generate_query(depth - 1)})"

    oracle.check_statements(
        "ROLLBACK; CREATE TABLE texts (id text PRIMARY KEY, words tsvector); CREATE INDEX ON texts USING gin (words)",
        """INSERT INTO texts SELECT n, format('a%s b%s c%s d%s e%s', n % 2, n % 7, n % 301, n / 3000, n)::tsvector
            FROM generate_series(1, 12000) n""",
        *(f"SELECT count(*), sum(id::int) FROM texts WHERE words @@ '{generate_query(3)}'" for _ in range(100)),
    )


def test_array_elements_share_searches(oracle: Oracle) -> None:
    element_count = 10_000
    condition = f"value = ANY (ARRAY(SELECT generate_series(1, {element_count})))"
    oracle.check_statements(
        "ROLLBACK; CREATE TABLE hashed AS SELECT n % 500 * 30 AS value FROM generate_series(1, 2000) n",
        "CREATE INDEX ON hashed USING hash (value)",
    )
    [(byte_count,)] = oracle.stored.execute(
        f"""SELECT (SELECT sum(total_bytes) FROM pg_backend_memory_contexts
                    WHERE name = 'Waterline inverted index query' AND value > 0)
            FROM hashed WHERE {condition} LIMIT 1""".encode()
    ).fetchall()
    assert byte_count < 256 * element_count
    oracle.check_statements(f"SELECT value FROM hashed WHERE {condition}")


def test_search_after_error_in_array_element(oracle: Oracle) -> None:
    oracle.check_statements(
        "ROLLBACK; CREATE TABLE digests AS SELECT md5(n::text) AS digest FROM generate_series(1, 2000) n",
        "CREATE INDEX ON digests USING gin (digest gin_trgm_ops)",
        """CREATE FUNCTION count_matches(patterns text[]) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
            RETURN (SELECT count(*) FROM digests WHERE digest ~ ANY ((SELECT patterns)::text[]));
            EXCEPTION WHEN invalid_regular_expression THEN RETURN -1; END $$""",
        """SELECT n, count_matches(ARRAY['abc', CASE n % 2 WHEN 0 THEN '(' ELSE n::text END])
            FROM generate_series(100, 120) n""",
        # The inner searches run between the branches of the outer one.
        """SELECT digest FROM digests WHERE digest LIKE '%fff%'
            OR digest ~ (SELECT 'ab' || abs(count_matches('{abc,(}')))
            OR digest ~* (SELECT 'c' || count_matches('{abc,123}'))""",
    )
