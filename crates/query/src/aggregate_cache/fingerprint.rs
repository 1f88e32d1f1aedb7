//! Identifies what a partial aggregation computes from the rows of a file.
//!
//! Invariant: plans with equal fingerprints compute equal states from equal rows. Only the operators and expressions
//! that are listed here have a fingerprint. The binder has made constants of the time zone, the time and parameters.

use datafusion::logical_expr::{AggregateUDF, ScalarUDF};
use datafusion::physical_expr::expressions::{
    BinaryExpr, CaseExpr, CastExpr, Column, InListExpr, IsNotNullExpr, IsNullExpr, Literal, NotExpr,
};
use datafusion::physical_expr::{PhysicalExprRef, ScalarFunctionExpr};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::scalar::ScalarValue;

use crate::operator::{Operator, Plan};
use crate::scan::{ScanExec, TableScan};

const AGGREGATE_NAMES: [&str; 9] =
    ["count", "sum", "min", "max", "bool_and", "bool_or", "exact_sum", "exact_min", "exact_max"];
const MAX_FINGERPRINT_BYTES: usize = 32 << 10;

#[derive(Clone, PartialEq, Eq, Hash)]
enum Term {
    Node(String),
    Literal(ScalarValue),
    Function(ScalarUDF),
    Aggregate(AggregateUDF),
}

/// The nodes of a plan in prefix order, each with the number of its operands.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Fingerprint(Vec<(Term, usize)>);

impl Fingerprint {
    /// Also returns the scan below `aggregate`.
    pub fn describe_aggregate(aggregate: &AggregateExec) -> Option<(Self, &ScanExec)> {
        let keys = aggregate.group_expr();
        let is_plain = *aggregate.mode() == AggregateMode::Partial
            && !keys.has_grouping_set()
            && aggregate.limit_options().is_none()
            && aggregate.filter_expr().iter().all(Option::is_none);
        let mut fingerprint = is_plain.then(Self::default)?;
        fingerprint.add_node(Term::Node("keys".into()), keys.expr().iter().map(|(key, _)| key).collect())?;
        for call in aggregate.aggr_expr() {
            if !AGGREGATE_NAMES.contains(&call.fun().name()) || call.is_distinct() || !call.order_bys().is_empty() {
                return None;
            }
            fingerprint.add_node(Term::Aggregate(call.fun().clone()), call.expressions().iter().collect())?;
        }
        let scan = fingerprint.add_plan(aggregate.input())?;
        Some((fingerprint, scan))
    }

    fn add_plan<'a>(&mut self, plan: &'a Plan) -> Option<&'a ScanExec> {
        if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
            let expressions = projection.expr().iter().map(|output| &output.expr);
            self.add_node(Term::Node("projection".into()), expressions.collect())?;
        } else if let Some(filter) = plan.downcast_ref::<FilterExec>().filter(|_| plan.fetch().is_none()) {
            self.add_node(Term::Node(format!("filter {:?}", filter.projection())), vec![filter.predicate()])?;
        } else {
            return ScanExec::from_plan(plan).filter(|scan| scan.join_filters.is_empty() && scan.value_range.is_none());
        }
        self.add_plan(plan.children()[0])
    }

    fn add_node(&mut self, term: Term, operands: Vec<&PhysicalExprRef>) -> Option<()> {
        self.0.push((term, operands.len()));
        operands.into_iter().try_for_each(|operand| self.add_expression(operand))
    }

    fn add_expression(&mut self, expression: &PhysicalExprRef) -> Option<()> {
        let label = if let Some(call) = expression.downcast_ref::<ScalarFunctionExpr>() {
            return self.add_node(Term::Function(call.fun().clone()), expression.children());
        } else if let Some(literal) = expression.downcast_ref::<Literal>() {
            self.0.push((Term::Literal(literal.value().clone()), 1));
            format!("type {:?}", literal.value().data_type())
        } else if let Some(column) = expression.downcast_ref::<Column>() {
            format!("column {}", column.index())
        } else if let Some(operation) = expression.downcast_ref::<BinaryExpr>() {
            format!("operator {:?}", operation.op())
        } else if let Some(case) = expression.downcast_ref::<CaseExpr>() {
            format!("case {} {}", case.expr().is_some(), case.else_expr().is_some())
        } else if let Some(cast) = expression.downcast_ref::<CastExpr>() {
            format!("cast {:?}", cast.cast_type())
        } else if let Some(list) = expression.downcast_ref::<InListExpr>() {
            let operands = std::iter::once(list.expr()).chain(list.list()).collect();
            return self.add_node(Term::Node(format!("in {}", list.negated())), operands);
        } else if expression.is::<IsNullExpr>() {
            "is null".into()
        } else if expression.is::<IsNotNullExpr>() {
            "is not null".into()
        } else {
            expression.is::<NotExpr>().then(|| "not".into())?
        };
        self.add_node(Term::Node(label), expression.children())
    }

    /// Adds how `scan` converts stored values, which DDL can change without rewriting a file.
    pub fn with_columns_of(&self, scan: &TableScan) -> Option<Self> {
        let mut fingerprint = self.clone();
        for &position in scan.positions.iter() {
            let column = &scan.table.columns[position];
            fingerprint
                .0
                .push((Term::Node(format!("scan {position} {:?} {:?}", column.column_type, column.missing_value)), 0));
        }
        (fingerprint.estimate_memory_bytes() <= MAX_FINGERPRINT_BYTES).then_some(fingerprint)
    }

    fn estimate_memory_bytes(&self) -> usize {
        let heap_sizes = self.0.iter().map(|(term, _)| match term {
            Term::Node(label) => label.len(),
            Term::Literal(value) => value.size(),
            Term::Function(_) | Term::Aggregate(_) => 0,
        });
        size_of_val(&self.0[..]) + heap_sizes.sum::<usize>()
    }
}
