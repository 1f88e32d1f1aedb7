"""The client that uses increments and key reservations. Each sale has a unique token and adds to a product's total."""

import itertools
from collections.abc import Iterator
from contextlib import nullcontext

import psycopg

from faults.clients import Client, is_outcome_unknown

# Half of the sales contend for two products. The other products are usually not cached.
PRODUCT_COUNT = 20_000
# Such a sale takes an exclusive lock on its total.
TRANSACTION_BLOCK_PROBABILITY = 0.05
# Such a sale takes the key that some node's sequence is about to return.
EXPLICIT_KEY_PROBABILITY = 0.01
COMPARISON_PROBABILITY = 0.01
TOTAL_ERROR_QUERY = "SELECT sum(quantity) - (SELECT coalesce(sum(quantity), 0) FROM sales) FROM sale_totals"


class SaleWriter(Client):
    tokens: Iterator[int] = itertools.count(PRODUCT_COUNT)
    newest_sale = 0

    def run_operation(self) -> None:
        connection = self.get_connection()
        if self.generator.random() < COMPARISON_PROBABILITY:
            self.history.sale_total_errors.append(int(connection.execute(TOTAL_ERROR_QUERY).fetchall()[0][0]))
        sale = SaleWriter.newest_sale + 1 if self.generator.random() < EXPLICIT_KEY_PROBABILITY else None
        token = next(self.tokens)
        product = self.generator.randrange(self.generator.choice([2, PRODUCT_COUNT]))
        arguments = [sale, token, product, self.generator.randrange(1, 1_000_000)]
        self.history.sale_outcomes[token] = "unknown"
        try:
            with connection.transaction() if self.generator.random() < TRANSACTION_BLOCK_PROBABILITY else nullcontext():
                [(SaleWriter.newest_sale,)] = connection.execute("SELECT sell(%s, %s, %s, %s)", arguments).fetchall()
        except psycopg.Error as error:
            if not is_outcome_unknown(error):
                self.history.sale_outcomes[token] = "failed"
            raise
        self.history.sale_outcomes[token] = "committed"
