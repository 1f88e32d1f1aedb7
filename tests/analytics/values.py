"""The column types of the generated tables, and random values of each as input text."""

import json
import re
import struct
from collections.abc import Callable
from dataclasses import dataclass
from random import Random
from typing import Any

ALPHABET = "aaabbABcz  019_%-.,\\'éÉßİǅ中😀\n"
ZONES = ("UTC", "America/New_York", "europe/london", "Asia/Kolkata", "Australia/Lord_Howe", "Etc/GMT+5", "PST", "CET")


def generate_integer(random: Random, bit_count: int) -> str:
    limit = 2 ** (bit_count - 1)
    return str(random.choice([random.randint(-3, 12), random.randint(-300, 3000), random.randrange(-limit, limit)]))


def generate_decimal(random: Random, integer_digits: int, scale: int) -> str:
    def generate_digits(max_count: int) -> str:
        count = random.randint(0, random.choice([min(2, max_count), max_count]))
        return "".join(random.choices(random.choice(["0123456789", "0059"]), k=count))

    fraction = generate_digits(scale)
    return random.choice(["", "", "-"]) + (generate_digits(integer_digits) or "0") + (fraction and f".{fraction}")


def generate_float(random: Random, struct_format: str) -> str:
    [any_value] = struct.unpack(struct_format, random.randbytes(struct.calcsize(struct_format)))
    short_value = f"{random.randint(1, 9999)}e{random.randint(-9, 24)}"
    return random.choice([generate_decimal(random, 9, 4), generate_decimal(random, 2, 1), short_value, repr(any_value)])


def generate_text(random: Random, max_length: int = 16) -> str:
    return "".join(random.choices(ALPHABET, k=random.randint(0, random.choice([2, max_length]))))


def generate_time(random: Random) -> str:
    fraction = random.choice(["", ".5", f".{random.randrange(10**6):06}"])
    return f"{random.randrange(24):02}:{random.choice([0, 30, 59]):02}:{random.randrange(60):02}{fraction}"


def generate_date(random: Random, time: str = "") -> str:
    year = random.choice([2023, 2024, 2024, random.randint(1975, 2200), random.randint(1, 290_000)])
    month = random.choice([1, 2, 12, random.randint(1, 12)])
    day = random.choice([1, random.randint(1, 28), 28 if month == 2 else 30 if month in (4, 6, 9, 11) else 31])
    if random.random() < 0.05:
        return f"{random.choice([1, 10, 101, random.randint(1, 4700)]):04}-{month:02}-{day:02}{time} BC"
    return f"{year:04}-{month:02}-{day:02}{time}"


def generate_timestamp(random: Random) -> str:
    zone = random.choice(["", "", "Z", "+02", "-0330", " +05:45", " Asia/Tokyo"])
    return generate_date(random, random.choice(["", f" {generate_time(random)}{zone}", f"T{generate_time(random)}"]))


def generate_interval(random: Random) -> str:
    clock = random.choice(["", f" {random.choice(['', '-', '+1'])}{generate_time(random)}"])
    units = ["years", "mon", "weeks", "day"] + ([] if clock else ["h", "minutes", "secs"])
    terms = [
        f"{generate_decimal(random, 3, random.choice([0, 0, 3]))} {unit}"
        for unit in random.sample(units, random.randint(1, 3))
    ]
    return " ".join(terms) + clock + random.choice(["", "", "", " ago"])


def generate_json(random: Random, depth: int = 2) -> str:
    children = [generate_json(random, depth - 1) for _ in range(random.randint(0, 3) if depth else 0)]
    scalar: Any = random.choice([None, True, generate_text(random, 4), "a", "12"])
    members = ",".join(f'"{random.choice(["a", "b", "aa", "1"])}": {child}' for child in children)
    choices = [
        json.dumps(scalar),
        random.choice(["1", "1.0", "2.50", "-3e2"]),
        f"[{' , '.join(children)}]",
        f"{{{members}}}",
    ]
    return random.choices(choices, [1, 1, depth, 3 * depth])[0]


@dataclass(frozen=True)
class ColumnType:
    """`kind` names the expressions that can take the column's place."""

    kind: str
    declaration: str
    special_values: tuple[str, ...]
    generate_ordinary: Callable[[Random], str] | None = None

    def generate_literal(self, random: Random) -> str:
        is_special = random.random() < 0.3
        text = (
            random.choice(self.special_values)
            if is_special or not self.generate_ordinary
            else self.generate_ordinary(random)
        )
        return "'" + text.replace("'", "''") + "'"


FLOATS = ("0", "-0", "1", "0.1", "2.5", "NaN", "Infinity", "-Infinity")
DATES = ("infinity", "-infinity", "2024-02-29", "9999-12-31", "2021-01-03", "1970-01-01", "2000-01-01", "0001-01-01")
TIMESTAMPS = (*DATES, "2024-03-10 02:30", "2024-11-03 01:30", "2024-11-03 06:30", "1999-12-31 23:59:59.5")
INTERVALS = ("1 day", "24 hours", "1 mon", "30 days", "0", "36 hours", "-1 year", "infinity", "-infinity")
TEXTS = ("", "a", "a ", "A", "ab", "12", " 7 ", "1.50", "t", "2024-01-31")

COLUMNS = {
    "flag": ColumnType("bool", "boolean", ("true", "f")),
    "small": ColumnType(
        "int", "smallint", ("0", "1", "2", "-32768", "32767"), lambda random: generate_integer(random, 16)
    ),
    "medium": ColumnType(
        "int", "integer", ("0", "1", "-1", "-2147483648", "2147483647"), lambda random: generate_integer(random, 32)
    ),
    "large": ColumnType(
        "int", "bigint", ("0", "1", "2", str(-(2**63)), str(2**63 - 1)), lambda random: generate_integer(random, 64)
    ),
    "bucket": ColumnType("int", "integer", ("0", "1", "2", "3")),
    "single": ColumnType("float", "real", FLOATS, lambda random: generate_float(random, "f")),
    "ratio": ColumnType("float", "float8", FLOATS, lambda random: generate_float(random, "d")),
    # Sums of these are exact, so they do not depend on the order of the rows.
    "dyadic": ColumnType("float", "float8", ("0", "0.5", "-1.25", "3", "1024") * 20 + ("NaN", "Infinity")),
    "price": ColumnType(
        "numeric", "numeric(12,2)", ("0", "1", "2.5", "9999999999.99"), lambda random: generate_decimal(random, 10, 2)
    ),
    "wide": ColumnType(
        "numeric", "numeric(38,18)", ("0", "1", "9e19"), lambda random: generate_decimal(random, 20, 18)
    ),
    "plain": ColumnType(
        "numeric", "numeric", (*FLOATS, "1.0", "1.00", "1e40", "1e-30"), lambda random: generate_decimal(random, 25, 12)
    ),
    "label": ColumnType("text", "text", TEXTS, generate_text),
    "code": ColumnType("text", "varchar(10)", TEXTS, lambda random: generate_text(random, 10)),
    "padded": ColumnType("text", "char(10)", TEXTS, lambda random: generate_text(random, 10)),
    "due": ColumnType("date", "date", DATES, generate_date),
    "clock": ColumnType("time", "time", ("00:00", "24:00", "23:59:59.999999"), generate_time),
    "local_time": ColumnType("timestamp", "timestamp", TIMESTAMPS, generate_timestamp),
    "instant": ColumnType("timestamp", "timestamptz", TIMESTAMPS, generate_timestamp),
    "span": ColumnType("interval", "interval", INTERVALS, generate_interval),
    "token": ColumnType(
        "uuid", "uuid", ("80000000-0000-0000-0000-000000000001", "0" * 32), lambda random: random.randbytes(16).hex()
    ),
    "payload": ColumnType(
        "bytea", "bytea", ("", "ab", "\\x6162", "\\x00"), lambda random: "\\x" + random.randbytes(3).hex()
    ),
    "document": ColumnType("jsonb", "jsonb", ('{"a": 1}', '{"a":1.0}', "null", '["a", 1]'), generate_json),
    "raw": ColumnType("json", "json", (' {"a": 1, "a": [2]} ', "null"), generate_json),
    "stage": ColumnType("enum", "stage", ("placed", "shipped", "delivered")),
    "email": ColumnType("citext", "citext", ("a@b", "A@b", "B", "é", "É")),
    "fee": ColumnType("money", "money", ("0", "1.50", "-1234.56")),
    "name_in_icu": ColumnType("icu", 'text COLLATE "unicode"', ("a", "B", "é", "f")),
    "address": ColumnType("other", "inet", ("192.0.2.1", "192.0.2.0/24", "2001:db8::1")),
    "tags": ColumnType("other", "numeric[]", ("{}", "{1.0,NULL}", "{1.00,NULL}", "{10}", "{9}")),
    "period": ColumnType("other", "int4range", ("empty", "[1,2]", "[10,)")),
    "zoned_clock": ColumnType("other", "timetz", ("01:00+02", "00:30+00")),
    "bits": ColumnType("other", "varbit", ("101", "")),
}
# The catalog refuses a table with such a value.
NON_ICEBERG_PATTERNS = {
    "numeric": r"NaN|Inf|e|^'-?\d{19}",
    "date": "inf",
    "timestamp": "inf",
    "time": "^'24",
    "interval": "inf",
}
TABLE_NAMES = ("facts", "details", "few")


def generate_rows(random: Random, ids: range, fits_iceberg: bool, has_nan: bool = False) -> str:
    def generate_value(name: str) -> str:
        literal = "NULL" if random.random() < 0.12 else COLUMNS[name].generate_literal(random)
        if fits_iceberg and re.search(NON_ICEBERG_PATTERNS.get(COLUMNS[name].kind, "^$"), literal):
            return generate_value(name)
        return "'NaN'" if has_nan and name == "wide" and random.random() < 0.1 else literal

    return ", ".join(f"({row_id}, {', '.join(map(generate_value, COLUMNS))})" for row_id in ids)


def generate_setup(random: Random) -> list[str]:
    """Returns scripts that leave rows, updates and deletes in each tier, if the cluster is tiered between them."""
    refused_table = random.choice(TABLE_NAMES)

    def generate_insert(table: str, ids: range, is_tiered: bool) -> str:
        rows = generate_rows(random, ids, is_tiered and table != refused_table, table == refused_table == "few")
        return f"INSERT INTO {table} VALUES {rows};"

    declarations = ", ".join(f"{name} {column.declaration}" for name, column in COLUMNS.items())
    script = f"""
        DROP TABLE IF EXISTS {", ".join(TABLE_NAMES)}; DROP TYPE IF EXISTS stage; CREATE EXTENSION IF NOT EXISTS citext;
        CREATE TYPE stage AS ENUM ('placed', 'delivered'); ALTER TYPE stage ADD VALUE 'shipped' AFTER 'placed';
        CREATE TABLE facts (id int PRIMARY KEY, {declarations}); CREATE TABLE few (LIKE facts INCLUDING ALL);
        CREATE TABLE details (LIKE facts INCLUDING ALL) PARTITION BY RANGE (id);
        CREATE TABLE details_low PARTITION OF details FOR VALUES FROM (0) TO (9);
        CREATE TABLE details_high PARTITION OF details DEFAULT;
        {generate_insert("few", range(1, 5), True)}"""
    scripts = [
        f"""{generate_insert("facts", range(start, 60, 3), start < 2)}
            {generate_insert("details", range(start, 21, 3), start < 2)}
            UPDATE facts SET bucket = 3 - bucket WHERE id % 7 = {start}; DELETE FROM facts WHERE id % 19 = {start};"""
        for start in range(3)
    ]
    return [script + scripts[0], *scripts[1:]]
