"""A role without REPLICATION and without SET on `waterline.read_lsn` cannot read tables at a slot's position."""

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

CURRENT_ROWS = [(1, "masked")]
# docs/guide/change-feed.md: a pg_lsn is 65,536 times a log position.
POSITION_QUERY = "SELECT ((confirmed_flush_lsn - '0/0') / 65536)::bigint FROM pg_replication_slots"


def read_cards_as_analyst(url: str) -> list[tuple[int, str]]:
    """Erases the card numbers, grants the table, and returns the rows that the grantee gets under the slot's name."""
    with psycopg.connect(url, autocommit=True) as admin:
        admin.execute("CREATE ROLE analyst LOGIN PASSWORD 'analyst'")
        admin.execute("CREATE TABLE cards (id int PRIMARY KEY, number text)")
        admin.execute("INSERT INTO cards VALUES (1, '4111 1111 1111 1111'), (2, '5500 0000 0000 0004')")
        # This function exports no snapshot.
        admin.execute("SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')")
        admin.execute("DELETE FROM cards WHERE id = 2")
        admin.execute("UPDATE cards SET number = 'masked'")
        admin.execute("GRANT SELECT ON cards TO analyst")
        with psycopg.connect(make_conninfo(url, user="analyst", password="analyst"), autocommit=True) as analyst:
            [(position,)] = analyst.execute(POSITION_QUERY).fetchall()
            analyst.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            try:
                analyst.execute(f"SET TRANSACTION SNAPSHOT 'slot-{position}'")
            except psycopg.DatabaseError:
                analyst.execute("ROLLBACK")
            return analyst.execute("SELECT id, number FROM cards ORDER BY id").fetchall()


def test_grantee_reads_no_erased_rows(cluster):
    assert read_cards_as_analyst(cluster.get_postgres_url()) == CURRENT_ROWS


def test_any_role_imports_exactly_the_exported_name(cluster):
    cluster.query("CREATE ROLE copier LOGIN PASSWORD 'copier'")
    with (
        cluster.connect_postgres(replication="database") as sender,
        cluster.connect_postgres(1, user="copier", password="copier") as copier,
    ):
        sender.execute("CREATE TABLE cards AS SELECT 1 AS id; GRANT SELECT ON cards TO copier")
        name = sender.execute("CREATE_REPLICATION_SLOT first_copy LOGICAL pgoutput").fetchall()[0][2]
        cluster.query("DELETE FROM cards")
        begin = "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT"
        for forged_name in [name[:-1], name[:-32], name[:-32] + "0" * 32]:
            with pytest.raises(psycopg.errors.UndefinedObject):
                copier.execute(f"{begin} '{forged_name}'")
            copier.execute("ROLLBACK")
        copier.execute(f"{begin} '{name}'")
        assert copier.execute("TABLE cards").fetchall() == [(1,)]
