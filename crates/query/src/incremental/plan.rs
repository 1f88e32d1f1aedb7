//! Recognizes the aggregations that may be incremental, and brings them to a normal form.
//!
//! Invariant: plans with equal fingerprints compute equal states from equal rows. Only the operators, expressions and
//! aggregate functions that are listed here have a fingerprint. The binder has made constants of the time zone, the time,
//! parameters and enum labels, and filters of row security. No function of `waterline_scalar` is volatile.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use bytes::Bytes;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, JoinType, NullEquality};
use datafusion::datasource::source_as_provider;
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Aggregate, AggregateUDF, Expr, ExprSchemable, LogicalPlan, TableScan, ident, lit};
use itertools::Itertools;
use waterline_columnar::get_arrow_type;
use waterline_scalar::{Type, find_function};
use waterline_types::{ColumnType, TableDescriptor, TableId};

use crate::catalog::SnapshotTable;
use crate::sql::{Reduction, build_call, get_call};

const MAX_INPUT_COUNT: usize = 12;
/// For all expressions of a plan. Replacing each column by its definition can multiply their size.
const MAX_TERM_COUNT: usize = 16 << 10;

/// A column of the normal form.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct InputColumn {
    pub input: usize,
    /// In the descriptor of the input's table, which may be partitioned.
    pub position: usize,
}

impl InputColumn {
    pub fn format_name(self) -> String {
        format!("{}_{}", self.input, self.position)
    }

    pub fn to_expression(self) -> Expr {
        ident(self.format_name())
    }

    fn parse_name(column: &Column) -> Self {
        let numbers = column.name.split_once('_').and_then(|(left, right)| left.parse().ok().zip(right.parse().ok()));
        let (input, position) = numbers.expect("format_name has named each column");
        Self { input, position }
    }

    /// Returns the column that has the value of `expression`, if that is an integer.
    pub fn from_integer_expression(expression: &Expr, plan: &RangePlan) -> Option<Self> {
        let column = match expression {
            Expr::Cast(cast) if *cast.field.data_type() == DataType::Int64 => Self::from_expression(&cast.expr),
            _ => Self::from_expression(expression),
        };
        column.filter(|&column| plan.build_field(column).data_type().is_signed_integer())
    }

    pub fn from_expression(expression: &Expr) -> Option<Self> {
        expression.try_as_col().map(Self::parse_name)
    }
}

/// Returns the columns that `expressions` read, in ascending order.
pub fn list_columns<'a>(expressions: impl IntoIterator<Item = &'a Expr>) -> Vec<InputColumn> {
    expressions.into_iter().flat_map(Expr::column_refs).map(InputColumn::parse_name).sorted().dedup().collect()
}

fn find_only_input(expression: &Expr) -> Option<usize> {
    list_columns([expression]).iter().map(|column| column.input).all_equal_value().ok()
}

/// How the stored values of a column are converted, which DDL can change without writing a row.
#[derive(Clone, PartialEq, Eq, Hash)]
struct StoredColumn {
    position: usize,
    column_type: ColumnType,
    missing_value: Bytes,
}

impl StoredColumn {
    fn describe(table: &TableDescriptor, position: usize) -> Option<Self> {
        let column = table.columns.get(position).filter(|column| !column.is_dropped)?;
        Some(Self { position, column_type: column.column_type, missing_value: column.missing_value.clone() })
    }
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Call {
    pub function: Arc<AggregateUDF>,
    pub argument: Expr,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Subtraction {
    /// A count, or DataFusion's own `sum`, which only gets integers and decimals, and wraps around.
    Integer,
    /// A sum of numerics in text form. Their display scale is a key, so the sum has the scale of each of its terms.
    FiniteNumeric,
    Impossible,
}

impl Call {
    pub fn get_subtraction(&self) -> Subtraction {
        match self.function.name() {
            "count" | "sum" => Subtraction::Integer,
            _ if Reduction::is_numeric_sum(&self.function) => Subtraction::FiniteNumeric,
            _ => Subtraction::Impossible,
        }
    }
}

/// An aggregate of the statement.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Output {
    Call(usize),
    /// NULL where the count of its values is zero.
    Sum {
        call: usize,
        count_call: usize,
    },
    /// The minimum or maximum of a key that has few values in each of the statement's groups. Removing a row then needs no
    /// recomputation.
    KeyExtreme {
        function: Arc<AggregateUDF>,
        key: usize,
    },
}

/// An aggregation over an inner join of filtered tables, before join ordering.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Fingerprint {
    /// The partitions of each input in turn, each with the columns that the plan reads.
    tables: Vec<(TableId, Vec<StoredColumn>)>,
    /// By input, in the order of evaluation.
    pub input_filters: Vec<Vec<Expr>>,
    /// Each expression reads one input.
    pub join_keys: Vec<[Expr; 2]>,
    pub join_filters: Vec<Expr>,
    /// The statement's keys, and then those of [`Output::KeyExtreme`] and [`Subtraction::FiniteNumeric`].
    pub keys: Vec<Expr>,
    pub statement_key_count: usize,
    /// The first one counts the rows.
    pub calls: Vec<Call>,
    pub outputs: Vec<Output>,
}

#[derive(Clone)]
pub struct Source {
    pub table: Arc<TableDescriptor>,
    /// Includes `table`.
    pub partitions: Vec<Arc<TableDescriptor>>,
}

impl Source {
    /// Returns the position in `partition` of the column at `position` of the table.
    pub fn find_position(&self, partition: &TableDescriptor, position: usize) -> Option<usize> {
        let name = &self.table.columns[position].name;
        partition.columns.iter().position(|column| !column.is_dropped && column.name == *name)
    }
}

#[derive(Clone, Default)]
pub struct RangePlan {
    pub fingerprint: Fingerprint,
    /// By input.
    pub sources: Vec<Source>,
}

/// An input, and the keys that join it: an expression on the preceding inputs, and one on this input.
pub type JoinStep<'a> = (usize, Vec<[&'a Expr; 2]>);

impl RangePlan {
    pub fn from_aggregate(aggregate: &Aggregate) -> Option<Self> {
        let mut normalizer = Normalizer::default();
        let definitions = normalizer.add_plan(&aggregate.input)?;
        let mut inline = |expression| normalizer.inline_columns(expression, aggregate.input.schema(), &definitions);
        let keys: Vec<_> = aggregate.group_expr.iter().map(&mut inline).collect::<Option<_>>()?;
        let mut calls = Vec::new();
        for expression in &aggregate.aggr_expr {
            let Expr::Alias(alias) = expression else { return None };
            let Expr::AggregateFunction(call) = &*alias.expr else { return None };
            let parameters = &call.params;
            let is_plain = !parameters.distinct && parameters.filter.is_none() && parameters.order_by.is_empty();
            let ([argument], true) = (&parameters.args[..], is_plain) else { return None };
            calls.push(Call { function: call.func.clone(), argument: inline(argument)? });
        }
        let mut plan = normalizer.plan;
        (plan.fingerprint.statement_key_count, plan.fingerprint.keys) = (keys.len(), keys);
        plan.add_count(lit(true));
        calls.into_iter().try_for_each(|call| plan.add_output(call))?;
        plan.fingerprint.tables = plan.describe_tables()?;
        (plan.order_joins(0).len() + 1 == plan.sources.len()).then_some(plan)
    }

    fn add_count(&mut self, argument: Expr) -> usize {
        find_or_push(&mut self.fingerprint.calls, Call { function: count_udaf(), argument })
    }

    fn add_output(&mut self, call: Call) -> Option<()> {
        let output = match call.function.name() {
            _ if call.function.name() != "count" && call.get_subtraction() != Subtraction::Impossible => {
                if call.get_subtraction() == Subtraction::FiniteNumeric {
                    let scale =
                        build_call(find_function("scale", &[Type::NUMERIC])?, vec![call.argument.clone()], Type::Int4);
                    find_or_push(&mut self.fingerprint.keys, scale);
                }
                let count_call = self.add_count(call.argument.clone());
                Output::Sum { call: find_or_push(&mut self.fingerprint.calls, call), count_call }
            }
            "min" | "max" | "exact_min" | "exact_max" if self.has_few_values(&call.argument) => Output::KeyExtreme {
                function: call.function,
                key: find_or_push(&mut self.fingerprint.keys, call.argument),
            },
            "count" | "exact_sum" | "min" | "max" | "exact_min" | "exact_max" | "bool_and" | "bool_or" => {
                Output::Call(find_or_push(&mut self.fingerprint.calls, call))
            }
            _ => return None,
        };
        self.fingerprint.outputs.push(output);
        Some(())
    }

    /// Accepts a choice of constants, such as a display scale, and the forms of a key, such as 1.0 and 1.00.
    fn has_few_values(&self, argument: &Expr) -> bool {
        fn is_choice_of_constants(expression: &Expr) -> bool {
            let Expr::Case(case) = expression else { return expression.as_literal().is_some() };
            case.when_then_expr.iter().map(|branch| &branch.1).chain(&case.else_expr).all(|x| is_choice_of_constants(x))
        }
        let is_sort_key =
            |key| matches!(get_call(key), Some(("$sort_key" | "$numeric_sort_key", _, [value])) if value == argument);
        (is_choice_of_constants(argument) || self.fingerprint.keys.iter().any(is_sort_key))
            && self.get_type(argument).is_ok_and(|data_type| !data_type.is_floating())
    }

    fn describe_tables(&self) -> Option<Vec<(TableId, Vec<StoredColumn>)>> {
        let mut tables = Vec::new();
        for (input, source) in self.sources.iter().enumerate() {
            for partition in &source.partitions {
                let describe_column = |column: InputColumn| {
                    StoredColumn::describe(partition, source.find_position(partition, column.position)?)
                };
                let columns = self.list_scanned_columns(input).into_iter().map(describe_column);
                tables.push((partition.id, columns.collect::<Option<_>>()?));
            }
        }
        Some(tables)
    }

    /// Returns whether each table still has the columns that the plan reads.
    pub fn matches_tables<'a>(&self, find_table: impl Fn(TableId) -> Option<&'a Arc<TableDescriptor>>) -> bool {
        self.fingerprint.tables.iter().all(|(id, columns)| {
            let is_unchanged =
                |table, column: &StoredColumn| StoredColumn::describe(table, column.position).as_ref() == Some(column);
            find_table(*id).is_some_and(|table| columns.iter().all(|column| is_unchanged(table, column)))
        })
    }

    /// Returns the columns of `input` that are needed after its filters.
    pub fn list_output_columns(&self, input: usize) -> Vec<InputColumn> {
        let Fingerprint { join_keys, join_filters, keys, calls, .. } = &self.fingerprint;
        let arguments = calls.iter().map(|call| &call.argument);
        let mut columns = list_columns(join_keys.iter().flatten().chain(join_filters).chain(keys).chain(arguments));
        columns.retain(|column| column.input == input);
        columns
    }

    pub fn list_scanned_columns(&self, input: usize) -> Vec<InputColumn> {
        let filtered_columns = list_columns(&self.fingerprint.input_filters[input]);
        self.list_output_columns(input).into_iter().merge(filtered_columns).dedup().collect()
    }

    pub fn build_field(&self, column: InputColumn) -> Field {
        let column_type = self.sources[column.input].table.columns[column.position].column_type;
        Field::new(column.format_name(), get_arrow_type(column_type), true)
    }

    pub fn get_type(&self, expression: &Expr) -> datafusion::error::Result<DataType> {
        let fields = list_columns([expression]).into_iter().map(|column| self.build_field(column));
        expression.get_type(&DFSchema::try_from(Schema::new(fields.collect_vec()))?)
    }

    /// Returns the inputs that keys connect with `first_input`. Each has a key on an earlier one.
    pub fn order_joins(&self, first_input: usize) -> Vec<JoinStep<'_>> {
        let (mut joined_inputs, mut steps) = (vec![first_input], Vec::new());
        let keys = self.fingerprint.join_keys.iter().flat_map(|[left, right]| [[left, right], [right, left]]);
        let keys = keys.filter_map(|key| Some((find_only_input(key[0])?, find_only_input(key[1])?, key))).collect_vec();
        loop {
            let mut candidates =
                keys.iter().filter(|(from, to, _)| joined_inputs.contains(from) && !joined_inputs.contains(to));
            let Some(&(_, input, _)) = candidates.clone().next() else { return steps };
            steps.push((input, candidates.by_ref().filter(|key| key.1 == input).map(|key| key.2).collect()));
            joined_inputs.push(input);
        }
    }
}

pub fn find_or_push<T: PartialEq>(items: &mut Vec<T>, item: T) -> usize {
    items.iter().position(|other| *other == item).unwrap_or_else(|| {
        items.push(item);
        items.len() - 1
    })
}

/// The expression of an output column, and the number of its terms.
type Definition = (Expr, usize);

#[derive(Default)]
struct Normalizer {
    plan: RangePlan,
    term_count: usize,
}

impl Normalizer {
    fn add_plan(&mut self, plan: &LogicalPlan) -> Option<Vec<Definition>> {
        match plan {
            LogicalPlan::TableScan(scan) if scan.fetch.is_none() && scan.skip.is_none() => self.add_scan(scan),
            LogicalPlan::Projection(projection) => {
                let definitions = self.add_plan(&projection.input)?;
                let define_column = |expression| {
                    let old_count = self.term_count;
                    let definition = self.inline_columns(expression, projection.input.schema(), &definitions)?;
                    Some((definition, self.term_count - old_count))
                };
                projection.expr.iter().map(define_column).collect()
            }
            LogicalPlan::Filter(filter) => {
                let definitions = self.add_plan(&filter.input)?;
                self.add_filter(&filter.predicate, plan.schema(), &definitions)?;
                Some(definitions)
            }
            LogicalPlan::Join(join)
                if join.join_type == JoinType::Inner && join.null_equality == NullEquality::NullEqualsNothing =>
            {
                let definitions = [self.add_plan(&join.left)?, self.add_plan(&join.right)?].concat();
                for (left, right) in &join.on {
                    let [left, right] = [left, right].map(|key| self.inline_columns(key, plan.schema(), &definitions));
                    let key = [left?, right?];
                    (find_only_input(&key[0])? != find_only_input(&key[1])?).then_some(())?;
                    self.plan.fingerprint.join_keys.push(key);
                }
                join.filter.iter().try_for_each(|filter| self.add_filter(filter, plan.schema(), &definitions))?;
                Some(definitions)
            }
            _ => None,
        }
    }

    /// The filters of `scan` only prune files, and are repeated above it.
    fn add_scan(&mut self, scan: &TableScan) -> Option<Vec<Definition>> {
        let provider = source_as_provider(&scan.source).ok()?;
        let table = (&*provider as &dyn std::any::Any).downcast_ref::<SnapshotTable>()?;
        let input = Some(self.plan.sources.len()).filter(|&input| input < MAX_INPUT_COUNT)?;
        let partitions = table.list_partitions().into_iter().cloned().collect();
        let source = Source { table: table.descriptor.clone(), partitions };
        let define_column = |field: &Arc<Field>| {
            let position = source.table.columns.iter().position(|x| !x.is_dropped && x.name == *field.name())?;
            Some((InputColumn { input, position }.to_expression(), 1))
        };
        let definitions = scan.projected_schema.fields().iter().map(define_column).collect();
        self.plan.sources.push(source);
        self.plan.fingerprint.input_filters.push(Vec::new());
        definitions
    }

    fn add_filter(&mut self, filter: &Expr, schema: &DFSchema, definitions: &[Definition]) -> Option<()> {
        for conjunct in split_conjunction(filter) {
            let conjunct = self.inline_columns(conjunct, schema, definitions)?;
            match find_only_input(&conjunct) {
                Some(input) => self.plan.fingerprint.input_filters[input].push(conjunct),
                None => self.plan.fingerprint.join_filters.push(conjunct),
            }
        }
        Some(())
    }

    /// `definitions` has one item for each column of `schema`.
    fn inline_columns(&mut self, expression: &Expr, schema: &DFSchema, definitions: &[Definition]) -> Option<Expr> {
        let inline_term = |term: Expr| {
            use Expr::*;
            let (term, term_count) = match term {
                Column(column) => definitions[schema.index_of_column(&column)?].clone(),
                Alias(alias) => (*alias.expr, 0),
                Literal(..) | BinaryExpr(_) | Not(_) | IsNull(_) | IsNotNull(_) | IsTrue(_) | IsFalse(_)
                | IsNotTrue(_) | IsNotFalse(_) | Between(_) | Case(_) | Cast(_) | InList(_) | ScalarFunction(_) => {
                    (term, 1)
                }
                _ => return datafusion::common::not_impl_err!("the expression has no fingerprint"),
            };
            self.term_count += term_count;
            if self.term_count > MAX_TERM_COUNT {
                return datafusion::common::not_impl_err!("the plan exceeds {MAX_TERM_COUNT} terms");
            }
            Ok(Transformed::yes(term))
        };
        Some(expression.clone().transform_up(inline_term).ok()?.data)
    }
}
