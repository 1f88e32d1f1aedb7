//! Casts, and the common type of several values.

use pg_query::protobuf::{TypeCast, TypeName};
use waterline_scalar::{Bounds, Type, bail, find_function, list_overloads};

use super::decimals::{
    apply_numeric_modifier, convert_integer, fits_decimal, generalize_decimal, parse_numeric_constant, widen_decimal,
};
use crate::sql::syntax::{get_child, get_integer, get_object_name};
use crate::sql::value::{Value, call_exact};
use crate::sql::{Binder, Result};

const INET: Type = Type::Opaque(869);
/// The types whose cast to text is not their stored text: `"char"`, `cidr`, and the arrays of `reg*` and `aclitem`.
const OTHER_TEXT_OIDS: [u32; 15] =
    [18, 650, 1008, 1033, 1034, 2207, 2208, 2209, 2210, 2211, 3735, 3770, 4090, 4097, 4192];
/// The arrays, ranges and multiranges of `timestamptz`, whose stored text is in UTC. A user's type may contain one too.
const ZONED_TEXT_OIDS: [u32; 5] = [1185, 3910, 3911, 4534, 6153];
pub const FIRST_USER_OID: u32 = 16384;

/// A literal that nothing else gives a type is text.
pub fn resolve_unknown(value: Value) -> Value {
    if value.sql_type == Type::Unknown { value.relabel_as(Type::Text) } else { value }
}

pub fn resolve_type_name(name: &str) -> Result<Type> {
    Ok(match name {
        "bool" => Type::Bool,
        "int2" => Type::Int2,
        "int4" => Type::Int4,
        "int8" => Type::Int8,
        "float4" => Type::Float4,
        "float8" => Type::Float8,
        "numeric" => Type::NUMERIC,
        "text" => Type::Text,
        "varchar" => Type::Varchar,
        "bpchar" => Type::Char,
        "bytea" => Type::Bytea,
        "uuid" => Type::Uuid,
        "date" => Type::Date,
        "time" => Type::Time,
        "timestamp" => Type::Timestamp,
        "timestamptz" => Type::TimestampTz,
        "interval" => Type::Interval,
        "json" => Type::Json,
        "jsonb" => Type::Jsonb,
        _ => bail!(Unsupported, "a cast to the type {name}"),
    })
}

impl Binder<'_> {
    pub(super) fn bind_cast(&mut self, cast: &TypeCast) -> Result<Value> {
        let type_name = cast.type_name.as_ref().expect("a cast names a type");
        if !type_name.array_bounds.is_empty() || type_name.setof {
            bail!(Unsupported, "a cast to an array type");
        }
        let value = self.bind_expression(get_child(&cast.arg))?;
        self.cast_to_named_type(value, type_name)
    }

    /// Ignores the array bounds of `type_name`.
    pub(super) fn cast_to_named_type(&mut self, value: Value, type_name: &TypeName) -> Result<Value> {
        let name = get_object_name(&type_name.names);
        // The stored name of a user-defined type depends on the `search_path` of the session that created the column.
        let user_oid = self.catalog.settings.search_path.find_type_oid(&name);
        let stored_type = self.type_names.iter().find(|(sql_type, stored_name)| match **sql_type {
            Type::Enum(oid) | Type::Opaque(oid @ FIRST_USER_OID..) => user_oid == Some(oid),
            Type::Citext => user_oid.is_some() && user_oid == self.catalog.settings.search_path.find_type_oid("citext"),
            _ => ***stored_name == name,
        });
        let target = resolve_type_name(&name).or_else(|error| stored_type.map(|entry| *entry.0).ok_or(error))?;
        self.refuse_custom_cast(value.sql_type, target)?;
        let modifiers: Vec<_> = type_name.typmods.iter().map(|node| get_integer(node).unwrap_or(i32::MIN)).collect();
        match (target, &modifiers[..]) {
            (_, []) => self.cast_value(value, target),
            (Type::Numeric(_), &[precision @ 1..=1000]) => {
                apply_numeric_modifier(self.cast_value(value, target)?, precision, 0)
            }
            (Type::Numeric(_), &[precision @ 1..=1000, scale @ -1000..=1000]) => {
                apply_numeric_modifier(self.cast_value(value, target)?, precision, scale)
            }
            (Type::Varchar, &[length @ 1..=10_485_760]) => {
                Ok(call_exact("$modifier", [self.cast_value(value, Type::Text)?, Value::from_int4(length)])?
                    .relabel_as(target))
            }
            (Type::Char, &[modifier @ 1..=10_485_760])
            | (Type::Time | Type::Timestamp | Type::TimestampTz, &[modifier @ 0..=6]) => {
                call_exact("$modifier", [self.cast_value(value, target)?, Value::from_int4(modifier)])
            }
            // As in `interval '3' day`. The modifier is the bit of the field.
            (Type::Interval, &[field_mask]) => {
                let units = [(1, "months"), (2, "years"), (3, "days"), (10, "hours"), (11, "minutes"), (12, "seconds")];
                let unit = units.into_iter().find(|(bit, _)| 1 << bit == field_mask && value.sql_type == Type::Unknown);
                match (value.get_constant_text().map(str::parse::<i64>), unit) {
                    (Some(Ok(count)), Some((_, unit))) => {
                        self.cast_value(Value::from_text(format!("{count} {unit}"), Type::Text), target)
                    }
                    _ => bail!(
                        Unsupported,
                        "an interval with a field list, other than an integer literal with one field"
                    ),
                }
            }
            _ => bail!(Unsupported, "this modifier of the type {target}"),
        }
    }

    pub(super) fn refuse_custom_cast(&self, source: Type, target: Type) -> Result<()> {
        if self.catalog.settings.search_path.overloads.has_custom_cast(source, target) {
            let (source, target) = (self.describe_type(source), self.describe_type(target));
            bail!(Unsupported, "the user-defined cast from {source} to {target}");
        }
        Ok(())
    }

    /// Applies an implicit cast.
    pub(in crate::sql) fn coerce_value(&mut self, value: Value, target: Type) -> Result<Value> {
        if !value.sql_type.has_implicit_cast(target) {
            bail!(
                Unsupported,
                "a value of type {} where {} is expected",
                self.describe_type(value.sql_type),
                self.describe_type(target)
            );
        }
        self.cast_value(value, target)
    }

    /// Applies an explicit cast. A numeric result may have either representation.
    pub(in crate::sql) fn cast_value(&mut self, value: Value, target: Type) -> Result<Value> {
        use Type::*;
        let source = value.sql_type;
        let target = target.erase_bounds();
        self.parameter_types.record_cast(&value, target);
        let is_direct = |function: &&&waterline_scalar::Function| {
            function.parameter_types == [source.erase_bounds()] && function.result_type == target
        };
        // Each step returns a value that is nearer to the target.
        let step = match (source, target) {
            _ if source.erase_bounds() == target => return Ok(value),
            (Unknown, Numeric(_)) if value.is_null_constant() => Value::build_null(Decimal(Bounds::new(1, 0))),
            (Unknown, _) if value.is_null_constant() => Value::build_null(target),
            (Unknown, Numeric(_)) => {
                parse_numeric_constant(value.get_constant_text().expect("an unknown value is a literal"))?
            }
            (Unknown, Enum(oid)) => self.parse_enum_label(value, oid)?,
            (Text, Varchar | Char | Citext) | (Oid, Int8) => value.relabel_as(target),
            (Unknown | Varchar, _) | (Json, Jsonb) => value.relabel_as(Text),
            (Jsonb, Json) => value.relabel_as(Json),
            (Char, _) if !target.is_string() => value.relabel_as(Text),
            (Int2 | Int4 | Int8, Numeric(_)) => convert_integer(value)?,
            (Money, Numeric(_)) => value.relabel_as(Decimal(Bounds::new(17, 2))),
            (Int2, Int4 | Int8) => value.relabel_as(Int4),
            (Decimal(bounds), Float8) => {
                call_exact("$decimal_to_float", [value, Value::from_int4(bounds.scale as i32)])?
            }
            _ if let Some(function) = list_overloads("$cast").iter().find(is_direct) => {
                self.apply_in_time_zone(function, vec![generalize_decimal(value)?], target)?
            }
            (Int4 | Float4 | Float8 | Decimal(_) | Numeric(_) | Text, Int2 | Int4) | (Int2 | Int4, Float4 | Float8) => {
                self.cast_value(value, Int8)?
            }
            (Jsonb, Bool) => call_exact("$json_scalar", [value, Value::from_text("boolean", Text)])?,
            (Jsonb, Int2 | Int4 | Int8 | Float4 | Float8 | Numeric(_)) => {
                self.cast_value(call_exact("$json_scalar", [value, Value::from_text("number", Text)])?, Type::NUMERIC)?
            }
            (INET, Text) => call_exact("$inet_to_text", [value])?,
            (_, Text) => self.format_value(value)?,
            (_, Varchar | Char) => self.cast_value(value, Text)?,
            (Text, Money | Oid | Opaque(_)) => bail!(Unsupported, "a literal of type {}", self.describe_type(target)),
            _ => bail!(Unsupported, "a cast from {} to {}", self.describe_type(source), self.describe_type(target)),
        };
        self.cast_value(step, target)
    }

    /// Calls the type's output function.
    pub(super) fn format_value(&mut self, value: Value) -> Result<Value> {
        let value = generalize_decimal(value)?;
        match value.sql_type {
            sql_type if let Some(function) = find_function("$output", &[sql_type]) => {
                self.apply_in_time_zone(function, vec![value], Type::Text)
            }
            Type::Opaque(oid) if !self.is_in_utc() && (ZONED_TEXT_OIDS.contains(&oid) || oid >= FIRST_USER_OID) => {
                bail!(
                    Unsupported,
                    "a cast from {} to text outside the time zone UTC",
                    self.describe_type(value.sql_type)
                )
            }
            Type::Opaque(oid) if !OTHER_TEXT_OIDS.contains(&oid) => Ok(value.relabel_as(Type::Text)),
            Type::Money | Type::Oid | Type::Opaque(_) => {
                bail!(Unsupported, "a cast from {} to text", self.describe_type(value.sql_type))
            }
            _ => Ok(value.relabel_as(Type::Text)),
        }
    }

    /// PostgreSQL's rule for UNION, CASE and similar constructs. Returns `None` if the categories differ.
    pub(super) fn find_common_type<'v>(values: impl IntoIterator<Item = &'v Value>) -> Option<Type> {
        let mut types =
            values.into_iter().map(|value| value.sql_type.erase_bounds()).filter(|&each| each != Type::Unknown);
        let first = types.next().unwrap_or(Type::Text);
        types.try_fold(first, |common, next| {
            let is_wider = !common.is_preferred() && common.has_implicit_cast(next) && !next.has_implicit_cast(common);
            (common.get_category() == next.get_category()).then_some(if is_wider { next } else { common })
        })
    }

    /// Converts `values` to one type and representation. Each numeric keeps its display scale.
    pub(in crate::sql) fn unify_values(&mut self, values: Vec<Value>, construct: &str) -> Result<Vec<Value>> {
        let Some(common_type) = Self::find_common_type(&values) else {
            bail!(Unsupported, "{construct} of the types ({})", self.describe_types(&values));
        };
        let overloads = &self.catalog.settings.search_path.overloads;
        if values.iter().any(|value| overloads.has_implicit_cast(common_type, value.sql_type)) {
            bail!(Unsupported, "{construct} of the types ({}) with a user-defined cast", self.describe_types(&values));
        }
        let values =
            values.into_iter().map(|value| self.coerce_value(value, common_type)).collect::<Result<Vec<_>>>()?;
        if !common_type.is_numeric() {
            return Ok(values);
        }
        let types: Vec<_> =
            values.iter().filter(|value| !value.is_null_constant()).map(|value| value.sql_type).collect();
        let bounds =
            types.iter().try_fold(Bounds::new(0, 0), |bounds, each| Some(bounds.unite_with(each.get_bounds()?)));
        let has_scale = |scale| types.iter().all(|each| matches!(each, Type::Decimal(own) if own.scale == scale));
        let target = bounds
            .filter(|&bounds| fits_decimal(bounds) && has_scale(bounds.scale))
            .map_or(Type::Numeric(bounds), Type::Decimal);
        let convert_value = |value: Value| match target {
            _ if value.is_null_constant() => Ok(Value::build_null(target)),
            Type::Decimal(bounds) => widen_decimal(value, bounds),
            _ => Ok(generalize_decimal(value)?.relabel_as(target)),
        };
        values.into_iter().map(convert_value).collect()
    }

    /// Converts a numeric to the representation that holds every numeric.
    pub(in crate::sql) fn erase_bounds(value: Value) -> Result<Value> {
        let sql_type = value.sql_type.erase_bounds();
        Ok(generalize_decimal(value)?.relabel_as(sql_type))
    }

    pub(in crate::sql) fn describe_types(&self, values: &[Value]) -> String {
        values.iter().take(20).map(|value| self.describe_type(value.sql_type)).collect::<Vec<_>>().join(", ")
    }
}
