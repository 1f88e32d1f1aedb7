"""One request of the load, with its outcome."""

from dataclasses import dataclass

from psycopg import pq

COMMIT_DELAY_SECONDS = 1
ORDER_KINDS = ("order", "interactive", "long_interactive")


UNKNOWN_OUTCOME_PREFIXES = ("connection", "no_reply", "08", "57P01")
DOCUMENTED_ERROR_PREFIXES = (
    "connection",
    "unsent",
    "08",
    "57P01",
    "57P03",
    "57P05",
    "40001",
    "53100",
    "58000",
    "58030",
)


@dataclass(slots=True)
class Operation:
    id: int
    kind: str
    key: int
    arrival_time: float
    end_time: float = 0.0
    error: str | None = None
    message: str = ""
    result: int | None = None
    min_order_count: int = 0
    max_order_count: int = 0

    def record_error(self, result: pq.abc.PGresult) -> None:
        if not self.error:
            self.error = (result.error_field(pq.DiagnosticField.SQLSTATE) or b"connection").decode()
            self.message = (result.error_field(pq.DiagnosticField.MESSAGE_PRIMARY) or b"").decode()

    def get_latency(self) -> float:
        return (
            self.end_time
            - self.arrival_time
            - COMMIT_DELAY_SECONDS * (self.kind == "long_interactive" and not self.error)
        )
