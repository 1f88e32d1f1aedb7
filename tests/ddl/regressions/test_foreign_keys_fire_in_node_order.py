"""The constraints of a table must be checked in the order of their creation, whichever nodes have created them.

PostgreSQL orders the triggers of foreign keys, and the indexes of a table, by OID.
"""

from collections.abc import Callable

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

Connection = psycopg.Connection


def delete_user(first: Connection, second: Connection, author_action: str, editor_action: str) -> str | None:
    """Deletes a user who is the author and the editor of a post. Returns the error's SQLSTATE, if any."""
    first.execute(
        f"""CREATE TABLE users (id int PRIMARY KEY);
        CREATE TABLE posts (id int PRIMARY KEY, author int REFERENCES users ON DELETE {author_action})""".encode()
    )
    second.execute(f"ALTER TABLE posts ADD editor int REFERENCES users ON DELETE {editor_action}".encode())
    first.execute("INSERT INTO users VALUES (1); INSERT INTO posts VALUES (1, 1, 1)")
    try:
        first.execute("DELETE FROM users WHERE id = 1")
    except psycopg.IntegrityError as error:
        return error.sqlstate
    return None


def check_cascade_precedes_check(first: Connection, second: Connection) -> None:
    assert delete_user(first, second, "CASCADE", "NO ACTION") is None


def check_restriction_precedes_cascade(first: Connection, second: Connection) -> None:
    sqlstate = delete_user(first, second, "RESTRICT", "CASCADE")
    assert (sqlstate, first.execute("SELECT count(*) FROM posts").fetchall()) == ("23001", [(1,)])


def check_reported_unique_constraint(first: Connection, second: Connection) -> None:
    first.execute("CREATE TABLE accounts (id int PRIMARY KEY, email text UNIQUE, login text)")
    second.execute("ALTER TABLE accounts ADD UNIQUE (login)")
    first.execute("INSERT INTO accounts VALUES (1, 'ada@example.com', 'ada')")
    with pytest.raises(psycopg.errors.UniqueViolation) as error:
        first.execute("INSERT INTO accounts VALUES (2, 'ada@example.com', 'ada')")
    assert error.value.diag.constraint_name == "accounts_email_key"


Check = Callable[[Connection, Connection], None]
with_each_check = pytest.mark.parametrize(
    "check", [check_cascade_precedes_check, check_restriction_precedes_cascade, check_reported_unique_constraint]
)


def run_check(check: Check, first_url: str, second_url: str) -> None:
    with psycopg.connect(first_url, autocommit=True) as first, psycopg.connect(second_url, autocommit=True) as second:
        first.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
        check(first, second)


@with_each_check
def test_constraints_of_two_nodes_keep_order(shared_cluster: Cluster, check: Check) -> None:
    """Either node may have the lower OIDs, so both orders of the nodes are checked."""
    urls = [shared_cluster.get_postgres_url(index) for index in range(2)]
    run_check(check, *urls)
    run_check(check, *reversed(urls))


@with_each_check
def test_stock_postgres_control(check: Check) -> None:
    with run_stock_postgres() as url:
        run_check(check, url, url)


def test_many_keys_keep_order(shared_cluster: Cluster) -> None:
    shared_cluster.query("CREATE TABLE teams (id int PRIMARY KEY); CREATE TABLE games ()")
    for index in range(12):
        shared_cluster.query(f"ALTER TABLE games ADD team_{index} int REFERENCES teams", compute_index=index % 3 % 2)
    query = """SELECT conname FROM pg_trigger JOIN pg_constraint ON pg_constraint.oid = tgconstraint
        WHERE tgrelid = 'teams'::regclass ORDER BY tgname"""
    expected_names = [(f"games_team_{index // 2}_fkey",) for index in range(24)]
    assert [shared_cluster.query(query, compute_index=index) for index in range(2)] == [expected_names] * 2
