//! Advisory locks that exclude the sessions of all nodes.
//!
//! A session takes PostgreSQL's own lock, which counts repeated calls, follows savepoints and appears in `pg_locks`,
//! and then the same lock in storage. It releases the second when it no longer holds the first. All its storage locks
//! belong to one long transaction that never commits. The gateway keeps them until the log has the outcome of each commit
//! that was made under them.

use std::cell::{Cell, LazyCell, RefCell};
use std::collections::BTreeMap;
use std::ffi::CStr;
use std::ops::RangeInclusive;

use bytes::Bytes;
use pgrx::pg_guard;
use pgrx::pg_sys::LockAcquireResult::LOCKACQUIRE_NOT_AVAIL;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo};
use waterline_ipc::block_on;
use waterline_transaction::{LockMode, WaitPolicy};
use waterline_types::{Error, ErrorKind, Result, ShardId, ShardSet, TableId};

use super::fence::{LockKind, get_wait_policy};
use crate::access::executor::reports::HOLDS_ADVISORY_LOCK;
use crate::ddl::publish::capture;
use crate::pg::builtin::{BuiltinFunction, get_builtin_oid, replace_function};
use crate::pg::error::{OrRaise, Report};
use crate::pg::ffi::{call_guarded, iter_oids};
use crate::pg::local::BackendLocal;
use crate::session::pool::interrupts::with_statement_timeout;
use crate::transaction;
use crate::transaction::barrier::{SideEffect, prepare_side_effect, prepare_wait};
use crate::transaction::catalog::FIRST_USER_OID;
use crate::transaction::catalog::store::{self, Storage};
use crate::transaction::snapshot::QUERY_DEPTH;
use crate::transaction::waits::epochs;

/// The OID and the C symbol of each function. The symbol says what the function does.
const FUNCTIONS: [(u32, &CStr); 21] = [
    (2880, c"pg_advisory_lock_int8"),
    (2881, c"pg_advisory_lock_shared_int8"),
    (2882, c"pg_try_advisory_lock_int8"),
    (2883, c"pg_try_advisory_lock_shared_int8"),
    (2884, c"pg_advisory_unlock_int8"),
    (2885, c"pg_advisory_unlock_shared_int8"),
    (2886, c"pg_advisory_lock_int4"),
    (2887, c"pg_advisory_lock_shared_int4"),
    (2888, c"pg_try_advisory_lock_int4"),
    (2889, c"pg_try_advisory_lock_shared_int4"),
    (2890, c"pg_advisory_unlock_int4"),
    (2891, c"pg_advisory_unlock_shared_int4"),
    (2892, c"pg_advisory_unlock_all"),
    (3089, c"pg_advisory_xact_lock_int8"),
    (3090, c"pg_advisory_xact_lock_shared_int8"),
    (3091, c"pg_try_advisory_xact_lock_int8"),
    (3092, c"pg_try_advisory_xact_lock_shared_int8"),
    (3093, c"pg_advisory_xact_lock_int4"),
    (3094, c"pg_advisory_xact_lock_shared_int4"),
    (3095, c"pg_try_advisory_xact_lock_int4"),
    (3096, c"pg_try_advisory_xact_lock_shared_int4"),
];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct AdvisoryLock {
    /// As in PostgreSQL's lock tag: two halves of the key, and the number of arguments.
    fields: (u32, u32, u16),
    is_shared: bool,
}

struct Session {
    storage: Storage,
    /// The numbers of the requests that took each lock.
    locks: BTreeMap<AdvisoryLock, RangeInclusive<u32>>,
}

static ORIGINALS: BackendLocal<RefCell<Vec<BuiltinFunction>>> = BackendLocal::new(RefCell::new(Vec::new()));
static SESSION: BackendLocal<RefCell<Option<Session>>> = BackendLocal::new(RefCell::new(None));
/// The number of queries that the current transaction has run, without those that called an unlock function.
static QUERY_COUNT: BackendLocal<Cell<u64>> = BackendLocal::new(Cell::new(0));
static IS_LAST_QUERY_COUNTED: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
/// Whether the current transaction has used a sequence or sent a non-transactional message. PL/pgSQL does those without a query.
static HAS_DIRECT_ACCESS: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
/// Whether the current transaction has scanned a stored table, under any snapshot.
static HAS_SCANNED: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
/// Whether a plan of the running statement has a user's relation or function.
static MAY_STATEMENT_SCAN: BackendLocal<Cell<bool>> = BackendLocal::new(Cell::new(false));
/// Becomes `LOSS_ERROR` if the statement that has released a lost lock then scans under its earlier snapshot.
static STATEMENT_LOSS_ERROR: BackendLocal<RefCell<Option<Error>>> = BackendLocal::new(RefCell::new(None));
/// Why the locks were lost, if the current transaction has released one after reading or writing under it.
static LOSS_ERROR: BackendLocal<RefCell<Option<Error>>> = BackendLocal::new(RefCell::new(None));

pub fn install_hooks() {
    ORIGINALS.replace(FUNCTIONS.map(|(oid, name)| replace_function(oid, name, call_function).or_raise()).into());
}

unsafe fn collect_shards(locks: &BTreeMap<AdvisoryLock, RangeInclusive<u32>>) -> ShardSet {
    let mut shards = ShardSet::EMPTY;
    // The early exit keeps the release of many locks, one by one, from taking quadratic time.
    for lock in locks.keys() {
        shards.insert(ShardId::for_key(&lock.encode_key()));
        if shards == ShardSet::ALL {
            break;
        }
    }
    shards
}

impl AdvisoryLock {
    /// Returns `None` unless `tag` is an advisory lock of the current database, and SQL has a function for `mode`.
    pub unsafe fn from_tag(tag: &pg_sys::LOCKTAG, mode: u32) -> Option<Self> {
        let fields = (tag.locktag_field2, tag.locktag_field3, tag.locktag_field4);
        let lock = Self { fields, is_shared: mode == pg_sys::ShareLock };
        let get_header = |tag: &pg_sys::LOCKTAG| (tag.locktag_field1, tag.locktag_type, tag.locktag_lockmethodid);
        (get_header(tag) == get_header(&lock.to_tag()) && lock.get_local_mode() as u32 == mode).then_some(lock)
    }

    pub unsafe fn is_held_locally(self) -> bool {
        pg_sys::LockHeldByMe(&self.to_tag(), self.get_local_mode(), false)
    }

    unsafe fn to_tag(self) -> pg_sys::LOCKTAG {
        pg_sys::LOCKTAG {
            locktag_field1: pg_sys::MyDatabaseId.into(),
            locktag_field2: self.fields.0,
            locktag_field3: self.fields.1,
            locktag_field4: self.fields.2,
            locktag_type: pg_sys::LockTagType::LOCKTAG_ADVISORY as u8,
            locktag_lockmethodid: pg_sys::USER_LOCKMETHOD as u8,
        }
    }

    fn get_local_mode(self) -> i32 {
        (if self.is_shared { pg_sys::ShareLock } else { pg_sys::ExclusiveLock }) as i32
    }

    /// The user's key is the first component, so that locks spread over the shards.
    unsafe fn encode_key(self) -> Bytes {
        let user_key = i64::from(self.fields.0) << 32 | i64::from(self.fields.1);
        store::encode_key(&[
            user_key,
            LockKind::Advisory as i64,
            pg_sys::MyDatabaseId.to_u32().into(),
            self.fields.2.into(),
        ])
    }

    unsafe fn acquire_in_storage(self, wait_policy: WaitPolicy) -> Result<()> {
        let mut session = SESSION.borrow_mut();
        let session = match &mut *session {
            Some(session) => session,
            None => session.insert(Session { storage: transaction::connect()?, locks: BTreeMap::new() }),
        };
        if session.locks.contains_key(&self) {
            return Ok(());
        }
        let key = self.encode_key();
        let mode = if self.is_shared { LockMode::Share } else { LockMode::Update };
        session.storage.clear_cached_locks();
        let first_number = session.storage.get_request_number() + 1;
        let result = block_on(session.storage.lock(TableId::ADVISORY_LOCKS, &key, mode, wait_policy, false));
        let request_numbers = first_number..=session.storage.get_request_number();
        match result {
            Ok(_) => _ = session.locks.insert(self, request_numbers),
            Err(_) => {
                block_on(session.storage.release_locks_eventually(request_numbers, collect_shards(&session.locks)))?
            }
        }
        result.map(drop)
    }

    /// Returns false if `is_try` is set and another session has the lock.
    pub unsafe fn acquire(self, is_session_lock: bool, is_try: bool) -> bool {
        // The waits of earlier inserts must precede this lock.
        prepare_side_effect(SideEffect::Permanent);
        crate::ddl::release::register_callback();
        let (tag, mode) = (self.to_tag(), self.get_local_mode());
        let try_local_lock = || pg_sys::LockAcquire(&tag, mode, is_session_lock, true) != LOCKACQUIRE_NOT_AVAIL;
        let result = if is_try {
            // The local lock of a try that storage refuses would make another session's try fail.
            match self.acquire_in_storage(WaitPolicy::NoWait) {
                Ok(()) => Ok(try_local_lock()),
                Err(error) if error.kind == ErrorKind::LockNotAvailable => Ok(false),
                Err(error) => Err(error),
            }
        } else {
            let has_waited = !try_local_lock();
            if has_waited {
                prepare_wait();
                pg_sys::LockAcquire(&tag, mode, is_session_lock, false);
            }
            let release_local_lock = || _ = pg_sys::LockRelease(&tag, mode, is_session_lock);
            let result = match self.acquire_in_storage(if has_waited { get_wait_policy() } else { WaitPolicy::NoWait })
            {
                Err(error) if error.kind == ErrorKind::LockNotAvailable && !has_waited => {
                    // An error of the barrier must not leave a session lock behind.
                    if let Err(error) = std::panic::catch_unwind(|| prepare_wait()) {
                        release_local_lock();
                        std::panic::resume_unwind(error);
                    }
                    self.acquire_in_storage(get_wait_policy())
                }
                result => result,
            };
            result.inspect_err(|_| release_local_lock()).map(|()| true)
        };
        if !matches!(result, Ok(true)) {
            release_unheld_locks();
            return result.or_raise();
        }
        // The next statement must see what the previous holder committed.
        crate::transaction::snapshot::discard_position();
        super::count_cluster_lock();
        HOLDS_ADVISORY_LOCK.set(true);
        true
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn call_function(call: FunctionCallInfo) -> Datum {
    let function_oid = get_builtin_oid((*(*call).flinfo).fn_oid);
    let index = FUNCTIONS.iter().position(|&(oid, _)| oid == function_oid).expect("the function is an advisory one");
    let (original, name) = (ORIGINALS.borrow()[index], FUNCTIONS[index].1.to_string_lossy());
    if name.contains("_unlock") {
        return release_locks(|| call_guarded!(original(call)));
    }
    let fields = match (*call).args.as_slice((*call).nargs as usize) {
        [key] => ((key.value.value() >> 32) as u32, key.value.value() as u32, 1),
        keys => (keys[0].value.value() as u32, keys[1].value.value() as u32, 2),
    };
    let (lock, is_try) = (AdvisoryLock { fields, is_shared: name.contains("_shared_") }, name.contains("_try_"));
    let is_granted = lock.acquire(!name.contains("_xact_"), is_try);
    if is_try { is_granted.into() } else { Datum::null() }
}

/// Calls `release_local_locks`, and releases the same locks in storage.
pub unsafe fn release_locks<T>(release_local_locks: impl FnOnce() -> T) -> T {
    // The waits of earlier inserts must precede the release.
    prepare_side_effect(SideEffect::Permanent);
    QUERY_COUNT.set(QUERY_COUNT.get() - u64::from(IS_LAST_QUERY_COUNTED.take()));
    // The statement may still read, and its snapshot must not include a commit of the lock's next holder.
    if holds_lock() && MAY_STATEMENT_SCAN.get() {
        prepare_wait();
    }
    check_locks_before_release();
    let result = release_local_locks();
    release_unheld_locks();
    result
}

#[inline]
pub(super) fn holds_lock() -> bool {
    SESSION.borrow().as_ref().is_some_and(|session| !session.locks.is_empty())
}

#[inline]
pub unsafe fn record_query(statement: &pg_sys::PlannedStmt) {
    QUERY_COUNT.set(QUERY_COUNT.get() + 1);
    IS_LAST_QUERY_COUNTED.set(true);
    if QUERY_DEPTH.get() == 0 {
        MAY_STATEMENT_SCAN.set(false);
        STATEMENT_LOSS_ERROR.take();
    }
    if !statement.invalItems.is_null() || iter_oids(statement.relationOids).any(|oid| oid.to_u32() >= FIRST_USER_OID) {
        MAY_STATEMENT_SCAN.set(true);
    }
}

#[inline]
pub fn record_scan() {
    HAS_SCANNED.set(true);
    if let Some(error) = STATEMENT_LOSS_ERROR.take() {
        LOSS_ERROR.replace(Some(error));
    }
}

#[inline]
pub fn record_direct_access() {
    HAS_DIRECT_ACCESS.set(true);
}

pub fn end_transaction() {
    HAS_DIRECT_ACCESS.set(false);
    QUERY_COUNT.set(0);
    IS_LAST_QUERY_COUNTED.set(false);
    HAS_SCANNED.set(false);
    MAY_STATEMENT_SCAN.set(false);
    STATEMENT_LOSS_ERROR.take();
    LOSS_ERROR.take();
}

fn has_writes() -> bool {
    transaction::with_active(|transaction| transaction.has_writes()) == Some(true)
}

/// Returns false if the transaction has only released locks, which must succeed after their loss.
fn may_rely_on_locks() -> bool {
    QUERY_COUNT.get() > 0 || HAS_SCANNED.get() || HAS_DIRECT_ACCESS.get() || has_writes() || epochs::has_used_position()
}

/// The commit proves only the locks that remain, so those that protected the reads and writes so far are checked here.
unsafe fn check_locks_before_release() {
    if let Some(Session { storage, locks }) = &mut *SESSION.borrow_mut()
        && !locks.is_empty()
        // DDL writes to storage only at its commit.
        && let relies_on_locks = (may_rely_on_locks() || capture::may_have_changes())
        && (relies_on_locks || MAY_STATEMENT_SCAN.get())
        && let Err(error) = block_on(storage.get_lock_dependency(collect_shards(locks)))
    {
        if relies_on_locks { &LOSS_ERROR } else { &STATEMENT_LOSS_ERROR }.replace(Some(error));
    }
}

fn raise_lost_locks(error: Error) -> ! {
    pgrx::check_for_interrupts!();
    Report::new("40001", format!("the session's advisory locks were lost: {error}"))
        .with_hint("Release the advisory locks and take them again.")
        .raise()
}

/// Makes the commit fail if a failover takes the session's locks before it. Releasing them one by one must still succeed.
#[inline]
pub unsafe fn require_held_locks() {
    if let Some(error) = LOSS_ERROR.take() {
        raise_lost_locks(error);
    }
    if let Some(Session { storage, locks }) = &mut *SESSION.borrow_mut()
        && !locks.is_empty()
        && may_rely_on_locks()
    {
        let mut fetch_proof = || block_on(storage.get_lock_dependency(collect_shards(locks)));
        // Without writes, the proof only validates the statement's result.
        let proof = if has_writes() { fetch_proof() } else { with_statement_timeout(fetch_proof) };
        let proof = proof.unwrap_or_else(|error| raise_lost_locks(error));
        if has_writes() {
            transaction::with(|transaction| block_on(transaction.require_locks(proof)));
        }
    }
}

/// Releases the storage locks whose local lock the session no longer holds.
pub unsafe fn release_unheld_locks() {
    let Ok(mut slot) = SESSION.try_borrow_mut() else { return };
    let Some(Session { storage, locks }) = &mut *slot else { return };
    let released: Vec<_> =
        locks.extract_if(.., |lock, _| !lock.is_held_locally()).map(|(_, numbers)| numbers).collect();
    HOLDS_ADVISORY_LOCK.set(!locks.is_empty());
    let result = if locks.is_empty() {
        block_on(storage.rollback())
    } else {
        let held_shards = LazyCell::new(|| collect_shards(locks));
        released.into_iter().try_for_each(|numbers| block_on(storage.release_locks_eventually(numbers, *held_shards)))
    };
    if result.is_err() && locks.is_empty() {
        *slot = None;
    }
}
