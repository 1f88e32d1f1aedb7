"""`RETURNING xmax = 0` must be false for the row that an upsert updated, whatever its BEFORE UPDATE trigger locks."""

import pytest

from harness.sessions import open_sessions


def run_upsert(cluster, constraint: str) -> str:
    with open_sessions(cluster, 0) as (session,):
        session.run_checked(
            f"""CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (7);
                CREATE TABLE prices (id int PRIMARY KEY, cents int); INSERT INTO prices VALUES (1, 100);
                CREATE TABLE price_history (cents int, user_id int {constraint});
                CREATE FUNCTION record_price() RETURNS trigger LANGUAGE plpgsql AS
                    $$BEGIN INSERT INTO price_history VALUES (OLD.cents, 7); RETURN NEW; END$$;
                CREATE TRIGGER record_price BEFORE UPDATE ON prices FOR EACH ROW EXECUTE FUNCTION record_price()"""
        )
        return session.run(
            """INSERT INTO prices VALUES (1, 150), (2, 200) ON CONFLICT (id) DO UPDATE SET cents = excluded.cents
               RETURNING id, xmax = 0 AS is_inserted"""
        )


@pytest.mark.xfail(reason="known issue", strict=True)
def test_updated_row_is_not_reported_as_inserted(shared_cluster):
    assert run_upsert(shared_cluster, "REFERENCES users") == "1,f 2,t"


def test_trigger_without_a_row_lock_control(shared_cluster):
    assert run_upsert(shared_cluster, "") == "1,f 2,t"
