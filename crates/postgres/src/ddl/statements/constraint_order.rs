//! Makes a table's constraints fire in the order of their creation.
//!
//! PostgreSQL checks unique indexes in the order of their OIDs, and fires triggers in the order of their names, which for a
//! foreign key end in an OID. Each node has its own range of OIDs, so a later constraint could get a lower one.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ffi::CString;

use pgrx::pg_sys::{self, AlterTableType, ConstrType, FormData_pg_trigger, Node, NodeTag, Oid};

use super::adaptations::find_shared_relation;
use super::partitions::iter_inheritors;
use super::queues::list_indexes;
use crate::pg::error::OrRaise;
use crate::pg::ffi::iter_pointers;
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::{self, Catalog, get_form, object_ids, to_string};

const TRIGGER_NAME_PREFIXES: [&str; 2] = ["RI_ConstraintTrigger_a_", "RI_ConstraintTrigger_c_"];
const TRIGGER_TABLE_INDEX: u32 = 2701;

/// The triggers that were created since the last `order_new_triggers`. Some may have been rolled back.
static NEW_TRIGGERS: BackendLocal<RefCell<BTreeSet<u32>>> = BackendLocal::new(RefCell::new(BTreeSet::new()));

pub fn record_new_trigger(oid: Oid) {
    NEW_TRIGGERS.borrow_mut().insert(oid.into());
}

/// Must run before `statement`. A new lease discards the rest of the current one, so only a new unique index requests it.
pub unsafe fn order_new_indexes(statement: *mut Node) {
    let table_name = match (*statement).type_ {
        NodeTag::T_IndexStmt if (*statement.cast::<pg_sys::IndexStmt>()).unique => {
            (*statement.cast::<pg_sys::IndexStmt>()).relation
        }
        NodeTag::T_AlterTableStmt => {
            let alter = &*statement.cast::<pg_sys::AlterTableStmt>();
            if !iter_pointers::<pg_sys::AlterTableCmd>(alter.cmds).any(|command| adds_unique_index(&*command)) {
                return;
            }
            alter.relation
        }
        _ => return,
    };
    let tables = find_shared_relation(table_name).into_iter().flat_map(|table| iter_inheritors(table));
    if let Some(last_oid) = tables.flat_map(|table| list_indexes(table)).map(Oid::to_u32).max() {
        object_ids::advance_past(last_oid).or_raise();
    }
}

unsafe fn adds_unique_index(command: &pg_sys::AlterTableCmd) -> bool {
    let is_unique = |constraint: *mut pg_sys::Constraint| {
        matches!((*constraint).contype, ConstrType::CONSTR_UNIQUE | ConstrType::CONSTR_PRIMARY)
    };
    match command.subtype {
        AlterTableType::AT_AddConstraint => is_unique(command.def.cast()),
        AlterTableType::AT_AddColumn => {
            iter_pointers((*command.def.cast::<pg_sys::ColumnDef>()).constraints).any(is_unique)
        }
        _ => false,
    }
}

/// Renames each new trigger of a foreign key that would fire before an older one. All nodes must hold the statement's locks.
pub unsafe fn order_new_triggers() {
    let mut new_oids = NEW_TRIGGERS.take();
    while let Some(oid) = new_oids.pop_first() {
        let triggers = Catalog::open(pg_sys::TriggerRelationId.into(), pg_sys::AccessShareLock);
        let Some(tuple) = triggers.find_object(oid) else { continue };
        let trigger = get_form::<FormData_pg_trigger>(tuple);
        let name = to_string(trigger.tgname.data.as_ptr());
        let prefix = TRIGGER_NAME_PREFIXES.into_iter().find(|prefix| name.starts_with(prefix));
        let Some(prefix) = prefix.filter(|_| trigger.tgisinternal) else { continue };
        let key = catalog::build_oid_key(pg_sys::Anum_pg_trigger_tgrelid as i16, trigger.tgrelid);
        let rows = catalog::scan_catalog(&triggers.relation, TRIGGER_TABLE_INDEX.into(), &mut [key]);
        let last_name = rows
            .into_iter()
            .map(|row| &*get_form::<FormData_pg_trigger>(row))
            .filter(|other| other.tgisinternal && !new_oids.contains(&other.oid.to_u32()))
            .map(|other| to_string(other.tgname.data.as_ptr()))
            .filter(|other_name| other_name.starts_with(prefix) && *other_name > name)
            .max();
        if let Some(last_name) = last_name {
            let new_name = format!("{prefix}{}", build_next_suffix(&last_name[prefix.len()..]));
            pg_sys::namestrcpy(&mut trigger.tgname, CString::new(new_name).expect("names have no zero byte").as_ptr());
            pg_sys::CommandCounterIncrement();
            pg_sys::LockRelationOid(pg_sys::TriggerRelationId, pg_sys::RowExclusiveLock as i32);
            pg_sys::CatalogTupleUpdate(triggers.relation.0, &raw mut (*tuple).t_self, tuple);
            pg_sys::UnlockRelationOid(pg_sys::TriggerRelationId, pg_sys::RowExclusiveLock as i32);
            pg_sys::CacheInvalidateRelcacheByRelid(trigger.tgrelid);
            pg_sys::CommandCounterIncrement();
        }
    }
}

/// `suffix` is `OID` or `OID_COUNTER`. The result sorts after it, and PostgreSQL never generates it.
fn build_next_suffix(suffix: &str) -> String {
    let (oid, counter) = suffix.split_once('_').unwrap_or((suffix, "0"));
    format!("{oid}_{:010}", counter.parse::<u64>().unwrap_or(0) + 1)
}
