//! Literals, parameters and the values that are fixed for a statement.

use arrow::datatypes::DataType;
use datafusion::logical_expr::lit;
use datafusion::scalar::ScalarValue;
use pg_query::Node;
use pg_query::protobuf::a_const::Val;
use pg_query::protobuf::{AConst, SqlValueFunction, SqlValueFunctionOp};
use waterline_scalar::{Type, bail};

use super::decimals::parse_numeric_constant;
use crate::sql::value::Value;
use crate::sql::{Binder, MISSING_PARAMETER_MESSAGE, Result};

pub fn bind_constant(constant: &AConst) -> Result<Value> {
    Ok(match &constant.val {
        None => Value::build_null(Type::Unknown),
        Some(Val::Boolval(boolean)) => Value::from_condition(lit(boolean.boolval)),
        Some(Val::Ival(integer)) => Value::from_int4(integer.ival),
        Some(Val::Sval(string)) => Value::from_text(&string.sval, Type::Unknown),
        Some(Val::Fval(number)) => {
            let text = number.fval.replace('_', "");
            match text.parse::<i64>() {
                Ok(integer) => i32::try_from(integer).map_or(Value::from_int8(integer), Value::from_int4),
                Err(_) => parse_numeric_constant(&text)?,
            }
        }
        Some(Val::Bsval(_)) => bail!(Unsupported, "a bit string literal"),
    })
}

impl Binder<'_> {
    /// A string takes its type from the context of its first use.
    pub(super) fn bind_parameter(&mut self, number: i32) -> Result<Value> {
        let Some(parameters) = self.parameters else { return Ok(Value::build_null(Type::Unknown)) };
        let Some(parameter) = parameters.get((number as usize).wrapping_sub(1)) else {
            bail!(Invalid, "{MISSING_PARAMETER_MESSAGE} ${number}")
        };
        let sql_type = match parameter.data_type() {
            DataType::Null | DataType::Utf8 | DataType::LargeUtf8 | DataType::Utf8View => Type::Unknown,
            DataType::Boolean => Type::Bool,
            DataType::Int8 | DataType::Int16 => Type::Int2,
            DataType::Int32 => Type::Int4,
            DataType::Float32 => Type::Float4,
            DataType::Float64 => Type::Float8,
            DataType::Binary | DataType::LargeBinary | DataType::BinaryView => Type::Bytea,
            DataType::FixedSizeBinary(16) => Type::Uuid,
            DataType::Date32 | DataType::Date64 => Type::Date,
            DataType::Time32(_) | DataType::Time64(_) => Type::Time,
            DataType::Timestamp(_, None) => Type::Timestamp,
            DataType::Timestamp(_, Some(_)) => Type::TimestampTz,
            // A literal of this size is numeric too.
            DataType::UInt64 if *parameter > ScalarValue::from(i64::MAX.cast_unsigned()) => Type::NUMERIC,
            other if other.is_integer() => Type::Int8,
            other if other.is_decimal() => Type::NUMERIC,
            other => bail!(Unsupported, "parameter ${number} of the Arrow type {other}"),
        };
        // The input functions check the ranges.
        let is_parsed = sql_type.is_numeric() || parameter.data_type().is_temporal();
        let passed_type = if is_parsed { Type::Unknown } else { sql_type };
        let Ok(constant) = parameter.cast_to(&passed_type.to_arrow_type()) else {
            bail!(Invalid, "parameter ${number} of the Arrow type {} is out of range", parameter.data_type())
        };
        let mut value = Value::new(lit(constant), passed_type);
        let target =
            if sql_type == Type::Unknown { self.parameter_types.resolve_use(&mut value, number) } else { sql_type };
        self.cast_value(value, target)
    }

    pub(super) fn get_current_time(&mut self, sql_type: Type) -> Result<Value> {
        let now = ScalarValue::TimestampMicrosecond(Some(self.start_time), None);
        let now = now.cast_to(&Type::TimestampTz.to_arrow_type())?;
        self.cast_value(Value::new(lit(now), Type::TimestampTz), sql_type)
    }

    pub(super) fn bind_value_function(&mut self, function: &SqlValueFunction) -> Result<Value> {
        self.get_current_time(match function.op() {
            SqlValueFunctionOp::SvfopCurrentDate => Type::Date,
            SqlValueFunctionOp::SvfopCurrentTimestamp => Type::TimestampTz,
            SqlValueFunctionOp::SvfopLocaltime => Type::Time,
            SqlValueFunctionOp::SvfopLocaltimestamp => Type::Timestamp,
            other => bail!(
                Unsupported,
                "{}",
                other.as_str_name().trim_start_matches("SVFOP_").replace("_N", " with a precision")
            ),
        })
    }

    /// Returns `None` for NULL.
    pub(in crate::sql) fn bind_constant_count(&mut self, node: &Node, clause: &str) -> Result<Option<i64>> {
        let value = self.with_new_scope(|binder| binder.bind_expression(node))?;
        self.refuse_custom_cast(value.sql_type, Type::Int8)?;
        match self.cast_value(value, Type::Int8)?.get_constant() {
            Some(ScalarValue::Int64(Some(..0))) => bail!(Invalid, "{clause} must not be negative"),
            Some(&ScalarValue::Int64(count)) => Ok(count),
            _ => bail!(Unsupported, "{clause} that is not a constant"),
        }
    }
}
