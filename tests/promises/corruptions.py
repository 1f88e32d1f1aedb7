"""Shows that the checker can fail: each corruption of a correct history must cause the violation of its name."""

import dataclasses
from collections.abc import Iterator
from contextlib import contextmanager

from faults.history import ClientError
from promises.checker import check_history
from promises.model import LOAD_ROW_COUNT, CounterState, History, LoadRead, Read, Ticket

# (name of the violation, record, field, corrupt value)
Corruption = tuple[str, object, str, object]


@contextmanager
def replace_field(record: object, field_name: str, value: object) -> Iterator[None]:
    original_value = getattr(record, field_name)
    setattr(record, field_name, value)
    try:
        yield
    finally:
        setattr(record, field_name, original_value)


def list_corruptions(history: History) -> list[Corruption]:
    commits = [write for write in history.writes if write.outcome == "committed"]
    block = next(write for write in commits if write.locked_state and write.locked_state.event_count)
    listener = max(history.listeners, key=lambda listener: len(listener.tokens))
    tokens, feed, report = listener.tokens, history.feed, history.reads[-1]
    counter, total, event_count = feed[-1].states[0]
    late_time, wrong_state = report.end_time + 1, CounterState(counter, total + 1, event_count)
    initial_state = CounterState(block.counter, 0, 0)
    same_counter_blocks = (write for write in commits if write.ticket and write.counter == block.counter)
    last_block = max(same_counter_blocks, key=lambda write: write.ticket or 0)
    return [
        ("lost_write", history, "final_tokens", {"postgres": [write.token for write in commits[1:]]}),
        ("failed_write_is_visible", block, "outcome", "failed"),
        ("duplicate_write", history, "feed", [*feed, feed[-1]]),
        ("feed_differs_from_table", history, "feed", feed[:-1]),
        ("feed_differs_from_replay", feed[-1], "states", [wrong_state]),
        ("commit_order_contradicts_time", commits[0], "start_time", late_time),
        ("lost_update", block, "locked_state", initial_state),
        ("missed_own_write", block, "own_state", block.locked_state),
        ("uncommitted_read", history, "reads", [Read("key", late_time, late_time, [wrong_state])]),
        ("stale_read", history, "reads", [Read("key", late_time, late_time, [initial_state])]),
        ("report_is_no_snapshot", report, "states", report.states[1:]),
        ("stale_report", history, "reads", [dataclasses.replace(report, states=[])]),
        ("duplicate_ticket", history, "tickets", 2 * history.tickets[:1]),
        ("ticket_contradicts_time", history, "tickets", [Ticket(late_time, late_time, 0)]),
        ("ticket_contradicts_lock_order", last_block, "ticket", -1),
        ("notification_without_commit", listener, "tokens", [*tokens, -1]),
        ("notifications_are_not_consecutive", listener, "tokens", tokens[:1] + tokens[2:]),
        ("lost_notification", listener, "tokens", []),
        ("partial_load", history, "load_reads", [LoadRead(0, False, LOAD_ROW_COUNT - 1, 0)]),
        ("lost_load", history, "load_reads", [LoadRead(0, True, 0, 0)]),
        ("undocumented_error", history, "errors", [ClientError(0, "Writer", "XX000", "")]),
    ]


def list_undetected_corruptions(history: History) -> list[str]:
    undetected_names = []
    for name, record, field_name, value in list_corruptions(history):
        with replace_field(record, field_name, value):
            if name not in dict(check_history(history)):
                undetected_names.append(name)
    return undetected_names
