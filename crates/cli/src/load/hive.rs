//! Hive partitioning: the directories `COLUMN=VALUE` above a file give the columns that the file lacks.

use std::path::{Component, Path};

use anyhow::{Context, Result, ensure};
use percent_encoding::percent_decode;

use super::destination::{TableColumn, TypeKind};
use super::input::find_column;

const NULL_NAME: &str = "__HIVE_DEFAULT_PARTITION__";
/// Some versions of DuckDB write this for a null, and other writers for a string.
const AMBIGUOUS_NULL_NAME: &str = "NULL";

fn decode_value(encoded_value: &[u8], column: &TableColumn) -> Result<Option<String>> {
    let value = percent_decode(encoded_value).decode_utf8().context("it is not UTF-8")?;
    ensure!(!value.contains(['\0', '\r', '\n']), "it has a zero byte or a line end");
    let is_ambiguous = encoded_value == AMBIGUOUS_NULL_NAME.as_bytes();
    ensure!(
        !is_ambiguous || column.kind != TypeKind::Text,
        "it may be a null or a string; rename it to {NULL_NAME} for a null, or to %4EULL for the string"
    );
    // As for a Parquet string, a backslash starts no escape sequence.
    let needs_encoding = column.kind == TypeKind::Bytea && !value.starts_with(r"\x");
    let text = if needs_encoding { format!(r"\x{}", hex::encode(&*value)) } else { value.into_owned() };
    Ok((!is_ambiguous && encoded_value != NULL_NAME.as_bytes()).then_some(text))
}

/// Returns each of `table_columns` that is not in `file_columns` and that a directory of `path` names, with its value.
pub fn parse_partition_values(
    path: &Path,
    table_columns: &[TableColumn],
    file_columns: &[TableColumn],
) -> Result<Vec<(TableColumn, Option<String>)>> {
    let (path, mut directories) = (std::path::absolute(path)?, Vec::new());
    for component in path.parent().into_iter().flat_map(Path::components) {
        match component {
            Component::Normal(name) => directories.push(name),
            Component::ParentDir => drop(directories.pop()),
            _ => {}
        }
    }
    let mut values: Vec<(TableColumn, _)> = Vec::new();
    for directory in directories.into_iter().rev() {
        let bytes = directory.as_encoded_bytes();
        let Some(index) = memchr::memchr(b'=', bytes) else { continue };
        let Some(column) = find_column(table_columns, &percent_decode(&bytes[..index]).decode_utf8_lossy()) else {
            continue;
        };
        if file_columns.iter().chain(values.iter().map(|(column, _)| column)).all(|other| other.name != column.name) {
            let value =
                decode_value(&bytes[index + 1..], column).with_context(|| format!("directory {directory:?}"))?;
            values.push((column.clone(), value));
        }
    }
    Ok(values)
}
