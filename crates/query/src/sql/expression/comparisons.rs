//! Comparisons. DataFusion compares keys, whose Arrow order and equality are PostgreSQL's of the values.

use datafusion::logical_expr::utils::{split_conjunction, split_conjunction_owned};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, binary_expr};
use pg_query::protobuf::{AExpr, AExprKind};
use pg_query::{Node, NodeEnum};
use waterline_scalar::{Bounds, Category, MAX_DECIMAL_PRECISION, Type, bail};

use super::decimals::{apply_numeric_modifier, fits_decimal, generalize_decimal, widen_decimal};
use crate::sql::collation::Collation;
use crate::sql::limits::{MAX_DEPTH, check_count};
use crate::sql::syntax::{expect_node, get_child, get_object_name, list_row_fields};
use crate::sql::value::{Value, call_exact, call_typed, combine_conditions, encode_nullable_key};
use crate::sql::{Binder, Result};

pub fn parse_comparison_operator(name: &str) -> Option<Operator> {
    Some(match name {
        "=" => Operator::Eq,
        "<>" => Operator::NotEq,
        "<" => Operator::Lt,
        "<=" => Operator::LtEq,
        ">" => Operator::Gt,
        ">=" => Operator::GtEq,
        _ => return None,
    })
}

/// The type in which PostgreSQL's operators, including those on two different types, compute or compare.
pub fn find_operand_type(left: Type, right: Type) -> Option<Type> {
    let [left, right] = [left, right].map(Type::erase_bounds);
    Some(match (left, right) {
        (Type::Unknown, Type::Unknown | Type::Varchar) | (Type::Varchar, Type::Unknown) => Type::Text,
        (Type::Unknown, other) | (other, Type::Unknown) => other,
        _ if left == right => left,
        _ if left.get_category() != right.get_category() => return None,
        _ if left.is_float() || right.is_float() => Type::Float8,
        (Type::Char, Type::Varchar) | (Type::Varchar, Type::Char) => Type::Char,
        _ if left.is_string() => Type::Text,
        _ if left.has_implicit_cast(right) => right,
        _ if right.has_implicit_cast(left) => left,
        _ => return None,
    })
}

/// Joins conditions by OR. Equalities with constants become an IN list, and conjuncts that all conditions share move
/// out, where a join can use them as its keys.
pub fn build_disjunction(mut conditions: Vec<Expr>) -> Expr {
    fn split_equality(condition: &Expr) -> Option<(&Expr, Expr)> {
        let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = condition else { return None };
        right.as_literal().map(|_| (&**left, (**right).clone()))
    }
    if let Some(equalities @ [(operand, _), _, ..]) =
        conditions.iter().map(split_equality).collect::<Option<Vec<_>>>().as_deref()
        && equalities.iter().all(|equality| equality.0 == *operand)
    {
        return (*operand).clone().in_list(equalities.iter().map(|equality| equality.1.clone()).collect(), false);
    }
    let is_shared = |conjunct: &&Expr| {
        !crate::sql::is_fallible(conjunct)
            && conditions[1..].iter().all(|other| split_conjunction(other).contains(conjunct))
    };
    let first_conjuncts = conditions.first().filter(|_| conditions.len() > 1).map_or(Vec::new(), split_conjunction);
    let mut conjuncts: Vec<_> = first_conjuncts.into_iter().take(20).filter(is_shared).cloned().collect();
    // A shared conjunct may keep a fallible one from being evaluated, so it then stays in each condition.
    if !conjuncts.is_empty() && !conditions.iter().any(crate::sql::is_fallible) {
        for condition in &mut conditions {
            let mut own_conjuncts = split_conjunction_owned(std::mem::take(condition));
            own_conjuncts.retain(|conjunct| !conjuncts.contains(conjunct));
            *condition = combine_conditions(Operator::And, own_conjuncts);
        }
    }
    conjuncts.push(combine_conditions(Operator::Or, conditions));
    combine_conditions(Operator::And, conjuncts)
}

impl Binder<'_> {
    /// Returns an expression that is equal exactly where PostgreSQL finds the values equal.
    pub(in crate::sql) fn build_equality_key(&self, value: &Value) -> Result<Expr> {
        Ok(self.build_key_value(value)?.expression)
    }

    fn build_key_value(&self, value: &Value) -> Result<Value> {
        self.collations.require_collation(value, Collation::ByteEquality)?;
        let value = value.clone();
        Ok(match value.sql_type {
            Type::Float4 | Type::Float8 | Type::Char | Type::Citext | Type::Jsonb => call_exact("$sort_key", [value])?,
            Type::Numeric(_) => call_exact("$numeric_sort_key", [value])?,
            Type::Interval => {
                call_typed("$microseconds", [value], Type::Decimal(Bounds::new(MAX_DECIMAL_PRECISION, 0)))?
            }
            Type::Json | Type::Opaque(_) => {
                bail!(Unsupported, "comparing values of type {}", self.describe_type(value.sql_type))
            }
            _ => value,
        })
    }

    pub(in crate::sql) fn build_sort_key(&self, value: &Value) -> Result<Expr> {
        if let Type::Enum(oid) = value.sql_type {
            return Ok(self.convert_label_to_rank(&value.expression, oid)?.expression);
        } else if value.sql_type == Type::Jsonb {
            bail!(Unsupported, "ordering values of type {}", self.describe_type(value.sql_type));
        }
        self.collations.require_collation(value, Collation::ByteOrder)?;
        self.build_equality_key(value)
    }

    /// Converts both operands to one type and representation.
    fn align_operands(&mut self, left: Value, right: Value) -> Result<[Value; 2]> {
        let Some(operand_type) = find_operand_type(left.sql_type, right.sql_type) else {
            bail!(Unsupported, "comparing values of the types ({})", self.describe_types(&[left, right]));
        };
        let left = self.cast_value(left, operand_type)?;
        let right = self.cast_value(right, operand_type)?;
        if let (Type::Decimal(left_bounds), Type::Decimal(right_bounds)) = (left.sql_type, right.sql_type)
            && let bounds = left_bounds.unite_with(right_bounds)
            && fits_decimal(bounds)
        {
            return Ok([widen_decimal(left, bounds)?, widen_decimal(right, bounds)?]);
        }
        Ok([generalize_decimal(left)?, generalize_decimal(right)?])
    }

    /// Gives a constant the type of the other operand if that keeps its value. The other operand then needs no cast,
    /// so a scan can skip files by it.
    fn narrow_constant(&mut self, constant: &Value, other: &Value) -> Option<Value> {
        let is_exact = |sql_type: Type| {
            matches!(sql_type.get_category(), Category::Number | Category::DateTime) && !sql_type.is_float()
        };
        let operand_type = find_operand_type(constant.sql_type, other.sql_type)?;
        if constant.sql_type == other.sql_type
            || constant.get_constant().is_none()
            || other.get_constant().is_some()
            || !is_exact(operand_type)
            // Around a change of the zone's offset, local times and instants have different orders.
            || constant.sql_type == Type::TimestampTz && !self.is_in_utc()
        {
            return None;
        }
        let mut narrowed = self.cast_value(constant.clone(), other.sql_type).ok()?;
        if let Type::Decimal(bounds) = other.sql_type {
            narrowed = apply_numeric_modifier(narrowed, bounds.get_precision() as i32, bounds.scale as i32).ok()?;
        }
        let [old, new] = self.align_operands(constant.clone(), narrowed.clone()).ok()?;
        (old.expression == new.expression).then_some(narrowed)
    }

    /// `operator` must be the one that PostgreSQL looks up for each pair of fields, also if the binder then uses others.
    pub(super) fn refuse_comparison_overload<'v>(
        &self,
        left: impl IntoIterator<Item = &'v Value>,
        operator: Operator,
        right: impl IntoIterator<Item = &'v Value>,
    ) -> Result<()> {
        let name = match operator {
            Operator::NotEq => "<>".to_owned(),
            Operator::IsDistinctFrom | Operator::IsNotDistinctFrom => "=".to_owned(),
            _ => operator.to_string(),
        };
        left.into_iter().zip(right).try_for_each(|(left, right)| self.refuse_user_overload(&name, [left, right]))
    }

    pub(in crate::sql) fn compare_values(&mut self, left: Value, operator: Operator, right: Value) -> Result<Expr> {
        self.refuse_comparison_overload([&left], operator, [&right])?;
        let left = self.narrow_constant(&left, &right).unwrap_or(left);
        let right = self.narrow_constant(&right, &left).unwrap_or(right);
        let needs_order = matches!(operator, Operator::Lt | Operator::LtEq | Operator::Gt | Operator::GtEq);
        let build_key = if needs_order { Self::build_sort_key } else { Self::build_equality_key };
        let [left, right] = self.align_operands(left, right)?;
        if operator == Operator::IsNotDistinctFrom {
            let [left, right] = [left, right].map(|operand| {
                let key = self.build_key_value(&operand)?;
                encode_nullable_key(key.expression, &key.sql_type.to_arrow_type())
            });
            return Ok(combine_conditions(
                Operator::And,
                left?.into_iter().zip(right?).map(|(left, right)| left.eq(right)).collect(),
            ));
        }
        Ok(binary_expr(build_key(self, &left)?, operator, build_key(self, &right)?))
    }

    pub(super) fn compare_rows(&mut self, left: &[Value], operator: Operator, right: &[Value]) -> Result<Expr> {
        if left.len() != right.len() {
            bail!(Invalid, "cannot compare {} columns with {}", left.len(), right.len());
        }
        check_count(left.len(), MAX_DEPTH / 2, "fields in a row comparison")?;
        self.budget.charge_expression(&left[0].expression, 1)?;
        self.refuse_comparison_overload(&left[..1], operator, right)?;
        let mut compare_first = |operator| self.compare_values(left[0].clone(), operator, right[0].clone());
        if left.len() == 1 {
            return compare_first(operator);
        }
        let (is_decided, is_tied) = match operator {
            Operator::Eq | Operator::IsNotDistinctFrom => (None, Some(compare_first(operator)?)),
            Operator::NotEq | Operator::IsDistinctFrom => (Some(compare_first(operator)?), None),
            Operator::Lt | Operator::LtEq => (Some(compare_first(Operator::Lt)?), Some(compare_first(Operator::Eq)?)),
            _ => (Some(compare_first(Operator::Gt)?), Some(compare_first(Operator::Eq)?)),
        };
        let rest = self.compare_rows(&left[1..], operator, &right[1..])?;
        let rest = combine_conditions(Operator::And, is_tied.into_iter().chain([rest]).collect());
        Ok(combine_conditions(Operator::Or, is_decided.into_iter().chain([rest]).collect()))
    }

    fn compare_with_node(&mut self, left: &[Value], operator: Operator, right: &Node) -> Result<Expr> {
        let right = self.bind_expressions(list_row_fields(right))?;
        self.compare_rows(left, operator, &right)
    }

    /// Binds a comparison operator, IS DISTINCT FROM, BETWEEN, IN, ANY or ALL.
    pub(super) fn bind_comparison(&mut self, operation: &AExpr) -> Result<Expr> {
        use AExprKind::*;
        let left = self.bind_expressions(list_row_fields(get_child(&operation.lexpr)))?;
        let right = get_child(&operation.rexpr);
        let name = get_object_name(&operation.name);
        match (operation.kind(), parse_comparison_operator(&name)) {
            (AexprOp, Some(operator)) => self.compare_with_node(&left, operator, right),
            (AexprDistinct, _) => self.compare_with_node(&left, Operator::IsDistinctFrom, right),
            (AexprNotDistinct, _) => self.compare_with_node(&left, Operator::IsNotDistinctFrom, right),
            (AexprIn, operator) => {
                let operator = operator.unwrap_or(Operator::NotEq);
                let is_member = self.bind_in_list(&left, operator, &expect_node!(right, List).items)?;
                Ok(if operator == Operator::Eq { is_member } else { !is_member })
            }
            (kind @ (AexprBetween | AexprNotBetween | AexprBetweenSym | AexprNotBetweenSym), _) => {
                let bounds = &expect_node!(right, List).items;
                let (lower_operator, upper_operator, bound_connective, order_connective) = match kind {
                    AexprBetween | AexprBetweenSym => (Operator::GtEq, Operator::LtEq, Operator::And, Operator::Or),
                    _ => (Operator::Lt, Operator::Gt, Operator::Or, Operator::And),
                };
                let mut compare_with_bounds = |lower, upper| -> Result<Expr> {
                    let lower = self.compare_with_node(&left, lower_operator, lower)?;
                    Ok(binary_expr(lower, bound_connective, self.compare_with_node(&left, upper_operator, upper)?))
                };
                let condition = compare_with_bounds(&bounds[0], &bounds[1])?;
                Ok(match kind {
                    AexprBetween | AexprNotBetween => condition,
                    _ => binary_expr(condition, order_connective, compare_with_bounds(&bounds[1], &bounds[0])?),
                })
            }
            (kind @ (AexprOpAny | AexprOpAll), _) if left.len() == 1 => {
                let mut conditions = Vec::new();
                for element in self.bind_array_elements(right)? {
                    self.budget.charge_expression(&left[0].expression, 1)?;
                    let result = self.apply_operator(&name, left[0].clone(), element)?;
                    conditions.push(self.coerce_value(result, Type::Bool)?.expression);
                }
                Ok(if kind == AexprOpAny {
                    build_disjunction(conditions)
                } else {
                    combine_conditions(Operator::And, conditions)
                })
            }
            _ => bail!(Unsupported, "the operator {name} on rows"),
        }
    }

    /// If several members read no column, PostgreSQL first converts those to a common type with the left operand.
    /// `operator` is `<>` for NOT IN, whose result the caller negates.
    fn bind_in_list(&mut self, left: &[Value], operator: Operator, members: &[Node]) -> Result<Expr> {
        let mut rows =
            members.iter().map(|member| self.bind_expressions(list_row_fields(member))).collect::<Result<Vec<_>>>()?;
        let schema = self.get_scope().plan.schema().clone();
        let reads_no_column =
            |value: &&mut Value| !value.expression.column_refs().into_iter().any(|column| schema.has_column(column));
        let constants: Vec<_> = rows.iter_mut().map(|row| &mut row[0]).filter(reads_no_column).collect();
        if let ([operand], 2..) = (left, constants.len())
            && let Some(common_type) =
                Self::find_common_type([operand].into_iter().chain(constants.iter().map(|value| &**value)))
        {
            // PostgreSQL compares with the constants first, so they give a parameter its type.
            self.coerce_value(operand.clone(), common_type)?;
            for constant in constants {
                *constant = self.coerce_value(constant.clone(), common_type)?;
            }
        }
        rows.iter().try_for_each(|row| self.refuse_comparison_overload(left, operator, row))?;
        Ok(build_disjunction(rows.iter().map(|row| self.compare_rows(left, Operator::Eq, row)).collect::<Result<_>>()?))
    }

    /// Accepts `ARRAY[...]` or a literal without quoted elements, with an optional cast.
    pub(super) fn bind_array_elements(&mut self, node: &Node) -> Result<Vec<Value>> {
        let (node, type_name) = match &node.node {
            Some(NodeEnum::TypeCast(cast)) if cast.type_name.iter().any(|name| !name.array_bounds.is_empty()) => {
                (get_child(&cast.arg), cast.type_name.as_ref())
            }
            _ => (node, None),
        };
        let elements = if let Some(NodeEnum::AArrayExpr(array)) = &node.node {
            let elements = self.bind_expressions(&array.elements)?;
            if type_name.is_some() { elements } else { self.unify_values(elements, "ARRAY")? }
        } else {
            let value = self.bind_expression(node)?;
            let text = value.get_constant_text().filter(|_| value.sql_type == Type::Unknown);
            let Some(elements) = text.and_then(parse_array_literal) else {
                bail!(Unsupported, "an array operand other than ARRAY[...] or a literal without quotes");
            };
            elements
        };
        let Some(type_name) = type_name else { return Ok(elements) };
        elements.into_iter().map(|element| self.cast_to_named_type(element, type_name)).collect()
    }
}

fn parse_array_literal(text: &str) -> Option<Vec<Value>> {
    let content =
        text.strip_prefix('{')?.strip_suffix('}').filter(|content| !content.contains(['{', '}', '"', '\\']))?;
    let parse_element = |element: &str| match element.trim_ascii() {
        "" => None,
        element if element.eq_ignore_ascii_case("null") => Some(Value::build_null(Type::Unknown)),
        element => Some(Value::from_text(element, Type::Unknown)),
    };
    if content.is_empty() { Some(Vec::new()) } else { content.split(',').map(parse_element).collect() }
}
