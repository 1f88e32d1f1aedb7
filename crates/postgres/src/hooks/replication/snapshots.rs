//! The snapshot of a new slot. It is only a log position, so any node can import it.
//!
//! If DDL has followed the position, the importer needs the catalog rows that `held_snapshots` keeps. Without them, a query of
//! the catalog fails, because it would describe the old rows by the new schema.

use std::cell::Cell;
use std::ffi::c_int;

use pgrx::{pg_guard, pg_sys};
use waterline_ipc::block_on;
use waterline_transaction::{LockMode, ReadPosition, WaitPolicy};
use waterline_types::{Lsn, Result};

use super::held_snapshots::{find_held_snapshot, release_snapshot};
use crate::ddl::locks::catalog_readers;
use crate::ddl::statistics::are_statistics;
use crate::pg::error::Report;
use crate::pg::ffi::{call_guarded, iter_pointers};
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::store::{self, NODES, Storage};
use crate::transaction::catalog::{FIRST_USER_OID, progress};
use crate::transaction::{block_locks, snapshot};

/// Precedes the LSN in the name of a slot's snapshot.
const SNAPSHOT_PREFIX: &str = "slot-";
/// Earlier nodes accept only a name without a signature.
const SIGNED_NAME_VERSION: u32 = 5;
/// The row of the signing key in `NODES`.
const SIGNING_KEY_ROW: i64 = 2;

/// Random and stored once, so that names outlast a rotation of the cluster's credentials.
type SigningKey = [u8; 32];

static NEXT_PERMISSION_HOOK: BackendLocal<Cell<pg_sys::ExecutorCheckPerms_hook_type>> =
    BackendLocal::new(Cell::new(None));
/// The last transaction whose local snapshot was newer than its slot's position.
static MISALIGNED_TRANSACTION: BackendLocal<Cell<Option<pg_sys::LocalTransactionId>>> =
    BackendLocal::new(Cell::new(None));

unsafe extern "C-unwind" {
    fn waterline_compute_hmac(key: *const u8, key_length: c_int, text: *const u8, length: c_int, output: *mut [u8; 32]);
}

pub unsafe fn install_hooks() {
    NEXT_PERMISSION_HOOK.set((&raw mut pg_sys::ExecutorCheckPerms_hook).replace(Some(check_catalog_reads)));
}

pub unsafe fn require_new_snapshot_transaction(statement: &str) {
    let is_new_block = pg_sys::IsTransactionBlock() && !pg_sys::FirstSnapshotSet && !pg_sys::IsSubTransaction();
    if !is_new_block || !snapshot::uses_transaction_snapshot() {
        let message = format!("{statement} must precede any query of a REPEATABLE READ or SERIALIZABLE transaction");
        Report::new("25001", message).raise();
    }
}

fn fetch_signing_key(storage: &mut Storage) -> Result<Option<SigningKey>> {
    let lsn = block_on(storage.fetch_read_position())?.lsn;
    store::get_value(storage, NODES, &store::encode_key(&[SIGNING_KEY_ROW]), lsn)
}

/// Returns `None` while names have no signature.
pub unsafe fn fetch_or_create_signing_key() -> Option<SigningKey> {
    let row_key = store::encode_key(&[SIGNING_KEY_ROW]);
    store::run_separately(|storage| {
        if store::fetch_current_control_state(storage)?.version.0 < SIGNED_NAME_VERSION {
            return Ok(None);
        }
        while fetch_signing_key(storage)?.is_none() {
            if block_on(storage.lock(NODES, &row_key, LockMode::Update, WaitPolicy::Block, false))?.is_none() {
                let mut key = SigningKey::default();
                if !pg_sys::pg_strong_random(key.as_mut_ptr().cast(), key.len()) {
                    Report::new("XX000", "could not generate a random signing key").raise();
                }
                store::put_value(storage, NODES, row_key, &key)?;
                return store::commit(storage).map(|_| Some(key));
            }
            block_on(storage.rollback())?;
        }
        fetch_signing_key(storage)
    })
}

/// Every role can read the slots' positions. The signature shows that the importer got the name from the slot's creator.
unsafe fn compute_signature(lsn: Lsn, key: &SigningKey) -> String {
    let (text, mut digest) = (format!("{SNAPSHOT_PREFIX}{lsn} in {}", pg_sys::MyDatabaseId.to_u32()), [0; 32]);
    call_guarded!(waterline_compute_hmac(
        key.as_ptr(),
        key.len() as c_int,
        text.as_ptr(),
        text.len() as c_int,
        &mut digest
    ));
    digest[..16].iter().map(|byte| format!("{byte:02x}")).collect()
}

pub unsafe fn format_snapshot_name(lsn: Lsn, signing_key: Option<SigningKey>) -> String {
    match signing_key {
        Some(key) => format!("{SNAPSHOT_PREFIX}{lsn}-{}", compute_signature(lsn, &key)),
        None => format!("{SNAPSHOT_PREFIX}{lsn}"),
    }
}

/// Returns the position of the snapshot `identifier`, or `None` if it is not a slot's. Also returns the local snapshot that the
/// caller must import, unless it has taken one.
pub unsafe fn find_slot_snapshot(identifier: &str) -> Option<(Lsn, Option<String>)> {
    let suffix = identifier.strip_prefix(SNAPSHOT_PREFIX)?;
    let (position, signature) = suffix.split_once('-').unwrap_or((suffix, ""));
    let lsn = Lsn(position.parse().ok()?);
    require_new_snapshot_transaction("SET TRANSACTION SNAPSHOT");
    let is_authorized = pg_sys::has_rolreplication(pg_sys::GetUserId())
        || store::run_separately(fetch_signing_key).is_some_and(|key| {
            let expected = compute_signature(lsn, &key);
            signature.len() == expected.len()
                && pg_sys::timingsafe_bcmp(signature.as_ptr().cast(), expected.as_ptr().cast(), expected.len()) == 0
        });
    let control = store::run_separately(store::fetch_current_control_state);
    let mut slots = control.replication_slots.by_name.values();
    if !is_authorized
        || !slots.any(|slot| (slot.database_oid, slot.position.confirmed_lsn) == (pg_sys::MyDatabaseId.into(), lsn))
    {
        Report::new("42704", format!("snapshot \"{identifier}\" does not exist")).raise();
    }
    progress::wait_for_schema(control.schema_lsn);
    // PostgreSQL refuses the import of a REPEATABLE READ snapshot into a SERIALIZABLE transaction.
    let needs_held_snapshot = pg_sys::XactIsoLevel != pg_sys::XACT_SERIALIZABLE as i32
        && store::run_separately(|storage| has_later_ddl(storage, lsn));
    let local_identifier = needs_held_snapshot.then(|| find_held_snapshot(lsn)).flatten();
    if local_identifier.is_none() {
        take_local_snapshot(lsn);
    }
    Some((lsn, local_identifier))
}

/// Takes PostgreSQL's snapshot for a transaction that reads at `lsn`. The local catalog must include that position.
pub unsafe fn take_local_snapshot(lsn: Lsn) {
    pg_sys::GetTransactionSnapshot();
    if store::run_separately(|storage| has_later_ddl(storage, lsn)) {
        block_locks::retain_block();
        MISALIGNED_TRANSACTION.set(Some((*pg_sys::MyProc).vxid.lxid));
    }
}

/// Returns whether a commit above `lsn` has changed this database's catalog, apart from statistics and shared catalogs.
unsafe fn has_later_ddl(storage: &mut Storage, lsn: Lsn) -> Result<bool> {
    let ReadPosition { lsn: current_lsn, schema_lsn, .. } = block_on(storage.fetch_read_position())?;
    if schema_lsn <= lsn {
        return Ok(false);
    }
    block_on(storage.lease_history(lsn))?;
    for version in store::read_head(storage, lsn)?.version + 1..=store::read_head(storage, current_lsn)?.version {
        let is_ddl = store::read_entry(storage, version, current_lsn)?.is_none_or(|entry| {
            let catalogs = entry.changes.iter().map(|change| change.catalog);
            entry.database == pg_sys::MyDatabaseId.to_u32()
                && !are_statistics(catalogs.filter(|&oid| !pg_sys::IsSharedRelation(oid.into())))
        });
        if is_ddl {
            return Ok(true);
        }
    }
    Ok(false)
}

#[pg_guard]
unsafe extern "C-unwind" fn check_catalog_reads(
    range_table: *mut pg_sys::List,
    permissions: *mut pg_sys::List,
    raises_error: bool,
) -> bool {
    // Every statement other than a utility reaches this hook, even one without tables.
    release_snapshot();
    let is_catalog = |entry: *mut pg_sys::RangeTblEntry| {
        (*entry).relkind as u8 == pg_sys::RELKIND_RELATION
            && (*entry).relid.to_u32() < FIRST_USER_OID
            && !pg_sys::IsSharedRelation((*entry).relid)
    };
    if snapshot::uses_transaction_snapshot() && iter_pointers(range_table).any(is_catalog) {
        if MISALIGNED_TRANSACTION.get() == Some((*pg_sys::MyProc).vxid.lxid) {
            Report::new(
                "40001",
                "could not read the catalog due to a schema change after the replication slot's snapshot",
            )
            .with_hint("Create another slot, and keep its replication connection open and idle until the import.")
            .raise();
        }
        catalog_readers::register_reader();
    }
    NEXT_PERMISSION_HOOK.get().is_none_or(|hook| call_guarded!(hook(range_table, permissions, raises_error)))
}
