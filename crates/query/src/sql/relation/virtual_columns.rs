//! Lets DISTINCT and set operations ignore a virtual generated column whose value follows from the other compared columns.

use pg_query::NodeEnum;
use pg_query::protobuf::SelectStmt;
use waterline_types::TableId;

use crate::sql::Binder;
use crate::sql::value::Value;

/// The column's table, and its position in the descriptor.
type ColumnId = (TableId, usize);

pub struct VirtualColumn {
    pub id: ColumnId,
    pub primary_key: Vec<Value>,
    /// The values from which the column could be computed.
    pub inputs: Vec<Value>,
}

/// Two rows with equal outputs at `indexes` have the same value of the virtual column `id`.
#[derive(PartialEq)]
pub struct Dependency {
    id: ColumnId,
    indexes: Vec<usize>,
}

impl Binder<'_> {
    /// Returns `None` unless `value` is a virtual column that `outputs`, the select list of `select`, determines.
    pub(super) fn find_dependency(&self, select: &SelectStmt, outputs: &[Value], value: &Value) -> Option<Dependency> {
        let column = self.virtual_columns.get(&value.expression)?;
        let find_indexes = |values: &[Value]| -> Option<Vec<usize>> {
            values.iter().map(|value| outputs.iter().position(|output| output == value)).collect()
        };
        let find_input_indexes = || {
            // The column can distinguish a row of NULLs from the padding of an outer join, and 1.0 from 1.00.
            let has_no_join = select.from_clause.iter().all(|item| matches!(item.node, Some(NodeEnum::RangeVar(_))));
            let is_own_key = |input: &Value| self.build_equality_key(input).is_ok_and(|key| key == input.expression);
            find_indexes(&column.inputs).filter(|_| has_no_join && column.inputs.iter().all(is_own_key))
        };
        let indexes = find_indexes(&column.primary_key).filter(|key| !key.is_empty()).or_else(find_input_indexes)?;
        Some(Dependency { id: column.id, indexes })
    }

    /// Records that `value`, one of the `outputs` of a set operation, has the `dependency` of both operands.
    pub(super) fn register_dependency(&mut self, outputs: &[Value], value: &Value, dependency: Dependency) {
        let inputs = dependency.indexes.iter().map(|&index| outputs[index].clone()).collect();
        let column = VirtualColumn { id: dependency.id, primary_key: Vec::new(), inputs };
        self.virtual_columns.insert(value.expression.clone(), column);
    }
}
