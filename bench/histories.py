"""What a benchmark may ask of a history, and how it checks it, depending on whether it was loaded or is computed."""

import itertools
import random
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

from bench.computed.checks import QUARTER_FRACTIONS, RANGE_ORDER_COUNT, StateChecker, restrict_statement
from bench.computed.generator import Parameters, open_generator
from bench.computed.ledger import check_ledger
from bench.computed.setup import read_parameters
from harness import Cluster, Engine, workload
from harness.workload import INVARIANTS, REPORTS, ClientLog

# Up to this size, a scan of all rows takes seconds.
MAX_SMALL_ORDER_COUNT = 20_000_000
REPORT_NUMBERS = range(1, len(REPORTS) + 1)


@dataclass
class History:
    """The history of workload/load.sql."""

    cluster: Cluster
    client_logs: list[ClientLog] = field(default_factory=list, kw_only=True)

    def count_rows(self) -> dict[str, int]:
        return workload.count_rows(self.cluster)

    def list_analyst_engines(self) -> Sequence[Engine]:
        return ("duckdb", "query-server")

    def iter_analyst_statements(self) -> Iterator[tuple[str, bool]]:
        """Yields statements without end, each with whether it is an invariant."""
        for report, invariant in zip(itertools.cycle(REPORTS), itertools.cycle(INVARIANTS)):
            yield from ((report, False), (invariant, True))

    def check_final_state(self) -> None:
        workload.check_final_state(self.cluster)


@dataclass
class ComputedHistory(History):
    parameters: Parameters
    # The reports that run on all orders of a large history. Each takes core-hours.
    whole_report_numbers: Sequence[int] = ()

    def is_small(self) -> bool:
        return self.parameters.order_count <= MAX_SMALL_ORDER_COUNT

    def count_rows(self) -> dict[str, int]:
        """Counts only the new rows."""
        queries = {
            table: f"SELECT count(*) FROM {table} WHERE {column} > {self.parameters.order_count}"
            for table, column in (("orders", "order_id"), ("refunds", "refund_id"))
        }
        return {table: self.cluster.query(query, "query-server")[0][0] for table, query in queries.items()}

    def list_analyst_engines(self) -> Sequence[Engine]:
        """DuckDB reads all delete files of a table for any query, and a large aged history has a billion deletes."""
        return ("query-server",) if self.parameters.is_aged and not self.is_small() else ("duckdb", "query-server")

    def iter_analyst_statements(self) -> Iterator[tuple[str, bool]]:
        if self.is_small():
            yield from super().iter_analyst_statements()
        order_count = self.parameters.order_count
        for number in itertools.cycle(self.whole_report_numbers):
            yield REPORTS[number - 1], False
        order_invariants = [text for text in INVARIANTS if "customers" not in text and "products" not in text]
        for report, invariant in zip(itertools.cycle(REPORTS), itertools.cycle(order_invariants)):
            first_id = int(random.uniform(*QUARTER_FRACTIONS) * order_count)
            # Fewer than 1 in 30 orders have an early refund.
            old_ids, new_ids = range(first_id, first_id + RANGE_ORDER_COUNT), range(order_count + 1, 2**62)
            yield restrict_statement(report, old_ids, order_count // 30, order_count), False
            yield restrict_statement(invariant, new_ids, 0, order_count), True

    def check_final_state(self) -> None:
        self.cluster.tier()
        engines = self.list_analyst_engines()
        with open_generator(self.parameters) as generator:
            checker = StateChecker(self.cluster, self.parameters, generator)
            print(f"Against the generator of the computed history: {checker.check_rows()}.", flush=True)
            if self.client_logs:
                print(f"{check_ledger(generator, self.client_logs):,} transactions did what their clients asked.")
            checker.check_ranged_reports(engines)
            numbers = REPORT_NUMBERS if self.is_small() else self.whole_report_numbers
            if numbers:
                checker.check_whole_reports(engines if self.is_small() else ("query-server",), numbers)
        if self.is_small():
            workload.check_invariants(self.cluster, "duckdb")
        scope = "two ranges of orders" + (f", and reports {list(numbers)} on all orders" if numbers else "")
        print(f"The reports of {' and '.join(engines)} are exact on {scope}.", flush=True)


def open_history(cluster: Cluster, whole_report_numbers: Sequence[int] = ()) -> History:
    parameters = read_parameters(cluster)
    return ComputedHistory(cluster, parameters, whole_report_numbers) if parameters else History(cluster)
