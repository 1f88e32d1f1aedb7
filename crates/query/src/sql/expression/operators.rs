//! Arithmetic, string, pattern and JSON operators.

use datafusion::logical_expr::lit;
use pg_query::protobuf::{AExpr, AExprKind};
use waterline_scalar::{Bounds, Category, Type, bail};

use super::comparisons::{find_operand_type, parse_comparison_operator};
use super::decimals::{apply_exact_operator, build_decimal_constant};
use crate::sql::collation::Collation;
use crate::sql::syntax::{get_child, get_object_name};
use crate::sql::value::{Value, call_exact, call_typed};
use crate::sql::{Binder, Result};

impl Binder<'_> {
    pub(super) fn bind_operation(&mut self, operation: &AExpr) -> Result<Value> {
        let name = get_object_name(&operation.name);
        match operation.kind() {
            AExprKind::AexprSimilar => bail!(Unsupported, "SIMILAR TO"),
            AExprKind::AexprLike | AExprKind::AexprIlike | AExprKind::AexprNullif => {}
            AExprKind::AexprOp if parse_comparison_operator(&name).is_none() => {}
            _ => return self.bind_comparison(operation).map(Value::from_condition),
        }
        let left = operation.lexpr.as_ref().map(|node| self.bind_expression(node)).transpose()?;
        if let (Some(json), "#>" | "#>>") = (&left, &*name) {
            let steps = self.bind_array_elements(get_child(&operation.rexpr))?;
            return self.follow_json_path(json.clone(), steps, name == "#>>");
        }
        let right = self.bind_expression(get_child(&operation.rexpr))?;
        if left.is_none() {
            self.refuse_user_overload(&name, [&right])?;
        }
        match (left, &*name, right.sql_type) {
            (Some(left), ..) if operation.kind() == AExprKind::AexprNullif => self.apply_null_if(left, right),
            (Some(left), ..) => self.apply_operator(&name, left, right),
            (None, "+", sql_type) if sql_type.get_category() == Category::Number => Ok(right),
            (None, "-", sql_type @ Type::Decimal(_)) => {
                call_typed("$decimal-", [build_decimal_constant(0, Bounds::new(1, 0)), right], sql_type)
            }
            (None, ..) => self.call_function(&name, vec![right]),
        }
    }

    pub(in crate::sql) fn apply_operator(&mut self, name: &str, left: Value, right: Value) -> Result<Value> {
        if let Some(operator) = parse_comparison_operator(name) {
            return self.compare_values(left, operator, right).map(Value::from_condition);
        }
        self.refuse_user_overload(name, [&left, &right])?;
        let operand_type = find_operand_type(left.sql_type, right.sql_type);
        match (name, operand_type) {
            ("+" | "-" | "*" | "/" | "%", Some(operand_type)) if operand_type.get_category() == Category::Number => {
                let left = self.cast_value(left, operand_type)?;
                let right = self.cast_value(right, operand_type)?;
                if operand_type.is_numeric() && matches!(name, "+" | "-" | "*") {
                    return apply_exact_operator(name, left, right);
                }
                self.call_function(name, vec![left, right])
            }
            ("||", _) => self.concatenate_values(left, right),
            ("->>", _) => call_exact("$json_to_text", [self.call_function("->", vec![left, right])?]),
            ("~~" | "!~~" | "~~*" | "!~~*" | "~" | "!~" | "~*" | "!~*", _) => self.match_pattern(name, left, right),
            // An untyped literal is first assumed to have the other operand's type.
            (_, Some(operand_type))
                if [left.sql_type, right.sql_type].contains(&Type::Unknown)
                    && waterline_scalar::find_function(name, &[operand_type; 2]).is_some() =>
            {
                let arguments = vec![self.cast_value(left, operand_type)?, self.cast_value(right, operand_type)?];
                self.call_function(name, arguments)
            }
            _ => self.call_function(name, vec![left, right]),
        }
    }

    fn concatenate_values(&mut self, left: Value, right: Value) -> Result<Value> {
        let types = [left.sql_type, right.sql_type];
        let has_own_operator = types.iter().any(|each| matches!(each, Type::Bytea | Type::Jsonb | Type::Opaque(_)));
        if has_own_operator
            || !types.iter().any(|&each| each.is_string() || matches!(each, Type::Unknown | Type::Citext))
        {
            bail!(Unsupported, "||({})", self.describe_types(&[left, right]));
        }
        // PostgreSQL casts an operand of another type to text.
        [&left, &right].into_iter().try_for_each(|operand| self.refuse_custom_cast(operand.sql_type, Type::Text))?;
        call_exact("||", [self.cast_value(left, Type::Text)?, self.cast_value(right, Type::Text)?])
    }

    fn match_pattern(&mut self, operator: &str, text: Value, pattern: Value) -> Result<Value> {
        // A pattern sees the padding of `character`.
        let mut text = if text.sql_type == Type::Char {
            text.relabel_as(Type::Text)
        } else {
            self.coerce_value(text, Type::Text)?
        };
        let mut pattern = self.coerce_value(pattern, Type::Text)?;
        let ignores_case = operator.ends_with('*');
        let translated = if operator.contains("~~") {
            if ignores_case {
                text = self.call_function("lower", vec![text])?;
                pattern = self.call_function("lower", vec![pattern])?;
            }
            self.collations.require_collation(&text, Collation::ByteEquality)?;
            self.call_function("$translate_like", vec![pattern])?
        } else {
            self.translate_regex(
                &text,
                pattern,
                Value::from_text(if ignores_case { "i" } else { "" }, Type::Text),
                false,
            )?
        };
        let is_match = call_exact("$is_match", [text, translated])?.expression;
        Ok(Value::from_condition(if operator.starts_with('!') { !is_match } else { is_match }))
    }

    pub(super) fn translate_regex(
        &mut self,
        text: &Value,
        pattern: Value,
        flags: Value,
        needs_extent: bool,
    ) -> Result<Value> {
        self.collations.require_collation(text, Collation::CaseRules)?;
        self.collations.require_collation(&pattern, Collation::CaseRules)?;
        call_exact("$translate_regex", [pattern, flags, Value::from_condition(lit(needs_extent))])
    }

    pub(super) fn follow_json_path(&mut self, mut json: Value, steps: Vec<Value>, returns_text: bool) -> Result<Value> {
        // On `json`, PostgreSQL's paths also search the members that a later duplicate key overrides.
        if json.sql_type != Type::Jsonb || steps.len() > 20 {
            bail!(Unsupported, "a JSON path of {} steps on {}", steps.len(), self.describe_type(json.sql_type));
        }
        for step in steps {
            json = call_exact("$json_path_step", [json, self.coerce_value(step, Type::Text)?])?;
        }
        if returns_text { call_exact("$json_to_text", [json]) } else { Ok(json) }
    }
}
