"""Random queries whose result does not depend on the plan."""

import itertools
from dataclasses import dataclass
from random import Random

from analytics.expressions import EQUATABLE_KINDS, ORDERED_KINDS, Column, ExpressionGenerator, list_table_columns
from analytics.values import COLUMNS, TABLE_NAMES

# Equal values get equal text, since a group may show any one of them.
CANONICAL_FORMS = {
    "numeric": "trim_scale({})",
    "float": "({} + 0)",
    "interval": "justify_interval({})",
    "citext": "lower({}::text)",
    "jsonb": "replace({}::text, '.0', '')",
}
# It has more rows than one batch.
LARGE_RELATION = "(SELECT nullif(n % 7, 5), n / 90, n % 11 / 4.0, md5((n % 50)::text) FROM generate_series(1, 9000) n)"
EXTREME_KINDS = tuple(kind for kind in ORDERED_KINDS if kind not in ("bool", "uuid"))


@dataclass
class Query:
    """Its columns are named c0, c1 and so on."""

    sql: str
    kinds: list[str]


class QueryGenerator:
    def __init__(self, random: Random) -> None:
        self.random = random
        self.aliases = (f"t{number}" for number in itertools.count())
        self.has_large_relation = False
        self.common_tables: dict[str, Query] = {}

    def choose_word(self, *words: str) -> str:
        return self.random.choice(words)

    def generate_value(
        self, columns: list[Column], kinds: tuple[str, ...] = EQUATABLE_KINDS, max_depth: int = 1
    ) -> Column:
        generator = ExpressionGenerator(self.random, columns, is_stable=True)
        kind = generator.choose_kind(kinds)
        return Column(generator.generate_expression(kind, self.random.randint(0, max_depth)), kind)

    def choose_column(self, columns: list[Column], kinds: tuple[str, ...] = ORDERED_KINDS) -> Column:
        """Prefers columns with few distinct values. Every relation has an integer column."""
        candidates = [column for column in columns if column.kind in kinds]
        return self.random.choices(candidates, [12 if column.sql.endswith("bucket") else 1 for column in candidates])[0]

    def generate_link(self, left: list[Column], right: list[Column]) -> str:
        column = self.choose_column(left, tuple(column.kind for column in right if column.kind in ORDERED_KINDS))
        operator = self.choose_word("=", "=", "=", "=", "<", ">=", "<>", "IS NOT DISTINCT FROM")
        link = f"{column.sql} {operator} {self.choose_column(right, (column.kind,)).sql}"
        return link + self.choose_word(
            "", "", f" {self.choose_word('AND', 'AND', 'OR')} {self.generate_condition(left + right, 0)}"
        )

    def generate_condition(self, columns: list[Column], depth: int) -> str:
        if depth <= 0 or self.random.random() < 0.6:
            return ExpressionGenerator(self.random, columns, is_stable=True).generate_expression(
                "bool", self.random.randint(1, 2)
            )
        operands = [self.generate_value(columns, ORDERED_KINDS, 0) for _ in range(self.random.choice([1, 1, 2]))]
        subquery = self.generate_subquery(columns, [operand.kind for operand in operands], depth - 1, is_scalar=False)
        row = f"({', '.join(operand.sql for operand in operands)})"
        test = self.choose_word("EXISTS", "NOT EXISTS", f"{row} IN", f"{row} NOT IN", f"{row} < ANY", f"{row} >= ALL")
        return f"({test} ({subquery}){self.choose_word('', '', f' OR {self.generate_condition(columns, depth - 1)}')})"

    def generate_subquery(self, outer: list[Column], kinds: list[str], depth: int, is_scalar: bool) -> str:
        source, columns = self.generate_source(depth)
        condition = (
            self.generate_link(outer, columns)
            if self.random.random() < 0.7
            else self.generate_condition(columns, depth)
        )
        shape = self.choose_word("aggregate", "limit", *([] if is_scalar else ["plain", "plain", "group"]))
        if shape in ("aggregate", "group"):
            targets = [self.generate_aggregate(columns, kind) for kind in kinds]
            tail = f"GROUP BY {self.choose_column(columns).sql}" if shape == "group" else ""
            tail += self.choose_word("", "", " HAVING count(*) < 3", " HAVING count(*) > 1")
        else:
            targets = [self.generate_value(columns, (kind,)).sql for kind in kinds]
            tail = f"{self.generate_total_order(len(kinds))} LIMIT {1 if is_scalar else 3}" if shape == "limit" else ""
        return f"SELECT {', '.join(targets)} FROM {source} WHERE {condition} {tail}"

    def generate_direction(self) -> str:
        return self.choose_word("", "", " DESC", " NULLS FIRST", " DESC NULLS LAST")

    def generate_total_order(self, column_count: int) -> str:
        positions = self.random.sample(range(1, column_count + 1), column_count)
        return "ORDER BY " + ", ".join(f"{position}{self.generate_direction()}" for position in positions)

    def name_relation(self, sql: str, kinds: list[str]) -> tuple[str, list[Column]]:
        alias = next(self.aliases)
        names = ["bucket", *(f"{alias}_{index}" for index in range(1, len(kinds)))]
        return f"{sql} AS {alias}({', '.join(names)})", [
            Column(f"{alias}.{name}", kind) for name, kind in zip(names, kinds, strict=True)
        ]

    def generate_item(self, depth: int) -> tuple[str, list[Column]]:
        choice = self.random.random()
        if self.common_tables and choice < 0.5:
            name = self.choose_word(*self.common_tables)
            return self.name_relation(name, self.common_tables[name].kinds)
        if depth > 0 and choice < 0.4:
            query = self.generate_query(depth - 1)
            return self.name_relation(f"({query.sql})", query.kinds)
        if choice > 0.95:
            kinds = ["int", self.choose_word("numeric", "text", "timestamp", "float")]
            rows = [f"({', '.join(self.generate_value([], (kind,), 0).sql for kind in kinds)})" for _ in range(3)]
            return self.name_relation(f"(VALUES {', '.join(rows)})", kinds)
        if 0.9 < choice < 0.92 and not self.has_large_relation:
            self.has_large_relation = True
            return self.name_relation(LARGE_RELATION, ["int", "int", "numeric", "text"])
        if choice > 0.92:
            return self.name_relation(self.choose_word("generate_series(0, 4)", "generate_series(5, -1, -2)"), ["int"])
        alias = next(self.aliases)
        return f"{self.choose_word(*TABLE_NAMES)} AS {alias}", list_table_columns(alias)

    def generate_source(self, depth: int) -> tuple[str, list[Column]]:
        sql, columns = self.generate_item(depth)
        for index in range(self.random.choice([0, 0, 0, 1, 1, min(depth, 2)])):
            join = self.choose_word("JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN")
            if self.random.random() < 0.15:
                kinds = ["int", self.choose_word(*EXTREME_KINDS)]
                right_sql, right = self.name_relation(
                    f"({self.generate_subquery(columns, kinds, 0, is_scalar=False)})", kinds
                )
                condition = self.choose_word("true", self.generate_condition(right, 0))
                sql += f" {self.choose_word('JOIN', 'LEFT JOIN')} LATERAL {right_sql} ON {condition}"
            else:
                right_sql, right = self.generate_item(depth - 1)
                if index == 0 and self.random.random() < 0.3:
                    alias = next(self.aliases)
                    sql += f" {join} {right_sql} USING (bucket) AS {alias}"
                    right.append(Column(f"{alias}.bucket", "int"))
                else:
                    sql += f" {join} {right_sql} ON {self.generate_link(columns, right)}"
                    sql += self.choose_word("", "", "", f" AND {self.generate_condition(right, depth)}")
            columns = columns + right
        return sql, columns

    def generate_aggregate(self, columns: list[Column], kind: str, window: str = "") -> str:
        def build_call(name: str, kinds: tuple[str, ...], argument: str = "") -> str:
            distinct = "" if window or argument else self.choose_word("", "", "", "DISTINCT ")
            condition = self.choose_word("", "", f" FILTER (WHERE {self.generate_condition(columns, 0)})")
            return f"{name}({distinct}{argument or self.generate_value(columns, kinds).sql}){condition}{window}"

        dyadic = next((column.sql for column in columns if column.sql.endswith("dyadic")), "0.5::float8")
        text = f"{self.generate_value(columns, ('text',)).sql}::text"
        statistic = self.choose_word("avg", "avg", "stddev", "var_pop", "variance")
        calls = {
            "int": [
                build_call("count", (), "*"),
                build_call("count", EQUATABLE_KINDS),
                build_call("sum", (), f"({self.choose_column(columns, ('int',)).sql} % 1000)::int"),
            ],
            "numeric": [
                build_call("sum", ("numeric",)),
                build_call(statistic, ("int",)),
                build_call(statistic, (), f"round({self.generate_value(columns, ('numeric',)).sql}, 3)"),
            ],
            "float": [build_call(self.choose_word("sum", "avg"), (), dyadic)],
            "interval": [
                build_call("sum", (), f"nullif({self.generate_value(columns, ('interval',)).sql}, 'infinity')")
            ],
            "bool": [build_call(self.choose_word("bool_and", "bool_or"), ("bool",))],
        }.get(kind, [])
        if kind in EXTREME_KINDS:
            calls.append(build_call(self.choose_word("min", "max"), (kind,)))
        if not window:
            order = (
                f"({self.choose_word('0', '0.3', '0.5', '1')}) WITHIN GROUP (ORDER BY {{}}{self.generate_direction()})"
            )
            calls.append("percentile_disc" + order.format(self.generate_value(columns, (kind,)).sql))
            calls += {
                "float": ["percentile_cont" + order.format(dyadic)],
                "text": [build_call("string_agg", (), f"{text}, ',' ORDER BY {text} DESC")],
            }.get(kind, [])
        return self.random.choice(calls)

    def generate_window(self, columns: list[Column], kind: str) -> str:
        """Peers get equal results, unless the row's own values or a key of the table are in the window's order."""
        partition = self.choose_word("", f"PARTITION BY {self.choose_column(columns, EQUATABLE_KINDS).sql} ")
        key = self.choose_column(columns)
        order = f"{partition}ORDER BY {key.sql}{self.generate_direction()}"
        has_key = len(columns) == len(COLUMNS) + 1 and columns[0].sql.endswith(".id") and self.random.random() < 0.6
        units = (
            "ROWS"
            if has_key
            else self.choose_word("GROUPS", "RANGE" if key.kind in ("int", "date", "timestamp") else "GROUPS")
        )
        offset = "interval '400 days'" if units == "RANGE" and key.kind != "int" else self.choose_word("0", "1", "3")
        bounds = [
            "UNBOUNDED PRECEDING",
            *[f"{offset} PRECEDING"] * 2,
            "CURRENT ROW",
            *[f"{offset} FOLLOWING"] * 2,
            "UNBOUNDED FOLLOWING",
        ]
        start, end = (bounds[index] for index in sorted(self.random.sample(range(len(bounds)), 2)))
        order += f", {columns[0].sql}" if has_key else ""
        window = f" OVER ({order}{self.choose_word('', f' {units} BETWEEN {start} AND {end}')})"
        value, default = (self.generate_value(columns, (kind,)).sql for _ in range(2))
        calls = {"int": ["rank()", "dense_rank()"], "float": ["percent_rank()", "cume_dist()"]}.get(kind, [])
        if has_key:
            calls += [
                f"lag({value})",
                f"lead({value}, {self.choose_word('2', '0', '-1')}, {default})",
                f"first_value({value})",
                f"last_value({value})",
                f"nth_value({value}, 2)",
            ]
            calls += ["row_number()", f"ntile({self.random.randint(1, 25)})"] * (2 if kind == "int" else 0)
        if calls and self.random.random() < 0.5:
            return self.random.choice(calls) + window
        return (
            value
            if kind == "uuid"
            else self.generate_aggregate(columns, kind, self.choose_word(window, window, f" OVER ({partition})"))
        )

    def generate_target(self, columns: list[Column], kind: str, depth: int) -> str:
        choice = self.random.random()
        if choice < 0.15:
            return self.generate_window(columns, kind)
        if choice < 0.3 and depth > 0:
            return f"({self.generate_subquery(columns, [kind], depth - 1, is_scalar=True)})"
        return self.generate_condition(columns, depth) if kind == "bool" else self.generate_value(columns, (kind,)).sql

    def generate_select(self, kinds: list[str], depth: int) -> str:
        source, columns = self.generate_source(depth)
        tail = self.choose_word("", f" WHERE {self.generate_condition(columns, depth)}")
        if self.random.random() < 0.6:
            targets = [self.generate_target(columns, kind, depth) for kind in kinds]
        elif self.random.random() < 0.2:
            targets = [self.generate_aggregate(columns, kind) for kind in kinds]
        else:
            keys = [self.choose_column(columns, ("int",)), self.choose_column(columns, EQUATABLE_KINDS)]
            clause = self.choose_word(
                "{0}, {1}",
                "{0}, {1}",
                "{1}, {0}",
                "ROLLUP ({0}, {1})",
                "CUBE ({0}, {1})",
                "GROUPING SETS ({0}, {1}, {0})",
            )
            tail += " GROUP BY " + clause.format(keys[0].sql, keys[1].sql)
            aggregates = [Column(self.generate_aggregate(columns, kind), kind) for kind in kinds]
            grouped = [*keys, *aggregates, Column(f"grouping({keys[1].sql}, {keys[0].sql})", "int")]
            targets = [
                self.generate_target(*self.random.choice([(grouped, kind, 0), (grouped, kind, 0), (keys, kind, depth)]))
                for kind in kinds
            ]
            tail += self.choose_word(
                "",
                "",
                f" HAVING {self.generate_condition(grouped, 0)}",
                f" HAVING {self.generate_condition(keys, depth)}",
            )
        select_list = ", ".join(f"{target} AS c{index}" for index, target in enumerate(targets))
        if self.random.random() < 0.05:
            order = ", ".join(f"c{index}" for index in range(len(kinds)))
            return f"(SELECT DISTINCT ON (1) {select_list} FROM {source}{tail} ORDER BY {order})"
        return f"SELECT {self.choose_word('', '', '', '', 'DISTINCT ')}{select_list} FROM {source}{tail}"

    def generate_query(self, depth: int) -> Query:
        kinds = ["int", *self.random.choices(ORDERED_KINDS, k=self.random.randint(0, 2))]
        sql = self.generate_select(kinds, depth)
        if self.random.random() < 0.15:
            operation = self.choose_word("UNION", "INTERSECT", "EXCEPT") + self.choose_word("", " ALL")
            other = self.choose_word(self.generate_select(kinds, 0), sql.replace("facts", "details"))
            sql = f"SELECT * FROM ({sql}) AS operand {operation} {other}"
        if self.random.random() < 0.25 and not sql.startswith("("):
            limit = self.choose_word("LIMIT 5", "LIMIT 3 OFFSET 2", "OFFSET 4", "FETCH FIRST 2 ROWS WITH TIES", "")
            sql += f" {self.generate_total_order(len(kinds))} {limit}"
        return Query(sql, kinds)

    def generate_recursive_query(self, name: str) -> Query:
        table = self.choose_word("few", "details")
        step = f"""SELECT next.id, previous.c1 + 1 FROM {name} AS previous
                   JOIN {table} AS next ON next.bucket = previous.c0 % 4 WHERE previous.c1 < 2"""
        condition = self.generate_condition(list_table_columns("next"), 0)
        return Query(
            f"SELECT id AS c0, 0 AS c1 FROM few UNION {self.choose_word('', 'ALL')} {step} AND {condition}",
            ["int", "int"],
        )

    def generate_statement(self) -> tuple[str, bool]:
        """Returns a statement whose columns are text, and whether its rows are totally ordered."""
        for _ in range(self.random.choice([0, 0, 0, 0, 1, 2])):
            name = next(self.aliases)
            self.common_tables[name] = (
                self.generate_recursive_query(name) if self.random.random() < 0.15 else self.generate_query(0)
            )
        definitions = ", ".join(f"{name} AS ({query.sql})" for name, query in self.common_tables.items())
        prefix = definitions and f"WITH RECURSIVE {definitions} "
        query = self.generate_query(self.random.choice([0, 1, 1, 2]))
        order = self.choose_word("", self.generate_total_order(len(query.kinds)))
        targets = ", ".join(
            CANONICAL_FORMS.get(kind, "{}").format(f"c{index}") + "::text" for index, kind in enumerate(query.kinds)
        )
        return (
            f"{prefix}SELECT {targets} FROM (SELECT * FROM ({query.sql}) {order})",
            bool(order),
        )
