//! Gives descriptors of format version 1 their SQL types, from PostgreSQL's catalog at the same position. A later
//! descriptor would not do: the table may have been rewritten or dropped, or a column's type or collation changed.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use waterline_protocol::analytics::Tables;
use waterline_types::{Result, SqlType, TableDescriptor};

use super::{
    CatalogRow, NAME_OFFSET, PG_ATTRIBUTE, PG_CLASS, PG_NAMESPACE, RowSource, fetch_database, get_storage_id,
    scan_catalog,
};

// The OIDs of catalogs, and the offsets of their columns.
const ATTTYPID: usize = 68;
const ATTTYPMOD: usize = 76;
const ATTCOLLATION: usize = 96;
const PG_TYPE: u32 = 1247;
const TYPNAMESPACE: usize = 68;
const TYPTYPE: usize = 79;
const TYPELEM: usize = 92;
const TYPBASETYPE: usize = 132;
const TYPTYPMOD: usize = 136;
const PG_COLLATION: u32 = 3456;
const COLLPROVIDER: usize = 76;
const COLLISDETERMINISTIC: usize = 77;
const COLLCOLLATE: usize = 84;
const DATLOCPROVIDER: usize = 76;
const DATCOLLATE: usize = 96;

const DEFAULT_COLLATION_OID: u32 = 100;
const PG_C_UTF8_OID: u32 = 811;
/// `C`, `POSIX`, `ucs_basic` and `pg_unicode_fast`.
const BYTE_ORDER_COLLATION_OIDS: [u32; 4] = [950, 951, 962, 6411];

/// A collation provider and its locale name.
type Locale<'a> = (u8, Option<&'a [u8]>);
const DEFAULT_LOCALE: Locale<'_> = (b'b', Some(b"C.UTF-8"));

/// Returns `tables`, which are those of `snapshot`, with SQL types. The stored catalog lacks the names of built-in
/// types, so `newest_tables` supplies those.
pub async fn add_sql_types(snapshot: &dyn RowSource, tables: &Tables, newest_tables: &Tables) -> Result<Tables> {
    let known_types = newest_tables.values().flat_map(|table| &table.columns).flat_map(|column| &column.sql_type);
    let type_names: HashMap<_, _> = known_types.map(|known| (known.oid, known.name.as_str())).collect();
    let mut tables_by_database = BTreeMap::<_, Vec<_>>::new();
    for table in tables.values().filter(|table| !table.is_hidden && table.lacks_sql_types()) {
        tables_by_database.entry(&table.database).or_default().push(table);
    }
    let mut tables = tables.clone();
    for (database, untyped_tables) in tables_by_database {
        let catalog = StoredCatalog::fetch(snapshot, database).await?;
        for table in untyped_tables {
            tables.insert(table.id, Arc::new(catalog.describe_table(table, &type_names)?));
        }
    }
    Ok(tables)
}

struct StoredCatalog {
    database: Option<CatalogRow>,
    /// By storage id and column name.
    attributes: HashMap<(u32, String), CatalogRow>,
    /// These three are by OID.
    types: HashMap<u32, CatalogRow>,
    namespaces: HashMap<u32, CatalogRow>,
    collations: HashMap<u32, CatalogRow>,
}

impl StoredCatalog {
    async fn fetch(snapshot: &dyn RowSource, name: &str) -> Result<Self> {
        let (database_oid, database) = fetch_database(snapshot, name).await?;
        let fetch_by_oid = |catalog_oid| async move {
            let rows = scan_catalog(snapshot, database_oid, catalog_oid).await?;
            rows.into_iter().map(|row| Ok((row.get_u32(0)?, row))).collect::<Result<HashMap<_, _>>>()
        };
        let classes = fetch_by_oid(PG_CLASS).await?;
        let mut attributes = HashMap::new();
        for row in scan_catalog(snapshot, database_oid, PG_ATTRIBUTE).await? {
            let Some(class) = classes.get(&row.get_u32(0)?) else { continue };
            attributes.insert((get_storage_id(class)?, row.get_name(NAME_OFFSET)?.to_owned()), row);
        }
        Ok(Self {
            database,
            attributes,
            types: fetch_by_oid(PG_TYPE).await?,
            namespaces: fetch_by_oid(PG_NAMESPACE).await?,
            collations: fetch_by_oid(PG_COLLATION).await?,
        })
    }

    fn describe_table(&self, table: &TableDescriptor, type_names: &HashMap<u32, &str>) -> Result<TableDescriptor> {
        let mut described = table.clone();
        for column in described.columns.iter_mut().filter(|column| !column.is_dropped) {
            let Some(attribute) = self.attributes.get(&(table.id.0, column.name.clone())) else { continue };
            let (mut oid, mut modifier) = (attribute.get_u32(ATTTYPID)?, attribute.get_u32(ATTTYPMOD)?);
            let mut is_enum = false;
            while let Some(row) = self.types.get(&oid) {
                is_enum = row.get_u8(TYPTYPE)? == b'e';
                if row.get_u8(TYPTYPE)? != b'd' {
                    break;
                }
                (oid, modifier) = (row.get_u32(TYPBASETYPE)?, row.get_u32(TYPTYPMOD)?);
            }
            let collation_oid = attribute.get_u32(ATTCOLLATION)?;
            let locale = self.find_locale(collation_oid)?;
            let collation = self.collations.get(&collation_oid);
            column.sql_type = Some(SqlType {
                oid,
                modifier: modifier.cast_signed(),
                name: self.format_type_name(oid, type_names)?,
                is_enum,
                is_primary_key: false,
                was_primary_key: false,
                has_byte_order: matches!(locale, (b'b', _) | (b'c', Some(b"C" | b"POSIX"))),
                has_byte_equality: collation.map_or(Ok(1), |row| row.get_u8(COLLISDETERMINISTIC))? != 0,
                has_default_case_rules: locale == DEFAULT_LOCALE,
            });
        }
        Ok(described)
    }

    fn find_locale(&self, collation_oid: u32) -> Result<Locale<'_>> {
        if let Some(row) = self.collations.get(&collation_oid).filter(|_| collation_oid != DEFAULT_COLLATION_OID) {
            // Only the libc provider sets `collcollate` and `collctype`, which precede `colllocale`.
            return Ok((row.get_u8(COLLPROVIDER)?, row.iter_short_texts(COLLCOLLATE).next()));
        }
        Ok(match (collation_oid, &self.database) {
            (0 | DEFAULT_COLLATION_OID, Some(row)) => {
                let provider = row.get_u8(DATLOCPROVIDER)?;
                // `datcollate` and `datctype` precede `datlocale`.
                (provider, row.iter_short_texts(DATCOLLATE).nth(if provider == b'c' { 0 } else { 2 }))
            }
            (0 | DEFAULT_COLLATION_OID | PG_C_UTF8_OID, _) => DEFAULT_LOCALE,
            _ if BYTE_ORDER_COLLATION_OIDS.contains(&collation_oid) => (b'c', Some(b"C")),
            _ => (b'i', None),
        })
    }

    fn format_type_name(&self, oid: u32, type_names: &HashMap<u32, &str>) -> Result<String> {
        let Some(row) = self.types.get(&oid) else {
            return Ok(type_names.get(&oid).map_or_else(|| format!("type {oid}"), |&name| name.to_owned()));
        };
        let (name, element_oid) = (row.get_name(NAME_OFFSET)?, row.get_u32(TYPELEM)?);
        Ok(match self.namespaces.get(&row.get_u32(TYPNAMESPACE)?) {
            _ if element_oid != 0 => format!("{}[]", self.format_type_name(element_oid, type_names)?),
            Some(namespace) => format!("{}.{name}", namespace.get_name(NAME_OFFSET)?),
            None => name.to_owned(),
        })
    }
}
