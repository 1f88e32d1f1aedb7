"""`waterline verify` reports damage in any part of a column file."""

import json

import psycopg
import pyarrow.fs
import pyarrow.parquet
import pytest

from harness import Cluster, CommandError


def damage_file(cluster: Cluster, is_in_page_copies: bool) -> str:
    """Zeroes 32 KiB of a data file, replaces the object through the S3 API, and returns the object's name."""
    cluster.query("CREATE TABLE orders (id bigint PRIMARY KEY, customer bigint, total numeric(12,2), note text)")
    cluster.query("INSERT INTO orders SELECT i, hashint4(i), i % 997, md5(i::text) FROM generate_series(1, 50000) i")
    cluster.run_command("tier", "--compact")
    [file] = json.loads(cluster.run_command("files", "--json", "--table=orders"))["files"]
    config = cluster.get_config()["object_store"]
    store = pyarrow.fs.S3FileSystem(
        endpoint_override=config["endpoint"],
        region=config["region"],
        access_key=config["read_write"]["access_key_id"],
        secret_key=config["read_write"]["secret_access_key"],
    )
    object_key = "/".join(filter(None, [config["bucket"], config.get("prefix"), file["path"]]))
    content = bytearray(store.open_input_stream(object_key).read())
    row_group = pyarrow.parquet.read_metadata(pyarrow.BufferReader(bytes(content))).row_group(0)
    chunks_end = 4 + sum(row_group.column(index).total_compressed_size for index in range(row_group.num_columns))
    # The page copies lie between the Parquet chunks and the indexes at the end of the file.
    start = (chunks_end + len(content)) // 2 if is_in_page_copies else chunks_end // 2
    content[start : start + 32768] = bytes(32768)
    with store.open_output_stream(object_key) as output:
        output.write(content)
    return file["path"].rsplit("/", 1)[1]


def check_verify_names_damaged_file(cluster: Cluster, is_in_page_copies: bool) -> None:
    file_name = damage_file(cluster, is_in_page_copies)
    cluster.tier(evict=True)
    with cluster.connect_postgres() as connection, pytest.raises(psycopg.errors.DataCorrupted, match=file_name):
        for order_id in range(1, 50000, 500):
            connection.execute("SELECT * FROM orders WHERE id = %s", [order_id])
    with pytest.raises(CommandError, match=file_name):
        cluster.run_command("verify")


@pytest.mark.xfail(reason="known issue", strict=True)
def test_verify_finds_a_damaged_page_copy(start_cluster):
    check_verify_names_damaged_file(start_cluster(computes=1), is_in_page_copies=True)


def test_verify_finds_a_damaged_parquet_chunk_control(start_cluster):
    check_verify_names_damaged_file(start_cluster(computes=1), is_in_page_copies=False)
