"""Random values, conditions and sort orders over a list of columns."""

import random
from dataclasses import dataclass

from differential.values import VALUES_BY_TYPE

OPERATORS = ["=", "=", "<", "<=", ">", ">="]


@dataclass(frozen=True)
class Column:
    name: str
    type_name: str


def join_names(columns: list[Column], qualifier: str = "") -> str:
    return ", ".join(qualifier + column.name for column in columns)


class ExpressionGenerator(random.Random):
    def draw_boolean(self, probability: float) -> bool:
        return self.random() < probability

    def choose_option(self, *options: str) -> str:
        return self.choice(options)

    def choose_columns(self, columns: list[Column]) -> list[Column]:
        return self.sample(columns, self.randint(1, min(3, len(columns))))

    def generate_text(self, column: Column) -> str:
        return self.choice(VALUES_BY_TYPE[column.type_name].split("|"))

    def generate_value(self, column: Column, null_probability: float = 0.1) -> str:
        literal = "NULL" if self.draw_boolean(null_probability) else f"'{self.generate_text(column)}'"
        return f"({literal}::{column.type_name})"

    def generate_order(self, columns: list[Column]) -> str:
        return ", ".join(
            column.name + self.choose_option("", "", " DESC", " NULLS FIRST", " DESC NULLS LAST") for column in columns
        )

    def generate_condition(self, columns: list[Column]) -> str:
        column, other = self.choice(columns), self.choice(columns)
        operator, value = self.choice(OPERATORS), self.generate_value(column, 0.02)
        return self.choose_option(
            *[f"{column.name} {operator} {value}"] * 5,
            f"{column.name} IN ({', '.join(self.generate_value(column) for _ in range(3))})",
            f"{column.name} IS {self.choose_option('', 'NOT')} NULL",
            f"({column.name}, {other.name}) {operator} ({value}, {self.generate_value(other)})",
            f"({column.name} = {value} OR {other.name} = {self.generate_value(other)})",
            f"amount % 3 = {self.randrange(3)}",
        )

    def generate_filter(self, columns: list[Column]) -> str:
        return " AND ".join(self.generate_condition(columns) for _ in range(self.randint(1, 3)))
