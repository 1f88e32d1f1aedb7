"""The uniqueness checks of a bulk INSERT must be batched, also if each row calls `to_tsvector`."""

from harness import Cluster
from harness.sessions import open_sessions

ROW_COUNT = 2000


def count_insert_requests(cluster: Cluster, configuration: str) -> float:
    with open_sessions(cluster, 0) as (session,):
        session.run_checked(
            f"""CREATE TABLE articles (id int PRIMARY KEY, body text,
                words tsvector GENERATED ALWAYS AS (to_tsvector('{configuration}', body)) STORED)"""
        )
        old_count = cluster.get_metrics("compute-0")["waterline_client_pooled_requests_total"]
        session.run_checked(f"INSERT INTO articles SELECT generate_series(1, {ROW_COUNT}), 'running dogs'")
        return cluster.get_metrics("compute-0")["waterline_client_pooled_requests_total"] - old_count


def test_insert_with_stemmer(shared_cluster: Cluster) -> None:
    assert count_insert_requests(shared_cluster, "english") < ROW_COUNT / 4


def test_insert_without_stemmer_control(shared_cluster: Cluster) -> None:
    assert count_insert_requests(shared_cluster, "simple") < ROW_COUNT / 4
