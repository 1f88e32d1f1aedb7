"""A function must send no notice after it has inserted a duplicate key."""

import psycopg
import pytest

from harness import Cluster
from harness.oracle import Oracle

SCHEMA = """
    CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (2);
    CREATE FUNCTION add_user(user_id int) RETURNS void LANGUAGE plpgsql AS
        $$BEGIN INSERT INTO users VALUES (user_id); RAISE NOTICE 'added %', user_id; END$$"""


@pytest.mark.parametrize("prefix", ["", "BEGIN; ", "BEGIN; SAVEPOINT point; "])
def test_notices_end_at_the_duplicate(shared_cluster: Cluster, prefix: str) -> None:
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(SCHEMA)
        notices: list[str | None] = []
        oracle.stored.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        with pytest.raises(psycopg.errors.UniqueViolation):
            oracle.stored.execute(f"{prefix}SELECT add_user(n) FROM generate_series(1, 3) n".encode())
        oracle.stored.rollback()
        assert notices == ["added 1"]
