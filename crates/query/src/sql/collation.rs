//! Refuses the string operations whose result depends on a collation other than `C.UTF-8`.

use std::collections::HashMap;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::Expr;
use waterline_scalar::{Type, bail};
use waterline_types::schema::SqlType;

use super::Result;
use super::udf::get_call;
use super::value::Value;

/// What a collation has in common with `C.UTF-8`, from most to least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Collation {
    CaseRules,
    ByteOrder,
    ByteEquality,
    Nondeterministic,
}

impl Collation {
    fn from_sql_type(sql_type: &SqlType) -> Self {
        match sql_type {
            SqlType { has_default_case_rules: true, .. } => Self::CaseRules,
            SqlType { has_byte_order: true, .. } => Self::ByteOrder,
            SqlType { has_byte_equality: true, .. } => Self::ByteEquality,
            _ => Self::Nondeterministic,
        }
    }
}

/// Returns whether the string `expression` is sure to take its collation from a column or a COLLATE clause. A condition, or a
/// value of another type, passes none on.
fn inherits_collation(expression: &Expr) -> bool {
    match (expression, get_call(expression)) {
        (Expr::Column(_), _) | (_, Some(("$collate_c", ..))) => true,
        (Expr::Cast(cast), _) => inherits_collation(&cast.expr),
        (Expr::Case(case), _) => case
            .when_then_expr
            .iter()
            .map(|(_, result)| result)
            .chain(&case.else_expr)
            .any(|result| inherits_collation(result)),
        (_, Some((_, result_type, arguments))) => {
            (result_type.is_string() || result_type == Type::Citext) && arguments.iter().any(inherits_collation)
        }
        _ => false,
    }
}

/// An expression is assumed to have the least similar collation among the columns that it reads, and the database's if it may
/// inherit none.
pub struct Collations {
    database: Collation,
    /// By column of the plan, where it differs from the database's.
    columns: HashMap<Expr, Collation>,
}

impl Collations {
    pub fn new(uncollatable_type: Option<&SqlType>) -> Self {
        Self {
            database: uncollatable_type.map_or(Collation::CaseRules, Collation::from_sql_type),
            columns: HashMap::new(),
        }
    }

    fn set_collation(&mut self, column: &Expr, collation: Collation) {
        if collation != self.database {
            self.columns.insert(column.clone(), collation);
        }
    }

    pub fn register_stored_column(&mut self, column: &Expr, sql_type: &SqlType) {
        self.set_collation(column, Collation::from_sql_type(sql_type));
    }

    /// Returns `column` as a value that is computed from `sources`, and has the type of the first.
    pub fn derive_value(&mut self, column: Expr, sources: &[&Value]) -> Value {
        let sql_type = sources[0].sql_type;
        if sql_type.is_string() || sql_type == Type::Citext {
            let collation = sources.iter().map(|source| self.get_collation(&source.expression)).max();
            self.set_collation(&column, collation.unwrap_or(self.database));
        }
        Value::new(column, sql_type)
    }

    fn get_collation(&self, expression: &Expr) -> Collation {
        let mut collation = None;
        let visit_term = |term: &Expr| {
            let own_collation = match term {
                Expr::Column(_) => self.columns.get(term).copied().unwrap_or(self.database),
                Expr::ScalarFunction(call) if call.name() == "$collate_c" => Collation::ByteOrder,
                _ => return Ok(TreeNodeRecursion::Continue),
            };
            collation = collation.max(Some(own_collation));
            Ok(TreeNodeRecursion::Jump)
        };
        expression.apply(visit_term).expect("the visitor does not fail");
        let default = (!inherits_collation(expression)).then_some(self.database);
        collation.max(default).unwrap_or(self.database)
    }

    pub fn require_collation(&self, value: &Value, required: Collation) -> Result<()> {
        if !(value.sql_type.is_string() || value.sql_type == Type::Citext) {
            return Ok(());
        }
        // `citext` folds case by the database's collation.
        let has_other_folding = value.sql_type == Type::Citext && self.database != Collation::CaseRules;
        match required {
            _ if has_other_folding => bail!(Unsupported, "citext in a database whose collation is not C.UTF-8"),
            _ if self.get_collation(&value.expression) <= required => Ok(()),
            Collation::CaseRules => {
                bail!(Unsupported, "case mapping or a regular expression in a collation other than C.UTF-8")
            }
            Collation::ByteOrder => bail!(Unsupported, "ordering text in an ICU collation; add COLLATE \"C\""),
            _ => bail!(Unsupported, "text in a nondeterministic collation; add COLLATE \"C\""),
        }
    }
}
