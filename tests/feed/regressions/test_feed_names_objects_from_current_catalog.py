"""DDL that follows a change must not alter the value that the feed sends for it."""

from collections.abc import Iterator
from pathlib import Path

import psycopg
import pytest

from harness.change_feed import read_changes
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
DROP PUBLICATION IF EXISTS shop; DROP SCHEMA public CASCADE; CREATE SCHEMA public;
CREATE TABLE orders (); CREATE TABLE new_orders (); CREATE TYPE address AS (postal_code text, city text);
CREATE PUBLICATION shop FOR ALL TABLES"""
# The column's type, its value, and the DDL that follows the insert.
CASES = {
    "rename": ("regclass", "orders", "ALTER TABLE orders RENAME TO old; ALTER TABLE new_orders RENAME TO orders"),
    "drop": ("regclass", "orders", "DROP TABLE orders"),
    "alter_attribute": (
        "address",
        "(02134,Boston)",
        "ALTER TABLE audit ALTER value TYPE text; ALTER TYPE address ALTER ATTRIBUTE postal_code TYPE int",
    ),
}
NESTED_SCHEMA = """
CREATE TYPE state AS ENUM ('open'); CREATE TYPE reference AS (target regclass, state state);
CREATE TABLE audit (target regclass PRIMARY KEY, n int, targets regclass[], kind regtype, reference reference)"""
NESTED_STATEMENTS = [
    "INSERT INTO audit VALUES ('orders', 0, '{orders,new_orders}', 'address', '(orders,open)')",
    "INSERT INTO audit VALUES ('pg_class')",
    "ALTER TABLE audit ADD source regclass DEFAULT 'orders'",
    "UPDATE audit SET n = n + 1 WHERE target = 'orders'::regclass",
    "DELETE FROM audit WHERE target = 'pg_class'::regclass",
    "ALTER TABLE orders RENAME TO old; ALTER TYPE address RENAME TO place",
    "ALTER TABLE audit REPLICA IDENTITY FULL; DELETE FROM audit",
    "DROP TABLE audit, old; DROP TYPE reference",
]

ALL_NAMES_SCHEMA = r"""
CREATE ROLE "a clerk"; CREATE SCHEMA archive; CREATE TABLE archive."Old, ""odd"" (rows)" (); CREATE TABLE pg_am ();
CREATE FUNCTION add_tax(int, address[]) RETURNS int RETURN 1;
CREATE FUNCTION round_up(int) RETURNS int RETURN 1; CREATE FUNCTION round_up(bigint) RETURNS int RETURN 1;
CREATE OPERATOR ### (FUNCTION = round_up, RIGHTARG = int); CREATE COLLATION plain FROM "C";
CREATE TEXT SEARCH CONFIGURATION words (COPY = simple); CREATE TEXT SEARCH DICTIONARY stems (TEMPLATE = simple);
CREATE TYPE table_range AS RANGE (SUBTYPE = regclass); CREATE DOMAIN target AS regclass;
CREATE TYPE visit AS (former int, target target, visited_at timestamptz, note text, days date[], targets regclass[]);
ALTER TYPE visit DROP ATTRIBUTE former;
CREATE TABLE audit (id int PRIMARY KEY, target regclass, targets regclass[], types regtype[], functions regproc[],
    signature regprocedure, operator regoper, operands regoperator, ordering regcollation, configuration regconfig,
    dictionary regdictionary, namespaces regnamespace[], roles regrole[], privileges aclitem[],
    visit visit, visits visit[], tables table_range, table_sets table_multirange)"""
ALL_NAMES_QUERY = r"""
SELECT 1, 'orders', '[0:1][1:2]={{orders,NULL},{public.pg_am,0}}', '{address,address[],int4}',
    ARRAY['add_tax', 'round_up(int)'::regprocedure::oid::text, 'now'],
    'add_tax(int, address[])', '###', '###(NONE,int)',
    'plain', 'words', 'stems', '{archive,public}', ARRAY['"a clerk"', 'postgres'],
    ARRAY['"a clerk"=r*w/postgres', '=r/"a clerk"'], visit,
    ARRAY[visit, NULL, (NULL, NULL, '', NULL, '{}')::visit],
    '[orders,)', '{[orders,new_orders]}'
FROM (SELECT ('archive."Old, ""odd"" (rows)"', '2024-05-06 07:08Z', 'a "b" \\ c', '{2024-05-06}', '{orders}')::visit)
    AS visits (visit)"""
ALL_RENAMES = """
ALTER TABLE orders RENAME TO old; ALTER TABLE public.pg_am RENAME TO methods; ALTER SCHEMA archive RENAME TO vault;
ALTER TYPE address RENAME TO place; ALTER FUNCTION add_tax RENAME TO add_vat;
ALTER OPERATOR ### (NONE, int) SET SCHEMA vault;
ALTER FUNCTION round_up(int) RENAME TO ceil_up; ALTER COLLATION plain RENAME TO bytes;
DROP TEXT SEARCH CONFIGURATION words;
ALTER TEXT SEARCH DICTIONARY stems RENAME TO roots; ALTER ROLE "a clerk" RENAME TO manager"""


@pytest.fixture(scope="module")
def stock_url() -> Iterator[str]:
    with run_stock_postgres("wal_level=logical") as url:
        yield url


def check_sent_value(url: str, type_name: str, value: str, later_statement: str) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(f"{SCHEMA}; CREATE TABLE audit (id int PRIMARY KEY, value {type_name})")
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        try:
            connection.execute(f"INSERT INTO audit VALUES (1, '{value}')")
            connection.execute(later_statement)
            [_begin, insert, _commit] = read_changes(connection, "feed", "shop")
        finally:
            connection.execute("SELECT pg_drop_replication_slot('feed')")
    # The 15 bytes are the tags, the column count, the first value and the header of the second.
    assert insert.split(b" in ")[0][15:].decode() == value


@pytest.mark.parametrize("name", CASES)
def test_later_ddl_does_not_change_sent_value(shared_cluster, name: str) -> None:
    check_sent_value(shared_cluster.get_postgres_url(), *CASES[name])


@pytest.mark.parametrize("search_path", ["public", "''"])
def test_messages_equal_those_of_stock_postgres(shared_cluster, stock_url: str, search_path: str) -> None:
    def read_messages(url: str) -> list[bytes]:
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute(f"{SCHEMA}; {NESTED_SCHEMA}")
            connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
            try:
                for statement in NESTED_STATEMENTS:
                    connection.execute(statement)
                connection.execute(f"SET search_path = {search_path}")
                return read_changes(connection, "feed", "shop")
            finally:
                connection.execute("SELECT pg_drop_replication_slot('feed')")

    assert read_messages(shared_cluster.get_postgres_url()) == read_messages(stock_url)


@pytest.mark.parametrize("search_path", ["public", "''"])
@pytest.mark.parametrize("is_loaded", [False, True])
@pytest.mark.parametrize("drops_types", [False, True])
def test_copied_values_have_names_of_their_commit(
    shared_cluster, stock_url: str, tmp_path: Path, search_path: str, is_loaded: bool, drops_types: bool
) -> None:
    def read_messages(url: str, uses_load: bool) -> list[bytes]:
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute(f"DROP SCHEMA IF EXISTS archive, vault CASCADE; {SCHEMA}; {ALL_NAMES_SCHEMA}")
            with connection.cursor().copy(f"COPY ({ALL_NAMES_QUERY}) TO STDOUT (FORMAT csv)") as copy:
                rows = b"".join(copy)
            connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
            try:
                if uses_load:
                    (tmp_path / "rows.csv").write_bytes(rows)
                    shared_cluster.run_command("load", "audit", tmp_path / "rows.csv")
                else:
                    with connection.cursor().copy("COPY audit FROM STDIN (FORMAT csv)") as copy:
                        copy.write(rows)
                connection.execute(ALL_RENAMES)
                # The fields of a dropped type are sent under these settings.
                connection.execute("SET timezone = UTC; SET datestyle = ISO")
                if drops_types:
                    connection.execute("DROP TABLE audit; DROP TYPE visit, table_range CASCADE; DROP TABLE old")
                else:
                    connection.execute("SET timezone = 'Asia/Tokyo'; SET datestyle = German")
                connection.execute(f"SET search_path = {search_path}")
                return read_changes(connection, "feed", "shop")
            finally:
                connection.execute("SELECT pg_drop_replication_slot('feed'); DROP ROLE IF EXISTS \"a clerk\", manager")

    assert read_messages(shared_cluster.get_postgres_url(), is_loaded) == read_messages(stock_url, False)
