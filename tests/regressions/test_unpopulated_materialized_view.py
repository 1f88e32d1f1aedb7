"""PostgreSQL refuses to read a materialized view that is not populated. Analytics must not report it as empty."""

import psycopg
import pytest

from harness import Cluster

ENGINES = ["query-server", "duckdb"]


def create_view(cluster: Cluster, name: str) -> None:
    cluster.query(f"CREATE TABLE {name}_orders AS SELECT 10 AS total FROM generate_series(1, 5)")
    cluster.query(f"CREATE MATERIALIZED VIEW {name} AS SELECT sum(total) AS revenue FROM {name}_orders")


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.xfail(reason="known issue", strict=True)
def test_unpopulated_view_is_refused(shared_cluster: Cluster, engine) -> None:
    name = f"unpopulated_{ENGINES.index(engine)}"
    create_view(shared_cluster, name)
    shared_cluster.query(f"REFRESH MATERIALIZED VIEW {name} WITH NO DATA")
    shared_cluster.tier()
    sql = f"SELECT coalesce(sum(revenue), 0) FROM {name}"
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        shared_cluster.query(sql)
    try:
        rows = shared_cluster.query(sql, engine)
    except Exception:
        return
    pytest.fail(f"{engine} returned {rows} for a view that is not populated")


@pytest.mark.parametrize("engine", ENGINES)
def test_populated_view_control(shared_cluster: Cluster, engine) -> None:
    name = f"populated_{ENGINES.index(engine)}"
    create_view(shared_cluster, name)
    shared_cluster.tier()
    assert shared_cluster.query(f"SELECT coalesce(sum(revenue), 0) FROM {name}", engine) == [(50,)]
