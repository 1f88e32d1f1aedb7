"""Of two rows that fail, a bulk UPDATE must report the error of the first."""

import pytest

from harness import Cluster
from harness.oracle import Oracle


def test_first_error_is_reported(shared_cluster: Cluster) -> None:
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(
            "CREATE TABLE items (id int PRIMARY KEY, amount int CHECK (amount >= 0))",
            "INSERT INTO items VALUES (1, 0), (2, 0)",
            "UPDATE items SET amount = -1 WHERE 1 / (2 - id) > 0",
        )


@pytest.mark.parametrize("amount", [-1, 1])
@pytest.mark.parametrize("failing_id", [2, 3000, 5000])
def test_errors_of_each_kind_of_input_keep_their_order(shared_cluster: Cluster, amount: int, failing_id: int) -> None:
    quotient = f"1 / ({failing_id} - id)"
    statements = [
        f"UPDATE items SET amount = {amount} WHERE {quotient} >= 0",
        f"UPDATE items SET amount = {amount} WHERE invert_number({failing_id} - id) >= 0",
        f"UPDATE items SET amount = {amount} + 0 * ({quotient}) WHERE id > (SELECT 0)",
        f"""INSERT INTO items SELECT id, {quotient} FROM generate_series(1, 5000) id
            ON CONFLICT (id) DO UPDATE SET amount = {amount}""",
    ]
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(
            """CREATE TABLE items (id int PRIMARY KEY, amount int CHECK (amount >= 0));
               INSERT INTO items SELECT generate_series(1, 5000), 0;
               CREATE FUNCTION invert_number(n int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1 / n; END';
               CREATE FUNCTION get_sqlstate(sql text) RETURNS text LANGUAGE plpgsql
                   AS 'BEGIN EXECUTE sql; EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE; END'""",
            *statements,
            *(f"SELECT get_sqlstate('{statement}')" for statement in statements),
            "SELECT sum(amount) FROM items",
        )
