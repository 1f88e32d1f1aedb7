"""The grammar of single SQL statements. Every table has the columns (id, link, amount)."""

import random
from collections.abc import Sequence
from dataclasses import dataclass
from typing import TypeVar

Option = TypeVar("Option")

TABLES = ("parents", "children", "entries")
KEYS = (1, 2, 3, 4)
ROW_LOCK_MODES = ("UPDATE", "UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE")
TABLE_LOCK_MODES = (
    *("ACCESS SHARE", "ROW SHARE", "ROW EXCLUSIVE", "SHARE UPDATE EXCLUSIVE", "SHARE", "SHARE ROW EXCLUSIVE"),
    *("EXCLUSIVE", "ACCESS EXCLUSIVE"),
)
# The condition on `id` makes the replay scan an index, because the heap order varies between executions.
ROW_BREAKPOINT = "/*+ AND t.id > 0 AND replay.break_at_row(t::text)*/"
UPSERT_CLAUSE = " ON CONFLICT (id) DO UPDATE SET amount = t.amount + excluded.amount/*+ WHERE replay.break_at_row('')*/"
# Its result shows which commits a snapshot includes.
CHECKSUM_SQL = "SELECT ({})::int AS value".format(
    " + ".join(f"(SELECT coalesce(sum(id + amount), 0) FROM {table})" for table in TABLES)
)
NO_WAIT_PROGRAM_FRACTION = 0.2


class Chooser(random.Random):
    """Draws each choice's weights once, so that one program repeats a few tables, keys and constructs."""

    def __init__(self, seed: str) -> None:
        super().__init__(seed)
        self.weights: dict[str, list[float]] = {}

    def choose_option(self, name: str, options: Sequence[Option]) -> Option:
        if name not in self.weights:
            self.weights[name] = [self.random() ** 4 for _ in options]
        return self.choices(options, self.weights[name])[0]

    def choose_flag(self, name: str, program_fraction: float, probability: float = 0.5) -> bool:
        """Returns true with `probability` in `program_fraction` of the programs, and never in the others."""
        (weight,) = self.weights.setdefault(name, [self.random()])
        return weight < program_fraction and self.random() < probability

    def enable_flags(self, *names: str) -> None:
        self.weights.update({name: [0.0] for name in names})

    def disable_flags(self, *names: str) -> None:
        self.weights.update({name: [1.0] for name in names})


@dataclass(frozen=True)
class Query:
    """A statement with one integer result column. A change returns it only if `returning` is appended."""

    sql: str
    returning: str = ""
    is_single_row: bool = True

    def format_with_result(self) -> str:
        """Sums the results of a change of several rows, because their order is unspecified."""
        if self.returning and not self.is_single_row:
            return f"WITH changed AS ({self.sql}{self.returning}) SELECT sum(value)::int AS value FROM changed"
        return self.sql + self.returning


class StatementGrammar:
    def __init__(self, chooser: Chooser, key_variable: str = "$1", amount_variable: str = "") -> None:
        self.chooser = chooser
        self.key_variable = key_variable
        self.amount_variable = amount_variable
        self.previous_kind = ""

    def choose_table(self, purpose: str) -> str:
        is_separate = self.chooser.choose_flag(f"separate table to {purpose}", 0.4, 0.9)
        return self.chooser.choose_option(f"table to {purpose}" if is_separate else "table", TABLES)

    def choose_key(self) -> int:
        return self.chooser.choose_option("key", KEYS)

    def generate_key(self) -> str:
        return self.key_variable if self.chooser.choose_flag("key variable", 0.7) else str(self.choose_key())

    def generate_amount(self) -> str:
        if self.chooser.choose_flag("amount function", 0.15):
            return "get_increment()"
        constant = str(self.chooser.randrange(1, 100))
        is_variable = self.amount_variable and self.chooser.choose_flag("amount variable", 0.5)
        return f"coalesce({self.amount_variable} % 100, 0) + {constant}" if is_variable else constant

    def generate_column(self) -> str:
        return self.chooser.choose_option("column", ("t.amount", "t.amount", "t.link", "t.id * 1000 + t.amount"))

    def generate_point_predicate(self) -> str:
        has_filter = self.chooser.choose_flag("filter", 0.2)
        condition = self.chooser.choose_option("filter condition", (" AND t.amount % 2 = 0", " AND t.amount >= 10"))
        return f"t.id = {self.generate_key()}" + (condition if has_filter else "")

    def generate_range_predicate(self) -> str:
        key = self.generate_key()
        options = ("true", f"t.link = {key}", f"t.id >= {key}", f"t.id BETWEEN 1 AND {key}", f"t.link <= {key}")
        return self.chooser.choose_option("range", (*options, f"t.id IN ({key}, 2)", f"(t.id = {key} OR t.link = 1)"))

    def generate_where_clause(self) -> tuple[str, bool]:
        """Returns the clause of a statement that locks rows, and whether it matches at most one."""
        is_range = self.chooser.choose_flag("range lock", 0.3)
        predicate = self.generate_range_predicate() if is_range else self.generate_point_predicate()
        return f"WHERE {predicate}{ROW_BREAKPOINT}", not is_range

    def create_change(self, sql: str, is_single_row: bool = True) -> Query:
        return Query(sql, f" RETURNING ({self.generate_column()})::int AS value", is_single_row)

    def generate_point_read(self) -> Query:
        source = f"{self.choose_table('access')} t WHERE {self.generate_point_predicate()}"
        return Query(f"SELECT ({self.generate_column()})::int AS value FROM {source}")

    def generate_aggregate(self) -> Query:
        aggregate = self.chooser.choose_option("aggregate", ("sum(t.amount)", "sum(t.amount)", "count(*)", "max(t.id)"))
        source = f"{self.choose_table('access')} t"
        if self.chooser.choose_flag("join", 0.15):
            source += " JOIN parents p ON p.id = t.link"
        return Query(f"SELECT {aggregate}::int AS value FROM {source} WHERE {self.generate_range_predicate()}")

    def generate_range_read(self) -> Query:
        source = f"{self.choose_table('access')} t WHERE {self.generate_range_predicate()}"
        order = self.chooser.choose_option("order", ("t.id", "t.id DESC", "t.id LIMIT 1", "t.link, t.id"))
        return Query(f"SELECT ({self.generate_column()})::int AS value FROM {source} ORDER BY {order}", "", False)

    def generate_row_lock(self) -> Query:
        where_clause, is_single_row = self.generate_where_clause()
        limit = " LIMIT 1" if self.chooser.choose_flag("lock limit", 0.3) else ""
        mode = self.chooser.choose_option("row lock mode", ROW_LOCK_MODES)
        if self.chooser.choose_flag("no wait", NO_WAIT_PROGRAM_FRACTION):
            mode += self.chooser.choose_option("wait policy", (" NOWAIT", " SKIP LOCKED"))
            where_clause = where_clause.replace("break_at_row(", f"break_at_lock({'SKIP' in mode}, ")
        source = f"{self.choose_table('lock')} t {where_clause}" + ("" if is_single_row else f" ORDER BY t.id{limit}")
        return Query(f"SELECT ({self.generate_column()})::int AS value FROM {source} FOR {mode}", "", is_single_row)

    def generate_insert(self) -> Query:
        table = self.choose_table("access")
        row_count = 2 if self.chooser.choose_flag("several rows", 0.15) else 1
        rows = [f"({self.generate_key()}, {self.generate_key()}, {self.generate_amount()})" for _ in range(row_count)]
        action = self.chooser.choose_option("conflict action", ("", "", "", " ON CONFLICT DO NOTHING", UPSERT_CLAUSE))
        call = f"break_at_insert('{table}', v.id, v.link)"
        source = f"/*+SELECT * FROM (*/VALUES {', '.join(rows)}/*+) v (id, link, amount) WHERE replay.{call}*/"
        return self.create_change(f"INSERT INTO {table} AS t (id, link, amount) {source}{action}", row_count == 1)

    def generate_insert_select(self) -> Query:
        table = self.choose_table("access")
        key = self.chooser.randrange(5, 1000)
        link = self.generate_key()
        source = f"SELECT {key}, {link}, coalesce(value, 0) % 100 FROM ({self.generate_aggregate().sql}) v"
        condition = f"/*+ WHERE replay.break_at_insert('{table}', {key}, {link})*/"
        return self.create_change(f"INSERT INTO {table} AS t (id, link, amount) {source}{condition}")

    def generate_update(self) -> Query:
        table = self.choose_table("access")
        where_clause, is_single_row = self.generate_where_clause()
        amount = self.generate_amount()
        assignment = self.chooser.choose_option(
            "assignment", (f"amount = t.amount + {amount}", f"amount = t.amount - {amount}", f"amount = {amount}")
        )
        # NOWAIT could see the row's lock just before a duplicate key error, where the replay has no breakpoint.
        has_no_wait = self.chooser.choose_flag("no wait", NO_WAIT_PROGRAM_FRACTION, 1)
        # With several rows, the result of a change to a unique column depends on the scan order.
        if is_single_row and not has_no_wait and self.chooser.choose_flag("key update", 0.25):
            column = self.chooser.choose_option("key column", ("id", "link", "link"))
            key = self.generate_key()
            assignment = f"{column} = {key}"
            keys = f"{key}, 0" if column == "id" else f"0, {key}"
            where_clause += f"/*+ AND (t.{column} = {key} OR replay.break_at_insert('{table}', {keys}))*/"
        return self.create_change(f"UPDATE {table} t SET {assignment} {where_clause}", is_single_row)

    def generate_delete(self) -> Query:
        where_clause, is_single_row = self.generate_where_clause()
        return self.create_change(f"DELETE FROM {self.choose_table('lock')} t {where_clause}", is_single_row)

    def generate_merge(self) -> Query:
        action = self.chooser.choose_option("merge action", ("DELETE", "UPDATE SET amount = t.amount + v.amount"))
        source = f"(VALUES ({self.generate_key()}, {self.generate_amount()})) v (id, amount)"
        return self.create_change(
            f"MERGE INTO {self.choose_table('access')} t USING {source} ON t.id = v.id "
            f"WHEN MATCHED{ROW_BREAKPOINT} THEN {action}"
        )

    def generate_advisory_call(self, function: str) -> Query:
        # The sequence's OID separates the keys of programs that run at the same time.
        call = f"{function}('counter'::regclass::oid::bigint * 10 + {self.generate_key()})"
        return Query(f"SELECT length({call}::text) AS value/*+ WHERE replay.break_at_row('')*/")

    def generate_advisory_lock(self) -> Query:
        # A `pg_try_` function would show that a commit releases advisory locks last, but the replay commits atomically.
        functions = ("pg_advisory_xact_lock", "pg_advisory_xact_lock_shared")
        return self.generate_advisory_call(self.chooser.choose_option("advisory function", functions))

    def generate_table_lock(self) -> str:
        mode = self.chooser.choose_option("table lock mode", TABLE_LOCK_MODES)
        return f"LOCK TABLE {self.choose_table('lock')} IN {mode} MODE"

    def generate_state_query(self) -> Query:
        """Reads or changes session state. Sequence values differ between nodes, so only their equality is returned."""
        value = self.chooser.randrange(100)
        groups = (
            (
                f"set_config('program.value', '{value}', {self.chooser.random() < 0.3})::int",
                "nullif(current_setting('program.value', true), '')::int",
            ),
            (
                "sign(set_config('program.last_value', nextval('counter')::text, false)::bigint)::int",
                "(currval('counter')::text = coalesce(current_setting('program.last_value', true), ''))::int",
                "(lastval() = currval('counter'))::int",
            ),
            ("length(current_user)", "length(current_setting('timezone'))"),
        )
        return Query(f"SELECT {self.chooser.choice(self.chooser.choose_option('state', groups))} AS value")

    def generate_read(self) -> Query:
        productions = (self.generate_point_read, self.generate_aggregate, self.generate_range_read)
        return self.chooser.choose_option("read", productions)()

    def generate_change(self) -> Query:
        productions = (
            *(self.generate_insert, self.generate_insert, self.generate_update, self.generate_update),
            *(self.generate_update, self.generate_delete, self.generate_insert_select, self.generate_merge),
        )
        return self.chooser.choose_option("change", productions)()

    def generate_query(self) -> Query:
        if self.chooser.choose_flag("advisory lock", 0.12, 0.3):
            return self.generate_advisory_lock()
        if self.chooser.choose_flag("session state", 0.2, 0.3):
            return self.generate_state_query()
        # Each kind has its own weights after each other kind, so a program repeats a pattern.
        productions = {"lock": self.generate_row_lock, "read": self.generate_read, "change": self.generate_change}
        kinds = [self.previous_kind or "lock", *(kind for kind in [*productions] * 2 if kind != self.previous_kind)]
        self.previous_kind = self.chooser.choose_option(f"kind after {self.previous_kind}", kinds)
        return productions[self.previous_kind]()
