"""A node whose first attempt to apply CREATE DATABASE has failed applies it again, without a restart."""

from harness import Cluster
from harness.sessions import get_summary, open_sessions


def test_sessions_survive_concurrent_creation(cluster: Cluster):
    with open_sessions(cluster, 0, 1) as sessions:
        for database_index in range(3):
            creations = [session.start(f"CREATE DATABASE shop_{database_index}") for session in sessions]
            assert sorted(map(get_summary, creations))[1] == "CREATE DATABASE"
        query = "SELECT count(*) FROM pg_database WHERE datname LIKE 'shop%'"
        assert [session.run(query) for session in sessions] == ["3", "3"]


def test_files_of_earlier_attempt_are_replaced(cluster: Cluster):
    with open_sessions(cluster, 0, 1) as (creator, observer):
        creator.run_checked("CREATE DATABASE first")
        next_oid = int(creator.run("SELECT oid FROM pg_database WHERE datname = 'first'")) + 1
        observer.run_checked(f"COPY (SELECT WHERE false) TO PROGRAM '/bin/mkdir base/{next_oid}'")
        creator.run_checked("CREATE DATABASE second")
        assert observer.run("SELECT oid FROM pg_database WHERE datname = 'second'") == str(next_oid)
