"""ALTER SEQUENCE keeps the state of the sequence that has its name after a lock wait."""

import pytest

from harness.sessions import get_summary, open_sessions

CREATE_SEQUENCES = "CREATE SEQUENCE numbers; CREATE SEQUENCE new_numbers"
SWAP_NAMES = "ALTER SEQUENCE numbers RENAME TO old_numbers; ALTER SEQUENCE new_numbers RENAME TO numbers"
RECREATE_SEQUENCE = "DROP SEQUENCE numbers; ALTER SEQUENCE new_numbers RENAME TO numbers"


@pytest.fixture(scope="module")
def two_node_cluster(start_shared_cluster):
    return start_shared_cluster(computes=2)


def alter_replaced_sequence(cluster, compute_index: int, replacement: str, is_waiting: bool) -> tuple[str, str]:
    """Returns the outcome of ALTER SEQUENCE and the next value, after `new_numbers` has issued 1 to 5."""
    with open_sessions(cluster, 0, compute_index) as (first, second):
        first.run_checked(CREATE_SEQUENCES)
        assert first.run("SELECT max(nextval('new_numbers')) FROM generate_series(1, 5)") == "5"
        first.run_checked(f"BEGIN; {replacement}")
        if not is_waiting:
            first.run_checked("COMMIT")
        alteration = (second.start_blocked if is_waiting else second.start)("ALTER SEQUENCE numbers AS bigint")
        if is_waiting:
            first.run_checked("COMMIT")
        return get_summary(alteration), first.run("SELECT nextval('numbers')")


@pytest.mark.parametrize("compute_index", [0, 1])
@pytest.mark.parametrize("replacement", [SWAP_NAMES, RECREATE_SEQUENCE], ids=["swap", "recreate"])
def test_waiting_alter_sequence(two_node_cluster, compute_index, replacement):
    assert alter_replaced_sequence(two_node_cluster, compute_index, replacement, True) == ("ALTER SEQUENCE", "6")


@pytest.mark.parametrize("compute_index", [0, 1])
def test_waiting_alter_sequence_control(two_node_cluster, compute_index):
    assert alter_replaced_sequence(two_node_cluster, compute_index, SWAP_NAMES, False) == ("ALTER SEQUENCE", "6")
