"""An INSERT must take no sequence value for the rows after a duplicate key."""

import pytest

from harness import Cluster
from harness.oracle import Oracle


@pytest.mark.xfail(reason="known issue", strict=True)
def test_sequence_stops_at_the_duplicate(shared_cluster: Cluster) -> None:
    with Oracle.connect(shared_cluster) as oracle:
        oracle.check_statements(
            "CREATE TABLE users (id serial, email text UNIQUE); INSERT INTO users (email) VALUES ('a')",
            "INSERT INTO users (email) VALUES ('a'), ('b'), ('c')",
            "SELECT nextval('users_id_seq')",
        )
