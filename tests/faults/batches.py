"""Clients whose statements write and scan thousands of rows, through batched locks, background checks and workers.

A batch is part of a transfer, which gives it an outcome and a position in the history. It records what it adds to the
total of each table, so the transfers in a snapshot predict that snapshot's totals.
"""

import itertools
import time
from typing import Any

import psycopg

from faults.clients import FULL_SNAPSHOT_QUERY, HOT_ACCOUNT_COUNT, Client, Writer, create_snapshot, format_marker
from faults.history import ACCOUNT_COUNT, ITEM_COUNT, PARCELS_PER_GROUP, PARCELS_PER_SHIPPED_PARCEL, Transfer
from harness.engines import Row

# Exceeds one batch of locks.
ITEMS_PER_UPDATE = 2500
SHARED_ITEM_COUNT = 100
# Writers on all nodes delete, upsert and load the same few groups of shipments.
GROUP_COUNT = 2
SHIPMENTS_PER_GROUP = 20
SHARED_CODE_COUNT = 4000
PADDING = "x" * 200
SCAN_SETTINGS = """
    SET waterline.enable_offload = off;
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
                self.update_locked_items(connection, transfer)
                copy_parcels(connection, transfer, shipments)

    def choose_items(self, transfer: Transfer) -> range:
        """Most ranges overlap that of the writer on the next compute node. The others are usually evicted."""
        first_item = self.generator.randint(1, ITEM_COUNT - ITEMS_PER_UPDATE)
        if self.generator.random() < 0.7:
            first_item = 1 + self.compute_index % 8 * (ITEMS_PER_UPDATE - SHARED_ITEM_COUNT)
        items = range(first_item, first_item + ITEMS_PER_UPDATE)
        transfer.total_changes["items"] = transfer.amount * sum(1 + item % 1000 for item in items)
        return items

    def update_items(self, connection: psycopg.Connection[Row], transfer: Transfer, clause: str) -> None:
        items = self.choose_items(transfer)
        clause = clause.format(items[0], items[-1])
        connection.execute(f"UPDATE items SET checksum = checksum + {transfer.amount} {clause}")

    def update_locked_items(self, connection: psycopg.Connection[Row], transfer: Transfer) -> None:
        """The new values come from the locking read, so only its locks prevent a lost update."""
        items = self.choose_items(transfer)
        condition = f"item BETWEEN {items[0]} AND {items[-1]}"
        rows = connection.execute(f"SELECT item, checksum FROM items WHERE {condition} FOR UPDATE")
        checksums = ",".join(str(checksum + transfer.amount) for _, checksum in sorted(rows))
        new_checksum = f"('{{{checksums}}}'::bigint[])[item - {items[0] - 1}]"
        connection.execute(f"UPDATE items SET checksum = {new_checksum} WHERE {condition}")


def upsert_shipments(connection: psycopg.Connection[Row], transfer: Transfer, shipments: range) -> None:
    connection.execute(
        f"INSERT INTO shipments SELECT n, {transfer.amount} FROM generate_series({shipments[0]}, {shipments[-1]}) AS n "
        "ON CONFLICT (shipment) DO UPDATE SET checksum = shipments.checksum + excluded.checksum"
    )
    transfer.total_changes["shipments"] = transfer.amount * len(shipments)


def list_codes(transfer: Transfer, shipments: range) -> list[int]:
    """Two loads of one group usually share only the codes that are checked in the background."""
    own_shipment = shipments[1 + transfer.amount % (len(shipments) - 1)]
    return [
        (shipments[0] if index < SHARED_CODE_COUNT else own_shipment) * PARCELS_PER_GROUP + index
        for index in range(PARCELS_PER_GROUP)
    ]


def copy_parcels(connection: psycopg.Connection[Row], transfer: Transfer, shipments: range) -> None:
    """Fails with 23503 if `shipments` are absent, and with 23505 if they already have parcels."""
    first_parcel = ((transfer.key.session << 20) + transfer.key.sequence) * PARCELS_PER_GROUP
    other_values = f"{transfer.amount}\t{format_marker(transfer.key)}\t{PADDING}"
    lines = (
        f"{first_parcel + index}\t{'' if index % PARCELS_PER_SHIPPED_PARCEL else shipments[~(index % len(shipments))]}"
        f"\t{code}\t{other_values}\n"
        for index, code in enumerate(list_codes(transfer, shipments))
    )
    connection.execute("SET LOCAL waterline.transaction_memory = '1MB'")
    with connection.cursor().copy("COPY parcels FROM STDIN (NULL '')") as copy:
        copy.write("".join(lines))
    transfer.total_changes["parcels"] = transfer.amount * PARCELS_PER_GROUP


def delete_shipments(connection: psycopg.Connection[Row], transfer: Transfer, shipments: range) -> None:
    """Sums the parcels before it deletes them. Only the batched lock of a foreign key excludes a load meanwhile."""
    if not connection.execute(f"SELECT FROM shipments WHERE shipment = {shipments[0]} FOR UPDATE").rowcount:
        return
    condition = f"code >= {shipments.start * PARCELS_PER_GROUP} AND code < {shipments.stop * PARCELS_PER_GROUP}"
    [(parcel_total,)] = connection.execute(f"SELECT coalesce(sum(checksum), 0) FROM parcels WHERE {condition}")
    connection.execute(f"DELETE FROM parcels WHERE {condition} AND shipment IS NULL")
    rows = connection.execute(
        f"DELETE FROM shipments WHERE shipment BETWEEN {shipments[0]} AND {shipments[-1]} RETURNING checksum"
    )
    transfer.total_changes |= {"parcels": -int(parcel_total), "shipments": -sum(checksum for (checksum,) in rows)}


class ScanReader(Client):
    """Reads every total with parallel workers, index scans and nested loops."""

    settings = SCAN_SETTINGS

    def run_operation(self) -> None:
        connection = self.get_connection()
        connection.execute(self.settings)
        start_time = time.monotonic()
        rows = connection.execute(FULL_SNAPSHOT_QUERY).fetchall()
        self.history.snapshots.append(create_snapshot("postgres", start_time, time.monotonic(), rows))


class OffloadReader(ScanReader):
    """Reads every total as if the tables were large enough to be offloaded."""

    settings = "SET waterline.offload_min_rows = 0"


class IndexBuilder(Client):
    """Rebuilds, on any compute node, an index that `BatchWriter` maintains and `ScanReader` reads."""

    def run_operation(self) -> None:
        compute_index = self.generator.randrange(len(self.cluster.get_node_names("compute")))
        with self.cluster.connect_postgres(compute_index) as connection:
            connection.execute("DROP INDEX IF EXISTS parcels_by_checksum")
            connection.execute("CREATE INDEX IF NOT EXISTS parcels_by_checksum ON parcels (checksum)")
