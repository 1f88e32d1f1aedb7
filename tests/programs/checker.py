"""Searches for a schedule under which stock PostgreSQL gives every reply of a history.

The search follows the order of the replies until the first difference, and backtracks by running the program again. It
tries each transition of each state once, and first those whose result it cannot predict from an earlier execution.
"""

import time
from collections import Counter
from dataclasses import dataclass
from enum import Enum, auto

from programs.execution import Execution, State, Transition
from programs.model import History, Program
from programs.replay import Replay

SEARCH_TIMEOUT_SECONDS = 60
# The part of the timeout in which statements are atomic.
ATOMIC_SEARCH_FRACTION = 0.05
# The additional time, relative to the timeout, in which several backends may wait for locks.
MULTIPLE_WAITER_SEARCH_FRACTION = 0.5
# The order of a heap scan varies, so a schedule does not always lead to the same state.
MAX_DIVERGENCE_COUNT = 3


class Outcome(Enum):
    VALID = auto()
    INVALID = auto()
    # The search reached its timeout, or could not restore a state.
    UNDECIDED = auto()


@dataclass
class Node:
    state: State
    # The transitions that lead to this state, each with the state after it.
    path: list[tuple[Transition, State]]
    # The untried transitions, each with its `Execution.get_context`.
    contexts: dict[Transition, int]
    has_waiter: bool
    divergence_count: int = 0


class Search:
    def __init__(self, execution: Execution) -> None:
        self.execution = execution
        self.nodes: dict[State, Node] = {}
        self.attempt_counts: Counter[int] = Counter()
        self.failed_contexts: set[int] = set()
        # By context: the connection's state after the transition, or None after a mismatch. Lock waits are omitted.
        self.results: dict[int, int | None] = {}
        # The connection whose transition last disagreed with the history.
        self.failed_index = 0

    def find_schedule(self, timeout_seconds: float) -> Outcome:
        deadline = time.monotonic() + timeout_seconds
        self.execution.restart_program()
        if self.extend_path([], None):
            return Outcome.VALID
        while candidates := [(node, transition) for node in self.nodes.values() for transition in node.contexts]:
            node, transition = min(candidates, key=lambda candidate: self.rank_candidate(*candidate))
            if time.monotonic() > deadline:
                if self.is_redundant(node, transition) and not self.execution.observes_locks():
                    break
                return Outcome.UNDECIDED
            if self.restore_state(node) and self.extend_path(node.path, transition):
                return Outcome.VALID
        has_diverged = any(node.divergence_count > MAX_DIVERGENCE_COUNT for node in self.nodes.values())
        return Outcome.UNDECIDED if has_diverged else Outcome.INVALID

    def is_redundant(self, node: Node, transition: Transition) -> bool:
        """Returns whether `transition` is known to fail or to reach a visited state, unless it waits for a lock."""
        context = node.contexts[transition]
        if node.has_waiter or context not in self.results:
            return False
        result = self.results[context]
        index = transition[0]
        return result is None or (*node.state[:index], result, *node.state[index + 1 :]) in self.nodes

    def rank_candidate(self, node: Node, transition: Transition) -> tuple[int, ...]:
        context = node.contexts[transition]
        return (
            self.is_redundant(node, transition),
            context in self.failed_contexts,
            self.attempt_counts[context],
            transition[0] != self.failed_index,
            -len(node.path),
        )

    def restore_state(self, node: Node) -> bool:
        execution = self.execution
        execution.restart_program()
        if all(
            execution.apply_transition(transition) and execution.get_state() == state for transition, state in node.path
        ):
            return True
        node.divergence_count += 1
        if node.divergence_count > MAX_DIVERGENCE_COUNT:
            node.contexts.clear()
        return False

    def choose_transition(self, node: Node) -> Transition:
        last_index = node.path[-1][0][0] if node.path else 0
        is_inside_statement = self.execution.is_inside_statement(last_index)

        def rank_transition(transition: Transition) -> tuple[bool, bool]:
            is_preemption = is_inside_statement and transition[0] != last_index
            return node.contexts[transition] in self.failed_contexts, is_preemption

        return min(node.contexts, key=rank_transition)

    def extend_path(self, path: list[tuple[Transition, State]], transition: Transition | None) -> bool:
        """Follows untried transitions, starting with `transition`, and returns whether all requests have completed."""
        execution = self.execution
        while any(execution.queues):
            state = execution.get_state()
            if state not in self.nodes:
                contexts = {item: execution.get_context(item) for item in execution.list_transitions()}
                self.nodes[state] = Node(state, path, contexts, execution.count_waiters() > 0)
                if not contexts:
                    execution.record_mismatch(min(execution.active_indexes), "waits for a lock")
            node = self.nodes[state]
            if not node.contexts:
                return False
            transition = transition or self.choose_transition(node)
            context = node.contexts.pop(transition)
            self.attempt_counts[context] += 1
            is_match = execution.apply_transition(transition)
            if any(execution.queues) and not node.has_waiter and not execution.count_waiters():
                self.results[context] = execution.get_state()[transition[0]] if is_match else None
            if not is_match:
                self.failed_contexts.add(context)
                self.failed_index = transition[0]
                return False
            self.failed_contexts.discard(context)
            path = [*path, (transition, execution.get_state())]
            transition = None
        return True


def check_history(
    replay: Replay, schema_sql: str, program: Program, history: History, timeout_seconds: float = SEARCH_TIMEOUT_SECONDS
) -> tuple[Outcome, str]:
    """Returns the outcome, and the mismatch of the schedule that came closest."""
    # A lock wait is nearly equivalent to a wait at the previous breakpoint. Two waiters would race when they wake.
    for is_exhaustive, fraction in ((False, ATOMIC_SEARCH_FRACTION), (True, 1 - ATOMIC_SEARCH_FRACTION)):
        execution = Execution(replay, schema_sql, program, history, is_exhaustive, max_waiters=int(is_exhaustive))
        outcome = Search(execution).find_schedule(timeout_seconds * fraction)
        if outcome == Outcome.VALID:
            return outcome, ""
    # No breakpoint separates a statement's snapshot from its table locks, so some histories need several waiters.
    # Their races can hide a schedule from this search, so only a valid outcome counts.
    if execution.has_exceeded_max_waiters:
        unlimited = Execution(replay, schema_sql, program, history, True, max_waiters=len(history.connections))
        if Search(unlimited).find_schedule(timeout_seconds * MULTIPLE_WAITER_SEARCH_FRACTION) == Outcome.VALID:
            return Outcome.VALID, ""
    return outcome, execution.closest_mismatch[1]
