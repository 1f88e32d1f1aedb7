import functools
import inspect
import re

import polars

# The names of the `uuid` columns of every table that `scan_table` has loaded.
uuid_column_names = globals().get("uuid_column_names", set())


def check_uuid_comparisons(frame):
    """Polars has no UUID type, and would compare a column's 16 bytes with the characters of a UUID's text."""
    try:
        plan = frame.explain(optimized=False)
    except polars.exceptions.PolarsError:  # The execution reports it.
        return
    text, operator = r'\(?b"[{}0-9a-fA-F-]{32,}"\)?', " [=!<>]=?v? "
    if not re.search(text, plan):
        return
    names = set(uuid_column_names)
    for name, alias in reversed(re.findall(r'col\("([^"]*)"\)\.alias\("([^"]*)"\)', plan)):
        if name in names:
            names.add(alias)
    # A join adds a suffix to a name that both sides have.
    column = rf'col\("({"|".join(map(re.escape, names))})(?:_right|:\w+)?"\)'
    if match := re.search(rf"{column}(?:{operator}|\.is_between\(\[){text}|{text}{operator}{column}", plan):
        raise polars.exceptions.InvalidOperationError(
            f"cannot compare the uuid column {match[1] or match[2]!r} with text, because Polars reads it as 16 bytes; "
            "use uuid.UUID(text).bytes, or in SQL x'...' with the 32 hexadecimal digits"
        )


def add_uuid_check(collect):
    @functools.wraps(collect)
    def collect_checked(engine, frames, **options):
        is_single = isinstance(frames, polars.LazyFrame)
        frames = frames if is_single else list(frames)
        if uuid_column_names:
            for frame in [frames] if is_single else frames:
                check_uuid_comparisons(frame)
        return collect(engine, frames, **options)

    return collect_checked


if polars.__version__.startswith("2.2."):
    from polars.lazyframe.engine import _LocalEngine

    for method_name in ("collect", "collect_async", "collect_batches", "collect_all", "collect_all_async"):
        setattr(_LocalEngine, method_name, add_uuid_check(inspect.unwrap(getattr(_LocalEngine, method_name))))
