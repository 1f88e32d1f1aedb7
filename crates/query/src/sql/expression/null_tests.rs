//! IS NULL and IS NOT NULL, which test each field of a row.

use datafusion::logical_expr::{Expr, Operator, binary_expr};
use pg_query::NodeEnum;
use pg_query::protobuf::{NullTest, NullTestType};
use waterline_scalar::{Type, bail};

use super::casts::FIRST_USER_OID;
use crate::sql::syntax::{get_child, list_row_fields};
use crate::sql::value::{Value, combine_conditions};
use crate::sql::{Binder, Result};

// A composite value is stored as its text, in which a NULL field is empty and unquoted.
const ONLY_NULLS_PATTERN: &str = r"^\(,*\)$";
const NO_NULL_PATTERN: &str = r#"^\(("([^"]|"")*"|[^,"]+)(,("([^"]|"")*"|[^,"]+))*\)$"#;

impl Binder<'_> {
    pub(super) fn bind_null_test(&mut self, test: &NullTest) -> Result<Expr> {
        let (operand, is_null_test) = (get_child(&test.arg), test.nulltesttype() == NullTestType::IsNull);
        let fields = self.bind_expressions(list_row_fields(operand))?;
        if let [value] = &fields[..]
            && !matches!(operand.node, Some(NodeEnum::RowExpr(_)))
            && self.is_composite(value.sql_type)?
        {
            let pattern = Value::from_text(if is_null_test { ONLY_NULLS_PATTERN } else { NO_NULL_PATTERN }, Type::Text);
            let is_match = binary_expr(value.expression.clone(), Operator::RegexMatch, pattern.expression);
            return Ok(if is_null_test { is_match.is_not_false() } else { is_match.is_true() });
        }
        let apply_test = if is_null_test { Expr::is_null } else { Expr::is_not_null };
        Ok(combine_conditions(Operator::And, fields.into_iter().map(|field| apply_test(field.expression)).collect()))
    }

    fn is_composite(&self, sql_type: Type) -> Result<bool> {
        match sql_type {
            // A compute node offloads no test of a row's fields.
            Type::Opaque(oid @ FIRST_USER_OID..) if self.catalog.planned_tables.is_none() => {
                match self.catalog.settings.search_path.is_composite_type(oid) {
                    Some(is_composite) => Ok(is_composite),
                    None => {
                        bail!(Unsupported, "IS NULL on {}, a type of another database", self.describe_type(sql_type))
                    }
                }
            }
            _ => Ok(false),
        }
    }
}
