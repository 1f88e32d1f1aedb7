"""The column types of the random schemas, and their values."""

# Names are those of `format_type`. Each type has values that are equal but differ in form, or extreme.
VALUES_BY_TYPE = {
    "smallint": "-32768|-1|0|1|255|256|32767",
    "integer": "-2147483648|-256|-1|0|1|2|3|4|5|65536",
    "bigint": "-9223372036854775808|-1|0|1|4294967296|9223372036854775807",
    "numeric": "-Infinity|-1e20|-1.5|-1.50|-1|0|0.00|0.0001|1|1.0|1.0001|10000|Infinity|NaN",
    "numeric(10,3)": "-1.5|0|0.001|1|9999999.999|NaN",
    "double precision": "-Infinity|-1|-0|0|5e-324|1.5|Infinity|NaN",
    "real": "-1.5|-0|0|1.1|NaN",
    "boolean": "true|false",
    "text": "|a|a |ab|B|b|é|\x01|a\x01|\U0001f600",
    'text COLLATE "en-x-icu"': "|a|A|ab|a b|a\x01|B|b|é|e\u0301|z|\ufdfa\ufdfa",
    "text COLLATE caseless": "|a|A|á|ab|aB|B|é|e\u0301",
    "character(3) COLLATE caseless": "|a|A |ab|B",
    "character(3)": "|a|a |a\x01|ab|b",
    "bytea": r"\x|\x00|\x0000|\x01|\x0100|\xff|\xff00",
    "date": "-infinity|1969-12-31|2000-01-01|2024-02-29|infinity",
    "timestamp with time zone": "-infinity|1969-12-31 23:00+00|2024-01-01 00:00+00|2024-01-01 01:00+01|infinity",
    "time without time zone": "00:00|12:00:00.5|24:00",
    "time with time zone": "12:00+00|13:00+01|11:00+00|00:00-12",
    "interval": "-infinity|-1 day|0|24 hours|1 day|30 days|1 mon|1 year|infinity",
    "uuid": "|".join(f"{number:032x}" for number in [0, 1, 256, 2**128 - 1]),
    "inet": "10.0.0.0/8|10.0.0.1/8|10.0.0.0/16|9.255.0.0/16|10.0.0.1|0.0.0.0/0|::1",
    "bit varying": "|0|00|1|10|100000000",
    "integer[]": "{}|{1}|{1,2}|{1,NULL}|{NULL}|{{1},{2}}|[0:0]={1}|{-1}",
    "jsonb": 'null|1|1.0|[1]|"a"|{"a":1,"b":[]}|{"b":[],"a":1.00}|[[]]|[]|{}',
    "numrange": "empty|(,)|(,1)|(,1]|[1,2)|[1.0,2)|(1,2)|[1,)",
    "character varying(5)": "|a|a |A|abcde|é",
    "citext": "|a|A|ab|aB|é|É|z",
    "timestamp without time zone": "-infinity|1999-12-31 23:59:59.999999|2000-01-01|294276-01-01|infinity",
    "money": "-92233720368547758.08|-0.01|0|1|1.01",
    "macaddr": "00:00:00:00:00:00|00:00:00:00:01:00|80:00:00:00:00:00|ff:ff:ff:ff:ff:ff",
    "text[]": '{}|{""}|{a}|{a,b}|{ab}|{NULL}|{"NULL"}',
    "tstzrange": "empty|(,)|[-infinity,)|[2024-01-01,2024-01-02)|[2024-01-01,infinity]",
    "quantity": "1|2|3|2147483647",
    "mood": "sad|fine|happy",
    "pair": "(,)|(a,)|(,1)|(a,1)|(a,1.0)|(b,0)",
}

# The types that ALTER COLUMN TYPE converts to. A conversion that can fail has only one possible error.
CONVERSIONS_BY_TYPE = {
    "smallint": ["integer", "bigint", "numeric"],
    "integer": ["bigint", "numeric", "text"],
    "numeric(10,3)": ["numeric", "numeric(30,3)"],
    "real": ["double precision"],
    "text": ['text COLLATE "en-x-icu"', "citext"],
    'text COLLATE "en-x-icu"': ["text", "text COLLATE caseless"],
    "character(3)": ["text"],
    "character varying(5)": ["text", "citext"],
    "date": ["timestamp without time zone", "timestamp with time zone"],
    "timestamp without time zone": ["timestamp with time zone"],
    "mood": ["text"],
    "quantity": ["integer", "bigint"],
}
VALUES_BY_TYPE["numeric(30,3)"] = VALUES_BY_TYPE["numeric(10,3)"] + "|-123456789012345678901234567.891"

TYPE_DEFINITIONS = [
    "CREATE EXTENSION IF NOT EXISTS citext SCHEMA pg_catalog",
    "CREATE COLLATION caseless (PROVIDER = icu, LOCALE = 'und-u-ks-level2', DETERMINISTIC = false)",
    "CREATE TYPE mood AS ENUM ('sad', 'happy')",
    "ALTER TYPE mood ADD VALUE 'fine' BEFORE 'happy'",
    "CREATE TYPE pair AS (label text, amount numeric)",
    "CREATE DOMAIN quantity AS int CHECK (VALUE > 0)",
]
