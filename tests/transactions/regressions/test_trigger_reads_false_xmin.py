"""A trigger that reads `OLD.xmin` must get PostgreSQL's answer, or the documented SQLSTATE 0A000."""

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

# The trigger saves each committed version, and skips those that its own transaction has written.
SCHEMA_SQL = """
CREATE TABLE prices (id int PRIMARY KEY, amount int, writer_id xid);
CREATE TABLE price_history (id int, amount int);
INSERT INTO prices VALUES (1, 10, '0');
CREATE FUNCTION save_version() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF {is_saved} THEN
        INSERT INTO price_history VALUES (OLD.id, OLD.amount);
    END IF;
    NEW.writer_id := pg_current_xact_id()::xid;
    RETURN NEW;
END $$;
CREATE TRIGGER save_version {timing} UPDATE ON prices FOR EACH ROW EXECUTE FUNCTION save_version();
"""
OTHER_WRITER_BY_XMIN = "OLD.xmin <> pg_current_xact_id()::xid"
DIFFERENT_XMIN = "OLD.xmin <> NEW.xmin"


def check_history(url: str, timing: str, is_saved: str) -> None:
    with psycopg.connect(url, autocommit=True) as session:
        try:
            session.execute(SCHEMA_SQL.format(timing=timing, is_saved=is_saved).encode())
            with session.transaction():
                session.execute("UPDATE prices SET amount = 11")
                session.execute("UPDATE prices SET amount = 12")
        except psycopg.errors.FeatureNotSupported:
            assert "xmin" in is_saved
            return
        assert session.execute("SELECT amount FROM price_history ORDER BY amount").fetchall() == [(10,)]


def test_own_version_is_not_saved(cluster: Cluster) -> None:
    check_history(cluster.get_postgres_url(), "BEFORE", OTHER_WRITER_BY_XMIN)


def test_committed_version_is_saved(cluster: Cluster) -> None:
    check_history(cluster.get_postgres_url(), "AFTER", DIFFERENT_XMIN)


def test_conditions_and_policies_are_refused(cluster: Cluster) -> None:
    with cluster.connect_postgres() as session:
        session.execute(SCHEMA_SQL.format(timing="BEFORE", is_saved="false").encode())
        for sql in (
            """CREATE TRIGGER save_again AFTER UPDATE ON prices FOR EACH ROW WHEN (OLD.xmin <> NEW.xmin)
                   EXECUTE FUNCTION save_version();
               UPDATE prices SET amount = 11""",
            """CREATE ROLE clerk; GRANT SELECT ON prices TO clerk; ALTER TABLE prices ENABLE ROW LEVEL SECURITY;
               CREATE POLICY recent ON prices USING (age(xmin) < 1000000); SET LOCAL ROLE clerk; TABLE prices""",
        ):
            with pytest.raises(psycopg.errors.FeatureNotSupported, match="reading xmin"):
                session.execute(sql.encode())


def test_on_conflict_recognizes_own_rows(cluster: Cluster) -> None:
    """PostgreSQL's executor reads `xmin` of a conflicting row that the statement cannot see."""
    with cluster.connect_postgres() as session:
        session.execute("CREATE TABLE t (id int PRIMARY KEY); SET default_transaction_isolation = 'repeatable read'")
        assert session.execute("INSERT INTO t VALUES (1), (1) ON CONFLICT DO NOTHING").rowcount == 1
        with pytest.raises(psycopg.errors.CardinalityViolation):
            session.execute("INSERT INTO t VALUES (2), (2) ON CONFLICT (id) DO UPDATE SET id = 2")


def test_own_version_on_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        check_history(url, "BEFORE", OTHER_WRITER_BY_XMIN)


def test_committed_version_on_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        check_history(url, "AFTER", DIFFERENT_XMIN)
