"""The shapes. Each prepares its tables, runs one timed step, and returns an answer that both systems must agree on."""

import re
from abc import ABC, abstractmethod
from dataclasses import dataclass

from bench.shapes.system import System
from bench.shapes.tables import CHILDREN, INDEXED, OWNERS, PLAIN, ROWS_PER_OWNER, UUID_KEYS, WIDE, Table
from harness import workload

CLIENT_COUNT = 16
TIMING_PATTERN = re.compile(r"^Time: ([\d.]+) ms.*\n", re.MULTILINE)


@dataclass(frozen=True)
class Run:
    seconds: float
    answer: str


def time_statement(system: System, statement: str, *untimed_statements: str) -> Run:
    """The session's first statement, which connects it to storage, is not timed."""
    output = system.run_sql("SELECT 1", *untimed_statements, r"\timing on", statement)
    return Run(float(TIMING_PATTERN.findall(output)[0]) / 1000, TIMING_PATTERN.sub("", output))


def add_checksum(run: Run, system: System, table: Table) -> Run:
    return Run(run.seconds, run.answer + system.run_sql(table.format_checksum()))


class Shape(ABC):
    def prepare(self, system: System, row_count: int) -> None:  # noqa: B027
        """Runs once, before the first run."""

    @abstractmethod
    def run(self, system: System, row_count: int, run_index: int) -> Run: ...


@dataclass
class Copy(Shape):
    table: Table

    def run(self, system: System, row_count: int, run_index: int) -> Run:
        self.table.create(system, row_count)
        statement = self.table.format_copy(system, row_count)
        system.finish_background_work()
        return add_checksum(time_statement(system, statement), system, self.table)


@dataclass
class Change(Shape):
    """One statement on a newly loaded table. `check` must give the same rows on both systems afterwards."""

    table: Table
    statement: str
    check: str = "SELECT"

    def run(self, system: System, row_count: int, run_index: int) -> Run:
        self.table.load(system, row_count)
        system.finish_background_work()
        run = time_statement(system, self.statement)
        answer = system.run_sql("SET enable_seqscan = off", self.check)
        return add_checksum(Run(run.seconds, answer), system, self.table)


@dataclass
class Query(Shape):
    """A cold query starts with empty caches in Waterline. PostgreSQL's tables are always in memory."""

    statement: str
    tables: tuple[Table, ...] = ()
    is_cold: bool = False

    def prepare(self, system: System, row_count: int) -> None:
        for table in self.tables:
            table.load(system, row_count)

    def run(self, system: System, row_count: int, run_index: int) -> Run:
        statement = self.statement.replace("{row_count}", str(row_count))
        system.finish_background_work(evict=self.is_cold)
        return time_statement(system, statement, *([] if self.is_cold else [statement]))


@dataclass
class Transactions(Shape):
    """A pgbench script on a loaded table, with the same random numbers on both systems.

    `:n` is a random row's number, and `{values}` is a new row.
    """

    table: Table
    script: str
    protocol: str = "prepared"
    count_per_client: int = 2000

    def prepare(self, system: System, row_count: int) -> None:
        self.table.load(system, row_count)

    def run(self, system: System, row_count: int, run_index: int) -> Run:
        table_row_count = row_count // self.table.rows_divisor
        first_new_number = table_row_count + run_index * CLIENT_COUNT * self.count_per_client
        values = re.sub(r"\bn\b", "(:new_number::bigint)", self.table.format_values(row_count))
        path = system.work_directory / "script.sql"
        path.write_text(
            f"\\set n random(1, {table_row_count} - 100)\n"
            f"\\set step :step + 1\n"
            f"\\set new_number {first_new_number} + (:step - 1) * {CLIENT_COUNT} + :client_id + 1\n"
            f"\\set owner random(1, {row_count // ROWS_PER_OWNER})\n" + self.script.replace("{values}", values)
        )
        system.finish_background_work()
        output = system.run_client(
            "pgbench",
            *("--no-vacuum", f"--protocol={self.protocol}", f"--file={path}", f"--random-seed={run_index + 1}"),
            *(f"--client={CLIENT_COUNT}", "--jobs=4", f"--transactions={self.count_per_client}", "--define=step=0"),
        )
        rate = float(re.findall(r"^tps = ([\d.]+)", output, re.MULTILINE)[0])
        return add_checksum(Run(CLIENT_COUNT * self.count_per_client / rate, ""), system, self.table)


def check_read(query: str, expected: str) -> str:
    """Returns a script that aborts its client unless the column `actual` of `query` is `expected`."""
    return f"{query} \\gset\n\\if :actual != {expected}\nSELECT 'wrong answer'::int;\n\\endif\n"


def insert_rows(table: Table) -> Transactions:
    return Transactions(table, f"INSERT INTO {table.name} VALUES ({{values}});", count_per_client=1000)


POINT_READ = check_read("SELECT quantity AS actual, reference FROM plain WHERE id = :n", ":n % 1000")
OWNER_SUM = "SELECT sum(id * owner_id) FROM plain WHERE owner_id < 500"

SHAPES: dict[str, Shape] = {
    "copy": Copy(PLAIN),
    "copy-uuid-keys": Copy(UUID_KEYS),
    "copy-1kb-rows": Copy(WIDE),
    "copy-6-indexes": Copy(INDEXED),
    "copy-foreign-key": Copy(CHILDREN),
    "create-index": Change(PLAIN, "CREATE INDEX ON plain (amount)", "SELECT sum(id) FROM plain WHERE amount < 5"),
    "create-unique-index": Change(
        PLAIN, "CREATE UNIQUE INDEX ON plain (reference)", "SELECT sum(id) FROM plain WHERE reference < '01'"
    ),
    "update-all": Change(PLAIN, "UPDATE plain SET amount = amount + 1"),
    "update-indexed-column": Change(PLAIN, "UPDATE plain SET owner_id = owner_id + 1 WHERE quantity < 500", OWNER_SUM),
    "update-join": Change(
        CHILDREN, "UPDATE children SET status = o.status FROM owners AS o WHERE o.id = owner_id AND o.quantity < 100"
    ),
    "upsert": Change(
        PLAIN,
        "INSERT INTO plain SELECT 2 * id, owner_id, created_at, quantity, amount, status, reference FROM plain "
        "WHERE quantity < 100 ON CONFLICT (id) DO UPDATE SET amount = excluded.amount",
    ),
    "delete-half": Change(PLAIN, "DELETE FROM plain WHERE quantity < 500", OWNER_SUM),
    "delete-6-indexes": Change(INDEXED, "DELETE FROM indexed WHERE quantity < 100"),
    "delete-cascade": Change(CHILDREN, "DELETE FROM owners WHERE quantity < 50"),
    "lock-tenth": Change(PLAIN, "SELECT FROM plain WHERE quantity < 100 FOR UPDATE"),
    "insert-uuid-keys": insert_rows(UUID_KEYS),
    "insert-1kb-rows": insert_rows(WIDE),
    "insert-6-indexes": insert_rows(INDEXED),
    "insert-foreign-key": insert_rows(CHILDREN),
    "update-by-key": Transactions(PLAIN, "UPDATE plain SET amount = amount + 1 WHERE id = :n;", count_per_client=1000),
    "read-key-simple": Transactions(PLAIN, POINT_READ, "simple"),
    "read-key-extended": Transactions(PLAIN, POINT_READ, "extended"),
    "read-key-prepared": Transactions(PLAIN, POINT_READ),
    "read-1kb-rows": Transactions(
        WIDE, check_read("SELECT quantity AS actual, payload FROM wide WHERE id = :n", ":n % 1000")
    ),
    "read-unique-index": Transactions(
        INDEXED, check_read("SELECT id AS actual, amount FROM indexed WHERE reference = md5(:n::bigint::text)", ":n")
    ),
    "read-100-by-key": Transactions(
        PLAIN,
        check_read(
            "SELECT sum(id) AS actual, sum(amount) FROM plain WHERE id >= :n AND id < :n + 100", "100 * :n + 4950"
        ),
        count_per_client=500,
    ),
    "read-10-by-index": Transactions(
        PLAIN,
        check_read("SELECT count(*) AS actual, sum(amount) FROM plain WHERE owner_id = :owner", str(ROWS_PER_OWNER)),
        count_per_client=1000,
    ),
    "read-20-owners": Transactions(
        PLAIN,
        check_read(
            "SELECT count(*) AS actual, sum(amount) FROM plain WHERE owner_id = ANY ("
            "ARRAY(SELECT generate_series(1 + :owner / 2, 20 + :owner / 2)))",
            str(20 * ROWS_PER_OWNER),
        ),
        count_per_client=100,
    ),
    "read-50-with-join": Transactions(
        CHILDREN,
        check_read(
            "SELECT sum(o.id - owner_id) + count(*) AS actual FROM (SELECT * FROM children WHERE id >= :n ORDER BY id "
            "LIMIT 50) AS page JOIN owners AS o ON o.id = owner_id",
            "50",
        ),
        count_per_client=200,
    ),
    "scan-count": Query("SELECT count(*) FROM plain WHERE quantity < 500", (PLAIN,)),
    "scan-all-columns": Query(PLAIN.format_checksum(), (PLAIN,)),
    "scan-uuid-keys": Query("SELECT status, sum(amount) FROM uuid_keys GROUP BY 1 ORDER BY 1", (UUID_KEYS,)),
    "scan-1%-by-index": Query("SELECT sum(amount) FROM plain WHERE owner_id <= {row_count} / 1000", (PLAIN,)),
    "join-1%-by-key": Query(
        "SELECT sum(o.amount) FROM plain AS p JOIN owners AS o ON o.id = p.owner_id WHERE p.id <= {row_count} / 100",
        (PLAIN, OWNERS),
    ),
    **{f"report-{number}-hot": Query(report) for number, report in enumerate(workload.REPORTS, 1)},
    **{f"report-{number}-cold": Query(report, is_cold=True) for number, report in enumerate(workload.REPORTS, 1)},
}
