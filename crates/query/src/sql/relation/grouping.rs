//! GROUP BY. With several grouping sets, each row is repeated for each set, with NULL for the keys outside it.

use std::collections::BTreeSet;

use datafusion::common::JoinType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, lit};
use pg_query::protobuf::{GroupingSetKind, SelectStmt};
use pg_query::{Node, NodeEnum};
use waterline_scalar::{Type, bail};

use super::targets::{Target, find_target_index};
use crate::sql::expression::{find_extreme_function, resolve_unknown};
use crate::sql::limits::check_count;
use crate::sql::plan::{append_columns, build_index_table, build_single_row, create_column, define_column, join_plans};
use crate::sql::scope::{Deferred, NamedValue, find_column};
use crate::sql::syntax::{format_syntax, get_unqualified_name, list_row_fields};
use crate::sql::value::{Value, build_case};
use crate::sql::{Binder, Result};

const MAX_SET_COUNT: usize = 256;

/// The columns of an aggregation, each with its definition.
#[derive(Default)]
pub struct Aggregation {
    keys: Vec<(Expr, Expr)>,
    calls: Vec<(Expr, Expr)>,
}

fn find_or_add_column(columns: &mut Vec<(Expr, Expr)>, definition: Expr, label: &str) -> Expr {
    let index = columns.iter().position(|column| column.1 == definition).unwrap_or_else(|| {
        columns.push((create_column(label), definition));
        columns.len() - 1
    });
    columns[index].0.clone()
}

impl Aggregation {
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty() && self.calls.is_empty()
    }

    pub fn add_key(&mut self, key: Expr) -> Expr {
        find_or_add_column(&mut self.keys, key, "key")
    }

    pub fn add_call(&mut self, call: Expr) -> Expr {
        find_or_add_column(&mut self.calls, call, "aggregate")
    }

    pub fn build_plan(self, input: LogicalPlan) -> Result<LogicalPlan> {
        if self.is_empty() {
            return Ok(build_single_row());
        }
        let mut orderings = self.calls.iter().filter_map(|call| match &call.1 {
            Expr::AggregateFunction(call) if !call.params.order_by.is_empty() => Some(&call.params.order_by),
            _ => None,
        });
        if orderings.next().is_some_and(|first| orderings.any(|other| other != first)) {
            bail!(Unsupported, "calls of string_agg with different orders in one SELECT");
        }
        let input = append_columns(input, self.keys.iter().map(|(column, key)| define_column(column, key.clone())))?;
        let has_keys = !self.keys.is_empty();
        let keys = self.keys.into_iter().map(|key| key.0).collect();
        let calls = self.calls.into_iter().map(|(column, call)| define_column(&column, call)).collect();
        let plan = LogicalPlan::Aggregate(Aggregate::try_new(input.into(), keys, calls)?);
        // DataFusion would push a constant filter below the aggregation, which has a row even without input.
        Ok(if has_keys { plan } else { super::limit_plan(plan, 0, Some(1)) })
    }
}

/// Indexes into `Grouping::values`, or into `Grouping::references`.
type GroupingSet = BTreeSet<usize>;

pub struct Grouping {
    values: Vec<Value>,
    /// Empty without a GROUP BY clause.
    sets: Vec<GroupingSet>,
    /// A table of the sets' indexes, and its column. Used only with several sets.
    index_table: (LogicalPlan, Expr),
    /// Tells the groups apart, before they are aggregated.
    pub partition_keys: Vec<Expr>,
    references: Vec<KeyReference>,
    /// The sets as indexes into `references`, before DISTINCT.
    reference_sets: Vec<GroupingSet>,
}

/// One way in which a GROUP BY clause names a key.
#[derive(PartialEq)]
struct KeyReference {
    key_index: usize,
    /// `None` unless it is the name or position of a target.
    target_index: Option<usize>,
}

impl Grouping {
    pub fn is_absent(&self) -> bool {
        self.sets.is_empty()
    }

    pub fn has_several_sets(&self) -> bool {
        self.sets.len() > 1
    }

    /// Returns whether there is a group even without rows.
    pub fn has_empty_set(&self) -> bool {
        self.is_absent() || self.sets.iter().any(GroupingSet::is_empty)
    }

    /// PostgreSQL identifies a key by its target, which for an expression is the first equal one. So it sets two equal targets
    /// to NULL separately, while here they are one key. Each set must therefore have all the targets of a key, or none.
    pub(super) fn check_key_targets(&self, columns: &[NamedValue]) -> Result<()> {
        if self.reference_sets.len() < 2 {
            return Ok(());
        }
        let resolve_target = |&KeyReference { key_index, target_index }: &KeyReference| {
            let find_equal_target = || columns.iter().position(|column| column.value == self.values[key_index]);
            (key_index, target_index.or_else(find_equal_target))
        };
        let targets = Vec::from_iter(self.references.iter().map(resolve_target));
        for set in &self.reference_sets {
            let set_targets = BTreeSet::from_iter(set.iter().map(|&index| targets[index]));
            let set_keys = BTreeSet::from_iter(set_targets.iter().map(|target| target.0));
            if targets.iter().any(|target| set_keys.contains(&target.0) && !set_targets.contains(target)) {
                bail!(Unsupported, "a grouping set with only one of two keys that are equal output columns");
            }
        }
        Ok(())
    }

    fn is_in_all_sets(&self, index: usize) -> bool {
        self.sets.iter().all(|set| set.contains(&index))
    }

    /// Returns the value at `index`, or NULL in the rows of the sets that lack it.
    fn mask_value(&self, index: usize) -> Value {
        let set_indexes: Vec<_> =
            (0i32..).zip(&self.sets).filter(|set| set.1.contains(&index)).map(|set| lit(set.0)).collect();
        let value = self.values[index].clone();
        if set_indexes.len() == self.sets.len() {
            value
        } else {
            value.keep_if(self.index_table.1.clone().in_list(set_indexes, false))
        }
    }
}

/// The distinct keys of a GROUP BY clause.
#[derive(Default)]
struct GroupingKeys {
    values: Vec<Value>,
    /// The syntax of each of `values`, or `None` for a column.
    syntaxes: Vec<Option<String>>,
    /// Whether two expressions, such as `price` and `+price`, have one value here. PostgreSQL sets them to NULL separately.
    has_merged_keys: bool,
    references: Vec<KeyReference>,
}

impl GroupingKeys {
    /// Returns the index of `value`, which is the result of `node`.
    fn find_or_add_key(&mut self, value: Value, node: Option<&Node>) -> usize {
        let syntax = node.filter(|node| !matches!(node.node, Some(NodeEnum::ColumnRef(_)))).map(format_syntax);
        if let Some(index) = self.values.iter().position(|other| *other == value) {
            self.has_merged_keys |= self.syntaxes[index] != syntax;
            return index;
        }
        self.values.push(value);
        self.syntaxes.push(syntax);
        self.values.len() - 1
    }

    fn find_or_add_reference(&mut self, reference: KeyReference) -> usize {
        self.references.iter().position(|other| *other == reference).unwrap_or_else(|| {
            self.references.push(reference);
            self.references.len() - 1
        })
    }
}

fn multiply_sets(left: &[GroupingSet], right: &[GroupingSet]) -> Result<Vec<GroupingSet>> {
    check_count(left.len() * right.len(), MAX_SET_COUNT, "grouping sets")?;
    Ok(left.iter().flat_map(|left| right.iter().map(move |right| left | right)).collect())
}

impl Binder<'_> {
    pub(super) fn bind_group_clause(&mut self, select: &SelectStmt, targets: &mut [Target]) -> Result<Grouping> {
        let mut keys = GroupingKeys::default();
        let mut reference_sets = Vec::from_iter((!select.group_clause.is_empty()).then(GroupingSet::new));
        for node in &select.group_clause {
            reference_sets = multiply_sets(&reference_sets, &self.bind_grouping_sets(node, targets, &mut keys)?)?;
        }
        let GroupingKeys { values, syntaxes, has_merged_keys, references } = keys;
        let list_keys =
            |set: &GroupingSet| GroupingSet::from_iter(set.iter().map(|&index| references[index].key_index));
        let mut sets = Vec::from_iter(reference_sets.iter().map(list_keys));
        if select.group_distinct {
            sets.sort();
            sets.dedup();
        }
        let index_table = build_index_table(0..sets.len())?;
        let mut grouping =
            Grouping { index_table, values, sets, partition_keys: Vec::new(), references, reference_sets };
        if grouping.has_several_sets() && (has_merged_keys || self.has_derived_key(&grouping, &syntaxes)?) {
            bail!(Unsupported, "grouping sets with a constant key, or with a key that is computed from the others");
        }
        for index in 0..grouping.values.len() {
            grouping.partition_keys.push(self.build_equality_key(&grouping.mask_value(index))?);
        }
        grouping.partition_keys.extend(grouping.has_several_sets().then(|| grouping.index_table.1.clone()));
        Ok(grouping)
    }

    /// Returns whether an expression that is not written as a key can have the value of one. The select list is matched with
    /// the keys after binding, when an implicit cast looks like an explicit one, and `coalesce` like a CASE.
    fn has_derived_key(&mut self, grouping: &Grouping, syntaxes: &[Option<String>]) -> Result<bool> {
        let determined_values = self.list_determined_values(grouping);
        let is_determined = |term: &Expr| determined_values.iter().any(|value| value.expression == *term);
        let count_keys = |term: &Expr| grouping.values.iter().filter(|value| value.expression == *term).count();
        for (index, Value { expression, .. }) in grouping.values.iter().enumerate() {
            let (mut reads_key, mut reads_determined_column, mut reads_other_column) = (false, false, false);
            self.merged_definitions.get(expression).unwrap_or(expression).apply(|term| {
                if term != expression && count_keys(term) > 0 {
                    reads_key = true;
                    return Ok(TreeNodeRecursion::Jump);
                } else if is_determined(term) && syntaxes[index].is_some() {
                    reads_determined_column = true;
                } else if matches!(term, Expr::Column(_)) {
                    reads_other_column = true;
                }
                Ok(TreeNodeRecursion::Continue)
            })?;
            let is_never_masked = reads_determined_column && !reads_key && grouping.is_in_all_sets(index);
            if count_keys(expression) > 1 || !(reads_other_column || is_never_masked) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the columns of the tables whose primary key is in every set.
    fn list_determined_values(&mut self, grouping: &Grouping) -> Vec<Value> {
        let is_always_grouped = |column: &Value| {
            grouping.values.iter().position(|value| value == column).is_some_and(|index| grouping.is_in_all_sets(index))
        };
        let ranges = self.get_scope().namespace.ranges.iter();
        let determined_ranges =
            ranges.filter(|range| !range.primary_key.is_empty() && range.primary_key.iter().all(is_always_grouped));
        determined_ranges.flat_map(|range| &range.columns).map(|column| column.value.clone()).collect()
    }

    /// Returns sets of indexes into `keys.references`.
    fn bind_grouping_sets(
        &mut self,
        node: &Node,
        targets: &mut [Target],
        keys: &mut GroupingKeys,
    ) -> Result<Vec<GroupingSet>> {
        let Some(NodeEnum::GroupingSet(clause)) = &node.node else {
            let mut set = GroupingSet::new();
            for node in list_row_fields(node) {
                // Here an input column takes precedence over an output column of the same name.
                let columns = &self.get_scope().namespace.columns;
                let (value, source, target_index) =
                    match get_unqualified_name(node).map_or(Ok(None), |name| find_column(columns, name))? {
                        Some(value) => (value.clone(), None, None),
                        None => {
                            let target_index = find_target_index(node, targets);
                            let source = target_index.map_or(Some(node), |index| targets[index].node);
                            (resolve_unknown(self.bind_target_reference(node, targets)?), source, target_index)
                        }
                    };
                let key_index = keys.find_or_add_key(value, source);
                set.insert(keys.find_or_add_reference(KeyReference { key_index, target_index }));
                check_count(keys.values.len(), crate::sql::limits::MAX_LIST_LENGTH, "items in a clause")?;
            }
            return Ok(vec![set]);
        };
        let mut sets =
            if clause.kind() == GroupingSetKind::GroupingSetSets { Vec::new() } else { vec![GroupingSet::new()] };
        for node in &clause.content {
            let mut item = self.descend_level(|binder| binder.bind_grouping_sets(node, targets, keys))?;
            match clause.kind() {
                GroupingSetKind::GroupingSetRollup => item = multiply_sets(&sets[sets.len() - 1..], &item)?,
                GroupingSetKind::GroupingSetCube => item = multiply_sets(&sets, &item)?,
                _ => {}
            }
            sets.extend(item);
            check_count(sets.len(), MAX_SET_COUNT, "grouping sets")?;
        }
        Ok(sets)
    }

    pub(in crate::sql) fn bind_grouping_function(&mut self, arguments: &[Node]) -> Result<Value> {
        let arguments = self.bind_expressions(arguments)?;
        let Some(grouping) = &self.get_scope().grouping else { bail!(Invalid, "GROUPING is not allowed here") };
        let indexes: Option<Vec<_>> =
            arguments.iter().map(|argument| grouping.values.iter().position(|value| value == argument)).collect();
        let Some(indexes) = indexes.filter(|indexes| indexes.len() < 32) else {
            bail!(Invalid, "the arguments of GROUPING must be at most 31 grouping expressions");
        };
        let compute_mask =
            |set: &GroupingSet| lit(indexes.iter().fold(0, |mask, index| 2 * mask + i32::from(!set.contains(index))));
        let branches = (0i32..)
            .zip(&grouping.sets)
            .skip(1)
            .map(|(index, set)| (grouping.index_table.1.clone().eq(lit(index)), compute_mask(set)));
        Ok(Value::new(build_case(branches.collect(), compute_mask(&grouping.sets[0])), Type::Int4))
    }

    pub(in crate::sql) fn pick_any_value(&mut self, aggregation: &mut Aggregation, value: &Value) -> Value {
        let column =
            aggregation.add_call(find_extreme_function("min", value.sql_type).call(vec![value.expression.clone()]));
        self.collations.derive_value(column, &[value])
    }

    /// Returns the value of a group. Where equal values differ, such as 1.0 and 1.00, it is any one of them.
    pub(super) fn group_by_value(&mut self, aggregation: &mut Aggregation, value: &Value) -> Result<Value> {
        let key = self.build_equality_key(value)?;
        let is_own_key = key == value.expression;
        let column = aggregation.add_key(key);
        Ok(if is_own_key {
            self.collations.derive_value(column, &[value])
        } else {
            self.pick_any_value(aggregation, value)
        })
    }

    /// Aggregates the scope's plan, for each outer row if the scope is a correlated subquery.
    pub(super) fn apply_aggregation(&mut self, mut aggregation: Aggregation) -> Result<()> {
        let scope = self.get_scope();
        scope.ordering.clear();
        scope.is_aggregated = true;
        scope.partition_keys.iter_mut().for_each(|key| *key = aggregation.add_key(key.clone()));
        self.update_plan(|plan| aggregation.build_plan(plan))
    }

    /// Aggregates the scope's plan, and makes `outputs` and the remaining deferred operators read the groups.
    pub(super) fn apply_grouping<'e>(
        &mut self,
        grouping: &Grouping,
        outputs: impl Iterator<Item = &'e mut Expr>,
    ) -> Result<()> {
        let mut aggregation = std::mem::take(&mut self.get_scope().aggregation);
        let mut replacements = Vec::new();
        for (index, value) in grouping.values.iter().enumerate() {
            let grouped = self.group_by_value(&mut aggregation, &grouping.mask_value(index))?;
            replacements
                .extend(value.expression.any_column_refs().then(|| (value.expression.clone(), grouped.expression)));
        }
        let mut empty_sets = None;
        if grouping.has_several_sets() {
            let (table, set_index) = grouping.index_table.clone();
            self.update_plan(|plan| join_plans(table, plan, JoinType::Inner, Vec::new()))?;
            let mut grouped_index = aggregation.add_key(set_index.clone());
            if grouping.has_empty_set() {
                let (table, empty_index) =
                    build_index_table((0..grouping.sets.len()).filter(|&index| grouping.sets[index].is_empty()))?;
                empty_sets = Some((table, empty_index.clone().eq(grouped_index.clone())));
                grouped_index = build_case(vec![(grouped_index.clone().is_null(), empty_index)], grouped_index);
            }
            replacements.push((set_index, grouped_index));
        }
        let key_columns: Vec<_> = grouping.values.iter().flat_map(|value| value.expression.column_refs()).collect();
        let is_in_key = |deferred: &Deferred| key_columns.iter().any(|column| deferred.provides_column(column));
        let is_uncorrelated =
            |deferred: &Deferred| matches!(deferred, Deferred::Row { conditions, .. } if conditions.is_empty());
        let key_subqueries = self.get_scope().deferred.iter().filter(|deferred| is_in_key(deferred));
        let has_uncorrelated_key = key_subqueries.map(is_uncorrelated).reduce(|left, right| left || right);
        self.require_columns(aggregation.keys.iter().chain(&aggregation.calls).map(|column| &column.1), None)?;
        // A subquery has new columns at each binding, so a copy of the key would not be matched with it.
        // The copy of a correlated one is correlated too.
        let may_be_copy = |deferred: &Deferred| {
            !matches!(deferred, Deferred::Window(_))
                && has_uncorrelated_key
                    .is_some_and(|is_key_uncorrelated| is_key_uncorrelated || !is_uncorrelated(deferred))
        };
        if grouping.has_several_sets() && self.get_scope().deferred.iter().any(may_be_copy) {
            bail!(
                Unsupported,
                "a subquery both in a key of grouping sets and after them; name the key by its position, or compute it in FROM"
            );
        }

        let determined_values = self.list_determined_values(grouping);
        let mut deferred = std::mem::take(&mut self.get_scope().deferred);
        let mut replace_term = |term: Expr| {
            let replacement =
                replacements.iter().find(|replacement| replacement.0 == term).map(|replacement| replacement.1.clone());
            let replacement = replacement.or_else(|| {
                let value = determined_values.iter().find(|value| value.expression == term)?;
                Some(self.pick_any_value(&mut aggregation, value).expression)
            });
            Ok(replacement.map_or(Transformed::no(term), |replacement| {
                Transformed::new(replacement, true, TreeNodeRecursion::Jump)
            }))
        };
        let mut replace_terms = |expression: &mut Expr| -> Result<()> {
            *expression = std::mem::take(expression).transform_down(&mut replace_term)?.data;
            Ok(())
        };
        outputs.into_iter().try_for_each(&mut replace_terms)?;
        deferred.iter_mut().flat_map(|deferred| deferred.get_expressions_mut()).try_for_each(replace_terms)?;
        self.get_scope().deferred = deferred;
        self.apply_aggregation(aggregation)?;
        match empty_sets {
            Some((table, condition)) => {
                self.update_plan(|plan| join_plans(table, plan, JoinType::Full, vec![condition]))
            }
            None => Ok(()),
        }
    }
}
