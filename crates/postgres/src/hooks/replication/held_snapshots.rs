//! Keeps the catalog of a slot's position readable on every node, until the next statement of the slot's creator.
//!
//! A session on each node imports the slot's snapshot before any DDL follows, and exports it as a snapshot of PostgreSQL.
//! Concurrent index builds wait for these sessions, so they also end when the creator's node loses its `liveness` token.

use std::cell::RefCell;
use std::ffi::c_void;
use std::fs;
use std::sync::Once;

use pgrx::{pg_guard, pg_sys};
use waterline_types::Lsn;

use crate::ddl::peers::{self, libpq::PeerConnection, liveness};
use crate::hooks::functions::exported_snapshot::{SNAPSHOT_DIRECTORY, has_position};
use crate::pg::error::OrRaise;
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::shared::get_state;

static CALLBACK_REGISTRATION: Once = Once::new();
static HOLDER_SESSIONS: BackendLocal<RefCell<Vec<PeerConnection>>> = BackendLocal::new(RefCell::new(Vec::new()));

/// Skips a node that does not respond, or on which DDL has already committed, which fails the query of `pg_class`.
pub unsafe fn hold_snapshot(name: &str, token: u64) {
    let script = format!(
        "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{name}';
        SAVEPOINT probe; SELECT FROM pg_catalog.pg_class LIMIT 0; ROLLBACK TO probe; RELEASE probe;
        SELECT pg_catalog.pg_export_snapshot()"
    );
    CALLBACK_REGISTRATION.call_once(|| {
        pg_sys::RegisterXactCallback(Some(release_at_abort), std::ptr::null_mut());
        pg_sys::before_shmem_exit(Some(release_at_exit), pg_sys::Datum::null());
    });
    HOLDER_SESSIONS.replace(peers::open_sessions(&script, token));
}

/// Must run at the start of each statement, which could otherwise wait for the holders.
#[inline]
pub fn release_snapshot() {
    for mut session in HOLDER_SESSIONS.take() {
        // SAFETY: it neither waits nor raises an error. If it fails, closing the connection ends the transaction.
        let _ = unsafe { session.send_query("ROLLBACK") };
    }
}

/// Covers a creator that disconnects while it is idle.
#[pg_guard]
unsafe extern "C-unwind" fn release_at_exit(_exit_code: std::ffi::c_int, _argument: pg_sys::Datum) {
    release_snapshot();
}

/// Covers a statement that fails before it reaches a hook.
#[pg_guard]
unsafe extern "C-unwind" fn release_at_abort(event: pg_sys::XactEvent::Type, _argument: *mut c_void) {
    if event == pg_sys::XactEvent::XACT_EVENT_ABORT {
        release_snapshot();
    }
}

/// Returns PostgreSQL's identifier of the snapshot that a session of this node holds for `lsn`.
pub unsafe fn find_held_snapshot(lsn: Lsn) -> Option<String> {
    let is_held = |text: String| {
        let pid = text.lines().find_map(|line| line.strip_prefix("pid:")?.parse().ok());
        let exporter = pid.and_then(|pid| pg_sys::BackendPidGetProc(pid).as_ref());
        has_position(&text, lsn)
            && exporter.is_some_and(|exporter| {
                exporter.databaseId == pg_sys::MyDatabaseId
                    && exporter.roleId.to_u32() == get_state().get_peer_role_oid()
                    // Another node may already have ended its holder, and replaced an index.
                    && !liveness::is_orphaned(exporter.pid).or_raise()
            })
    };
    let mut files = fs::read_dir(SNAPSHOT_DIRECTORY).ok()?.flatten();
    files.find(|file| fs::read_to_string(file.path()).is_ok_and(is_held))?.file_name().into_string().ok()
}
