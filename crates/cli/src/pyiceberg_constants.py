import decimal
import inspect
import math
import struct

from pyiceberg import __version__ as pyiceberg_version
from pyiceberg import expressions
from pyiceberg.expressions import literals
from pyiceberg.table import DataScan
from pyiceberg.types import DateType, DecimalType, FloatType, IntegerType, LongType


def round_constant(constant, field_type):
    """Returns the literal of `field_type` next to `constant`, and the sign of its rounding error."""
    value, number_classes = constant.value, (literals.LongLiteral, literals.DecimalLiteral, literals.DoubleLiteral)
    if field_type == DateType() and isinstance(constant, literals.TimestampLiteral):
        days, microseconds = divmod(value, 86_400_000_000)
        return literals.DateLiteral(days), -1 if microseconds else 0
    if field_type == FloatType() and isinstance(value, str) and math.isinf(float(value)):
        return literals.FloatLiteral(float(value)), 0
    if field_type == FloatType() and isinstance(constant, number_classes):
        # PostgreSQL compares a real with a number in double precision.
        value = float(value)
        [rounded] = struct.unpack("f", struct.pack("f", value * math.inf if abs(value) > FloatType.max else value))
        literal = literals.FloatLiteral(rounded)
    elif isinstance(field_type, (IntegerType, LongType)) and isinstance(constant, number_classes):
        literal = literals.LongLiteral(int(max(field_type.min, min(value, field_type.max))))
    elif isinstance(field_type, DecimalType) and isinstance(constant, number_classes):
        value, limit = decimal.Decimal(str(value)), decimal.Decimal((0, (9,) * field_type.precision, -field_type.scale))
        clamped = max(limit.copy_negate(), min(value, limit))
        literal = literals.DecimalLiteral(clamped.quantize(limit, context=decimal.Context(field_type.precision)))
    else:
        return constant, 0
    return literal, (literal.value > value) - (literal.value < value)


def fit_constants(condition, schema, case_sensitive):
    """Rewrites an unbound filter so that each column's type holds its constants, which PyIceberg would round."""
    if isinstance(condition, (expressions.And, expressions.Or)):
        operands = (fit_constants(operand, schema, case_sensitive) for operand in (condition.left, condition.right))
        return type(condition)(*operands)
    if isinstance(condition, expressions.Not):
        return expressions.Not(fit_constants(condition.child, schema, case_sensitive))
    if not isinstance(condition, (expressions.SetPredicate, expressions.LiteralPredicate)):
        return condition
    if pattern := getattr(getattr(condition, "literal", None), "like_pattern", None):
        return translate_like(condition, pattern)  # noqa: F821
    term = condition.term
    try:
        field_type = term.bind(schema, case_sensitive).field.field_type
    except ValueError:  # A later `with_case_sensitive(False)` may resolve the name.
        return condition
    if isinstance(condition, expressions.SetPredicate):
        members = [round_constant(constant, field_type) for constant in condition.literals]
        # PostgreSQL rounds the members of a list to real too.
        if exact_members := [literal for literal, sign in members if sign == 0 or field_type == FloatType()]:
            return type(condition)(term, exact_members)
        literal, sign = members[0]
    else:
        literal, sign = round_constant(condition.literal, field_type)
    if sign == 0:
        return type(condition)(term, literal)
    # Unlike AlwaysTrue and AlwaysFalse, these comparisons are NULL for NULL.
    is_below = (expressions.LessThan if sign > 0 else expressions.LessThanOrEqual)(term, literal)
    if isinstance(condition, (expressions.LessThan, expressions.LessThanOrEqual)):
        return is_below
    if isinstance(condition, (expressions.GreaterThan, expressions.GreaterThanOrEqual)):
        return ~is_below
    is_equality = isinstance(condition, (expressions.EqualTo, expressions.In))
    return is_below & ~is_below if is_equality else is_below | ~is_below


def initialize_scan(scan, *arguments, **options):
    inspect.unwrap(initialize_scan)(scan, *arguments, **options)
    if "waterline.lsn" in scan.table_metadata.properties:
        scan.row_filter = fit_constants(scan.row_filter, scan.table_metadata.schema(), scan.case_sensitive)


if pyiceberg_version.startswith("0.12."):
    initialize_scan.__wrapped__ = inspect.unwrap(DataScan.__init__)
    DataScan.__init__ = initialize_scan
