"""The tables of the shapes. Every value is a function of the row number `n`, so a client can check what it reads."""

from dataclasses import dataclass
from pathlib import Path

from bench.shapes.system import System

ROWS_PER_OWNER = 10
SCATTERING_FACTOR = 7919


@dataclass(frozen=True)
class Table:
    name: str
    # Each column's definition, and its value in SQL. `{owner_count}` stands for a tenth of the row count.
    columns: dict[str, str]
    indexes: tuple[str, ...] = ()
    parents: tuple["Table", ...] = ()
    rows_divisor: int = 1

    def format_values(self, row_count: int) -> str:
        return ", ".join(self.columns.values()).format(owner_count=row_count // ROWS_PER_OWNER)

    def create(self, system: System, row_count: int) -> None:
        """Replaces the table with an empty one, and its parents with full ones."""
        system.run_sql("SET client_min_messages = warning", f"DROP TABLE IF EXISTS {self.name} CASCADE")
        for parent in self.parents:
            parent.load(system, row_count)
        system.run_sql(f"CREATE TABLE {self.name} ({', '.join(self.columns)})", *self.indexes)

    def get_input_file(self, system: System, row_count: int) -> Path:
        path = system.work_directory / f"{self.name}-{row_count}.tsv"
        if not path.exists():
            rows = f"generate_series(1, {row_count // self.rows_divisor}::bigint) AS n"
            system.run_sql(rf"\copy (SELECT {self.format_values(row_count)} FROM {rows}) TO '{path}'")
        return path

    def format_copy(self, system: System, row_count: int) -> str:
        return rf"\copy {self.name} FROM '{self.get_input_file(system, row_count)}'"

    def load(self, system: System, row_count: int) -> None:
        self.create(system, row_count)
        system.run_sql(self.format_copy(system, row_count), f"VACUUM ANALYZE {self.name}")

    def format_checksum(self) -> str:
        return f"SELECT count(*), sum(hash_record_extended({self.name}, 0)) FROM {self.name}"


OWNER = f"1 + n * {SCATTERING_FACTOR} % {{owner_count}}"
COMMON_COLUMNS = {
    "created_at timestamptz NOT NULL": "timestamptz '2025-01-01' + n * interval '1.000123 seconds'",
    "quantity int NOT NULL": "n % 1000",
    "amount numeric(12,2) NOT NULL": "n * 37 % 100000 / 100.0",
    "status text NOT NULL": "(ARRAY['paid', 'shipped', 'delivered'])[1 + n % 3]",
    "reference text NOT NULL": "md5(n::text)",
}
KEY = {"id bigint PRIMARY KEY": "n"}

PLAIN = Table(
    "plain", KEY | {"owner_id bigint NOT NULL": OWNER} | COMMON_COLUMNS, ("CREATE INDEX ON plain (owner_id)",)
)
UUID_KEYS = Table("uuid_keys", {"id uuid PRIMARY KEY": "md5(n::text)::uuid"} | COMMON_COLUMNS)
WIDE = Table(
    "wide",
    KEY
    | COMMON_COLUMNS
    | {"payload text NOT NULL": " || ".join(f"encode(sha512(int8send(n * 11 + {i})), 'base64')" for i in range(11))},
    rows_divisor=4,
)
INDEXED = Table(
    "indexed",
    KEY
    | {"owner_id bigint NOT NULL": OWNER, "email text NOT NULL UNIQUE": "'user' || n || '@example.com'"}
    | COMMON_COLUMNS,
    (
        "CREATE UNIQUE INDEX ON indexed (reference)",
        "CREATE INDEX ON indexed (owner_id)",
        "CREATE INDEX ON indexed (created_at)",
        "CREATE INDEX ON indexed (status, amount)",
    ),
)
OWNERS = Table("owners", KEY | COMMON_COLUMNS, rows_divisor=ROWS_PER_OWNER)
CHILDREN = Table(
    "children",
    KEY | {"owner_id bigint NOT NULL REFERENCES owners ON DELETE CASCADE": OWNER} | COMMON_COLUMNS,
    ("CREATE INDEX ON children (owner_id)",),
    parents=(OWNERS,),
)
