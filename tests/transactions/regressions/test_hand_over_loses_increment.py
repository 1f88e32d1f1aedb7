"""A handed-over row lacks the increments that follow its predecessor's commit, also if its owner replays them first."""

import itertools
from concurrent.futures import wait
from contextlib import suppress

from harness import wait_until
from harness.fail_points import FailPoints
from harness.sessions import get_summary, open_sessions

SCHEMA = "CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (-2, 0)"
INCREMENT = "UPDATE accounts SET balance = balance + {} WHERE id = {}"
REPLACEMENT = "UPDATE accounts SET balance = abs(balance) + 100 WHERE id = {}"
REPLAY_POINT, REPLY_POINT = "applied_lsn_publication", "hand_over_reply"
STEP_TIMEOUT_SECONDS = 3


def test_successor_runs_again(fail_points: FailPoints, start_cluster) -> None:
    cluster = start_cluster({"settings.session_timeout_ms": 120_000}, computes=2, page_servers=1)
    account_ids = itertools.count()
    with open_sessions(cluster, 0, 0, 1) as (predecessor, incrementer, successor):
        predecessor.run_checked(SCHEMA)

        def try_wait_for_pause(point: str) -> bool:
            with suppress(TimeoutError):
                return wait_until((fail_points.directory / f"{point}.paused").exists, point, STEP_TIMEOUT_SECONDS)
            return False

        def try_replay_step(delta: int) -> bool:
            """A paused reply stops the owner's gauges, so only the next pause shows that a step is applied."""
            fail_points.enable_point(REPLAY_POINT)
            fail_points.resume_thread(REPLAY_POINT)
            incrementer.start(INCREMENT.format(delta + 1, -2))
            return try_wait_for_pause(REPLAY_POINT)

        def try_interleave() -> bool:
            """Returns False if a statement needed the paused replay, as it does in a new backend."""
            account_id = next(account_ids)
            predecessor.run_checked(f"INSERT INTO accounts VALUES ({account_id}, 0)")
            incrementer.run_checked("SELECT * FROM accounts WHERE id = -2")
            successor.run_checked(REPLACEMENT.format(-1))
            # Only a transaction that has waited for a row hands it over.
            incrementer.run_checked(f"BEGIN; SELECT FROM accounts WHERE id = {account_id} FOR UPDATE")
            predecessor.run_checked("BEGIN")
            update = predecessor.start_blocked(INCREMENT.format(1, account_id))
            incrementer.run_checked("ROLLBACK")
            assert get_summary(update) == "UPDATE 1"
            fail_points.enable_point(REPLAY_POINT)
            fail_points.enable_point(REPLY_POINT)
            futures = []
            for session, sql in [(predecessor, "COMMIT"), (incrementer, INCREMENT.format(10, account_id))]:
                futures.append(session.start(sql))
                wait(futures, STEP_TIMEOUT_SECONDS)
            fail_points.wait_for_pause(REPLAY_POINT)
            are_committed = all(future.done() for future in futures)
            futures.append(successor.start(REPLACEMENT.format(account_id)))
            has_interleaved = try_wait_for_pause(REPLY_POINT) and are_committed and all(map(try_replay_step, range(4)))
            for name in (REPLAY_POINT, REPLY_POINT, f"{REPLY_POINT}.paused", f"{REPLAY_POINT}.paused"):
                (fail_points.directory / name).unlink(missing_ok=True)
            assert list(map(get_summary, futures)) == ["COMMIT", "UPDATE 1", "UPDATE 1"]
            assert predecessor.run(f"SELECT balance FROM accounts WHERE id = {account_id}") == "111"
            return has_interleaved

        wait_until(try_interleave, "a hand-over whose reply follows the replay of an increment")
