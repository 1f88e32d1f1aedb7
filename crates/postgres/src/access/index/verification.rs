//! Compares an index's entries with those that its table's rows give, in constant memory.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use pgrx::pg_sys::{self, Oid, Relation};
use waterline_transaction::Snapshot;
use waterline_types::Value;
use waterline_types::schema::REVERSE_ENTRY_PREFIX;

use super::build::visit_rows;
use super::inverted::TokenLayout;
use super::layout::{IndexKind, IndexLayout};
use super::reverse_entries::{build_reverse_key, build_reverse_row};
use crate::access::relation;
use crate::access::scan::RowReader;
use crate::pg::error::Report;
use crate::pg::ffi::get_attributes;
use crate::transaction::catalog::OpenRelation;
use crate::transaction::catalog::progress::get_schema_lsn;
use crate::transaction::{past, snapshot};

/// `pg_use_reserved_connections`, a predefined role that has no privilege on any object.
const UNPRIVILEGED_ROLE: u32 = 4550;

/// A digest of a set of entries that does not depend on their order.
#[derive(Default, PartialEq, Eq)]
struct EntryDigest(u64);

impl EntryDigest {
    fn add_entry(&mut self, key: &[u8], row: &[u8]) {
        // The cold tier returns an empty row as one null.
        let value = match waterline_types::RowReader::new(row).next() {
            Some(Ok(Value::Bytes(bytes))) => Some(bytes),
            _ => None,
        };
        self.0 = self.0.wrapping_add(BuildHasherDefault::<DefaultHasher>::default().hash_one((key, value)));
    }
}

/// Returns whether the index `oid` is correct at the statement's snapshot, or `None` if it is not a valid index of a
/// stored table there. With `is_unprivileged`, its functions find names in the schema `public`. Other roles may have
/// created objects there, so the functions then get only the privileges of PUBLIC.
pub unsafe fn verify_index(oid: Oid, is_unprivileged: bool) -> Option<bool> {
    if !pg_sys::superuser() {
        Report::new("42501", "must be superuser to verify an index").raise();
    }
    let table = OpenRelation::try_open(pg_sys::IndexGetRelation(oid, true), pg_sys::AccessShareLock)?;
    let index = OpenRelation::try_open(oid, pg_sys::AccessShareLock)?;
    // The expressions run as in an index build. After an error, the abort restores the user and the settings.
    let (mut user, mut security_context) = (Oid::INVALID, 0);
    pg_sys::GetUserIdAndSecContext(&mut user, &mut security_context);
    pg_sys::SetUserIdAndSecContext(
        if is_unprivileged { UNPRIVILEGED_ROLE.into() } else { table.get_class().relowner },
        security_context | pg_sys::SECURITY_RESTRICTED_OPERATION as i32,
    );
    let nesting_level = pg_sys::NewGUCNestLevel();
    pg_sys::RestrictSearchPath();
    if is_unprivileged {
        let (context, source) = (pg_sys::GucContext::PGC_USERSET, pg_sys::GucSource::PGC_S_SESSION);
        let (name, value) = (c"search_path".as_ptr(), c"public".as_ptr());
        pg_sys::set_config_option(name, value, context, source, pg_sys::GucAction::GUC_ACTION_SAVE, true, 0, false);
    }
    let result = resolve_snapshot(table.0, index.0).map(|snapshot| has_expected_entries(table.0, index.0, snapshot));
    pg_sys::AtEOXact_GUC(false, nesting_level);
    pg_sys::SetUserIdAndSecContext(user, security_context);
    result
}

/// Returns `None` if no query would use `index` under the statement's snapshot, or its definition had another meaning there.
unsafe fn resolve_snapshot(table: Relation, index: Relation) -> Option<Snapshot> {
    let snapshot = relation::is_stored(table).then(|| snapshot::resolve(pg_sys::GetActiveSnapshot()))?;
    let is_usable =
        (*(*index).rd_index).indisvalid && [table, index].iter().all(|&each| past::exists_at(each, snapshot.lsn));
    let has_same_input_types = || {
        snapshot.lsn >= get_schema_lsn()
            || list_input_types(table, index).into_iter().all(|oid| past::has_same_type_definition(oid, snapshot.lsn))
    };
    (is_usable && has_same_input_types()).then_some(snapshot)
}

/// Returns the types of the columns, or of the whole row, that an `index` with expressions or a predicate refers to.
unsafe fn list_input_types(table: Relation, index: Relation) -> Vec<Oid> {
    let layout = IndexLayout::new(index);
    match layout.referenced_columns {
        _ if !layout.is_computed => Vec::new(),
        Some(positions) => {
            positions.iter().map(|&position| get_attributes((*table).rd_att)[position].atttypid).collect()
        }
        None => vec![(*(*table).rd_rel).reltype],
    }
}

unsafe fn has_expected_entries(table: Relation, index: Relation, snapshot: Snapshot) -> bool {
    let table_layout = relation::get_layout(table);
    let layout: &IndexLayout = table_layout.get_index((*index).rd_id);
    let [mut expected, mut expected_reverse, mut stored, mut stored_reverse]: [EntryDigest; 4] = Default::default();
    visit_rows(table, index, (table_layout.id, snapshot), layout.list_referenced_columns(), |row, values| {
        if let Some(token_layout) = &layout.tokens {
            let tokens = token_layout.extract_tokens(index, values);
            tokens.iter().for_each(|(token, _)| expected.add_entry(&token.build_entry_key(row.key), &[]));
            if let Some(list) = TokenLayout::encode_token_list(&tokens) {
                expected_reverse.add_entry(&build_reverse_key(row.key), &build_reverse_row(&list));
            }
            return;
        }
        let key = layout.encode_values(values);
        if layout.kind == IndexKind::RowKey {
            expected.add_entry(key.values.as_bytes(), &[]);
            return stored.add_entry(row.key, &[]);
        }
        let entry = layout.build_entry(&key, row.key);
        expected.add_entry(&entry.key, &entry.row);
        if layout.has_reverse_entries {
            expected_reverse.add_entry(&build_reverse_key(row.key), &build_reverse_row(&entry.key));
        }
    });
    let mut has_marker = false;
    if layout.kind != IndexKind::RowKey {
        let mut entries = RowReader::for_table(layout.id, snapshot);
        while let Some((key, entry)) = entries.next_row() {
            match key {
                [REVERSE_ENTRY_PREFIX] => has_marker = true,
                [REVERSE_ENTRY_PREFIX, ..] => stored_reverse.add_entry(key, entry.row),
                // Equal tokens can have different datums, such as those of a NaN.
                _ if layout.tokens.is_some() => stored.add_entry(key, &[]),
                _ => stored.add_entry(key, entry.row),
            }
        }
    }
    stored == expected && (!has_marker || stored_reverse == expected_reverse)
}
