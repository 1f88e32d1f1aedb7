"""Transactions as they were planned and as their clients saw them.

Every write has a unique version number, so a value that is read names its writer. A row of `lists` holds all versions
that were appended to it. A row of `registers` holds the last one, and its writers return the one that they replaced.
`second_lists` names another column of `lists`, so that a row can change while a column that was read does not.
"""

from dataclasses import dataclass, field
from enum import Enum, StrEnum, auto
from typing import NamedTuple

INITIAL_VERSION = 0
GROUP_KEY_COUNT = 8
# The rows of a group from this offset on are absent at first, and their second lists are not used.
FIRST_ABSENT_OFFSET = 6


class Level(StrEnum):
    READ_COMMITTED = "READ COMMITTED"
    REPEATABLE_READ = "REPEATABLE READ"
    SERIALIZABLE = "SERIALIZABLE"


class Effect(Enum):
    READ = auto()
    LOCK = auto()
    INSERT = auto()
    UPDATE = auto()
    DELETE = auto()


class Style(Enum):
    INTERACTIVE = auto()
    FUNCTION = auto()
    STATEMENT = auto()


class Key(NamedTuple):
    table: str
    id: int

    def get_row(self) -> "Key":
        return self._replace(table=self.table.removeprefix("second_"))


class Value(NamedTuple):
    versions: tuple[int, ...]
    # The indexed column that predicates test. It is None in lists.
    category: int | None = None


class Interval(NamedTuple):
    """From before a request was sent until after its reply arrived, in nanoseconds."""

    start: int = 0
    end: int = 0


@dataclass
class Operation:
    statement_name: str
    effect: Effect
    # The keys that the statement can match, ascending. It matches those that have `category`, if that is set.
    keys: list[Key]
    category: int | None = None
    version: int = INITIAL_VERSION
    new_category: int | None = None
    # The operation runs in a savepoint that is rolled back.
    is_undone: bool = False
    # The operation of an interactive transaction is a call of the function.
    is_call: bool = False
    interval: Interval = field(default_factory=Interval)
    # The rows that matched, as they were before any write. None is the value of an absent key, and of any row that an
    # append changed without reading it.
    rows: dict[Key, Value | None] = field(default_factory=dict)

    @property
    def is_write(self) -> bool:
        return self.effect not in (Effect.READ, Effect.LOCK)

    def matches(self, value: Value | None) -> bool:
        return value is not None and self.category in (None, value.category)


@dataclass
class Transaction:
    number: int
    style: Style
    # After the transaction has run, only those whose result the client saw.
    operations: list[Operation]
    ends_with_rollback: bool = False
    has_lock_timeout: bool = False
    level: Level = Level.READ_COMMITTED
    commit_interval: Interval | None = None
    # The SQLSTATE and the message.
    error: tuple[str, str] | None = None


@dataclass
class History:
    initial_rows: dict[Key, Value]
    # The last one begins after all others have ended, and reads every row.
    transactions: list[Transaction]
    # Otherwise the ids are only unique, and the rows are stored under hidden keys.
    has_primary_keys: bool = True
