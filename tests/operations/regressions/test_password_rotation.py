"""`credentials.postgres_password` applies until ALTER ROLE changes the password."""

import psycopg
import pytest

from harness import Cluster


def rotate_password(cluster: Cluster) -> None:
    old_password = cluster.get_config()["credentials"]["postgres_password"]
    cluster.stop()
    cluster.start({"credentials.postgres_password": "the-new-password-0123456789"})
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        cluster.connect_postgres(password=old_password).close()
    assert cluster.query("SELECT 1") == [(1,)]


def test_rotation_after_an_alter_role_without_a_password(start_cluster):
    cluster = start_cluster(computes=1)
    # The line that `pg_dumpall --roles-only --no-role-passwords` writes.
    cluster.query("ALTER ROLE postgres WITH SUPERUSER INHERIT CREATEROLE CREATEDB LOGIN REPLICATION BYPASSRLS")
    rotate_password(cluster)


def test_other_nodes_follow_an_alter_role_with_and_without_a_password(cluster):
    cluster.query("ALTER ROLE postgres CONNECTION LIMIT 100")
    cluster.query("ALTER ROLE postgres CONNECTION LIMIT 200", compute_index=1)
    assert cluster.query("SELECT rolconnlimit FROM pg_roles WHERE rolname = 'postgres'") == [(200,)]
    cluster.query("ALTER ROLE postgres PASSWORD 'chosen-password'")
    cluster.stop()
    cluster.start({"credentials.postgres_password": "the-new-password-0123456789"})
    for compute_index in range(2):
        cluster.connect_postgres(compute_index, password="chosen-password").close()
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            cluster.connect_postgres(compute_index).close()


def test_rotation_control(start_cluster):
    rotate_password(start_cluster(computes=1))
