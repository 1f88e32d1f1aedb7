"""Random stacks of groupings, joins, windows and limits, on enough rows for several batches and partitions.

All columns are small integers, so these queries test plans, not expressions. No result depends on the order of peers.
"""

from collections.abc import Callable
from dataclasses import dataclass
from random import Random

SALE_COUNT = 24_000
PRODUCT_COUNT = 12
# Bounds the rows that a join may yield.
MAX_JOIN_ROW_COUNT = 150_000
COLUMN_NAMES = ("a", "b", "c")
# The first script runs before a fold, and the second after it.
REPORT_SETUP = [
    f"""DROP TABLE IF EXISTS sales, products;
        CREATE TABLE products AS SELECT n AS a, n * 5 % {PRODUCT_COUNT} AS b, n % 3 AS c
            FROM generate_series(0, {PRODUCT_COUNT - 1}) AS n;
        CREATE TABLE sales (id int PRIMARY KEY, a int, b int, c int) PARTITION BY HASH (id);
        CREATE TABLE sales_0 PARTITION OF sales FOR VALUES WITH (MODULUS 3, REMAINDER 0);
        CREATE TABLE sales_1 PARTITION OF sales FOR VALUES WITH (MODULUS 3, REMAINDER 1);
        CREATE TABLE sales_2 PARTITION OF sales FOR VALUES WITH (MODULUS 3, REMAINDER 2);
        INSERT INTO sales SELECT n, n * 37 % 101, nullif(n % {PRODUCT_COUNT + 1}, {PRODUCT_COUNT}), n / 600
            FROM generate_series(1, {SALE_COUNT}) AS n""",
    "UPDATE sales SET a = nullif(a, 7), c = c + 1 WHERE id % 50 = 0; ANALYZE sales, products",
]


@dataclass
class Relation:
    """A query with the columns a, b and c."""

    sql: str
    max_row_count: int
    # The columns that have no duplicates, NULL included.
    unique_columns: tuple[str, ...] = ()


def format_select(targets: list[str], source: str, tail: str = "", modifier: str = "") -> str:
    select_list = ", ".join(f"({target})::int AS {name}" for target, name in zip(targets, COLUMN_NAMES, strict=True))
    return f"SELECT {modifier}{select_list} FROM {source} {tail}"


class ReportGenerator:
    def __init__(self, random: Random) -> None:
        self.random = random

    def shuffle_columns(self) -> list[str]:
        return self.random.sample(COLUMN_NAMES, len(COLUMN_NAMES))

    def generate_order(self, columns: list[str]) -> str:
        directions = ["", "", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"]
        return "ORDER BY " + ", ".join(column + self.random.choice(directions) for column in columns)

    def generate_aggregate(self) -> str:
        column = self.random.choice(COLUMN_NAMES)
        calls = ["count(*)", f"sum({column})", f"min({column})", f"max({column})", f"count(DISTINCT {column})"]
        return self.random.choice([*calls, f"percentile_disc(0.5) WITHIN GROUP (ORDER BY {column})"]) + " % 97"

    def add_grouping(self, source: Relation, key_count: int | None = None) -> Relation:
        keys = self.shuffle_columns()[: key_count or self.random.choice([0, 1, 1, 1, 2, 2, 2, 3])]
        targets = [*keys, *(self.generate_aggregate() for _ in COLUMN_NAMES[len(keys) :])]
        tail = f"GROUP BY {', '.join(f's.{key}' for key in keys)}" if keys else ""
        # Each column has fewer than 128 values.
        row_count = min(source.max_row_count, 128 ** len(keys))
        return Relation(format_select(targets, f"({source.sql}) AS s", tail), row_count, ("a",) * (len(keys) == 1))

    def generate_constant(self) -> str:
        return f"coalesce({self.random.choice(COLUMN_NAMES)}, 0) * 0 + 10"

    def generate_shift(self, window: str, function: str = "lag") -> str:
        return f"({function}({self.generate_constant()}, 1, 0) OVER ({window}) IS NULL)::int"

    def generate_window_call(self, window: str) -> str:
        column = self.random.choice(COLUMN_NAMES)
        calls = [
            "count(*) OVER ()",
            f"sum({column}) OVER (PARTITION BY {self.random.choice(COLUMN_NAMES)})",
            f"rank() OVER ({window})",
            f"dense_rank() OVER ({window})",
            f"{self.random.choice(['sum', 'min', 'max', 'count'])}({column}) OVER ({window})",
            # These are constant if the calls with one window see peers in the same order.
            f"100 * avg({self.generate_constant()}) OVER ({window} ROWS 6 PRECEDING)",
            f"row_number() OVER ({window}) - count(*) OVER ({window} ROWS UNBOUNDED PRECEDING)",
            *[self.generate_shift(window)] * 4,
        ]
        return f"abs({self.random.choice(calls)})::bigint % 97"

    def add_windows(self, source: Relation) -> Relation:
        windows = []
        for _ in range(2):
            first, *others = self.shuffle_columns()
            order = self.generate_order(others[: self.random.randint(1, 2)])
            windows.append(self.random.choice(["", f"PARTITION BY {first} "]) + order)
        kept = self.shuffle_columns()[: self.random.randint(1, 2)]
        if source.unique_columns:
            kept[0] = source.unique_columns[0]
        calls = [self.generate_window_call(self.random.choice(windows)) for _ in range(self.random.randint(1, 4))]
        if self.random.random() < 0.3:
            function = self.random.choice(["lag", "lead"])
            calls += [self.generate_shift(window, function) for window in windows * 2]
        targets = [*[*kept, *calls][:2], f"({' + '.join(calls)}) % 97"]
        unique_columns = ("a",) * bool(source.unique_columns)
        return Relation(format_select(targets, f"({source.sql}) AS s"), source.max_row_count, unique_columns)

    def add_limit(self, source: Relation, keys: list[str] | None = None) -> Relation:
        order = self.generate_order(keys or list(source.unique_columns) or self.shuffle_columns())
        count, offset = self.random.choice([1, 3, 5, 5, 8]), self.random.choice([0, 0, 0, 2])
        sql = f"SELECT * FROM ({source.sql}) AS s {order} LIMIT {count} OFFSET {offset}"
        return Relation(sql, min(count, source.max_row_count), source.unique_columns)

    def add_filter(self, source: Relation) -> Relation:
        left, right, _ = self.shuffle_columns()
        conditions = [f"{left} = 3", f"{left} = {right}", f"{left} % 4 = {right}", f"{left} < 9", f"{left} IS NULL"]
        sql = f"SELECT * FROM ({source.sql}) AS s WHERE {self.random.choice(conditions)} OR {right} = -1"
        sql = self.random.choice([sql, sql.rsplit(" OR ", 1)[0]])
        return Relation(sql, source.max_row_count, source.unique_columns)

    def add_union(self, source: Relation) -> Relation:
        other = self.generate_relation(1)
        sql = f"({source.sql}) UNION {self.random.choice(['', 'ALL'])} ({other.sql})"
        return Relation(sql, source.max_row_count + other.max_row_count)

    def add_cohorts(self, source: Relation) -> Relation:
        """Joins `source` with its own groups, and groups the result again."""
        return self.add_grouping(self.add_join(source, self.add_grouping(source, key_count=1)), key_count=2)

    def add_ordered_join(self, source: Relation) -> Relation:
        """Joins two sorted inputs, and keeps the sort key of each."""
        streamed, key, other_key = self.shuffle_columns()
        top = self.add_limit(self.generate_relation(0), [other_key, key, streamed])
        ranked = format_select([streamed, key, f"rank() OVER (ORDER BY {streamed}) % 97"], f"({source.sql}) AS s")
        join = f"({top.sql}) AS o {self.random.choice(['', 'RIGHT'])} JOIN ({ranked}) AS s ON s.b % 2 = o.{key} % 2"
        # The filter keeps the window, and so its order, in a statement that does not select its column.
        join += self.random.choice(["", " WHERE s.c >= 0"])
        return Relation(format_select(["s.a", f"o.{other_key}", "s.c"], join), source.max_row_count * top.max_row_count)

    def add_join(self, source: Relation, other: Relation | None = None) -> Relation:
        other = other or self.generate_relation(self.random.choice([0, 1, 1, 2]))
        while not other.unique_columns and source.max_row_count * other.max_row_count > MAX_JOIN_ROW_COUNT:
            other = self.add_grouping(other) if self.random.random() < 0.5 else self.add_limit(other)
        match_count = 1 if other.unique_columns else other.max_row_count
        other_key = self.random.choice(other.unique_columns or COLUMN_NAMES)
        condition = f"s.{self.random.choice(COLUMN_NAMES)} = o.{other_key}"
        condition += self.random.choice(["", "", "", " AND s.b <= o.c + 5"])
        left, right = self.random.sample([f"({source.sql}) AS s", f"({other.sql}) AS o"], 2)
        join = self.random.choice(["JOIN", "JOIN", "JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"])
        columns = [f"s.{name}" for name in self.shuffle_columns()[:2]]
        columns.append(f"o.{self.random.choice([other_key, *COLUMN_NAMES])}")
        sql = format_select(self.random.sample(columns, 3), f"{left} {join} {right} ON {condition}")
        return Relation(sql, source.max_row_count * match_count + other.max_row_count)

    def generate_relation(self, depth: int) -> Relation:
        if depth == 0:
            if self.random.random() < 0.7:
                return Relation("SELECT a, b, c FROM sales", SALE_COUNT)
            return Relation("SELECT a, b, c FROM products", PRODUCT_COUNT, ("a",))
        steps: list[Callable[[Relation], Relation]] = [self.add_grouping, self.add_join, self.add_windows]
        steps *= 3
        steps += [self.add_limit, self.add_filter, self.add_union, self.add_cohorts, self.add_cohorts]
        source = self.generate_relation(depth - 1)
        if source.max_row_count <= SALE_COUNT:
            steps += [self.add_ordered_join] * 2
        return self.random.choice(steps)(source)

    def generate_statement(self) -> str:
        """Returns a statement whose rows are totally ordered."""
        source = self.generate_relation(self.random.randint(1, 4))
        keys = self.random.choice([self.shuffle_columns(), list(COLUMN_NAMES)])[: self.random.randint(1, 3)]
        key_list, order = ", ".join(keys), self.generate_order(keys)
        if self.random.random() < 0.2:
            # The order that an ordered join seems to have.
            key_list, order = "a, b", "ORDER BY a, b"
        limit = self.random.choice(["LIMIT 3", "LIMIT 50", "LIMIT 2000"])
        statements = [
            f"SELECT {key_list} FROM ({source.sql}) AS s {order} {limit}",
            f"SELECT {key_list}, count(*) FROM ({source.sql}) AS s GROUP BY {key_list} {order} {limit}",
            f"SELECT {key_list}, count(*) OVER () FROM ({source.sql}) AS s GROUP BY {key_list} {order} {limit}",
            f"SELECT sum(a), sum(b), sum(c) FROM ({source.sql}) AS s",
            f"SELECT count(*) FROM (SELECT DISTINCT {key_list} FROM ({source.sql}) AS s) AS s",
        ]
        return self.random.choice(statements)
