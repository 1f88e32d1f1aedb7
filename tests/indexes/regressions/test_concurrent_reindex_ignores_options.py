"""REINDEX CONCURRENTLY must check its options even if it has no index to rebuild."""

import pytest

from harness import Cluster
from harness.sessions import open_sessions


@pytest.mark.parametrize("definition", ["(id int) PARTITION BY LIST (id)", "(id int PRIMARY KEY)"])
def test_options_are_checked(shared_cluster: Cluster, definition: str) -> None:
    options = ["unknown", "VERBOSE 7", "TABLESPACE missing", "VERBOSE, TABLESPACE pg_default"]
    with open_sessions(shared_cluster, 0) as (session,):
        session.run_checked(f"CREATE TABLE orders {definition}")
        results = [session.run(f"REINDEX ({option}) TABLE CONCURRENTLY orders") for option in options]
        assert results == ["42601", "42601", "42704", "REINDEX"]
