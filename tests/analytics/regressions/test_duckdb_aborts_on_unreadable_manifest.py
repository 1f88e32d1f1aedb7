"""A failed read of an Iceberg manifest must fail DuckDB's query, not its process."""

from contextlib import closing

import duckdb
import pytest

from faults.duckdb_process import DuckDbProcess
from harness import Cluster


def test_query_fails_and_process_survives(shared_cluster: Cluster) -> None:
    shared_cluster.query("CREATE TABLE numbers AS SELECT generate_series(1, 100) AS value")
    shared_cluster.tier()
    rule = {"action": "fail", "methods": ["GET"], "key_contains": "/manifest-"}
    with closing(DuckDbProcess(shared_cluster)) as process:
        process.send_request(metadata_index=0)
        shared_cluster.set_object_store_faults({"rules": [rule]})
        with pytest.raises(duckdb.Error):
            process.send_request(sql="SELECT sum(value) FROM numbers")
        shared_cluster.set_object_store_faults({"rules": []})
        assert process.send_request(sql="SELECT sum(value) FROM numbers") == [[5050]]
