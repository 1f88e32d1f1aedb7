"""Before finalization, the catalog must not refer to the built-in objects that the previous release does not have."""

import psycopg
import pytest

from harness import CommandError
from harness.history import SMALL_TOPOLOGY
from upgrade.releases import start_unfinalized_cluster

STATEMENTS = [
    "CREATE VIEW sessions AS TABLE waterline.cluster_activity",
    "CREATE TABLE samples (entry waterline.cluster_locks)",
    "GRANT SELECT ON ALL TABLES IN SCHEMA waterline TO pg_monitor",
    "GRANT SELECT (node) ON waterline.cluster_locks TO pg_monitor",
    "GRANT EXECUTE ON FUNCTION waterline.describe_waits TO pg_monitor",
    "COMMENT ON VIEW waterline.cluster_locks IS 'locks'",
]


def test_ddl_on_cluster_views_requires_version_6(start_cluster) -> None:
    cluster = start_unfinalized_cluster(start_cluster, **SMALL_TOPOLOGY)
    with cluster.connect_postgres() as connection:
        for statement in STATEMENTS:
            with pytest.raises(psycopg.errors.FeatureNotSupported, match="requires cluster version 6"):
                connection.execute(statement)
        connection.execute("GRANT EXECUTE ON FUNCTION waterline.describe_published_table TO pg_monitor")
        connection.execute("CREATE TEMPORARY VIEW own_sessions AS TABLE waterline.cluster_activity")
        connection.execute("CREATE TABLE sample AS SELECT node, pid FROM own_sessions")
        cluster.tier()
        with pytest.raises(CommandError, match="a position by time requires cluster version 6"):
            cluster.run_command("files", "--at-time", "2026-03-01 14:30:00+01")
        cluster.run_command("upgrade finalize")
        for statement in STATEMENTS:
            connection.execute(statement)
