//! The select list, and references to it by name or position.

use pg_query::{Node, NodeEnum};
use waterline_scalar::bail;

use crate::sql::limits::{MAX_LIST_LENGTH, check_count};
use crate::sql::parameters::Clause;
use crate::sql::scope::NamedValue;
use crate::sql::syntax::{derive_column_name, expect_node, get_child, get_integer, get_unqualified_name, list_strings};
use crate::sql::value::Value;
use crate::sql::{Binder, Result};

/// An item of the select list. GROUP BY binds the items that it refers to before the others.
pub struct Target<'a> {
    name: String,
    /// `None` is a column of `*`.
    pub node: Option<&'a Node>,
    value: Option<Value>,
}

impl From<&NamedValue> for Target<'_> {
    fn from(column: &NamedValue) -> Self {
        Self { name: column.name.clone(), node: None, value: Some(column.value.clone()) }
    }
}

/// Returns the index of the target that `node` refers to by position or name.
pub fn find_target_index(node: &Node, targets: &[Target]) -> Option<usize> {
    match get_integer(node) {
        Some(position) => Some((position as usize).wrapping_sub(1)).filter(|&index| index < targets.len()),
        None => targets.iter().position(|target| Some(&*target.name) == get_unqualified_name(node)),
    }
}

impl Binder<'_> {
    pub(super) fn expand_targets<'a>(&mut self, nodes: &'a [Node]) -> Result<Vec<Target<'a>>> {
        let mut targets = Vec::new();
        for node in nodes {
            let target = expect_node!(node, ResTarget);
            let node = get_child(&target.val);
            if let Some(NodeEnum::ColumnRef(reference)) = &node.node
                && let qualifier = list_strings(&reference.fields)
                && qualifier.len() < reference.fields.len()
            {
                let Some(columns) = self.get_scope().namespace.find_columns(&qualifier)? else {
                    bail!(Invalid, "missing FROM-clause entry for table \"{}\"", qualifier.join("."));
                };
                targets.extend(columns.iter().map(Target::from));
            } else {
                let name = if target.name.is_empty() { derive_column_name(node) } else { target.name.clone() };
                targets.push(Target { name, node: Some(node), value: None });
            }
            check_count(targets.len(), MAX_LIST_LENGTH, "columns in a select list")?;
        }
        Ok(targets)
    }

    pub(super) fn bind_target(&mut self, target: &mut Target) -> Result<NamedValue> {
        if let (Some(node), None) = (target.node, &target.value) {
            let clause = self.parameter_types.set_clause(Clause::SelectList);
            target.value = Some(self.bind_expression(node)?);
            self.parameter_types.set_clause(clause);
        }
        Ok(NamedValue {
            name: target.name.clone(),
            value: target.value.clone().expect("a target has a node or a value"),
        })
    }

    /// Binds an item of ORDER BY, DISTINCT ON or GROUP BY, which may be the name or position of a target.
    pub(super) fn bind_target_reference(&mut self, node: &Node, targets: &mut [Target]) -> Result<Value> {
        if matches!(node.node, Some(NodeEnum::AConst(_))) {
            let target = get_integer(node).and_then(|position| targets.get_mut((position as usize).wrapping_sub(1)));
            let Some(target) = target else {
                bail!(Invalid, "a constant in ORDER BY or GROUP BY is not a position in the select list")
            };
            return Ok(self.bind_target(target)?.value);
        }
        let name = get_unqualified_name(node);
        let mut values = Vec::new();
        for target in targets.iter_mut().filter(|target| Some(&*target.name) == name) {
            values.push(self.bind_target(target)?.value);
        }
        values.dedup();
        if values.len() > 1 {
            bail!(Invalid, "the output column \"{}\" is ambiguous", name.unwrap_or_default());
        }
        values.pop().map_or_else(|| self.bind_expression(node), Ok)
    }
}
