//! Finds the schema of an unqualified relation name.

use std::collections::HashMap;

use waterline_columnar::postgres_catalog::{
    NAME_OFFSET, PG_CLASS, PG_NAMESPACE, RowSource, fetch_database, scan_catalog,
};
use waterline_types::Result;

const PG_PROC: u32 = 1255;
const PG_OPERATOR: u32 = 2617;
/// Of the schema's OID in a row of `pg_class`, `pg_proc` or `pg_operator`.
const NAMESPACE_OFFSET: usize = 68;
const PUBLIC_NAMESPACE_OID: u32 = 2200;

#[derive(Default)]
pub struct SearchPath {
    schemas: Vec<String>,
    /// For each relation name, the index of the first of `schemas` that has it. It includes the relations that analytics
    /// does not see, such as views, since they hide the tables of later schemas. Empty if there is only one schema.
    schema_indexes: HashMap<String, usize>,
    /// Whether a function or an operator precedes those of `pg_catalog`.
    pub shadows_builtins: bool,
}

impl SearchPath {
    pub fn parse_setting(setting: &str) -> Self {
        let mut schemas = split_identifiers(setting);
        // An analytics token is no PostgreSQL role, and has no temporary tables.
        schemas.retain(|schema| !matches!(&**schema, "$user" | "pg_temp"));
        Self { schemas, ..Self::default() }
    }

    /// Returns the same list of schemas with the objects that they have in `rows`.
    pub async fn resolve_names(&self, rows: &dyn RowSource, database: &str) -> Result<Self> {
        let mut path = Self { schemas: self.schemas.clone(), ..Self::default() };
        if path.schemas.len() < 2 {
            return Ok(path);
        }
        let (database_oid, _) = fetch_database(rows, database).await?;
        let find_index = |name: &str| path.schemas.iter().position(|schema| schema == name);
        let mut indexes_by_oid = HashMap::from([(PUBLIC_NAMESPACE_OID, find_index("public"))]);
        for row in scan_catalog(rows, database_oid, PG_NAMESPACE).await? {
            indexes_by_oid.insert(row.get_u32(0)?, find_index(row.get_name(NAME_OFFSET)?));
        }
        let get_schema_index = |oid| indexes_by_oid.get(&oid).copied().flatten();
        // The stored catalog lacks the relations of this schema, so no name is resolved past it.
        let end_index = find_index("information_schema").unwrap_or(usize::MAX);
        for row in scan_catalog(rows, database_oid, PG_CLASS).await? {
            if let Some(index) = get_schema_index(row.get_u32(NAMESPACE_OFFSET)?).filter(|&index| index < end_index) {
                let first_index = path.schema_indexes.entry(row.get_name(NAME_OFFSET)?.to_owned()).or_insert(index);
                *first_index = index.min(*first_index);
            }
        }
        if let Some(builtin_index @ 1..) = find_index("pg_catalog") {
            for catalog_oid in [PG_PROC, PG_OPERATOR] {
                for row in scan_catalog(rows, database_oid, catalog_oid).await? {
                    let index = get_schema_index(row.get_u32(NAMESPACE_OFFSET)?);
                    path.shadows_builtins |= index.is_some_and(|index| index < builtin_index);
                }
            }
        }
        Ok(path)
    }

    /// Returns the only schema in which `relation_name` may be looked up.
    pub fn find_schema(&self, relation_name: &str) -> Option<&str> {
        self.schemas.get(self.schema_indexes.get(relation_name).copied().unwrap_or(0)).map(String::as_str)
    }
}

/// Splits a list that PostgreSQL has validated. An unquoted name is folded to lower case.
fn split_identifiers(list: &str) -> Vec<String> {
    let mut is_quoted = false;
    let is_separator = |character| {
        is_quoted ^= character == '"';
        character == ',' && !is_quoted
    };
    let parse_identifier = |text: &str| match text.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
        Some(name) => name.replace("\"\"", "\""),
        None => text.to_ascii_lowercase(),
    };
    list.split(is_separator).map(str::trim_ascii).map(parse_identifier).collect()
}
