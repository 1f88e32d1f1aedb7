//! Function calls, and PostgreSQL's choice among overloads.

use itertools::Itertools;
use pg_query::protobuf::FuncCall;
use waterline_scalar::json::quote_string;
use waterline_scalar::{Category, Function, Type, bail, list_overloads};

use super::casts::resolve_unknown;
use super::decimals::{estimate_result_bounds, generalize_decimal, round_decimal};
use crate::sql::collation::Collation;
use crate::sql::syntax::get_object_name;
use crate::sql::value::{Value, apply_function, build_case, call_exact};
use crate::sql::{Binder, Result};

fn retain_best(candidates: &mut Vec<&'static Function>, types: &[Type], is_match: impl Fn(Type, Type) -> bool) {
    let count_matches = |function: &Function| {
        types
            .iter()
            .zip(function.parameter_types)
            .filter(|&(&argument, &parameter)| is_match(argument, parameter))
            .count()
    };
    let best_count = candidates.iter().map(|function| count_matches(function)).max();
    candidates.retain(|function| Some(count_matches(function)) == best_count);
}

/// Follows "Type Conversion" in PostgreSQL's manual. Returns `None` if no overload fits, or several do.
fn resolve_overload(name: &str, types: &[Type]) -> Option<&'static Function> {
    // These also have overloads for MAC addresses or arrays.
    if matches!(name, "trunc" | "@>" | "<@") && types.iter().all(|&argument| argument == Type::Unknown) {
        return None;
    }
    let is_callable = |function: &&Function| {
        function.parameter_types.len() == types.len()
            && types
                .iter()
                .zip(function.parameter_types)
                .all(|(argument, &parameter)| argument.has_implicit_cast(parameter))
    };
    let mut candidates: Vec<_> = list_overloads(name).iter().copied().filter(is_callable).collect();
    retain_best(&mut candidates, types, |argument, parameter| argument == parameter);
    retain_best(&mut candidates, types, |argument, parameter| {
        argument == parameter || (parameter.is_preferred() && parameter.get_category() == argument.get_category())
    });
    for index in (0..types.len()).filter(|&index| types[index] == Type::Unknown) {
        let categories: Vec<_> =
            candidates.iter().map(|function| function.parameter_types[index].get_category()).collect();
        if categories.contains(&Category::String) {
            candidates.retain(|function| function.parameter_types[index].is_string());
        } else if categories.iter().any(|&category| category != categories[0]) {
            return None;
        }
    }
    retain_best(&mut candidates, types, |argument, parameter| argument == Type::Unknown && parameter.is_preferred());
    if let [function] = candidates[..] { Some(function) } else { None }
}

impl Binder<'_> {
    pub(super) fn bind_call(&mut self, call: &FuncCall) -> Result<Value> {
        let name = get_object_name(&call.funcname);
        if call.func_variadic || !name.starts_with(char::is_alphabetic) {
            bail!(Unsupported, "this call of \"{name}\"");
        } else if let Some(window) = &call.over {
            return self.bind_window_call(&name, call, window);
        } else if super::aggregates::AGGREGATE_NAMES.contains(&&*name) {
            return self.bind_aggregate_call(&name, call);
        } else if call.agg_star || call.agg_distinct || call.agg_filter.is_some() || !call.agg_order.is_empty() {
            bail!(Unsupported, "the aggregate function {name}");
        }
        let mut arguments = self.bind_arguments(call)?;
        let is_textual = |argument: &Value| argument.sql_type.has_implicit_cast(Type::Text);
        match (&*name, &arguments[..]) {
            ("now" | "transaction_timestamp" | "statement_timestamp", []) => self.get_current_time(Type::TimestampTz),
            ("current_lsn" | "waterline.current_lsn", []) => Ok(Value::from_int8(self.catalog.get_lsn().0 as i64)),
            ("date", [argument]) => {
                self.refuse_custom_cast(argument.sql_type, Type::Date)?;
                self.cast_value(arguments.remove(0), Type::Date)
            }
            ("age", [_]) => {
                arguments.insert(0, self.get_current_time(Type::Date)?);
                self.call_function("age", arguments)
            }
            ("concat", [_, ..]) => self.join_texts(Value::from_text("", Type::Text), arguments),
            ("concat_ws", [_, _, ..]) => self.join_texts(arguments.remove(0), arguments),
            ("substring" | "regexp_substr", [_, _])
            | ("regexp_like", [_, _] | [_, _, _])
            | ("regexp_replace", [_, _, _] | [_, _, _, _])
                if arguments.iter().all(is_textual) =>
            {
                self.call_regex_function(&name, arguments)
            }
            ("jsonb_extract_path" | "jsonb_extract_path_text", [Value { sql_type: Type::Jsonb, .. }, _, ..]) => {
                self.follow_json_path(arguments.remove(0), arguments, name.ends_with("text"))
            }
            ("jsonb_build_object", _) if arguments.len() % 2 == 0 => self.build_json_object(arguments),
            ("generate_series", _) if std::mem::take(&mut self.get_scope().allows_series) => {
                let (plan, value) = self.build_series(arguments)?;
                self.get_scope().plan = plan;
                Ok(value)
            }
            _ => self.call_function(&name, arguments),
        }
    }

    /// Calls the overload of a function or operator that PostgreSQL would choose.
    pub(super) fn call_function(&mut self, name: &str, arguments: Vec<Value>) -> Result<Value> {
        let types: Vec<_> = arguments.iter().map(|argument| argument.sql_type.erase_bounds()).collect();
        let Some(function) = resolve_overload(name, &types).filter(|function| function.kernel.is_some()) else {
            let kind = if name.starts_with(char::is_alphabetic) { "function" } else { "operator" };
            bail!(Unsupported, "the {kind} {name}({})", self.describe_types(&arguments));
        };
        if name == "round"
            && let Some(rounded) = round_decimal(&arguments)
        {
            return rounded;
        }
        let collation =
            if matches!(name, "lower" | "upper" | "initcap") { Collation::CaseRules } else { Collation::ByteEquality };
        let mut converted = Vec::new();
        for (argument, &parameter_type) in arguments.into_iter().zip(function.parameter_types) {
            let argument = generalize_decimal(self.cast_value(argument, parameter_type)?)?;
            self.collations.require_collation(&argument, collation)?;
            converted.push(argument);
        }
        let result_type = match function.result_type {
            Type::Numeric(_) => Type::Numeric(estimate_result_bounds(name, &converted)),
            other => other,
        };
        self.apply_in_time_zone(function, converted, result_type)
    }

    fn join_texts(&mut self, separator: Value, values: Vec<Value>) -> Result<Value> {
        let mut arguments = vec![self.coerce_value(separator, Type::Text)?];
        for value in values {
            arguments.push(self.format_value(value)?);
        }
        apply_function(list_overloads("$concat_ws")[0], arguments, Type::Text)
    }

    /// Builds the text of the object. Its cast orders the members, and keeps the last of equal keys.
    fn build_json_object(&mut self, arguments: Vec<Value>) -> Result<Value> {
        let mut parts = vec![Value::from_text("{", Type::Text)];
        for (index, (key, value)) in arguments.into_iter().map(resolve_unknown).tuples().enumerate() {
            let Some(name) = key.get_constant_text().filter(|_| key.sql_type == Type::Text) else {
                bail!(Unsupported, "jsonb_build_object with a key that is not constant text")
            };
            let prefix = format!("{}{}:", if index == 0 { "" } else { "," }, quote_string(name));
            let text = match value.sql_type {
                Type::Text | Type::Varchar => call_exact("$json_quote", [value.relabel_as(Type::Text)])?,
                Type::Bool
                | Type::Jsonb
                | Type::Int2
                | Type::Int4
                | Type::Int8
                | Type::Decimal(_)
                | Type::Numeric(_) => self.cast_value(value, Type::Text)?,
                other => bail!(Unsupported, "jsonb_build_object with a value of type {}", self.describe_type(other)),
            };
            let null_text = Value::from_text("null", Type::Text).expression;
            let text = build_case(vec![(text.expression.clone().is_null(), null_text)], text.expression);
            parts.extend([Value::from_text(prefix, Type::Text), Value::new(text, Type::Text)]);
        }
        parts.push(Value::from_text("}", Type::Text));
        let text = self.join_texts(Value::from_text("", Type::Text), parts)?;
        self.cast_value(text, Type::Jsonb)
    }

    fn call_regex_function(&mut self, name: &str, arguments: Vec<Value>) -> Result<Value> {
        let mut arguments =
            arguments.into_iter().map(|argument| self.cast_value(argument, Type::Text)).collect::<Result<Vec<_>>>()?;
        let text = arguments.remove(0);
        let pattern = arguments.remove(0);
        let replacement = (name == "regexp_replace").then(|| arguments.remove(0));
        let flags = arguments.pop().unwrap_or(Value::from_text("", Type::Text));
        let pattern = self.translate_regex(&text, pattern, flags.clone(), name != "regexp_like")?;
        match replacement {
            Some(replacement) => call_exact("$replace_matches", [text, pattern, replacement, flags]),
            None if name == "regexp_like" => call_exact("$is_match", [text, pattern]),
            None => call_exact(if name == "substring" { "$extract_group" } else { "$extract_match" }, [text, pattern]),
        }
    }
}
