"""The history checker reports each anomaly, at exactly the isolation levels that forbid it."""

import pytest

from histories.checker import check_history
from histories.model import Effect, History, Interval, Key, Level, Operation, Style, Transaction, Value

X, Y = Key("lists", 0), Key("lists", 1)
REGISTER, NEW_REGISTER = Key("registers", 0), Key("registers", 1)
INITIAL_ROWS = {X: Value((0,)), Y: Value((0,)), REGISTER: Value((0,), 0)}
CONCURRENT, LATER, FINAL = Interval(0, 1), Interval(2, 3), Interval(4, 5)
READ_COMMITTED, REPEATABLE_READ, SERIALIZABLE = Level


def read_list(key: Key, *versions: int, effect: Effect = Effect.READ) -> Operation:
    return Operation("read_list", effect, [key], rows={key: Value((0, *versions))})


def append_to_list(key: Key, version: int) -> Operation:
    return Operation("append", Effect.UPDATE, [key], version=version, rows={key: None})


def write_register(version: int, category: int = 0) -> Operation:
    rows: dict[Key, Value | None] = {REGISTER: INITIAL_ROWS[REGISTER]}
    return Operation("write", Effect.UPDATE, [REGISTER], version=version, new_category=category, rows=rows)


def insert_register(version: int, category: int) -> Operation:
    keys = [NEW_REGISTER]
    return Operation("insert", Effect.INSERT, keys, version=version, new_category=category, rows={keys[0]: None})


def find_no_register(category: int) -> Operation:
    return Operation("read_by_category", Effect.READ, [REGISTER, NEW_REGISTER], category)


def create_transaction(*operations: Operation, interval: Interval = CONCURRENT, aborts: bool = False) -> Transaction:
    for operation in operations:
        operation.interval = interval
    return Transaction(0, Style.INTERACTIVE, list(operations), commit_interval=None if aborts else interval)


def create_history(
    *transactions: Transaction, x: tuple[int, ...] = (), y: tuple[int, ...] = (), **registers
) -> History:
    """The other parameters are the final state, where it is not the initial one."""
    rows = {X: Value((0, *x)), Y: Value((0, *y)), REGISTER: registers.get("register", INITIAL_ROWS[REGISTER])}
    rows |= {NEW_REGISTER: registers["new_register"]} if "new_register" in registers else {}
    final_read = Operation("scan", Effect.READ, [X, Y, REGISTER, NEW_REGISTER], rows=dict(rows))
    history = History(INITIAL_ROWS, [*transactions, create_transaction(final_read, interval=FINAL)])
    for number, transaction in enumerate(history.transactions):
        transaction.number = number
    return history


def create_writer() -> Transaction:
    return create_transaction(append_to_list(X, 1), append_to_list(Y, 1))


# The anomaly, the weakest level that forbids it, and a history that has it.
CASES = [
    (
        "G0",
        READ_COMMITTED,
        create_history(
            create_transaction(append_to_list(X, 1), append_to_list(Y, 1)),
            create_transaction(append_to_list(X, 2), append_to_list(Y, 2)),
            x=(1, 2),
            y=(2, 1),
        ),
    ),
    (
        "G1a",
        READ_COMMITTED,
        create_history(create_transaction(append_to_list(X, 1), aborts=True), create_transaction(read_list(X, 1))),
    ),
    (
        "G1b",
        READ_COMMITTED,
        create_history(
            create_transaction(append_to_list(X, 1), append_to_list(X, 2)),
            create_transaction(read_list(X, 1)),
            x=(1, 2),
        ),
    ),
    (
        "G1c",
        READ_COMMITTED,
        create_history(
            create_transaction(append_to_list(X, 1), read_list(Y, 2)),
            create_transaction(append_to_list(Y, 2), read_list(X, 1)),
            x=(1,),
            y=(2,),
        ),
    ),
    (
        "OTV",
        READ_COMMITTED,
        create_history(create_writer(), create_transaction(read_list(X, 1), read_list(Y)), x=(1,), y=(1,)),
    ),
    ("lost update", READ_COMMITTED, create_history(create_transaction(append_to_list(X, 1)))),
    (
        "lost update",
        READ_COMMITTED,
        create_history(
            create_transaction(write_register(1)), create_transaction(write_register(2)), register=Value((1,), 0)
        ),
    ),
    (
        "own write",
        READ_COMMITTED,
        create_history(create_transaction(append_to_list(X, 1), read_list(X)), x=(1,)),
    ),
    (
        "incompatible order",
        READ_COMMITTED,
        create_history(
            create_writer(),
            create_transaction(append_to_list(X, 2)),
            create_transaction(read_list(X, 2)),
            x=(1, 2),
            y=(1,),
        ),
    ),
    (
        "real-time order",
        READ_COMMITTED,
        create_history(create_writer(), create_transaction(read_list(X), interval=LATER), x=(1,), y=(1,)),
    ),
    ("missing row", READ_COMMITTED, create_history(create_transaction(find_no_register(0)))),
    # The reader's lock on X did not stop the writer.
    (
        "OTV",
        READ_COMMITTED,
        create_history(
            create_writer(), create_transaction(read_list(X, effect=Effect.LOCK), read_list(Y, 1)), x=(1,), y=(1,)
        ),
    ),
    (
        "lost update",
        REPEATABLE_READ,
        create_history(create_writer(), create_transaction(read_list(X), append_to_list(X, 2)), x=(1, 2), y=(1,)),
    ),
    (
        "G-single",
        REPEATABLE_READ,
        create_history(create_writer(), create_transaction(read_list(X), read_list(Y, 1)), x=(1,), y=(1,)),
    ),
    (
        "G2",
        SERIALIZABLE,
        create_history(
            create_transaction(read_list(X), append_to_list(Y, 1)),
            create_transaction(read_list(Y), append_to_list(X, 2)),
            x=(2,),
            y=(1,),
        ),
    ),
    # Write skew through a predicate.
    (
        "G2",
        SERIALIZABLE,
        create_history(
            create_transaction(find_no_register(1), write_register(1, 1)),
            create_transaction(find_no_register(1), insert_register(2, 1)),
            register=Value((1,), 1),
            new_register=Value((2,), 1),
        ),
    ),
]


@pytest.mark.parametrize(("name", "weakest_level", "history"), CASES, ids=[case[0] for case in CASES])
def test_anomaly_is_reported_where_it_is_forbidden(name: str, weakest_level: Level, history: History) -> None:
    levels = list(Level)
    for level in levels:
        names = {anomaly.name for anomaly in check_history(history, level)}
        assert bool(names) == (levels.index(level) >= levels.index(weakest_level)), (level, names)
        assert level != weakest_level or name in names
