//! DROP DATABASE drops the database's slots, which no consumer could advance any more.

use std::time::Instant;

use pgrx::pg_sys::{self, Oid};
use waterline_ipc::block_on;
use waterline_types::replication_slot::{ReplicationSlots, SlotChange};
use waterline_types::{ErrorKind, Record, Result};

use super::slots::{POLL_INTERVAL, RELEASE_TIMEOUT, run_uncancelable};
use crate::pg::error::Report;
use crate::session::databases::is_owner;
use crate::transaction::catalog::store::{self, Storage};
use crate::transaction::catalog::{find_cached_row, to_string};

/// `run_statement` commits the drop. The slots follow it, so that a failed drop keeps them.
pub unsafe fn run_database_drop(statement: &pg_sys::DropdbStmt, run_statement: impl FnOnce()) {
    let database = pg_sys::get_database_oid(statement.dbname, true);
    if [Oid::INVALID, pg_sys::MyDatabaseId].contains(&database) || !is_owner(database) {
        return run_statement();
    }
    let name = to_string(statement.dbname);
    check_slots_are_idle(database, &name);
    run_statement();
    if find_cached_row(pg_sys::SysCacheIdentifier::DATABASEOID, database).is_none()
        && let Err(error) = run_uncancelable(|| store::try_run_separately(|storage| drop_slots(storage, database)))
    {
        pgrx::warning!("could not drop the replication slots of database \"{name}\": {error}");
    }
}

unsafe fn check_slots_are_idle(database: Oid, name: &str) {
    let deadline = Instant::now() + RELEASE_TIMEOUT;
    let has_active_slot = || {
        let slots = store::run_separately(store::fetch_current_control_state).replication_slots.by_name;
        slots.values().any(|slot| slot.database_oid == database.to_u32() && slot.owner.is_some())
    };
    while has_active_slot() {
        if Instant::now() >= deadline {
            Report::new("55006", format!("database \"{name}\" is used by an active logical replication slot")).raise();
        }
        crate::ddl::wait_for_latch(POLL_INTERVAL);
    }
}

fn drop_slots(storage: &mut Storage, database: Oid) -> Result<()> {
    loop {
        let ReplicationSlots { by_name, version } = store::fetch_current_control_state(storage)?.replication_slots;
        let Some((name, _)) = by_name.into_iter().find(|(_, slot)| slot.database_oid == database.to_u32()) else {
            return Ok(());
        };
        let change = SlotChange::Put { name, slot: None, expected_version: version };
        match block_on(storage.submit_record(Record::ChangeSlot(change))) {
            Err(error) if error.kind != ErrorKind::SerializationFailure => return Err(error),
            _ => {}
        }
    }
}
