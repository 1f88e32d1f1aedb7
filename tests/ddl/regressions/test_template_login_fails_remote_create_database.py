"""CREATE DATABASE must wait for a short session in its template, also if that session is on another compute node."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, wait_until

WAITING_STATEMENTS = """SELECT FROM pg_stat_activity
    WHERE wait_event = 'Extension' AND state = 'active' AND query ~ 'serve_peer|CREATE DATABASE'"""


@pytest.mark.parametrize("step", ["login", "statement"])
def test_sessions_on_other_node(shared_cluster: Cluster, step: str) -> None:
    """A first session delays CREATE DATABASE, while a second one needs a new backend."""
    with (
        shared_cluster.connect_postgres(0) as creator,
        shared_cluster.connect_postgres(1) as observer,
        ThreadPoolExecutor(1) as executor,
    ):
        # This ends the template's idle backends.
        creator.execute(f"CREATE DATABASE before_{step}".encode())
        with shared_cluster.connect_postgres(1, "template1") as first_session:
            second_session = shared_cluster.connect_postgres(1, "template1") if step == "statement" else None
            # This pins the template's only pooled backend.
            first_session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE TEMPORARY TABLE notes ()")
            creation = executor.submit(creator.execute, f"CREATE DATABASE during_{step}".encode())
            wait_until(lambda: observer.execute(WAITING_STATEMENTS).rowcount, "the wait for the template's sessions")
            with second_session or shared_cluster.connect_postgres(1, "template1") as session:
                session.execute("SELECT 1")
            first_session.execute("ROLLBACK")
        assert creation.result().statusmessage == "CREATE DATABASE"
