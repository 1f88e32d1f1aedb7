"""Programs, and the histories that their executions leave."""

import math
import re
from dataclasses import dataclass, field
from enum import Enum, auto

# SQL in /*+ ... */ exists only in the replay on stock PostgreSQL, where it adds breakpoints.
REPLAY_COMMENT = re.compile(r"/\*\+(.*?)\*/", re.DOTALL)


def render_sql(sql: str, is_replay: bool) -> str:
    return REPLAY_COMMENT.sub(r"\1" if is_replay else "", sql)


@dataclass(frozen=True)
class Statement:
    """One SQL statement. An empty `sql` executes the existing `statement_name`, or else continues `portal_name`."""

    sql: str
    # The value of $1.
    argument: int = 0
    statement_name: str = ""
    portal_name: str = ""
    row_limit: int = 0
    # False if a query after this statement would change the request's behaviour, as it does after CALL or BEGIN.
    allows_breakpoint: bool = True
    # True if later requests can depend on when this statement ran: it opens a snapshot or changes the catalog.
    is_time_dependent: bool = False


@dataclass(frozen=True)
class Request:
    """The messages up to one Query or Sync."""

    statements: tuple[Statement, ...]
    is_extended: bool = False
    is_parse_only: bool = False


@dataclass(frozen=True)
class Step:
    """Sends `requests` in one write once the session is idle. The next step starts at the reply or the timeout."""

    session_index: int
    requests: tuple[Request, ...]
    timeout_seconds: float
    # Inside a transaction block, a Flush then stands for the Sync of a request that succeeds.
    prefers_flush: bool = False


@dataclass(frozen=True)
class Fault:
    # "restart" or "pause" of a node, or "evict" or "stall" of all page servers.
    action: str
    node_name: str = ""
    # How long a program waits for its replies before the fault ends.
    timeout_seconds: float = 0

    def is_node_fault(self) -> bool:
        return bool(self.node_name)


class Barrier(Enum):
    """A step at which all programs of a round wait for each other, and then for the round's fault."""

    START_FAULT = auto()
    END_FAULT = auto()


@dataclass(frozen=True)
class Session:
    node_index: int
    # Runs after connecting, outside the history.
    setup: tuple[Request, ...] = ()
    # Whether the setup reads every row into the node's row cache.
    warms_cache: bool = False


@dataclass(frozen=True)
class Program:
    # CREATE FUNCTION and CREATE PROCEDURE statements.
    routines: tuple[str, ...]
    initial_rows_sql: str
    sessions: tuple[Session, ...]
    steps: tuple[Step | Barrier, ...]
    has_ddl: bool = False


@dataclass
class Operation:
    """A request that was sent. A lost connection ends with requests that have no reply, the last one empty."""

    request: Request
    start_time: float
    end_time: float = math.inf
    reply: list[str] | None = None
    error_text: str = ""


@dataclass
class ConnectionHistory:
    session: Session
    operations: list[Operation] = field(default_factory=list)


@dataclass
class History:
    connections: list[ConnectionHistory]
    # Concurrent DDL and node faults can fail a transaction with 40001.
    allows_serialization_failure: bool = False
    # A node fault can take a transaction's locks before its client gets the error.
    allows_lock_loss: bool = False
