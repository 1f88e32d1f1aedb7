"""Random queries that mean the same in PostgreSQL and in DuckDB, to test how the catalog presents each type."""

from random import Random

from analytics.values import COLUMNS, TABLE_NAMES

# The other kinds are strings in Iceberg, and have only their text to compare.
TYPED_KINDS = ("bool", "int", "float", "numeric", "text", "date", "time", "timestamp", "interval", "uuid", "bytea")
CONSTANTS = {
    "bool": ["true"],
    "int": ["0", "2", "-40"],
    "float": ["0", "2.5"],
    "numeric": ["1", "2.5", "10"],
    "text": ["'a'", "'12'"],
    "date": ["date '2024-02-29'", "date '9999-12-31'"],
    "time": ["time '12:00:00'"],
    "timestamp": ["'2024-02-29'", "'9999-12-31'"],
    "uuid": ["'80000000-0000-0000-0000-000000000001'"],
    "bytea": ["'ab'"],
}


def generate_catalog_query(random: Random) -> str:
    table = random.choice(TABLE_NAMES)
    name = random.choice([name for name in COLUMNS if name not in ("fee", "address")])
    kind = COLUMNS[name].kind
    if kind not in TYPED_KINDS:
        return f"SELECT id, {name}::text FROM {table}"
    queries = [
        f"SELECT id FROM {table} WHERE {name} IS NULL",
        f"SELECT id, rank() OVER (ORDER BY {name} NULLS LAST) FROM {table}",
        f"SELECT min(id), count(*) FROM {table} GROUP BY {name}",
        f"SELECT a.id, b.id FROM {table} AS a JOIN details AS b USING ({name})",
    ]
    # An interval is a number of seconds in Iceberg, so it shares no constant or output with PostgreSQL's.
    if kind == "interval":
        return random.choice(queries)
    operator = random.choice(["=", "<>", "<", ">="])
    queries.append(f"SELECT id FROM {table} WHERE {name} {operator} {random.choice(CONSTANTS[kind])}")
    if kind in ("date", "timestamp"):
        queries.append(f"SELECT id, {name}::date - date '1970-01-01' FROM {table} WHERE isfinite({name})")
    else:
        cast = {"text": "::text", "time": "::text", "float": "::float8"}.get(kind, "")
        queries.append(f"SELECT id, {name}{cast} FROM {table}")
    return random.choice(queries)
