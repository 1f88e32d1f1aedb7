"""A login with `client_min_messages = debug5` must complete, and must not block later logins."""

from harness import Cluster

# The gateway must read the notice together with ReadyForQuery, which a fifth of the logins did on a busy machine.
LOGIN_COUNT = 60


def test_login_with_debug5(cluster: Cluster) -> None:
    for index in range(LOGIN_COUNT):
        # A distinct startup parameter makes each login start a backend.
        options = f"-c client_min_messages=debug5 -c app.client={index}"
        with cluster.connect_postgres(options=options) as connection:
            assert connection.execute("SELECT 1").fetchall() == [(1,)]
