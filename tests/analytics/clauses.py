"""Unwrapped statements whose select list, DISTINCT, grouping sets, windows and ORDER BY share a few expressions.

The expressions of a family are equal, equivalent or nested, so that one can be mistaken for another. They read the
tables of `analytics.reports`. No result depends on the order of peers.
"""

from random import Random

FAMILIES = [
    ["{x} + 2", "{x} + (1 + 1)", "{x} + length('ab')", "{x} + 3"],
    ["{x}", "+{x}", "{x}::bigint", "{x}::numeric", "{x} + 0"],
    ["{x} + {y}", "({x} + {y}) + 1", "({x} + {y}) + (2 - 1)", "({x} + {y}) IS NOT NULL", "coalesce({x} + {y}, 0)"],
    ["{x} IS NOT NULL", "coalesce({x}, -1)", "{x} IS NULL", "greatest({x}, 3)", "{x} >= 3"],
    ["{x} IN (1, 3)", "{x} = 1 OR {x} = 3", "{x} = 1", "nullif({x}, 1)", "{x} IS DISTINCT FROM 1"],
    ["CASE {x} WHEN 1 THEN 1 END", "CASE WHEN {x} = 1 THEN 1 END", "least({x}, 2)", "({x} > 1) IS TRUE"],
    ["{x} % 3", "{y} % 2", "{x} / 4", "({x} % 3)::text", "abs({x} % 3)", "to_hex({x} % 3)", "1 + 1"],
    [
        "(SELECT products.c FROM products WHERE products.a = {x})",
        "{x} IN (SELECT products.a FROM products WHERE products.c = 1)",
        "EXISTS (SELECT FROM products WHERE products.b = {x} AND products.c = 0)",
        "(SELECT max(products.c) FROM products)",
        "{x}",
    ],
]
COLUMNS = ["sales.a", "sales.b", "sales.c"]
AGGREGATES = ["count(*)", "sum(sales.id)", "count({})", "count(DISTINCT {})"]
# The aggregate belongs to the outer query.
OUTER_AGGREGATE = "EXISTS (SELECT count(sales.id) FROM products)"
SAMPLE_INTERVAL = 150


class ClauseGenerator:
    def __init__(self, random: Random) -> None:
        self.random = random
        first_column, second_column = random.sample(COLUMNS, 2)
        family = random.choice(FAMILIES)
        templates = random.sample(family, random.randint(2, 4))
        templates.append(random.choice(["{x}", "{y}", random.choice(random.choice(FAMILIES))]))
        self.expressions = [f"({template.format(x=first_column, y=second_column)})" for template in templates]

    def choose_expressions(self, max_count: int = 3) -> list[str]:
        return self.random.sample(self.expressions, self.random.randint(1, min(max_count, len(self.expressions))))

    def generate_grouping(self) -> tuple[str, list[str]]:
        """Returns a GROUP BY clause, and expressions that the other clauses may use."""
        keys = self.choose_expressions()
        key_list = ", ".join(keys)
        subsets = [f"({', '.join(self.random.sample(keys, self.random.randint(0, len(keys))))})" for _ in range(2)]
        clause = self.random.choice(
            [key_list, f"ROLLUP ({key_list})", f"CUBE ({key_list})", f"GROUPING SETS ({', '.join(keys + subsets)})"]
        )
        aggregate = self.random.choice(AGGREGATES).format(self.random.choice(self.expressions))
        outputs = [*keys, aggregate, f"GROUPING({self.random.choice(keys)})"]
        if self.random.random() < 0.25:
            # The primary key determines every column.
            return f" GROUP BY sales.id, {clause}", outputs + self.expressions
        if self.random.random() < 0.3:
            # PostgreSQL rejects this expression unless it can compute it from the keys.
            outputs.append(self.random.choice(self.expressions))
        having = f" HAVING {self.random.choice(outputs)} IS NOT NULL" if self.random.random() < 0.15 else ""
        return f" GROUP BY {clause}{having}", outputs

    def generate_window_calls(self, inputs: list[str]) -> list[str]:
        partition_key, sort_key = self.random.choices(inputs, k=2)
        window = self.random.choice([f"PARTITION BY {partition_key} ", ""]) + f"ORDER BY {sort_key}"
        # In any one order of the peers, a row's number equals its running count.
        return [
            f"row_number() OVER ({window}) + rank() OVER (ORDER BY {partition_key} DESC)"
            f" - count(*) OVER ({window} ROWS UNBOUNDED PRECEDING)",
            f"{self.random.choice(['rank()', 'count(*)', f'count({sort_key})'])} OVER ({window})",
        ]

    def generate_statement(self) -> tuple[str, bool]:
        """Also returns whether the rows are totally ordered."""
        random = self.random
        is_grouped, has_windows = random.random() < 0.6, random.random() < 0.25
        group_clause, inputs = self.generate_grouping() if is_grouped else ("", self.expressions)
        targets = random.sample(inputs, random.randint(max(1, len(inputs) - 3), len(inputs)))
        targets = [f"{target} IS NULL" if random.random() < 0.15 else target for target in targets]
        if has_windows:
            targets += self.generate_window_calls(inputs)
        elif not is_grouped and random.random() < 0.05:
            targets = [OUTER_AGGREGATE]
        sort_keys = [random.choice([target, str(number)]) for number, target in enumerate(targets, start=1)]
        random.shuffle(sort_keys)
        modifier = random.choice(["", "DISTINCT ", "" if is_grouped else "DISTINCT ", "DISTINCT ON"])
        is_ordered = modifier == "DISTINCT ON" or random.random() < 0.3
        if modifier == "DISTINCT ON":
            modifier += f" ({sort_keys[0]}) "
        # Peers change their order only among several batches.
        condition = "" if has_windows and not is_grouped else f" WHERE sales.id % {SAMPLE_INTERVAL} = 1"
        sql = f"SELECT {modifier}{', '.join(targets)} FROM sales{condition}{group_clause}"
        if is_ordered:
            sql += " ORDER BY " + ", ".join(key + random.choice(["", " DESC"]) for key in sort_keys)
            sql += random.choice(["", " LIMIT 5", " OFFSET 2"])
        return sql, is_ordered
