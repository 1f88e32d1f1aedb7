"""`waterline load` must evaluate a table's expressions with the privileges of its owner and no others."""

from contextlib import suppress

import psycopg
import pytest

from harness import Cluster, CommandError

RESTRICTED_VALUE = "restricted salary"
RESET_STATEMENT = "RESET SESSION AUTHORIZATION;"


@pytest.fixture(scope="module")
def load_cluster(start_shared_cluster) -> Cluster:
    cluster = start_shared_cluster(log_nodes=1, page_servers=1, computes=1)
    cluster.query(
        f"""CREATE ROLE shop LOGIN PASSWORD 'shop'; CREATE SCHEMA shop AUTHORIZATION shop;
        CREATE TABLE salaries (amount text); INSERT INTO salaries VALUES ('{RESTRICTED_VALUE}')"""
    )
    return cluster


def create_table_as_owner(cluster: Cluster, table: str, first_statement: str) -> None:
    """The column default runs `first_statement`, and then reads a table on which the owner has no privilege."""
    with cluster.connect_postgres(user="shop", password="shop") as owner:
        owner.execute(
            f"""CREATE FUNCTION shop.get_{table}_note() RETURNS text LANGUAGE plpgsql AS $$
            BEGIN {first_statement} RETURN (SELECT amount FROM public.salaries); END $$;
            CREATE TABLE shop.{table} (id int, note text DEFAULT shop.get_{table}_note())"""
        )


def load_one_row(cluster: Cluster, table: str, tmp_path) -> list[tuple]:
    """Returns the notes that the owner can read afterwards."""
    path = tmp_path / "rows.csv"
    path.write_text("id\n1\n")
    with suppress(CommandError):
        cluster.run_command("load", f"shop.{table}", path)
    with cluster.connect_postgres(user="shop", password="shop") as owner:
        return owner.execute(f"SELECT note FROM shop.{table}").fetchall()


def test_default_cannot_regain_the_privileges_of_the_login(load_cluster, tmp_path):
    create_table_as_owner(load_cluster, "orders", RESET_STATEMENT)
    assert (RESTRICTED_VALUE,) not in load_one_row(load_cluster, "orders", tmp_path)


def test_default_without_reset_is_denied_control(load_cluster, tmp_path):
    create_table_as_owner(load_cluster, "refunds", "")
    assert load_one_row(load_cluster, "refunds", tmp_path) == []


def test_copy_by_the_owner_is_denied_control(load_cluster):
    create_table_as_owner(load_cluster, "returns", RESET_STATEMENT)
    with (
        load_cluster.connect_postgres(user="shop", password="shop") as owner,
        pytest.raises(psycopg.errors.InsufficientPrivilege),
        owner.cursor().copy("COPY shop.returns (id) FROM STDIN") as copy,
    ):
        copy.write("1\n")


@pytest.mark.parametrize(
    "table, statement",
    [
        ("reset_all", f"RESET ALL; {RESET_STATEMENT}"),
        ("set_config", "PERFORM set_config('session_authorization', 'pg_waterline_peer', false);"),
        ("set_role", "SET ROLE pg_waterline_peer;"),
    ],
)
def test_other_changes_of_identity_fail(load_cluster, tmp_path, table, statement):
    create_table_as_owner(load_cluster, table, statement)
    assert load_one_row(load_cluster, table, tmp_path) == []


def test_default_runs_as_the_owner(load_cluster, tmp_path):
    with load_cluster.connect_postgres(user="shop", password="shop") as owner:
        owner.execute("CREATE TABLE shop.audits (id int, note text DEFAULT current_user || ' ' || session_user)")
    assert load_one_row(load_cluster, "audits", tmp_path) == [("shop shop",)]
