//! Ends the sessions that hold locks for a transaction of another node, once that transaction has ended.
//!
//! A ROLLBACK or a close can be lost, and a paused node sends neither. So the transaction locks a random key in storage, its
//! token, for as long as it needs the sessions, and each launcher probes the tokens of its node's sessions. The creator of a slot does
//! the same for the sessions that hold its snapshot.

use std::cell::{Cell, RefCell};
use std::sync::atomic::Ordering::SeqCst;

use waterline_ipc::block_on;
use waterline_transaction::{LockMode, WaitPolicy};
use waterline_types::{ErrorKind, Result};

use crate::ddl::locks::fence::LockKind;
use crate::pg::local::BackendLocal;
use crate::transaction;
use crate::transaction::catalog::shared::get_peer_transactions;
use crate::transaction::catalog::store::{self, LOCKS, Storage};

/// The token of the current transaction.
static TOKEN: BackendLocal<Cell<Option<u64>>> = BackendLocal::new(Cell::new(None));
/// Holds the token. The transaction's own locks would end with a subtransaction.
static CONNECTION: BackendLocal<RefCell<Option<Storage>>> = BackendLocal::new(RefCell::new(None));

fn lock_token(storage: &mut Storage, token: u64, mode: LockMode) -> Result<()> {
    let key = store::encode_key(&[LockKind::Liveness as i64, token as i64]);
    block_on(storage.lock(LOCKS, &key, mode, WaitPolicy::NoWait, false)).map(drop)
}

fn generate_token() -> u64 {
    let mut token = 0_u64;
    // SAFETY: `token` is valid for a write of its size.
    unsafe { pgrx::pg_sys::pg_strong_random((&raw mut token).cast(), size_of_val(&token)) };
    token
}

/// Returns a token that is locked until the transaction of `storage` ends.
pub fn lock_new_token(storage: &mut Storage) -> Result<u64> {
    let token = generate_token();
    lock_token(storage, token, LockMode::InsertOrDelete).map(|()| token)
}

/// Returns the token of the current transaction. If it cannot be locked, the other nodes end their sessions and are skipped.
pub fn acquire_token() -> u64 {
    TOKEN.get().unwrap_or_else(|| {
        let token = generate_token();
        let storage = CONNECTION.take().map_or_else(transaction::connect, Ok);
        let lock = |mut storage| lock_token(&mut storage, token, LockMode::InsertOrDelete).map(|()| storage);
        CONNECTION.replace(storage.and_then(lock).ok());
        TOKEN.set(Some(token));
        token
    })
}

pub fn release_token() {
    if TOKEN.take().is_some() {
        // Closing the connection releases the token too.
        CONNECTION.borrow_mut().take_if(|storage| block_on(storage.rollback()).is_err());
    }
}

/// Returns whether the session `pid` has registered a token that has since been released.
pub unsafe fn is_orphaned(pid: i32) -> Result<bool> {
    let Some(entry) = get_peer_transactions().iter().find(|entry| entry.pid.load(SeqCst) == pid) else {
        return Ok(false);
    };
    let token = entry.token.load(SeqCst);
    if token == 0 {
        return Ok(false);
    }
    match store::try_run_separately(|storage| lock_token(storage, token, LockMode::Probe)) {
        Ok(()) => Ok((entry.pid.load(SeqCst), entry.token.load(SeqCst)) == (pid, token)),
        Err(error) if error.kind == ErrorKind::LockNotAvailable => Ok(false),
        Err(error) => Err(error),
    }
}

pub unsafe fn terminate_orphaned_sessions() -> Result<()> {
    for pid in get_peer_transactions().iter().map(|entry| entry.pid.load(SeqCst)).filter(|&pid| pid != 0) {
        if is_orphaned(pid)? {
            pgrx::log!("terminating process {pid}, which holds locks for a transaction that has ended");
            libc::kill(pid, libc::SIGTERM);
        }
    }
    Ok(())
}
