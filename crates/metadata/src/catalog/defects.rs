//! The reasons why an Iceberg engine would read a column of a file wrongly. The catalog refuses such a read, and
//! compaction rewrites the files that it can repair.

use std::collections::HashMap;

use waterline_columnar::{
    DataFile, Derivation, IcebergColumn, ScaleTracker, assign_parquet_names, compute_name_digest,
    convert_to_iceberg_value, format_generated_name, get_iceberg_type,
};
use waterline_types::{Column, ColumnType, TableDescriptor, Value};

use super::client::{CLICKHOUSE_SCALE, ClientLibrary, is_rescaled_for_clickhouse};
use super::schema::format_default;

/// Parquet stores a decimal up to this precision as an integer, and a wider one as bytes.
const MAX_INTEGER_PRECISION: u8 = 18;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Defect {
    /// The column's Iceberg type cannot hold one of its values.
    UnrepresentableValue,
    /// The file lacks the derived column, or is of format version 1 and may have an unrepresentable value in it.
    OutdatedEncoding,
    /// The file predates the column, and Iceberg's metadata cannot express the default.
    InexpressibleDefault,
    /// The file is of format version 1, whose footer has bounds for UUIDs.
    UuidBounds,
    /// The file stores the decimal as an integer, and the column's precision has since outgrown that.
    NarrowDecimal,
    /// The file is of an earlier format version, which does not tell whether it has a `NarrowDecimal`.
    UnknownPrecision,
    /// The file predates the column, which has a default.
    AbsentDefault,
    /// The file predates the column, whose default is NULL or of a type that PyIceberg compares wrongly with a constant.
    IncomparableDefault,
    /// In the file, another column has this column's name.
    ReusedName,
    /// Another column's name differs only in case.
    AmbiguousName,
    /// Values with different bytes can be equal in PostgreSQL.
    NondeterministicText,
    /// The column is a `time`, which ClickHouse reads as an integer from any Iceberg table.
    TimeOfDay,
    /// A value needs more fractional digits than the type that ClickHouse is shown.
    ExcessScale,
    /// The file is of a format version before 4, which does not tell whether it has an `ExcessScale`.
    UnknownScale,
    /// At the decimal's own scale ClickHouse overflows, and at a smaller one it truncates constants and quotients.
    WideScale,
}

impl Defect {
    /// Whether compaction rewrites the file at once. The other repairs wait for `waterline purge`, because they follow
    /// frequent schema changes and only outdated engines need them.
    pub fn is_repaired_automatically(self) -> bool {
        matches!(
            self,
            Self::OutdatedEncoding
                | Self::InexpressibleDefault
                | Self::UuidBounds
                | Self::NarrowDecimal
                | Self::UnknownPrecision
                | Self::UnknownScale
        )
    }

    /// Whether a rewrite of the file with the same values removes the defect.
    pub fn is_repairable(self) -> bool {
        self.is_repaired_automatically()
            || matches!(self, Self::AbsentDefault | Self::IncomparableDefault | Self::ReusedName)
    }

    /// Returns the rest of a sentence that starts with the column's name.
    pub fn get_description(self) -> &'static str {
        match self {
            Self::UnrepresentableValue => {
                "has a value that its Iceberg type cannot hold, such as NaN, infinity or a number with too many digits; \
                 change the value and run `waterline purge`"
            }
            Self::OutdatedEncoding | Self::UuidBounds | Self::UnknownPrecision | Self::UnknownScale => {
                "is in files of an earlier format, which this engine would read wrongly; read a position after \
                 compaction has rewritten them"
            }
            Self::InexpressibleDefault => {
                "has a default that Iceberg cannot express; read a position after compaction has stored it in the files"
            }
            Self::NarrowDecimal => {
                "was widened beyond 18 digits, so Trino before 436 cannot filter the older files; read a position \
                 after compaction has rewritten them"
            }
            Self::AbsentDefault => {
                "was added with a default, which the filters of Iceberg Java before 1.12 ignore; run `waterline purge`"
            }
            Self::IncomparableDefault => {
                "is missing from older files, which unpatched PyIceberg filters wrongly; execute the whole output of \
                 `waterline connect`, or run `waterline purge`"
            }
            Self::NondeterministicText => {
                "is citext or has a nondeterministic collation, and Iceberg engines compare text by bytes; set \
                 analytics.allow_plain_text_comparison = true to serve it as plain text"
            }
            Self::TimeOfDay => {
                "is a time, which ClickHouse reads as an integer of microseconds; add a stored generated column of \
                 another type"
            }
            Self::ExcessScale => {
                "has a value with more than 9 fractional digits, with which ClickHouse's arithmetic overflows without \
                 an error; add a stored generated column of type numeric(38,9)"
            }
            Self::WideScale => {
                "is a numeric whose scale may exceed 9, with which ClickHouse overflows or truncates without an error; \
                 add a stored generated column of type numeric(38,9), or set analytics.allow_decimal_rescaling = true \
                 to serve it with 9 fractional digits"
            }
            Self::AmbiguousName => "differs from another column only in case; rename one",
            Self::ReusedName => {
                "has the name that older files give another column, which Trino before 436 confuses with it; run \
                 `waterline purge`"
            }
        }
    }
}

struct ExpectedColumn {
    position: usize,
    column_type: ColumnType,
    /// Of the SQL name.
    name_digest: u16,
    /// The position of the column whose generated name is this column's SQL name.
    namesake_position: Option<usize>,
    derivation: Option<Derivation>,
    /// Whether it is unknown if the column needs a derivation.
    is_untyped_text: bool,
    /// The defect of a file that predates the column.
    default_defect: Option<Defect>,
    has_comparable_default: bool,
    /// The fractional digits that the default needs. `None` unless ClickHouse is shown the column at a smaller scale.
    default_scale: Option<u8>,
}

/// Returns the defect that `column` has in every file.
pub(super) fn find_type_defect(column: &Column) -> Option<Defect> {
    match column.column_type {
        _ if is_rescaled_for_clickhouse(get_iceberg_type(column)) => Some(Defect::WideScale),
        ColumnType::Time => Some(Defect::TimeOfDay),
        ColumnType::Text => {
            let sql_type = column.sql_type.as_ref()?;
            let is_citext = !sql_type.is_enum && matches!(sql_type.get_unqualified_name(), "citext" | "citext[]");
            (is_citext || !sql_type.has_byte_equality).then_some(Defect::NondeterministicText)
        }
        _ => None,
    }
}

pub fn list_dropped_positions(table: &TableDescriptor) -> Vec<usize> {
    (0..table.columns.len()).filter(|&position| table.columns[position].is_dropped).collect()
}

/// Returns whether `file` may have a value in a column at one of `positions`. Format version 1 does not tell which
/// columns have exceptional values.
pub fn has_column_values(file: &DataFile, positions: &[usize]) -> bool {
    positions.iter().any(|&position| {
        file.statistics.get_column(position).is_some_and(|statistics| {
            statistics.null_count < file.info.row_count
                || file.iceberg_columns.as_ref().is_none_or(|columns| columns[position].has_unrepresentable_values)
        })
    })
}

/// PyIceberg evaluates a filter on a column that a file lacks with Python's operators. For those `None != 3` is true,
/// and a `date` or a `UUID` never equals the integer or the bytes of a constant.
fn has_comparable_default(column: &Column) -> bool {
    use ColumnType::*;
    matches!(get_iceberg_type(column), Boolean | Int32 | Int64 | Decimal { .. } | Text)
        && matches!(format_default(column, ClientLibrary::Other), Ok(Some(_)))
}

fn convert_default(column: &Column) -> Option<Value<'_>> {
    convert_to_iceberg_value(column, column.decode_missing_value().ok()?)
}

fn find_default_defect(column: &Column) -> Option<Defect> {
    if convert_default(column).is_none() {
        return Some(Defect::UnrepresentableValue);
    }
    format_default(column, ClientLibrary::Other)
        .map_or(Some(Defect::InexpressibleDefault), |default| default.map(|_| Defect::AbsentDefault))
}

fn find_default_scale(column: &Column) -> Option<u8> {
    let column_type = get_iceberg_type(column);
    let mut tracker = ScaleTracker::new(column_type).filter(|_| is_rescaled_for_clickhouse(column_type))?;
    tracker.add_value(convert_default(column).unwrap_or(Value::Null));
    Some(tracker.max_scale)
}

pub struct DefectFinder {
    columns: Vec<ExpectedColumn>,
    /// For each position, the digest of the name that a new file gives the column.
    parquet_name_digests: Vec<u16>,
}

impl DefectFinder {
    pub fn new(table: &TableDescriptor) -> Self {
        let generated_names: HashMap<_, _> = table.iter_field_ids().map(format_generated_name).zip(0..).collect();
        let live_columns = table.columns.iter().enumerate().filter(|(_, column)| !column.is_dropped);
        let columns = live_columns.map(|(position, column)| ExpectedColumn {
            position,
            column_type: column.column_type,
            name_digest: compute_name_digest(&column.name),
            namesake_position: generated_names.get(&column.name.to_lowercase()).copied(),
            derivation: Derivation::for_column(column),
            is_untyped_text: column.sql_type.is_none() && column.column_type == ColumnType::Text,
            default_defect: find_default_defect(column),
            has_comparable_default: has_comparable_default(column),
            default_scale: find_default_scale(column),
        });
        let parquet_name_digests = assign_parquet_names(table).iter().map(|name| compute_name_digest(name)).collect();
        Self { columns: columns.collect(), parquet_name_digests }
    }

    /// Returns each defect of `file` with the position of its column.
    pub fn find_defects(&self, file: &DataFile) -> Vec<(usize, Defect)> {
        let stored_columns = file.iceberg_columns.as_deref().unwrap_or_default();
        let get_name_digest = |position: usize| stored_columns.get(position).map(|stored| stored.name_digest);
        let has_former_name =
            |position: usize| get_name_digest(position) != self.parquet_name_digests.get(position).copied();
        let renamed_positions: Vec<_> =
            (0..stored_columns.len()).filter(|&position| has_former_name(position)).collect();
        let version_1_statistics: Option<Vec<_>> =
            file.iceberg_columns.is_none().then(|| file.statistics.iter().collect());
        let (mut defects, column_count) = (Vec::new(), file.get_column_count());
        for column in &self.columns {
            let null_count = version_1_statistics.as_ref().and_then(|all| Some(all.get(column.position)?.null_count));
            let defect = match (stored_columns.get(column.position), null_count) {
                _ if column.is_untyped_text => Some(Defect::OutdatedEncoding),
                (Some(stored), _) if stored.derivation != column.derivation => Some(Defect::OutdatedEncoding),
                (Some(stored), _) if stored.has_unrepresentable_values => Some(Defect::UnrepresentableValue),
                (Some(stored), _) => find_precision_defect(column, Some(stored)),
                (None, Some(null_count)) => {
                    find_version_1_defect(column, file.has_exceptional_values && null_count > 0)
                }
                (None, None) => column.default_defect,
            };
            defects.extend(defect.map(|defect| (column.position, defect)));
            if column.position >= column_count && !column.has_comparable_default {
                defects.push((column.position, Defect::IncomparableDefault));
            }
            if column.default_scale.is_some() {
                let stored_scale = stored_columns.get(column.position).and_then(|stored| stored.max_scale);
                match if column.position < column_count { stored_scale } else { column.default_scale } {
                    Some(..=CLICKHOUSE_SCALE) => {}
                    Some(_) => defects.push((column.position, Defect::ExcessScale)),
                    None => defects.push((column.position, Defect::UnknownScale)),
                }
            }
            let has_same_name = |&position: &usize| {
                position != column.position && get_name_digest(position) == Some(column.name_digest)
            };
            // The digest in a file of an earlier format version does not show that the name was generated.
            let may_have_same_name =
                |position: usize| position != column.position && position < column_count && has_former_name(position);
            if get_name_digest(column.position) != Some(column.name_digest)
                && renamed_positions.iter().any(has_same_name)
                || column.namesake_position.is_some_and(may_have_same_name)
            {
                defects.push((column.position, Defect::ReusedName));
            }
        }
        defects
    }
}

fn find_version_1_defect(column: &ExpectedColumn, has_ambiguous_nulls: bool) -> Option<Defect> {
    use ColumnType::*;
    match column.column_type {
        _ if column.derivation.is_some() => Some(Defect::OutdatedEncoding),
        Decimal { .. } | Date | Time | Timestamp | TimestampTz | Text if has_ambiguous_nulls => {
            Some(Defect::OutdatedEncoding)
        }
        Uuid => Some(Defect::UuidBounds),
        _ => find_precision_defect(column, None),
    }
}

fn find_precision_defect(column: &ExpectedColumn, stored: Option<&IcebergColumn>) -> Option<Defect> {
    if !matches!(column.column_type, ColumnType::Decimal { precision, .. } if precision > MAX_INTEGER_PRECISION) {
        return None;
    }
    match stored.and_then(|stored| stored.decimal_precision) {
        Some(precision) => (precision <= MAX_INTEGER_PRECISION).then_some(Defect::NarrowDecimal),
        None => Some(Defect::UnknownPrecision),
    }
}
