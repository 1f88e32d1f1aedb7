//! Elects the node that runs a library's background workers.
//!
//! A *term* is one node's period in that role, and a row in storage has the number of the newest. A lock in storage decides who may
//! begin the next term, and is lost with its node. Safety depends only on the row.
//!
//! **Invariant.** No transaction of a term commits after the next term has begun: it holds a share lock on the row and has found its
//! own number there ([`check_term`]), and the next term begins by updating that row.

use std::cell::Cell;
use std::time::{Duration, Instant};

use bytes::Bytes;
use pgrx::pg_sys;
use waterline_ipc::{Connection, block_on};
use waterline_transaction::{LockMode, WaitPolicy};
use waterline_types::{ErrorKind, KeyBuilder, Result, ShardId, ShardSet, SortOrder, TableId};

use crate::ddl::locks::fence::LockKind;
use crate::pg::error::Report;
use crate::pg::local::BackendLocal;
use crate::pg::settings;
use crate::transaction;
use crate::transaction::catalog::store::{self, NODES, Storage};

/// The first component of the keys in `NODES`.
const TERM_KEY_PREFIX: i64 = 3;
/// A node that cannot reach storage for this long gives up its term. It exceeds a failover of the log or of a page server, which
/// thus interrupts no job.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

static DEADLINE: BackendLocal<Cell<Option<Instant>>> = BackendLocal::new(Cell::new(None));

/// Wraps around. A worker would have to outlive 65,536 terms to find its number again.
pub type TermNumber = u16;

/// Dropping it lets another node begin a term.
pub struct Term {
    pub number: TermNumber,
    /// A transaction that holds the lock, and never commits.
    lock_holder: Storage,
    shards: ShardSet,
}

pub struct Candidate {
    library_name: String,
    idle_connection: Option<Storage>,
}

/// The name is the first component, so that the locks spread over the shards. No advisory lock starts with a string.
fn encode_lock_key(library_name: &str) -> Bytes {
    let mut key = KeyBuilder::new();
    key.push_bytes(library_name.as_bytes(), SortOrder::ASCENDING)
        .push_int(LockKind::WorkerTerm as i64, SortOrder::ASCENDING)
        .to_bytes()
}

fn encode_row_key(library_name: &str) -> Bytes {
    let mut key = KeyBuilder::new();
    key.push_int(TERM_KEY_PREFIX, SortOrder::ASCENDING)
        .push_bytes(library_name.as_bytes(), SortOrder::ASCENDING)
        .to_bytes()
}

fn lock_row(storage: &mut Storage, key: &Bytes, mode: LockMode) -> Result<Option<TermNumber>> {
    block_on(storage.lock(NODES, key, mode, WaitPolicy::Block, false))?
        .map(|row| store::decode_row(&row.row))
        .transpose()
}

fn start_timeout() {
    DEADLINE.set(Some(Instant::now() + REQUEST_TIMEOUT));
}

fn connect_with_timeout() -> Result<Storage> {
    let should_cancel =
        || transaction::is_interrupted() || DEADLINE.get().is_some_and(|deadline| Instant::now() > deadline);
    Connection::connect(&settings::get_gateway_socket(), should_cancel).map(Storage::new)
}

impl Candidate {
    pub fn new(library_name: &str) -> Self {
        Self { library_name: library_name.to_owned(), idle_connection: None }
    }

    /// Returns `None` while another node has a term.
    pub fn try_begin_term(&mut self) -> Result<Option<Term>> {
        start_timeout();
        let mut lock_holder = self.idle_connection.take().map_or_else(connect_with_timeout, Ok)?;
        let lock_key = encode_lock_key(&self.library_name);
        match block_on(lock_holder.lock(
            TableId::ADVISORY_LOCKS,
            &lock_key,
            LockMode::Update,
            WaitPolicy::NoWait,
            false,
        )) {
            Err(error) if error.kind == ErrorKind::LockNotAvailable => {
                block_on(lock_holder.rollback())?;
                self.idle_connection = Some(lock_holder);
                return Ok(None);
            }
            result => drop(result?),
        }
        let mut shards = ShardSet::EMPTY;
        shards.insert(ShardId::for_key(&lock_key));
        let lock_proof = block_on(lock_holder.get_lock_dependency(shards))?;
        waterline_types::fail_points::pause_if_enabled("supervisor_after_term_lock");
        let (mut writer, row_key) = (connect_with_timeout()?, encode_row_key(&self.library_name));
        let number = lock_row(&mut writer, &row_key, LockMode::Update)?.unwrap_or_default().wrapping_add(1);
        store::put_value(&mut writer, NODES, row_key, &number)?;
        // Otherwise a node that has lost the lock could end its successor's term, and the successor would keep the lock.
        block_on(writer.require_locks(lock_proof))?;
        store::commit(&mut writer)?;
        Ok(Some(Term { number, lock_holder, shards }))
    }
}

impl Term {
    /// Fails if the lock is lost, or if the log does not confirm it in time.
    pub fn confirm_lock(&mut self) -> Result<()> {
        start_timeout();
        block_on(self.lock_holder.get_lock_dependency(self.shards)).map(drop)
    }
}

/// Must run before each commit of a worker of the term `number`. A commit without writes is checked too, since the worker may act on
/// what it has read.
pub unsafe fn check_term(library_name: &str, number: TermNumber) {
    let key = encode_row_key(library_name);
    let is_read_only = transaction::with_active(|storage| storage.has_writes()) != Some(true)
        && pg_sys::GetTopTransactionIdIfAny() == pg_sys::InvalidTransactionId;
    let newest_number = match is_read_only {
        true => store::run_separately(|storage| {
            let lsn = block_on(storage.fetch_read_position())?.lsn;
            store::get_value(storage, NODES, &key, lsn)
        }),
        false => transaction::with(|storage| lock_row(storage, &key, LockMode::Share)),
    };
    if newest_number != Some(number) {
        Report::new("55000", format!("this background worker of {library_name} was replaced, and cannot commit"))
            .raise();
    }
    if !is_read_only {
        waterline_types::fail_points::pause_if_enabled("worker_after_term_check");
    }
}
