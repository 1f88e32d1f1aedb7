"""With CACHE 1, successive holders of a row's lock must get ascending values from `nextval`, on any nodes."""

import pytest

from harness.sessions import get_summary, open_sessions

UPDATE_COUNT = 100


def list_versions(cluster, condition: str) -> list[int]:
    """Runs one UPDATE at a time, on alternating compute nodes, and returns the row's version after each."""
    with open_sessions(cluster, 0, 1) as sessions:
        sessions[0].run_checked(
            """CREATE SEQUENCE versions;
               CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, is_active bool, version bigint);
               INSERT INTO users VALUES (1, 'a', true, 0)"""
        )
        sql = f"UPDATE users SET version = nextval('versions') WHERE {condition} RETURNING version"
        return [int(sessions[index % 2].run(sql)) for index in range(UPDATE_COUNT)]


@pytest.mark.parametrize("condition", ["email = 'a'", "id = 1 AND is_active"])
def test_version_ascends_with_each_update(shared_cluster, condition):
    versions = list_versions(shared_cluster, condition)
    assert versions == sorted(versions)


def test_version_ascends_with_each_update_by_key_control(shared_cluster):
    versions = list_versions(shared_cluster, "id = 1")
    assert versions == sorted(versions)


def test_recheck_takes_a_newer_value_than_the_previous_holder(shared_cluster):
    with open_sessions(shared_cluster, 0, 1) as (waiter, holder):
        holder.run_checked(
            "CREATE SEQUENCE versions; CREATE TABLE users (version bigint); INSERT INTO users VALUES (0)"
        )
        waiter.run_checked("SELECT nextval('versions') FROM generate_series(1, 1000)")
        sql = "UPDATE users SET version = nextval('versions') RETURNING version"
        holder.run_checked("BEGIN; SELECT FROM users FOR UPDATE")
        future = waiter.start_blocked(sql)
        holder_version = int(holder.run(sql))
        holder.run_checked("COMMIT")
        assert int(get_summary(future)) > holder_version
