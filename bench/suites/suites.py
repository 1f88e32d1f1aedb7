"""Each suite loads its tables, runs a stock load generator, and checks the tables afterwards."""

import re
from abc import ABC, abstractmethod
from dataclasses import dataclass
from pathlib import Path

from bench.shapes.system import System
from harness import CommandError
from harness.cluster import run_process

SUITE_DIRECTORY = Path(__file__).parent
CLIENTS_PER_THREAD = 32
ACCOUNTS_PER_BRANCH = 100_000


@dataclass(frozen=True)
class Run:
    transaction_count: int
    rate: float


@dataclass
class Suite(ABC):
    client_count: int

    @abstractmethod
    def load_tables(self, system: System) -> None: ...

    @abstractmethod
    def run_load(self, system: System, seconds: int) -> Run: ...

    @abstractmethod
    def build_checks(self, transaction_count: int) -> dict[str, int]:
        """Returns queries with their expected results after `transaction_count` transactions."""

    def run_pgbench(self, system: System, seconds: int, *arguments: str) -> Run:
        threads = f"--jobs={min(8, -(-self.client_count // CLIENTS_PER_THREAD))}"
        options = "--no-vacuum", "--random-seed=rand", f"--client={self.client_count}", threads, f"--time={seconds}"
        output = system.run_client("pgbench", *options, *arguments)
        return Run(
            int(re.findall(r"actually processed: (\d+)", output)[0]), float(re.findall(r"tps = (\S+)", output)[0])
        )


class Tpcb(Suite):
    BRANCH_COUNT = 32

    def load_tables(self, system: System) -> None:
        system.run_client("pgbench", "--initialize", "--quiet", f"--scale={self.BRANCH_COUNT}")

    def run_load(self, system: System, seconds: int) -> Run:
        return self.run_pgbench(system, seconds, "--protocol=prepared", "--builtin=tpcb-like")

    def build_checks(self, transaction_count: int) -> dict[str, int]:
        return {"SELECT count(*) FROM pgbench_history": transaction_count} | {
            f"SELECT sum({table[0]}balance) - (SELECT sum(delta) FROM pgbench_history) FROM pgbench_{table}": 0
            for table in ("accounts", "tellers", "branches")
        }


class Tpcc(Suite):
    WAREHOUSE_COUNT = 8
    DIRECTORY = SUITE_DIRECTORY / "tpcc"

    def load_tables(self, system: System) -> None:
        files = (f"--file={self.DIRECTORY / name}" for name in ("schema.sql", "functions.sql"))
        system.run_client("psql", "-Xq", "-vON_ERROR_STOP=1", f"-vwarehouse_count={self.WAREHOUSE_COUNT}", *files)

    def run_load(self, system: System, seconds: int) -> Run:
        warehouses = f"--define=warehouse_count={self.WAREHOUSE_COUNT}"
        return self.run_pgbench(system, seconds, "--protocol=prepared", warehouses, f"--file={self.DIRECTORY}/mix.sql")

    def build_checks(self, transaction_count: int) -> dict[str, int]:
        return dict.fromkeys((self.DIRECTORY / "conditions.sql").read_text().split(";")[:-1], 0)


class ReadKey(Suite):
    BRANCH_COUNT = 1

    def load_tables(self, system: System) -> None:
        system.run_client("pgbench", "--initialize", "--quiet", f"--scale={self.BRANCH_COUNT}")

    def run_load(self, system: System, seconds: int) -> Run:
        accounts = f"--define=account_count={self.BRANCH_COUNT * ACCOUNTS_PER_BRANCH}"
        return self.run_pgbench(
            system, seconds, "--protocol=prepared", accounts, f"--file={SUITE_DIRECTORY}/read_key.sql"
        )

    def build_checks(self, transaction_count: int) -> dict[str, int]:
        return {}


@dataclass
class ReadScript(Suite):
    """Runs one script of `reads/`, which checks its own answers."""

    script_name: str
    DIRECTORY = SUITE_DIRECTORY / "reads"

    def load_tables(self, system: System) -> None:
        system.run_client("psql", "-Xq", "-vON_ERROR_STOP=1", f"--file={self.DIRECTORY}/schema.sql")

    def run_load(self, system: System, seconds: int) -> Run:
        script = f"--file={self.DIRECTORY}/{self.script_name}.sql"
        return self.run_pgbench(system, seconds, "--protocol=prepared", script)

    def build_checks(self, transaction_count: int) -> dict[str, int]:
        return {}


class Checkout(Suite):
    def load_tables(self, system: System) -> None:
        system.run_client("psql", "-Xq", "-vON_ERROR_STOP=1", f"--file={SUITE_DIRECTORY}/checkout_schema.sql")

    def run_load(self, system: System, seconds: int) -> Run:
        return self.run_pgbench(system, seconds, "--protocol=simple", f"--file={SUITE_DIRECTORY}/checkout.sql")

    def build_checks(self, transaction_count: int) -> dict[str, int]:
        queries = (
            "SELECT count(*) FROM shop_order WHERE status = 'paid'",
            "SELECT count(*) FROM shop_item",
            "SELECT sum(order_count) FROM shop_customer",
            "SELECT sum(1000000 - stock) FROM shop_product",
        )
        return dict.fromkeys(queries, transaction_count)


class Sysbench(Suite):
    TABLE_COUNT = 4
    ROWS_PER_TABLE = 100_000

    def run_sysbench(self, system: System, *arguments: str) -> str:
        names = {"PGHOST": "host", "PGPORT": "port", "PGUSER": "user", "PGPASSWORD": "password", "PGDATABASE": "db"}
        connection = (f"--pgsql-{names[name]}={value}" for name, value in system.endpoint.items() if name in names)
        tables = f"--tables={self.TABLE_COUNT}", f"--table-size={self.ROWS_PER_TABLE}", "--rand-type=uniform"
        try:
            return run_process("sysbench", "oltp_read_write", "--db-driver=pgsql", *connection, *tables, *arguments)
        except FileNotFoundError:
            raise CommandError("this suite needs the program sysbench, with its PostgreSQL driver") from None

    def load_tables(self, system: System) -> None:
        self.run_sysbench(system, "prepare")
        system.run_sql("ANALYZE")

    def run_load(self, system: System, seconds: int) -> Run:
        output = self.run_sysbench(system, f"--threads={self.client_count}", f"--time={seconds}", "run")
        [(count, rate)] = re.findall(r"transactions: +(\d+) +\((\S+) per sec", output)
        return Run(int(count), float(rate))

    def build_checks(self, transaction_count: int) -> dict[str, int]:
        return {f"SELECT count(*) FROM sbtest{index + 1}": self.ROWS_PER_TABLE for index in range(self.TABLE_COUNT)}


SUITES: dict[str, Suite] = {
    "tpcb": Tpcb(64),
    "tpcc": Tpcc(64),
    "sysbench": Sysbench(64),
    "checkout": Checkout(128),
    "read-key": ReadKey(256),
    **{f"read-{name}": ReadScript(256, name) for name in ("index", "unique", "join", "range")},
}
