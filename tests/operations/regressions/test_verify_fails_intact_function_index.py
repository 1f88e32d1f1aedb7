"""`waterline verify` passes an intact index whose function calls another one without naming its schema."""

import pytest

from harness import Cluster, CommandError


def check_verification(cluster: Cluster, function_name: str) -> None:
    cluster.query(
        f"""CREATE FUNCTION trim_email(email text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT btrim(email)';
            CREATE FUNCTION normalize_email(email text) RETURNS text IMMUTABLE LANGUAGE plpgsql
                AS 'BEGIN RETURN lower({function_name}(email)); END';
            CREATE TABLE customers (id int PRIMARY KEY, email text);
            CREATE UNIQUE INDEX ON customers (normalize_email(email))"""
    )
    cluster.query("INSERT INTO customers VALUES (1, ' A@example.org')")
    cluster.tier()
    with cluster.connect_postgres(options="-c enable_seqscan=off") as connection:
        query = "SELECT id FROM customers WHERE normalize_email(email) = 'a@example.org'"
        assert connection.execute(query).fetchall() == [(1,)]
    assert "is consistent" in cluster.run_command("verify")


def test_index_with_an_unqualified_call_passes(start_cluster):
    check_verification(start_cluster(computes=1), "trim_email")


def test_index_with_a_qualified_call_passes_control(start_cluster):
    check_verification(start_cluster(computes=1), "public.trim_email")


@pytest.mark.parametrize(
    "function_body",
    ["SELECT email", "SELECT btrim(email) FROM pg_authid LIMIT 1"],
    ids=["outdated entries", "privileges of the owner"],
)
def test_unverifiable_index_with_an_unqualified_call_does_not_pass(start_cluster, function_body: str):
    cluster = start_cluster(computes=1)
    check_verification(cluster, "trim_email")
    cluster.query(
        f"CREATE OR REPLACE FUNCTION trim_email(email text) RETURNS text IMMUTABLE LANGUAGE sql AS '{function_body}'"
    )
    with pytest.raises(CommandError, match=r"status 3:\ncannot recompute index postgres.public.customers_normalize"):
        cluster.run_command("verify")
