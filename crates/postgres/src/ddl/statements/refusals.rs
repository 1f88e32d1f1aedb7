//! Refuses the features that would act on one compute node only, or leave stored rows unreadable.

use pgrx::pg_guard;
use pgrx::pg_sys::{self, NodeTag};

use super::adaptations::find_shared_relation;
use crate::pg::error::raise_unsupported;
use crate::pg::ffi::{call_guarded, iter_attribute_numbers, iter_pointers};
use crate::transaction::catalog::{FIRST_UNPINNED_OID, FIRST_USER_OID, to_string};
use crate::transaction::snapshot;

const LARGE_OBJECT: u32 = 2613;
const LARGE_OBJECT_METADATA: u32 = 2995;
const REPLICATION_ORIGIN: u32 = 6000;
const SUBSCRIPTION: u32 = 6100;

/// The catalogs that determine how rows are encoded, found or named in storage, and their columns that do not.
const STORAGE_CATALOGS: [(&str, &[&str]); 13] = [
    ("pg_attribute", &["attstattarget"]),
    ("pg_class", &["relpages", "reltuples", "relallvisible", "relallfrozen"]),
    ("pg_collation", &["collversion"]),
    ("pg_database", &["datistemplate", "datallowconn", "datconnlimit", "datcollversion"]),
    ("pg_enum", &[]),
    ("pg_index", &[]),
    ("pg_inherits", &[]),
    ("pg_namespace", &[]),
    ("pg_opclass", &[]),
    ("pg_partitioned_table", &[]),
    ("pg_range", &[]),
    ("pg_sequence", &[]),
    ("pg_type", &[]),
];

static mut NEXT_PERMISSION_HOOK: pg_sys::ExecutorCheckPerms_hook_type = None;

pub unsafe fn install_hooks() {
    NEXT_PERMISSION_HOOK = (&raw mut pg_sys::ExecutorCheckPerms_hook).replace(Some(check_catalog_edits));
}

/// DML on a catalog takes no lock on the tables that it affects, and rewrites none.
#[pg_guard]
unsafe extern "C-unwind" fn check_catalog_edits(
    range_table: *mut pg_sys::List,
    permissions: *mut pg_sys::List,
    raises_error: bool,
) -> bool {
    // A child that is written through its parent has no entry in `permissions`.
    for entry in iter_pointers::<pg_sys::RangeTblEntry>(range_table) {
        if (*entry).rellockmode == pg_sys::RowExclusiveLock as i32 {
            check_builtin_table((*entry).relid);
        }
    }
    for access in iter_pointers::<pg_sys::RTEPermissionInfo>(permissions) {
        if (*access).relid.to_u32() < FIRST_USER_OID && (*access).requiredPerms != u64::from(pg_sys::ACL_SELECT) {
            check_catalog_edit(&*access);
        }
    }
    NEXT_PERMISSION_HOOK.is_none_or(|next_hook| call_guarded!(next_hook(range_table, permissions, raises_error)))
}

/// Refuses a write to a table that `initdb` creates beside the catalogs, whose rows are neither stored nor replicated.
pub(super) unsafe fn check_builtin_table(oid: pg_sys::Oid) {
    if (FIRST_UNPINNED_OID..FIRST_USER_OID).contains(&oid.to_u32())
        && pg_sys::get_rel_relkind(oid) as u8 == pg_sys::RELKIND_RELATION
    {
        let name = to_string(pg_sys::get_rel_name(oid));
        raise_unsupported(format_args!("writing to the built-in table {name}"), "Use a copy of the table.");
    }
}

#[cold]
unsafe fn check_catalog_edit(access: &pg_sys::RTEPermissionInfo) {
    let name = to_string(pg_sys::get_rel_name(access.relid));
    let Some((_, editable_columns)) = STORAGE_CATALOGS.iter().find(|(each, _)| *each == name) else { return };
    let get_column_name = |number: i32| to_string(pg_sys::get_attname(access.relid, number as i16, false));
    let is_harmless = access.requiredPerms & u64::from(pg_sys::ACL_INSERT | pg_sys::ACL_DELETE) == 0
        && iter_attribute_numbers(access.updatedCols)
            .all(|number| editable_columns.contains(&&*get_column_name(number)));
    if !is_harmless && !pg_sys::creating_extension {
        raise_unsupported(format_args!("editing {name} directly"), "Use DDL, such as ALTER TYPE or ALTER TABLE.");
    }
}

/// Refuses a write to the catalog `oid`.
pub fn check_catalog(oid: u32) {
    match oid {
        LARGE_OBJECT | LARGE_OBJECT_METADATA => raise_unsupported("a large object", "Use a bytea column."),
        REPLICATION_ORIGIN | SUBSCRIPTION => refuse_replication(),
        _ => {}
    }
}

pub unsafe fn check_statement(statement: *mut pg_sys::Node) {
    match (*statement).type_ {
        NodeTag::T_CreateExtensionStmt => {
            check_extension(&to_string((*statement.cast::<pg_sys::CreateExtensionStmt>()).extname))
        }
        NodeTag::T_CreateSubscriptionStmt => refuse_replication(),
        NodeTag::T_CreateTableSpaceStmt => raise_unsupported("CREATE TABLESPACE", "Waterline places data by itself."),
        // These replace the current rows, even if they insert none.
        NodeTag::T_RefreshMatViewStmt => snapshot::check_writable(),
        NodeTag::T_TruncateStmt => {
            for name in iter_pointers::<pg_sys::RangeVar>((*statement.cast::<pg_sys::TruncateStmt>()).relations) {
                if find_shared_relation(name).is_some() {
                    snapshot::check_writable();
                }
            }
        }
        _ => {}
    }
}

fn check_extension(name: &str) {
    let hint = match name {
        // They would report a stored relation as corrupt or empty.
        "amcheck" | "pageinspect" | "pg_freespacemap" | "pg_prewarm" | "pg_surgery" | "pg_visibility"
        | "pgrowlocks" | "pgstattuple" => "It reads heap and btree pages, which stored tables do not have.",
        "pg_walinspect" => "It reads a compute node's WAL, which has no stored rows.",
        _ => return,
    };
    raise_unsupported(format_args!("the extension {name}"), hint)
}

fn refuse_replication() -> ! {
    raise_unsupported("a subscription or replication origin", "Waterline can only publish changes.")
}
