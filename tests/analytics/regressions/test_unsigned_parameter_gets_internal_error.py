"""The query server must bind every value of an unsigned parameter, and report an invalid parameter as such."""

import pyarrow
import pytest

from harness import Cluster
from harness.engines import Row


def execute_statement(cluster: Cluster, sql: str, value: int, arrow_type: pyarrow.DataType) -> list[Row]:
    with cluster.connect_query_server() as connection, connection.cursor() as cursor:
        return cursor.execute(sql, pyarrow.record_batch([pyarrow.array([value], arrow_type)], ["$1"])).fetchall()


@pytest.mark.parametrize("value", [7, 2**63 - 1, 2**63, 2**64 - 1])
def test_parameter_equals_literal(shared_cluster: Cluster, value: int) -> None:
    sql = "SELECT $1::text, ($1 / 2)::text, $1 > 9223372036854775806"
    expected = shared_cluster.query(sql.replace("$1", str(value)))
    assert execute_statement(shared_cluster, sql, value, pyarrow.uint64()) == expected


@pytest.mark.parametrize("arrow_type", [pyarrow.timestamp("s"), pyarrow.time64("us")], ids=str)
def test_time_out_of_range_is_invalid(shared_cluster: Cluster, arrow_type: pyarrow.DataType) -> None:
    with pytest.raises(Exception, match="InvalidArgument"):
        execute_statement(shared_cluster, "SELECT $1::text", 2**62, arrow_type)
