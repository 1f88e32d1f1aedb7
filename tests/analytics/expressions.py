"""Random expressions, from templates in which `<kind>` is an operand or a word of `WORDS`."""

import re
from dataclasses import dataclass
from random import Random

from analytics.values import COLUMNS, ZONES, generate_decimal

ORDERED_KINDS = (
    "int",
    "int",
    "numeric",
    "numeric",
    "float",
    "text",
    "text",
    "date",
    "time",
    "timestamp",
    "interval",
    "bytea",
    "citext",
    "enum",
    "uuid",
    "bool",
)
EQUATABLE_KINDS = (*ORDERED_KINDS, "jsonb", "icu")
ALL_KINDS = (*EQUATABLE_KINDS, "json", "other")
KIND_GROUPS = {
    "number": ("int", "numeric", "float"),
    "exact": ("int", "numeric"),
    "moment": ("date", "timestamp"),
    "any": ALL_KINDS,
    "anyjson": ("json", "jsonb"),
}


def split_lines(text: str) -> list[str]:
    return [template.strip() for template in re.split(r";|\n", text) if template.strip()]


WORDS = {
    "compare": split_lines("=; <>; <; <=; >; >=; IS DISTINCT FROM; IS NOT DISTINCT FROM"),
    "order": split_lines("=; <>; <; <=; >; >="),
    "not": ["", "NOT"],
    "sign": ["+", "-"],
    "arithmetic": ["+", "-", "*", "/"],
    "count": split_lines("0; 1; 1; 2; 3; 5; 12; -1; -2"),
    "precision": split_lines("0; 1; 3; 6"),
    "rounding": split_lines("round; trunc; floor; ceil; abs; sign; sqrt"),
    "unit": split_lines(
        "microseconds; milliseconds; second; minute; hour; day; week; month; quarter; year; decade; century; millennium"
    ),
    "field": split_lines("epoch; epoch; dow; isodow; doy; isoyear"),
    "zone": [f"'{zone}'" for zone in ZONES],
    "key": split_lines("'a'; 'a'; 'b'; 'aa'; 0; 1; -1"),
    "path": split_lines("'{a}'; '{a,1}'; '{b,a}'; '{-1}'; '{}'; ARRAY['a', 'aa']"),
    "number_format": split_lines(
        "999; FM999,999.00; 9G999G999D99; 0000; FM9990.099; $99,999,999,990.9; FM99.99; 90,099.0%"
    ),
}
# Each stands for a few of its words in a row.
SEQUENCES = {
    "like": [*"%%%__aAbé1 ", "\\%", "\\\\"],
    "regex": split_lines(
        r"a; b*; A+; .; .*; \d+; \w; \s?; [a-c]; [^a1]+; (a); ([ab]*); ^; $; \.; é; .{1,2}; [[:alpha:]]; \W*"
    ),
    "date_format": [
        *" -/:T",
        *split_lines("""YYYY; YY; MM; DD; HH24; HH12; MI; SS; MS; US; FF2; Mon; MONTH; FMMonth
            Day; dy; D; ID; DDD; IW; IYYY; WW; W; Q; J
            AM; p.m.; BC; TZ; OF; FMDD; DDth; "Q"; yyyy; mm; SSSS; IDDD; FMMS; FMYY; TZH; TZM"""),
    ],
}

# These never fail, and give equal results for equal operands, such as 1.0 and 1.00. `<same>` is the result's kind, and
# `<ordered>` and `<equatable>` are one kind throughout a template.
STABLE_TEMPLATES = {
    "same": """
        coalesce(<same>, <same>); CASE WHEN <bool> THEN <same> ELSE <same> END; CASE WHEN <bool> THEN <same> END
    """,
    "bool": """
        <ordered> <compare> <ordered>; <ordered> <order> <ordered>; <equatable> = <equatable>
        <exact> <compare> <exact>; <moment> <order> <moment>; <ordered> <not> BETWEEN <ordered> AND <ordered>
        <any> IS <not> NULL; <equatable> <not> IN (<equatable>, <equatable>, <equatable>); <bool> AND <bool>
        <bool> OR <bool>; NOT <bool>; <bool> IS <not> TRUE; <bool> IS <not> FALSE
        (<int>, <ordered>) <compare> (<int>, <ordered>)
    """,
    "int": "<int> % 3; <int> / 2; length(<text>)",
    "numeric": "<numeric> <sign> <exact>; <numeric> * <exact>; round(<numeric>, <count>); - <numeric>",
    "text": "lower(<text>); left(<text>, <count>); <text> || <text>",
    "date": "<timestamp>::date",
    "timestamp": "date_trunc('month', <moment>); <timestamp> + interval '36 hours'",
}
OTHER_TEMPLATES = {
    "same": """
        nullif(<same>, <same>); greatest(<same>, <same>); least(<same>, <same>, <same>)
        CASE <equatable> WHEN <equatable> THEN <same> ELSE <same> END
    """,
    "bool": """
        <number> <compare> <number>; <number> <not> IN (<number>, <number>); <text> <not> LIKE '<like>'
        <text> ILIKE '<like>'; <text> LIKE <text>; <text> LIKE '<like>' ESCAPE 'a'; <text> ~ '<regex>'
        <text> !~* '(<regex>|<regex>)+'; starts_with(<text>, <text>)
        <ordered> <order> ANY (ARRAY[<ordered>, <ordered>]); <number> <order> ALL ('{1, 2,NULL}'); <text>::bool
        isfinite(<moment>); <ordered> BETWEEN SYMMETRIC <ordered> AND <ordered>; <jsonb> @> <jsonb>; <jsonb> <@ <jsonb>
        <jsonb> ? 'a'; <jsonb>::bool; (<any>, <any>) IS <not> NULL; <any> <order> <any>; <icu> < <icu>; <enum> = 'x'
        <other> = <other>; <money> <order> <money>
    """,
    "int": """
        <int> <arithmetic> <int>; <int> % <int>; - <int>; abs(<int>); <int> & <int>; <int> | <int>; <int> << <count>
        <number>::int; <number>::bigint; <number>::smallint; <text>::int; <bool>::int; <date> - <date>
        octet_length(<text>); length(<bytea>); ascii(<text>); position(<text> IN <text>); scale(<numeric>)
        jsonb_array_length(<jsonb>); (<jsonb> -> <key>)::int; mod(<int>, <int>); <any>::int
    """,
    "float": """
        <float> <arithmetic> <number>; <number> <arithmetic> <float>; <rounding>(<float>); <rounding>(<int>); - <float>
        <number>::float8; <number>::real; <text>::float8; ln(<float>); log(<float>); exp(<float>)
        power(<float>, <number>); <int> ^ <count>; nullif(<number>, <float>); date_part('<unit>', <moment>)
        date_part('<field>', <moment>); date_part('<unit>', <interval>); date_part('epoch', <interval>)
        date_part('<unit>', <time>); coalesce(<number>, <float>)
    """,
    "numeric": """
        <numeric> <arithmetic> <exact>; <exact> / <numeric>; <numeric> % <exact>; div(<exact>, <exact>)
        <rounding>(<numeric>); trunc(<exact>, <count>); <number>::numeric; <number>::numeric(14,3)
        <number>::numeric(5); <numeric>::numeric(4,-2); <text>::numeric; <numeric> ^ <precision>; power(<numeric>, 2)
        trim_scale(<numeric>); <money>::numeric; (<anyjson> ->> <key>)::numeric; nullif(<exact>, <numeric>)
        extract(<unit> FROM <moment>); extract(<field> FROM <moment>); extract(<unit> FROM <interval>)
        extract(epoch FROM <interval>); extract(<unit> FROM <time>); extract(epoch FROM <time>)
        greatest(<exact>, <numeric>)
    """,
    "text": r"""
        <any>::text; <any>::varchar(3); <any>::char(4); <text> || <any>; concat(<any>, <any>)
        concat_ws(<text>, <any>, <any>); upper(<text>); initcap(<text>); substr(<text>, <count>)
        substring(<text> FROM <count> FOR <count>); right(<text>, <count>); trim(<text>); md5(<text>)
        trim(LEADING <text> FROM <text>); rtrim(<text>, <text>); lpad(<text>, <count>, <text>); rpad(<text>, <count>)
        repeat(<text>, <count>); replace(<text>, <text>, <text>); translate(<text>, <text>, <text>); reverse(<text>)
        split_part(<text>, <text>, <count>); upper(<icu>); substring(<text> FROM '<regex>')
        regexp_replace(<text>, '<regex>', '[\1\&]', 'g'); regexp_replace(<text>, '<regex>', <text>, 'i')
        regexp_substr(<text>, '<regex>'); to_char(<moment>, '<date_format>')
        to_char(<moment>, '<date_format> <date_format>'); to_char(<number>, '<number_format>'); encode(<bytea>, 'hex')
        <anyjson> ->> <key>; <jsonb> #>> <path>; jsonb_typeof(<jsonb>); jsonb_extract_path_text(<jsonb>, 'a', <text>)
        chr(<int>::int)
    """,
    "date": """
        <date> <sign> <int>::int; <text>::date; <moment>::text::date; date(<timestamp>)
        make_date(<int>::int, <count>, <count>); to_date(<date>::text, 'YYYY-MM-DD')
    """,
    "time": "<timestamp>::time; <time> <sign> <interval>; <time>::time(<precision>); <interval>::time",
    "timestamp": """
        <moment> <sign> <interval>; <interval> + <moment>; <date> + <time>; date_trunc('<unit>', <moment>)
        <moment>::timestamptz; date_trunc('<unit>', <moment>, <zone>); <moment> AT TIME ZONE <zone>
        <timestamp> AT TIME ZONE interval '-03:30'; <moment>::text::timestamp; <moment>::timestamp(<precision>)
        to_timestamp(<number>); date_bin('15 minutes', <timestamp>, <timestamp>); <moment> + interval '<count>' month
    """,
    "interval": """
        <timestamp> - <moment>; <time> - <time>; <interval> <sign> <interval>; <interval> * <number>
        <interval> / <number>; - <interval>; age(<moment>, <moment>); justify_days(<interval>)
        justify_hours(<interval>); justify_interval(<interval>); date_trunc('<unit>', <interval>)
        (<exact> || ' days')::interval; <time>::interval
    """,
    "jsonb": "<jsonb> -> <key>; <jsonb> #> <path>; <json>::jsonb; <text>::jsonb",
    "json": "<json> -> <key>; <jsonb>::json; <text>::json",
    "uuid": "<uuid>::text::uuid",
    "bytea": "<text>::bytea",
}


@dataclass(frozen=True)
class Column:
    sql: str
    kind: str


def list_table_columns(alias: str) -> list[Column]:
    return [Column(f"{alias}.id", "int")] + [Column(f"{alias}.{name}", column.kind) for name, column in COLUMNS.items()]


@dataclass
class ExpressionGenerator:
    random: Random
    columns: list[Column]
    is_stable: bool

    def generate_constant(self, kind: str) -> str:
        column_type = self.random.choice([column for column in COLUMNS.values() if column.kind == kind])
        literal = "NULL" if self.random.random() < 0.05 else column_type.generate_literal(self.random)
        if kind in ("int", "numeric") and self.random.random() < 0.6:
            fraction = "" if kind == "int" else self.random.choice([".0", ".5", ".125"])
            return f"({generate_decimal(self.random, 3, 0)}{fraction})"
        if not self.is_stable and self.random.random() < 0.25:
            return literal
        return f"({literal}::{'text' if kind == 'icu' else column_type.declaration})"

    def generate_expression(self, kind: str, depth: int) -> str:
        if depth <= 0 or kind in ("money", "other"):
            columns = [column.sql for column in self.columns if column.kind == kind]
            prefers_column = self.random.random() < 0.7 or kind in ("money", "other")
            return self.random.choice(columns) if columns and prefers_column else self.generate_constant(kind)
        tables = [STABLE_TEMPLATES] if self.is_stable else [STABLE_TEMPLATES, OTHER_TEMPLATES]
        template = self.random.choice(
            [line for table in tables for key in (kind, "same") for line in split_lines(table.get(key, ""))]
        )
        fixed_kinds = {
            "same": kind,
            "ordered": self.choose_kind(ORDERED_KINDS),
            "equatable": self.choose_kind(EQUATABLE_KINDS),
        }

        def fill_placeholder(match: re.Match[str]) -> str:
            name = match[1]
            if name in WORDS:
                return self.random.choice(WORDS[name])
            if name in SEQUENCES:
                return "".join(self.random.choices(SEQUENCES[name], k=self.random.randint(1, 4)))
            operand_kind = fixed_kinds.get(name) or self.choose_kind(KIND_GROUPS.get(name, (name,)))
            return self.generate_expression(operand_kind, self.random.randint(0, depth - 1))

        return "(" + re.sub(r"<(\w+)>", fill_placeholder, template) + ")"

    def choose_kind(self, kinds: tuple[str, ...]) -> str:
        """Prefers the kinds of which there are columns."""
        column_kinds = {column.kind for column in self.columns}
        return self.random.choice([kind for kind in kinds if kind in column_kinds] or kinds)
