"""Of two rows that fail, a bulk UPDATE must report the error of the first."""

import pytest

from harness import Cluster
from harness.oracle import Oracle


@pytest.mark.xfail(reason="known issue", strict=True)
def test_first_error_is_reported(shared_cluster: Cluster) -> None:
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(
            "CREATE TABLE items (id int PRIMARY KEY, amount int CHECK (amount >= 0))",
            "INSERT INTO items VALUES (1, 0), (2, 0)",
            "UPDATE items SET amount = -1 WHERE 1 / (2 - id) > 0",
        )
