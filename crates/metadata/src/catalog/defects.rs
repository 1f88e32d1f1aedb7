//! The reasons why an Iceberg engine would read a column of a file wrongly. The catalog refuses such a read, and
//! compaction rewrites the files that it can repair.

use waterline_columnar::{DataFile, Derivation, compute_name_digest, convert_to_iceberg_value};
use waterline_types::{Column, ColumnType, TableDescriptor};

use super::schema::format_default;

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
    /// The file predates the column, which has a default.
    AbsentDefault,
    /// In the file, another column has this column's name.
    ReusedName,
    /// Another column's name differs only in case.
    AmbiguousName,
}

impl Defect {
    /// Whether compaction rewrites the file at once. The other repairs wait for `waterline purge`, because only
    /// outdated engines need them.
    pub fn is_repaired_automatically(self) -> bool {
        matches!(self, Self::OutdatedEncoding | Self::InexpressibleDefault | Self::UuidBounds)
    }

    /// Returns the rest of a sentence that starts with the column's name.
    pub fn get_description(self) -> &'static str {
        match self {
            Self::UnrepresentableValue => {
                "has a value that its Iceberg type cannot hold, such as NaN, infinity or a number with too many digits; \
                 change the value and run `waterline purge`"
            }
            Self::OutdatedEncoding | Self::UuidBounds => {
                "is in files of an earlier format, which this engine would read wrongly; read a position after \
                 compaction has rewritten them"
            }
            Self::InexpressibleDefault => {
                "has a default that Iceberg cannot express; read a position after compaction has stored it in the files"
            }
            Self::AbsentDefault => {
                "was added with a default, which the filters of Iceberg Java before 1.12 ignore; run `waterline purge`"
            }
            Self::AmbiguousName => "differs from another column only in case; rename one",
            Self::ReusedName => {
                "has the former name of another column, which Trino before 436 confuses with it; run `waterline purge`"
            }
        }
    }
}

struct ExpectedColumn {
    position: usize,
    column_type: ColumnType,
    name_digest: u16,
    derivation: Option<Derivation>,
    /// Whether it is unknown if the column needs a derivation.
    is_untyped_text: bool,
    /// The defect of a file that predates the column.
    default_defect: Option<Defect>,
}

fn find_default_defect(column: &Column) -> Option<Defect> {
    if column.decode_missing_value().ok().and_then(|value| convert_to_iceberg_value(column, value)).is_none() {
        return Some(Defect::UnrepresentableValue);
    }
    format_default(column).map_or(Some(Defect::InexpressibleDefault), |default| default.map(|_| Defect::AbsentDefault))
}

pub struct DefectFinder {
    columns: Vec<ExpectedColumn>,
}

impl DefectFinder {
    pub fn new(table: &TableDescriptor) -> Self {
        let live_columns = table.columns.iter().enumerate().filter(|(_, column)| !column.is_dropped);
        let columns = live_columns.map(|(position, column)| ExpectedColumn {
            position,
            column_type: column.column_type,
            name_digest: compute_name_digest(&column.name),
            derivation: Derivation::for_column(column),
            is_untyped_text: column.sql_type.is_none() && column.column_type == ColumnType::Text,
            default_defect: find_default_defect(column),
        });
        Self { columns: columns.collect() }
    }

    /// Returns each defect of `file` with the position of its column.
    pub fn find_defects(&self, file: &DataFile) -> Vec<(usize, Defect)> {
        let stored_columns = file.iceberg_columns.as_deref().unwrap_or_default();
        let has_own_name = |column: &&ExpectedColumn| {
            stored_columns.get(column.position).is_some_and(|stored| stored.name_digest == column.name_digest)
        };
        let has_former_names = self.columns.iter().filter(has_own_name).count() < stored_columns.len();
        let version_1_statistics: Option<Vec<_>> =
            file.iceberg_columns.is_none().then(|| file.statistics.iter().collect());
        let mut defects = Vec::new();
        for column in &self.columns {
            let null_count = version_1_statistics.as_ref().and_then(|all| Some(all.get(column.position)?.null_count));
            let defect = match (stored_columns.get(column.position), null_count) {
                _ if column.is_untyped_text => Some(Defect::OutdatedEncoding),
                (Some(stored), _) if stored.derivation != column.derivation => Some(Defect::OutdatedEncoding),
                (Some(stored), _) => stored.has_unrepresentable_values.then_some(Defect::UnrepresentableValue),
                (None, Some(null_count)) => {
                    find_version_1_defect(column, file.has_exceptional_values && null_count > 0)
                }
                (None, None) => column.default_defect,
            };
            defects.extend(defect.map(|defect| (column.position, defect)));
            if has_former_names
                && !has_own_name(&column)
                && stored_columns.iter().any(|stored| stored.name_digest == column.name_digest)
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
        _ => None,
    }
}
