"""As in PostgreSQL, the owner of a schema and a member of pg_maintain may reindex all of its tables concurrently."""

import uuid

import pytest

from harness import Cluster

GRANTS = {"schema_owner": "ALTER SCHEMA {name} OWNER TO {name}", "maintainer": "GRANT pg_maintain TO {name}"}


def reindex_schema(cluster: Cluster, grant: str, option: str) -> None:
    name = f"sales_{uuid.uuid4().hex}"
    with cluster.connect_postgres() as connection:
        connection.execute(
            f"""CREATE ROLE {name}; CREATE SCHEMA {name}; {grant.format(name=name)};
                CREATE TABLE {name}.orders (id int PRIMARY KEY, reference int UNIQUE); SET ROLE {name}"""
        )
        connection.execute(f"REINDEX SCHEMA {option} {name}")


@pytest.mark.parametrize("role", GRANTS)
@pytest.mark.xfail(reason="known issue", strict=True)
def test_reindex_schema_concurrently(shared_cluster: Cluster, role: str) -> None:
    reindex_schema(shared_cluster, GRANTS[role], "CONCURRENTLY")


@pytest.mark.parametrize("role", GRANTS)
def test_reindex_schema_control(shared_cluster: Cluster, role: str) -> None:
    reindex_schema(shared_cluster, GRANTS[role], "")
