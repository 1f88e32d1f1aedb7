//! Estimates the share of rows that satisfy a condition, assuming uniform and independent columns.

use std::collections::HashMap;

use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use waterline_columnar::Scalar;

use super::Estimate;
use crate::pruning::convert_literal;

const DEFAULT_EQUALITY_SELECTIVITY: f64 = 0.1;
const DEFAULT_SELECTIVITY: f64 = 0.3;

impl Estimate {
    pub(super) fn estimate_selectivity(&self, condition: &Expr) -> f64 {
        let mut selectivity = 1.0;
        // By column, the shares of its values below the lower bound and below the upper bound.
        let mut intervals: HashMap<&Expr, (f64, f64)> = HashMap::new();
        for conjunct in split_conjunction(condition) {
            if let Expr::BinaryExpr(BinaryExpr { left, op, right }) = conjunct
                && matches!(op, Operator::Lt | Operator::LtEq | Operator::Gt | Operator::GtEq)
                && let Some(share) = self.estimate_share_below(left, right)
            {
                let (lower, upper) = intervals.entry(left).or_insert((0.0, 1.0));
                match op {
                    Operator::Lt | Operator::LtEq => *upper = upper.min(share),
                    _ => *lower = lower.max(share),
                }
            } else {
                selectivity *= self.estimate_conjunct(conjunct);
            }
        }
        let shares = intervals.iter().map(|(column, (lower, upper))| self.estimate_equality(column).max(upper - lower));
        selectivity * shares.product::<f64>()
    }

    fn estimate_share_below(&self, column: &Expr, value: &Expr) -> Option<f64> {
        let bounds = &self.get_column(column)?.bounds;
        let Scalar::Int(value) = convert_literal(value.as_literal()?)? else { return None };
        Some(((value as f64 - bounds.start()) / (bounds.end() - bounds.start() + 1.0)).clamp(0.0, 1.0))
    }

    fn estimate_equality(&self, column: &Expr) -> f64 {
        self.get_column(column).map_or(DEFAULT_EQUALITY_SELECTIVITY, |column| 1.0 / column.distinct_count)
    }

    fn estimate_conjunct(&self, conjunct: &Expr) -> f64 {
        let selectivity = match conjunct {
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, .. }) => self.estimate_equality(left),
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
                self.estimate_selectivity(left) + self.estimate_selectivity(right)
            }
            Expr::InList(list) if !list.negated => list.list.len() as f64 * self.estimate_equality(&list.expr),
            Expr::BinaryExpr(BinaryExpr { op: Operator::NotEq, .. })
            | Expr::InList(_)
            | Expr::IsNotNull(_)
            | Expr::Not(_) => 1.0 - DEFAULT_EQUALITY_SELECTIVITY,
            _ => DEFAULT_SELECTIVITY,
        };
        selectivity.min(1.0)
    }
}
