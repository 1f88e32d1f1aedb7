"""A row must have one `ctid` within a transaction, also in the first transaction on a backend that reads a `ctid`."""

import pytest

from harness.sessions import open_sessions

SCHEMA = """
    CREATE TABLE bookings (room int);
    CREATE FUNCTION delete_other_bookings() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
        DELETE FROM bookings WHERE ctid IN (SELECT ctid FROM bookings WHERE room = NEW.room AND ctid <> NEW.ctid);
        RETURN NULL;
    END$$;
    CREATE TRIGGER keep_newest AFTER INSERT ON bookings FOR EACH ROW EXECUTE FUNCTION delete_other_bookings()"""


def insert_booking(cluster, first_sql: str) -> str:
    """Returns the committed rows."""
    with open_sessions(cluster, 0) as (session,):
        session.run_checked(SCHEMA)
        session.run_checked(f"BEGIN; {first_sql}")
        assert session.run("INSERT INTO bookings VALUES (7)") == "INSERT 0 1"
        session.run_checked("COMMIT")
        return session.run("SELECT room FROM bookings")


@pytest.mark.xfail(reason="known issue", strict=True)
def test_trigger_keeps_the_inserted_row(cluster):
    assert insert_booking(cluster, "SELECT room FROM bookings") == "7"


def test_trigger_keeps_the_inserted_row_after_a_ctid_read_control(cluster):
    assert insert_booking(cluster, "SELECT ctid FROM bookings") == "7"
