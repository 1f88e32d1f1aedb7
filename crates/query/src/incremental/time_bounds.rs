//! Relates plans that differ only in their bounds on one date or timestamp column, as the runs of a report with `now()` do.
//!
//! Invariant: the filters of both plans agree on each row whose value is outside [`MovedBounds::selection`].

use std::time::Duration;

use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use datafusion::scalar::ScalarValue;
use itertools::Itertools;

use super::plan::{Fingerprint, InputColumn};
use super::probe::{ValueSelection, merge_ranges};

/// Covers `current_date` on the next day, also across a change of the zone's offset.
const MAX_DISTANCE: Duration = Duration::from_secs(25 * 3600);

struct TimeBound {
    column: InputColumn,
    /// With the column on its left.
    operator: Operator,
    value: i64,
    unit_microseconds: u64,
}

fn parse_bound(filter: &Expr) -> Option<TimeBound> {
    use Operator::{Gt, GtEq, Lt, LtEq};
    let Expr::BinaryExpr(BinaryExpr { left, op: operator @ (Lt | LtEq | Gt | GtEq), right }) = filter else {
        return None;
    };
    let (column, operator, constant) =
        if left.as_literal().is_some() { (right, operator.swap()?, left) } else { (left, *operator, right) };
    let (value, unit_microseconds) = match constant.as_literal()? {
        ScalarValue::TimestampMicrosecond(value, _) => ((*value)?, 1),
        ScalarValue::Date32(value) => ((*value)?.into(), waterline_scalar::calendar::DAY as u64),
        _ => return None,
    };
    Some(TimeBound { column: InputColumn::from_expression(column)?, operator, value, unit_microseconds })
}

pub struct MovedBounds {
    pub selection: ValueSelection,
    /// Of the bound that has moved most.
    pub distance: Duration,
}

impl MovedBounds {
    /// Returns `None` for equal fingerprints too.
    pub fn compare_fingerprints(old: &Fingerprint, new: &Fingerprint) -> Option<Self> {
        if !old.input_filters.iter().map(Vec::len).eq(new.input_filters.iter().map(Vec::len)) {
            return None;
        }
        let filters = old.input_filters.iter().flatten().zip(new.input_filters.iter().flatten());
        let parse_pair = |(old, new)| {
            let (old, new) = (parse_bound(old)?, parse_bound(new)?);
            (old.column == new.column && old.operator == new.operator).then_some((old, new))
        };
        let pairs: Vec<_> = filters.filter(|(old, new)| old != new).map(parse_pair).collect::<Option<_>>()?;
        let column = pairs.iter().map(|(old, _)| old.column).all_equal_value().ok()?;
        let distances =
            pairs.iter().map(|(old, new)| old.value.abs_diff(new.value).saturating_mul(old.unit_microseconds));
        let distance = Some(Duration::from_micros(distances.max()?)).filter(|&distance| distance <= MAX_DISTANCE)?;
        let values = merge_ranges(pairs.iter().map(|(old, new)| old.value.min(new.value)..=old.value.max(new.value)));
        let mut moved = old.clone();
        moved.input_filters.clone_from(&new.input_filters);
        (moved == *new).then_some(Self { selection: ValueSelection { column, values }, distance })
    }
}

/// Returns `fingerprint` with each time bound reduced to its column.
pub fn remove_bound_values(fingerprint: &Fingerprint) -> Fingerprint {
    let mut fingerprint = fingerprint.clone();
    for filter in fingerprint.input_filters.iter_mut().flatten() {
        if let Some(bound) = parse_bound(filter) {
            *filter = bound.column.to_expression();
        }
    }
    fingerprint
}
