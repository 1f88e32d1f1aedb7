"""Random schemas, DML and DDL give the same outcomes as on heap tables, with folds and evictions in between."""

import random
from dataclasses import dataclass

import pytest
from psycopg.pq import TransactionStatus

from harness.cluster import Cluster
from harness.oracle import Oracle

# Each type has values that are equal but differ in form, or that lie at the edges of its key encoding.
VALUES_BY_TYPE = {
    "smallint": "-32768|-1|0|1|255|256|32767",
    "int": "-2147483648|-256|-1|0|1|2|3|4|5|65536",
    "bigint": "-9223372036854775808|-1|0|1|4294967296|9223372036854775807",
    "numeric": "-Infinity|-1e20|-1.5|-1.50|-1|0|0.00|0.0001|1|1.0|1.0001|10000|Infinity|NaN",
    "numeric(10,3)": "-1.5|0|0.001|1|9999999.999|NaN",
    "float8": "-Infinity|-1|-0|0|5e-324|1.5|Infinity|NaN",
    "real": "-1.5|-0|0|1.1|NaN",
    "bool": "true|false",
    "text": "|a|a |ab|B|b|é|\x01|a\x01|\U0001f600",
    'text COLLATE "en-x-icu"': "|a|A|ab|B|b|é|z",
    "char(3)": "|a|a |a\x01|ab|b",
    "bytea": r"\x|\x00|\x0000|\x01|\x0100|\xff|\xff00",
    "date": "-infinity|1969-12-31|2000-01-01|2024-02-29|infinity",
    "timestamptz": "-infinity|1969-12-31 23:00+00|2024-01-01 00:00+00|2024-01-01 01:00+01|infinity",
    "time": "00:00|12:00:00.5|24:00",
    "timetz": "12:00+00|13:00+01|11:00+00|00:00-12",
    "interval": "-infinity|-1 day|0|24 hours|1 day|30 days|1 mon|1 year|infinity",
    "uuid": "|".join(f"{number:032x}" for number in [0, 1, 256, 2**128 - 1]),
    "inet": "10.0.0.0/8|10.0.0.1/8|10.0.0.0/16|9.255.0.0/16|10.0.0.1|0.0.0.0/0|::1",
    "varbit": "|0|00|1|10|100000000",
    "int[]": "{}|{1}|{1,2}|{1,NULL}|{NULL}|{{1},{2}}|[0:0]={1}|{-1}",
    "jsonb": 'null|1|1.0|[1]|"a"|{"a":1,"b":[]}|{"b":[],"a":1.00}|[[]]|[]|{}',
    "numrange": "empty|(,)|(,1)|(,1]|[1,2)|[1.0,2)|(1,2)|[1,)",
    "mood": "sad|fine|happy",
    "pair": "(,)|(a,)|(,1)|(a,1)|(a,1.0)|(b,0)",
}
OPERATORS = ["=", "=", "<", "<=", ">", ">="]


@dataclass
class Column:
    name: str
    type_name: str


class Generator:
    """Every statement's outcome is independent of the order in which rows are scanned."""

    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.column_count = 0
        self.columns = [self.generate_column() for _ in range(4)]

    def generate_column(self) -> Column:
        self.column_count += 1
        return Column(f"column_{self.column_count}", self.random.choice(list(VALUES_BY_TYPE)))

    def generate_value(self, column: Column, null_probability: float = 0.1) -> str:
        if self.random.random() < null_probability:
            return f"NULL::{column.type_name}"
        return f"'{self.random.choice(VALUES_BY_TYPE[column.type_name].split('|'))}'::{column.type_name}"

    def choose_columns(self) -> list[Column]:
        return self.random.sample(self.columns, self.random.randint(1, 3))

    def generate_order(self, columns: list[Column]) -> str:
        return ", ".join(
            column.name + self.random.choice(["", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"])
            for column in columns
        )

    def generate_condition(self, column: Column) -> str:
        other = self.random.choice(self.columns)
        operator = self.random.choice(OPERATORS)
        value = self.generate_value(column, 0.02)
        return self.random.choice(
            [f"{column.name} {operator} {value}"] * 4
            + [
                f"{column.name} IN ({', '.join(self.generate_value(column) for _ in range(3))})",
                f"{column.name} IS {self.random.choice(['', 'NOT'])} NULL",
                f"({column.name}, {other.name}) {operator} ({value}, {self.generate_value(other)})",
            ]
        )

    def generate_filter(self) -> str:
        return " AND ".join(self.generate_condition(self.random.choice(self.columns)) for _ in self.choose_columns())

    def generate_table(self) -> str:
        definitions = [f"{column.name} {column.type_name}" for column in self.columns]
        if self.random.random() < 0.8:
            definitions.append(f"PRIMARY KEY ({', '.join(column.name for column in self.columns[:3])})")
        return f"CREATE TABLE subject ({', '.join(definitions)})"

    def generate_index(self) -> str:
        is_unique = self.random.random() < 0.2
        columns = self.random.sample(self.columns, 3) if is_unique else self.choose_columns()
        predicate = (
            f"WHERE {self.generate_condition(self.random.choice(self.columns))}" if self.random.random() < 0.2 else ""
        )
        return f"CREATE {'UNIQUE' if is_unique else ''} INDEX ON subject ({self.generate_order(columns)}) {predicate}"

    def generate_insert(self) -> str:
        rows = (", ".join(self.generate_value(column, 0.03) for column in self.columns) for _ in self.choose_columns())
        names = ", ".join(column.name for column in self.columns)
        conflict_clause = self.random.choice(["", "ON CONFLICT DO NOTHING"])
        return f"INSERT INTO subject ({names}) VALUES ({'), ('.join(rows)}) {conflict_clause} RETURNING *"

    def generate_update(self) -> str:
        column = self.random.choice(self.columns)
        assignment = f"{column.name} = {self.generate_value(column, 0)}"
        return f"UPDATE subject SET {assignment} WHERE {self.generate_filter()} RETURNING *"

    def generate_delete(self) -> str:
        return f"DELETE FROM subject WHERE {self.generate_filter()} AND {self.generate_filter()} RETURNING *"

    def generate_select(self) -> str:
        columns = self.choose_columns()
        names = ", ".join(column.name for column in columns)
        where_clause = f"WHERE {self.generate_filter()}" if self.random.random() < 0.9 else ""
        if self.random.random() < 0.5:
            return f"SELECT {names} FROM subject {where_clause}"
        return f"SELECT {names}, rank() OVER (ORDER BY {self.generate_order(columns)}) FROM subject {where_clause}"

    def generate_schema_change(self) -> str:
        if self.random.random() < 0.7:
            return self.generate_index()
        if len(self.columns) > 4:
            return f"ALTER TABLE subject DROP {self.columns.pop(self.random.randrange(len(self.columns))).name}"
        column = self.generate_column()
        self.columns.append(column)
        return f"ALTER TABLE subject ADD {column.name} {column.type_name} DEFAULT ({self.generate_value(column)})"

    def generate_statement(self, status: TransactionStatus) -> str:
        if status == TransactionStatus.INERROR:
            return self.random.choice(["ROLLBACK TO point", "ROLLBACK TO point", "ROLLBACK"])
        draw = self.random.random()
        if status == TransactionStatus.IDLE and draw < 0.05:
            return self.generate_schema_change()
        if status == TransactionStatus.IDLE and draw < 0.15:
            return f"BEGIN ISOLATION LEVEL {self.random.choice(['READ COMMITTED', 'REPEATABLE READ', 'SERIALIZABLE'])}"
        if status == TransactionStatus.INTRANS and draw < 0.2:
            return self.random.choice(
                ["SAVEPOINT point", "SAVEPOINT point", "ROLLBACK TO point", "RELEASE point", "COMMIT"]
            )
        generators = [self.generate_insert, self.generate_update, self.generate_delete, self.generate_select]
        return self.random.choices(generators, weights=[5, 2, 1, 6])[0]()


def run_random_statements(cluster: Cluster, seed: int, statement_count: int) -> None:
    generator = Generator(seed)
    with Oracle.connect(cluster) as oracle:
        history = [
            "CREATE TYPE mood AS ENUM ('sad', 'fine', 'happy')",
            "CREATE TYPE pair AS (label text, amount numeric)",
            generator.generate_table(),
        ]
        history += [generator.generate_index(), generator.generate_index()]
        for statement in history:
            actual, expected = oracle.run_on_both(statement)
            assert actual == expected, statement
        if seed % 4:
            oracle.stored.execute("SET enable_seqscan = off; SET enable_sort = off")
        for number in range(1, statement_count + 1):
            history.append(generator.generate_statement(oracle.heap.info.transaction_status))
            actual, expected = oracle.run_on_both(history[-1])
            schema = "\n".join(statement for statement in history if statement.startswith(("CREATE", "ALTER")))
            assert (actual.sqlstate, actual.status, actual.rows) == (
                expected.sqlstate,
                expected.status,
                expected.rows,
            ), f"statement {number}: {history[-1]}\n{actual.message} / {expected.message}\n{schema}"
            if number % 150 == 0:
                # An eviction makes an open SERIALIZABLE transaction fail with 40001, as documented.
                begin = next((statement for statement in reversed(history) if statement.startswith("BEGIN")), "")
                is_open = oracle.heap.info.transaction_status != TransactionStatus.IDLE
                cluster.tier(evict=generator.random.random() < 0.5 and not (is_open and "SERIALIZABLE" in begin))
        oracle.run_on_both("COMMIT")
        oracle.check_on_other_nodes("SELECT * FROM subject")


@pytest.mark.parametrize("first_seed", range(4))
def test_random_statements_match_heap(shared_cluster: Cluster, is_full_size: bool, first_seed: int) -> None:
    for seed in range(first_seed, 200 if is_full_size else 12, 4):
        print(f"seed {seed}")
        run_random_statements(shared_cluster, seed, statement_count=400)
