//! Turns filters into the column ranges by which a scan skips files and row groups.

use std::ops::Bound;

use bytes::Bytes;
use datafusion::logical_expr::{Between, BinaryExpr, Expr, Operator};
use datafusion::scalar::ScalarValue;
use waterline_columnar::{ColumnRange, Scalar, get_arrow_type};
use waterline_types::{ColumnType, TableDescriptor};

/// Every row that passes all `filters` lies within every returned range.
pub fn extract_ranges(table: &TableDescriptor, filters: &[Expr]) -> Vec<ColumnRange> {
    filters.iter().filter_map(|filter| extract_range(table, filter)).collect()
}

fn extract_range(table: &TableDescriptor, filter: &Expr) -> Option<ColumnRange> {
    match filter {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            unite_ranges(extract_range(table, left)?, extract_range(table, right)?)
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
            convert_comparison(table, left, *op, right).or_else(|| convert_comparison(table, right, op.swap()?, left))
        }
        Expr::Between(Between { expr, negated: false, low, high }) => Some(ColumnRange {
            upper: convert_comparison(table, expr, Operator::LtEq, high)?.upper,
            ..convert_comparison(table, expr, Operator::GtEq, low)?
        }),
        Expr::InList(list) if !list.negated => {
            let points = list.list.iter().map(|value| convert_comparison(table, &list.expr, Operator::Eq, value));
            points.reduce(|left, right| unite_ranges(left?, right?))?
        }
        _ => None,
    }
}

fn unite_ranges(left: ColumnRange, right: ColumnRange) -> Option<ColumnRange> {
    let widen = |left, right, choose: fn(Scalar, Scalar) -> Scalar| match (left, right) {
        (Bound::Included(left) | Bound::Excluded(left), Bound::Included(right) | Bound::Excluded(right)) => {
            Bound::Included(choose(left, right))
        }
        _ => Bound::Unbounded,
    };
    (left.position == right.position).then(|| ColumnRange {
        position: left.position,
        lower: widen(left.lower, right.lower, Ord::min),
        upper: widen(left.upper, right.upper, Ord::max),
    })
}

fn convert_comparison(table: &TableDescriptor, column: &Expr, operator: Operator, value: &Expr) -> Option<ColumnRange> {
    let (Expr::Column(column), Expr::Literal(value, _)) = (column, value) else { return None };
    let position = table.columns.iter().position(|other| !other.is_dropped && other.name == column.name)?;
    let scalar = convert_scalar(table.columns[position].column_type, value)?;
    let (lower, upper) = match operator {
        Operator::Eq => (Bound::Included(scalar.clone()), Bound::Included(scalar)),
        Operator::Gt => (Bound::Excluded(scalar), Bound::Unbounded),
        Operator::GtEq => (Bound::Included(scalar), Bound::Unbounded),
        Operator::Lt => (Bound::Unbounded, Bound::Excluded(scalar)),
        Operator::LtEq => (Bound::Unbounded, Bound::Included(scalar)),
        _ => return None,
    };
    Some(ColumnRange { position, lower, upper })
}

/// Accepts only a literal of exactly the column's type, so that no scale or unit needs converting.
fn convert_scalar(column_type: ColumnType, value: &ScalarValue) -> Option<Scalar> {
    convert_literal(value).filter(|_| value.data_type() == get_arrow_type(column_type))
}

pub fn convert_literal(value: &ScalarValue) -> Option<Scalar> {
    Some(match value {
        ScalarValue::Int32(value) | ScalarValue::Date32(value) => Scalar::Int((*value)?.into()),
        ScalarValue::Int64(value)
        | ScalarValue::Time64Microsecond(value)
        | ScalarValue::TimestampMicrosecond(value, _) => Scalar::Int((*value)?.into()),
        ScalarValue::Decimal128(value, ..) => Scalar::Int((*value)?),
        ScalarValue::Utf8View(value) => Scalar::Bytes(Bytes::from(value.clone()?)),
        ScalarValue::BinaryView(value) | ScalarValue::FixedSizeBinary(_, value) => Scalar::Bytes(value.clone()?.into()),
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use datafusion::prelude::{col, lit};
    use waterline_types::Column;

    use super::*;

    #[test]
    fn ranges_contain_every_row_that_a_filter_passes() {
        let columns = ["a", "b"].map(|name| Column::new(name, ColumnType::Int64)).into();
        let table = TableDescriptor { columns, ..Default::default() };
        let get_bounds = |filter: Expr| extract_range(&table, &filter).map(|range| (range.lower, range.upper));
        let include = |value| Bound::Included(Scalar::Int(value));
        assert_eq!(get_bounds(lit(5i64).gt(col("a"))), Some((Bound::Unbounded, Bound::Excluded(Scalar::Int(5)))));
        assert_eq!(get_bounds(col("a").in_list(vec![lit(9i64), lit(2i64)], false)), Some((include(2), include(9))));
        assert_eq!(get_bounds(col("a").eq(lit(7i64)).or(col("a").gt(lit(9i64)))), Some((include(7), Bound::Unbounded)));
        assert_eq!(get_bounds(col("a").eq(lit(7i64)).or(col("b").eq(lit(9i64)))), None);
        assert_eq!(get_bounds(col("a").not_between(lit(1i64), lit(2i64))), None);
        assert_eq!(get_bounds(col("a").lt(lit(1.5))), None);
    }
}
