"""Clients whose statements write and scan thousands of rows, through batched locks, background checks and workers.

A batch is part of a transfer, which gives it an outcome and a position in the history. It records what it adds to the
total of each table, so the transfers in a snapshot predict that snapshot's totals.
"""

import itertools
import time
from typing import Any

import psycopg

from faults.clients import FULL_SNAPSHOT_QUERY, HOT_ACCOUNT_COUNT, Client, Writer, create_snapshot, format_marker
from faults.history import ACCOUNT_COUNT, ITEM_COUNT, Transfer
from harness.engines import Row

# Exceeds one batch of locks.
ITEMS_PER_UPDATE = 2500
# Writers on all nodes delete, upsert and load the same few groups of shipments.
GROUP_COUNT = 2
SHIPMENTS_PER_GROUP = 200
# A load has over 8,192 unique keys, which starts a background check, and over 1 MiB, which spills and streams intents.
PARCELS_PER_GROUP = 4200
PADDING = "x" * 200
SCAN_SETTINGS = """
    SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0; SET enable_seqscan = off;
    SET enable_hashjoin = off; SET enable_mergejoin = off; SET jit = off"""


class BatchWriter(Writer):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.forms, self.group = itertools.cycle(("batch delete", "batch upsert", "batch copy")), 0

    def create_transfer(self) -> Transfer:
        transfer = super().create_transfer()
        transfer.form = next(self.forms)
        transfer.source, transfer.target = self.generator.sample(range(1 + HOT_ACCOUNT_COUNT, ACCOUNT_COUNT), 2)
        return transfer

    def write_other_tables(self, connection: psycopg.Connection[Row], transfer: Transfer) -> None:
        if transfer.form == "batch delete":
            self.group = self.generator.randrange(GROUP_COUNT)
        shipments = range(self.group * SHIPMENTS_PER_GROUP, (self.group + 1) * SHIPMENTS_PER_GROUP)
        match transfer.form:
            case "batch delete":
                self.update_items(connection, transfer, "FROM generate_series({}, {}) AS n WHERE item = n")
                delete_shipments(connection, transfer, shipments)
            case "batch upsert":
                self.update_items(connection, transfer, "WHERE item BETWEEN {} AND {}")
                upsert_shipments(connection, transfer, shipments)
            case _:
                copy_parcels(connection, transfer, shipments)

    def update_items(self, connection: psycopg.Connection[Row], transfer: Transfer, clause: str) -> None:
        """Most ranges overlap those of other writers. The others are usually evicted."""
        max_first_item = ITEMS_PER_UPDATE if self.generator.random() < 0.7 else ITEM_COUNT - ITEMS_PER_UPDATE
        first_item = self.generator.randint(1, max_first_item)
        items = range(first_item, first_item + ITEMS_PER_UPDATE)
        clause = clause.format(items[0], items[-1])
        connection.execute(f"UPDATE items SET checksum = checksum + {transfer.amount} {clause}")
        transfer.total_changes["items"] = transfer.amount * sum(1 + item % 1000 for item in items)


def upsert_shipments(connection: psycopg.Connection[Row], transfer: Transfer, shipments: range) -> None:
    connection.execute(
        f"INSERT INTO shipments SELECT n, {transfer.amount} FROM generate_series({shipments[0]}, {shipments[-1]}) AS n "
        "ON CONFLICT (shipment) DO UPDATE SET checksum = shipments.checksum + excluded.checksum"
    )
    transfer.total_changes["shipments"] = transfer.amount * len(shipments)


def copy_parcels(connection: psycopg.Connection[Row], transfer: Transfer, shipments: range) -> None:
    """Fails with 23503 if `shipments` are absent, and with 23505 if they already have parcels."""
    first_parcel = ((transfer.key.session << 20) + transfer.key.sequence) * PARCELS_PER_GROUP
    other_values = f"{transfer.amount}\t{format_marker(transfer.key)}\t{PADDING}"
    lines = (
        f"{first_parcel + index}\t{shipments[-1 - index % len(shipments)]}\t"
        f"{shipments[0] * PARCELS_PER_GROUP + index}\t{other_values}\n"
        for index in range(PARCELS_PER_GROUP)
    )
    connection.execute("SET LOCAL waterline.transaction_memory = '1MB'")
    with connection.cursor().copy("COPY parcels FROM STDIN") as copy:
        copy.write("".join(lines))
    transfer.total_changes["parcels"] = transfer.amount * PARCELS_PER_GROUP


def delete_shipments(connection: psycopg.Connection[Row], transfer: Transfer, shipments: range) -> None:
    """Sums the parcels before the cascade. Only the batched lock of their foreign key excludes a load meanwhile."""
    if not connection.execute(f"SELECT FROM shipments WHERE shipment = {shipments[0]} FOR UPDATE").rowcount:
        return
    condition = f"shipment BETWEEN {shipments[0]} AND {shipments[-1]}"
    [(parcel_total,)] = connection.execute(f"SELECT coalesce(sum(checksum), 0) FROM parcels WHERE {condition}")
    rows = connection.execute(f"DELETE FROM shipments WHERE {condition} RETURNING checksum")
    transfer.total_changes |= {"parcels": -int(parcel_total), "shipments": -sum(checksum for (checksum,) in rows)}


class ScanReader(Client):
    """Reads every total with parallel workers, index scans and nested loops."""

    def run_operation(self) -> None:
        connection = self.get_connection()
        connection.execute(SCAN_SETTINGS)
        start_time = time.monotonic()
        rows = connection.execute(FULL_SNAPSHOT_QUERY).fetchall()
        self.history.snapshots.append(create_snapshot("postgres", start_time, time.monotonic(), rows))


class IndexBuilder(Client):
    """Rebuilds, on any compute node, an index that `BatchWriter` maintains and `ScanReader` reads."""

    def run_operation(self) -> None:
        compute_index = self.generator.randrange(len(self.cluster.get_node_names("compute")))
        with self.cluster.connect_postgres(compute_index) as connection:
            connection.execute("DROP INDEX IF EXISTS parcels_by_checksum")
            connection.execute("CREATE INDEX IF NOT EXISTS parcels_by_checksum ON parcels (checksum)")
