//! Enums, whose values are labels and whose order is that of the labels in the catalog.

use datafusion::logical_expr::{Expr, lit};
use waterline_scalar::{Type, bail};

use crate::sql::value::{Value, build_case};
use crate::sql::{Binder, Result};

impl Binder<'_> {
    pub(super) fn parse_enum_label(&self, literal: Value, oid: u32) -> Result<Value> {
        let label = literal.get_constant_text().expect("an unknown value is a literal");
        if !self.catalog.get_enum_labels(oid)?.iter().any(|known| known == label) {
            bail!(Invalid, "invalid input value for enum {}: \"{label:.100}\"", self.describe_type(Type::Enum(oid)));
        }
        Ok(literal.relabel_as(Type::Enum(oid)))
    }

    /// Returns each label and its rank, as constants.
    fn list_enum_ranks(&self, oid: u32) -> Result<impl Iterator<Item = (Expr, Expr)>> {
        let labels =
            self.catalog.get_enum_labels(oid)?.iter().map(|label| Value::from_text(label, Type::Text).expression);
        Ok(labels.zip((0i32..).map(lit)))
    }

    pub(super) fn convert_label_to_rank(&self, value: &Expr, oid: u32) -> Result<Value> {
        let branches = self.list_enum_ranks(oid)?.map(|(label, rank)| (value.clone().eq(label), rank));
        Ok(Value::new(build_case(branches.collect(), Value::build_null(Type::Int4).expression), Type::Int4))
    }

    pub(super) fn convert_rank_to_label(&self, value: &Expr, oid: u32) -> Result<Value> {
        let branches = self.list_enum_ranks(oid)?.map(|(label, rank)| (value.clone().eq(rank), label));
        Ok(Value::new(build_case(branches.collect(), Value::build_null(Type::Text).expression), Type::Enum(oid)))
    }
}
