import inspect
import re

from pyiceberg import __version__ as pyiceberg_version
from pyiceberg import expressions
from pyiceberg.expressions import literals
from pyiceberg.expressions import parser as filter_parser


def parse_like(result):
    """Keeps the pattern with the literal, because the parser does not know whose table the filter is for."""
    condition = inspect.unwrap(parse_like)(result)
    object.__setattr__(condition.literal, "like_pattern", result.raw_quoted_string.value)
    return condition


def translate_like(condition, pattern):
    """In PyIceberg's LIKE a backslash escapes only `%`. No Iceberg predicate can express the wildcard `_`."""
    match = re.fullmatch(r"((?:[^\\%]|\\.)*)(%?)", pattern, re.DOTALL)
    if not match:
        raise ValueError(
            f"the LIKE pattern '{pattern}' for column {condition.term.name!r} ends with an escape character or has "
            "a wildcard % before its end; double each literal backslash, or filter after the scan"
        )
    predicate_class = expressions.StartsWith if match[2] else expressions.EqualTo
    predicate = predicate_class(condition.term, literals.StringLiteral(re.sub(r"(?s)\\(.)", r"\1", match[1])))
    return ~predicate if isinstance(condition, (expressions.NotStartsWith, expressions.NotEqualTo)) else predicate


if pyiceberg_version.startswith("0.12."):
    parse_like.__wrapped__ = inspect.unwrap(filter_parser._evaluate_like_statement)
    filter_parser._evaluate_like_statement = parse_like
    # By default pyparsing expands each tab to spaces, also inside a string constant.
    filter_parser.boolean_expression.parse_with_tabs()
