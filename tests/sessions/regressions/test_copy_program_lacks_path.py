"""COPY FROM PROGRAM must find the programs on the compute node's PATH."""

from harness import Cluster


def test_program_is_found(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE numbers (value int); COPY numbers FROM PROGRAM 'seq 5'")
    assert cluster.query("SELECT sum(value) FROM numbers") == [(15,)]
