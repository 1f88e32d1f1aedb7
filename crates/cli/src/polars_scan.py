import polars
from pyiceberg.schema import Schema
from pyiceberg.types import IntegerType, LongType


def scan_table(name):
    """Polars sums Int32 in 32 bits. Unlike a cast, Iceberg's promotion to long keeps filters in the scan."""
    table = catalog.load_table(name)  # noqa: F821
    schema, as_long = table.schema(), {"field_type": LongType()}
    fields = (
        field.model_copy(update=as_long) if field.field_type == IntegerType() else field for field in schema.fields
    )
    table.metadata = table.metadata.model_copy(update={"schemas": [Schema(*fields, schema_id=schema.schema_id)]})
    return polars.scan_iceberg(table)
