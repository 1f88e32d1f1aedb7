import inspect

import pyiceberg.io.pyarrow as arrow_io
from pyiceberg import __version__ as pyiceberg_version
from pyiceberg.catalog import rest
from pyiceberg.expressions import AlwaysTrue
from pyiceberg.expressions.visitors import bind, extract_field_ids, translate_column_names
from pyiceberg.schema import Schema
from pyiceberg.types import DecimalType, FixedType, UUIDType


def read_filtered_batches(io, task, row_filter, projection, schema, *arguments):
    """PyIceberg 0.12 binds a filter to each file's schema, which is wrong for an added or a widened column."""
    read_batches = inspect.unwrap(read_filtered_batches)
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


def configure_headers(catalog, session):
    """Without this header the catalog refuses the tables that need `read_filtered_batches`."""
    inspect.unwrap(configure_headers)(catalog, session)
    session.headers["X-Waterline-Patch"] = "added-columns"


def parse_location(location, properties=arrow_io.EMPTY_DICT):
    """PyIceberg parses a location as a URL, so it drops what follows a `#` in the object's key."""
    scheme, bucket, path = inspect.unwrap(parse_location)(location, properties)
    return scheme, bucket, location.removeprefix("s3://") if "waterline.lsn" in properties else path


def create_s3_file_system(io, bucket):
    """PyIceberg does not pass the catalog's certificate authority to PyArrow, which reads the files from there."""
    file_system = inspect.unwrap(create_s3_file_system)(io, bucket)
    if "waterline.lsn" not in io.properties or "ssl" not in io.properties:
        return file_system
    reconstruct, (options,) = file_system.__reduce__()
    return reconstruct(options | {"tls_ca_file_path": io.properties["ssl"]["cabundle"]})


if pyiceberg_version.startswith("0.12."):
    parse_location.__wrapped__ = inspect.unwrap(arrow_io.PyArrowFileIO.parse_location)
    arrow_io.PyArrowFileIO.parse_location = staticmethod(parse_location)
    create_s3_file_system.__wrapped__ = inspect.unwrap(arrow_io.PyArrowFileIO._initialize_s3_fs)
    arrow_io.PyArrowFileIO._initialize_s3_fs = create_s3_file_system
    read_filtered_batches.__wrapped__ = inspect.unwrap(arrow_io._task_to_record_batches)
    arrow_io._task_to_record_batches = read_filtered_batches
    configure_headers.__wrapped__ = inspect.unwrap(rest.RestCatalog._config_headers)
    rest.RestCatalog._config_headers = configure_headers
