"""`WATERLINE_TEMPLATE_CACHE`: a compute node copies its data directory instead of running `initdb`."""

import psycopg
import pytest

from harness import Cluster, CommandError

TEMPLATE_CACHE_VARIABLE = "WATERLINE_TEMPLATE_CACHE"
OPTIONS = {"computes": 1, "page_servers": 1, "log_nodes": 1}
CATALOG_QUERY = """
    SELECT 'class', oid, relname::text FROM pg_class UNION ALL SELECT 'function', oid, proname FROM pg_proc
    UNION ALL SELECT 'role', oid, rolname FROM pg_authid UNION ALL SELECT 'database', oid, datname FROM pg_database
    UNION ALL SELECT 'method', oid, amname FROM pg_am ORDER BY 1, 2
"""


def get_system_identifier(cluster: Cluster) -> int:
    """Each run of `initdb` chooses another."""
    return cluster.query("SELECT system_identifier FROM pg_control_system()")[0][0]


def test_clusters_share_a_template_without_secrets(start_cluster, monkeypatch, tmp_path):
    monkeypatch.setenv(TEMPLATE_CACHE_VARIABLE, str(tmp_path))
    first, second = start_cluster(**OPTIONS), start_cluster(**OPTIONS)
    assert get_system_identifier(first) == get_system_identifier(second)

    [template] = tmp_path.iterdir()
    credentials = first.get_config()["credentials"]
    peer_password = (first.directory / "compute-0/postgres/waterline.peer_password").read_text()
    [(verifier,)] = first.query("SELECT rolpassword FROM pg_authid WHERE rolname = 'postgres'")
    contents = b"".join(path.read_bytes() for path in template.rglob("*") if path.is_file())
    for secret in [credentials["postgres_password"], credentials["cluster_secret"], peer_password, verifier]:
        assert secret.encode() not in contents
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        second.connect_postgres(password=credentials["postgres_password"])

    second.query("CREATE TABLE orders AS SELECT 1 AS id")
    second.restart_node("compute-0")
    assert get_system_identifier(first) == get_system_identifier(second)
    assert second.query("SELECT id FROM orders") == [(1,)]

    copied_catalog = second.query(CATALOG_QUERY)
    monkeypatch.delenv(TEMPLATE_CACHE_VARIABLE)
    second.restart_node("compute-0")
    assert get_system_identifier(first) != get_system_identifier(second)
    assert second.query(CATALOG_QUERY) == copied_catalog


def test_missing_cache_directory_is_named(start_cluster, monkeypatch, tmp_path):
    monkeypatch.setenv(TEMPLATE_CACHE_VARIABLE, str(tmp_path / "missing"))
    with pytest.raises(CommandError, match=f"{TEMPLATE_CACHE_VARIABLE} is .*missing.*not the absolute path"):
        start_cluster(**OPTIONS)
