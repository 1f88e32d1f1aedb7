import inspect

import pyiceberg.io.pyarrow as arrow_io
from pyiceberg import __version__ as pyiceberg_version
from pyiceberg import expressions
from pyiceberg.expressions import AlwaysTrue
from pyiceberg.expressions.visitors import bind, extract_field_ids, translate_column_names
from pyiceberg.schema import Schema
from pyiceberg.types import DecimalType, DoubleType, FixedType, FloatType, UUIDType


def apply_postgres_semantics(condition):
    """Rewrites a bound filter so that Arrow evaluates it for NULL and NaN as PostgreSQL does."""
    if isinstance(condition, (expressions.And, expressions.Or)):
        return type(condition)(apply_postgres_semantics(condition.left), apply_postgres_semantics(condition.right))
    if isinstance(condition, expressions.Not):
        return expressions.Not(apply_postgres_semantics(condition.child))
    # Arrow's IN is false for NULL, so its negation is true. A redundant comparison makes both NULL.
    # IN also distinguishes -0.0 from 0.0, and the comparison does not.
    if isinstance(condition, (expressions.BoundIn, expressions.BoundNotIn)):
        is_equal = expressions.BoundEqualTo(
            condition.term, min(condition.literals, key=lambda member: member.value != 0)
        )
        return condition | is_equal if isinstance(condition, expressions.BoundIn) else condition & ~is_equal
    # In PostgreSQL, NaN is greater than every number.
    is_lower_bound = isinstance(condition, (expressions.BoundGreaterThan, expressions.BoundGreaterThanOrEqual))
    if is_lower_bound and isinstance(condition.term.ref().field.field_type, (FloatType, DoubleType)):
        return condition | expressions.BoundIsNaN(condition.term)
    return condition


def read_filtered_batches(io, task, row_filter, projection, schema, *arguments):
    """PyIceberg 0.12 binds a filter to each file's schema, which is wrong for an added or a widened column."""
    read_batches = inspect.unwrap(read_filtered_batches)
    # The tables of other catalogs keep PyIceberg's semantics.
    if "waterline.lsn" in io.properties:
        row_filter = apply_postgres_semantics(row_filter)
    fields = [schema.find_field(field_id) for field_id in extract_field_ids(row_filter)]
    stored_ids = task.file.null_value_counts or {}
    is_exact = all(field.field_id in stored_ids and not isinstance(field.field_type, DecimalType) for field in fields)
    # Only the tables of other catalogs have nested fields.
    if is_exact or any(field not in schema.fields for field in fields):
        yield from read_batches(io, task, row_filter, projection, schema, *arguments)
        return
    fields = [field.model_copy(update={"name": f"_filter_{field.field_id}"}) for field in fields]
    # Arrow compares UUIDs only as fixed-length bytes.
    as_bytes = {"field_type": FixedType(16)}
    compared = Schema(
        *(field.model_copy(update=as_bytes) if field.field_type == UUIDType() else field for field in fields)
    )
    condition = arrow_io.expression_to_pyarrow(bind(compared, translate_column_names(row_filter, compared), True))
    for batch in read_batches(io, task, AlwaysTrue(), Schema(*projection.fields, *fields), schema, *arguments):
        table = arrow_io.pa.table(batch.select(range(len(projection))))
        for name in (field.name for field in fields):
            table = table.append_column(name, getattr(batch[name], "storage", batch[name]))
        yield from table.filter(condition).select(range(len(projection))).to_batches()


def parse_location(location, properties=arrow_io.EMPTY_DICT):
    """PyIceberg parses a location as a URL, so it drops what follows a `#` in the object's key."""
    scheme, bucket, path = inspect.unwrap(parse_location)(location, properties)
    return scheme, bucket, location.removeprefix("s3://") if "waterline.lsn" in properties else path


if pyiceberg_version.startswith("0.12."):
    parse_location.__wrapped__ = inspect.unwrap(arrow_io.PyArrowFileIO.parse_location)
    arrow_io.PyArrowFileIO.parse_location = staticmethod(parse_location)
    read_filtered_batches.__wrapped__ = inspect.unwrap(arrow_io._task_to_record_batches)
    arrow_io._task_to_record_batches = read_filtered_batches
