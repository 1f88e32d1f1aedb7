//! Resolves unqualified names by a database's `search_path`.

use std::collections::HashMap;

use futures::try_join;
use waterline_columnar::postgres_catalog::{
    CatalogRow, NAME_OFFSET, PG_CLASS, PG_NAMESPACE, RowSource, fetch_database, scan_catalog,
};
use waterline_types::{ErrorKind, Result};

use crate::overloads::{Overloads, TYPTYPE, TypeRows};
use crate::sql::resolve_type_name;

const PG_TYPE: u32 = 1247;
const PG_PROC: u32 = 1255;
const PG_CAST: u32 = 2605;
const PG_OPERATOR: u32 = 2617;
/// Of the schema's OID in a row of `pg_class`, `pg_type`, `pg_proc` or `pg_operator`.
const NAMESPACE_OFFSET: usize = 68;
const PUBLIC_NAMESPACE_OID: u32 = 2200;

#[derive(Default)]
pub struct SearchPath {
    schemas: Vec<String>,
    /// For each relation name, the index of the first of `schemas` that has it. It includes the relations that analytics
    /// does not see, such as views, since they hide the tables of later schemas. Empty if there is only one schema.
    schema_indexes: HashMap<String, usize>,
    type_oids: HashMap<String, u32>,
    /// Whether each user-defined type is composite, by OID.
    composite_flags: HashMap<u32, bool>,
    pub overloads: Overloads,
    /// Whether a function, an operator or a type with a built-in name precedes those of `pg_catalog`.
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
        let database_oid = match fetch_database(rows, database).await {
            // A statement may name a database that does not exist, and qualify its tables.
            Err(error) if error.kind == ErrorKind::Unsupported => return Ok(path),
            result => result?.0,
        };
        let scan_rows = |catalog_oid| scan_catalog(rows, database_oid, catalog_oid);
        let (namespaces, types, functions, operators, casts) = try_join!(
            scan_rows(PG_NAMESPACE),
            scan_rows(PG_TYPE),
            scan_rows(PG_PROC),
            scan_rows(PG_OPERATOR),
            scan_rows(PG_CAST)
        )?;
        let types = types.into_iter().map(|row| Ok((row.get_u32(0)?, row))).collect::<Result<TypeRows>>()?;
        let mut schema_names = HashMap::from([(PUBLIC_NAMESPACE_OID, "public")]);
        for row in &namespaces {
            schema_names.insert(row.get_u32(0)?, row.get_name(NAME_OFFSET)?);
        }
        let find_index = |name: &str| self.schemas.iter().position(|schema| schema == name);
        let get_schema_name = |row: &CatalogRow| schema_names.get(&row.get_u32(NAMESPACE_OFFSET).ok()?).copied();
        let get_schema_index = |row: &CatalogRow| get_schema_name(row).and_then(find_index);
        let builtin_index = find_index("pg_catalog").unwrap_or(0);
        let precedes_builtins = |row: &CatalogRow| get_schema_index(row).is_some_and(|index| index < builtin_index);

        path.shadows_builtins = functions.iter().chain(&operators).any(precedes_builtins);
        for row in functions.iter().filter(|row| get_schema_index(row).is_some()) {
            path.overloads.add_function(row, &types)?;
        }
        for row in operators.iter().filter(|row| get_schema_index(row).is_some()) {
            path.overloads.add_operator(row, &types)?;
        }
        casts.iter().try_for_each(|row| path.overloads.add_cast(row, &types))?;
        let mut ordered_types = Vec::from_iter(&types);
        ordered_types.sort_by_cached_key(|(_, row)| get_schema_index(row));
        for (&oid, row) in ordered_types {
            let name = row.get_name(NAME_OFFSET)?;
            path.composite_flags.insert(oid, row.get_u8(TYPTYPE)? == b'c');
            path.type_oids.extend(get_schema_name(row).map(|schema| (format!("{schema}.{name}"), oid)));
            if get_schema_index(row).is_some() {
                path.type_oids.entry(name.to_owned()).or_insert(oid);
            }
            path.shadows_builtins |= precedes_builtins(row) && resolve_type_name(name).is_ok();
        }
        if self.schemas.len() > 1 {
            // The stored catalog lacks the relations of this schema, so no name is resolved past it.
            let end_index = find_index("information_schema").unwrap_or(usize::MAX);
            for row in scan_rows(PG_CLASS).await? {
                if let Some(index) = get_schema_index(&row).filter(|&index| index < end_index) {
                    let first_index = path.schema_indexes.entry(row.get_name(NAME_OFFSET)?.to_owned()).or_insert(index);
                    *first_index = index.min(*first_index);
                }
            }
        }
        Ok(path)
    }

    /// Returns the only schema in which `relation_name` may be looked up.
    pub fn find_schema(&self, relation_name: &str) -> Option<&str> {
        let index = self.schema_indexes.get(relation_name).copied().unwrap_or(0);
        // The stored catalog also lacks the relations of `pg_catalog`, whose names all have this prefix.
        let may_be_builtin =
            relation_name.starts_with("pg_") && !self.schemas.iter().skip(index).any(|schema| schema == "pg_catalog");
        self.schemas.get(index).filter(|_| !may_be_builtin).map(String::as_str)
    }

    /// Returns `None` unless `oid` is a user-defined type of the database.
    pub fn is_composite_type(&self, oid: u32) -> Option<bool> {
        self.composite_flags.get(&oid).copied()
    }

    /// Finds a user-defined type by `name` or `schema.name`.
    pub fn find_type_oid(&self, name: &str) -> Option<u32> {
        self.type_oids.get(name).copied()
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
