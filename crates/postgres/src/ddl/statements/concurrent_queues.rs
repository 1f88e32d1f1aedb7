//! Queues the statements with CONCURRENTLY of all nodes. They cannot restart, and their first commit ends the locks of `queues`.

use std::cell::RefCell;
use std::collections::BTreeSet;

use pgrx::pg_sys::{self, Node, NodeTag, Oid};
use waterline_ipc::block_on;
use waterline_transaction::LockMode;
use waterline_types::ErrorKind;

use super::{queues, restarts};
use crate::ddl::locks::fence::{self, LockKind};
use crate::pg::error::OrRaise;
use crate::pg::local::BackendLocal;
use crate::transaction;
use crate::transaction::catalog::constraints::list_constraints;
use crate::transaction::catalog::store::{self, LOCKS, Storage};

/// The locks of a statement that has ended, and whose last phase has yet to commit.
static RETAINED_LOCKS: BackendLocal<RefCell<Option<Storage>>> = BackendLocal::new(RefCell::new(None));

pub fn retain_until_transaction_ends(locks: Storage) {
    RETAINED_LOCKS.replace(Some(locks));
}

pub fn end_transaction() {
    *RETAINED_LOCKS.borrow_mut() = None;
}

/// Returns the connection that holds the locks of `statement` until it is dropped.
pub unsafe fn queue_statement(statement: *mut Node, is_top_level: bool) -> Option<Storage> {
    if !restarts::has_committed_phases(statement) || pg_sys::IsInTransactionBlock(is_top_level) {
        return None;
    }
    let table = queues::get_table((*queues::list_named_relations(statement).first()?).into());
    let mut storage = queues::may_lock_relation(table).then(|| transaction::connect().or_raise())?;
    let mut keys = BTreeSet::from([(LockKind::ConcurrentStatement as i64, table.to_u32())]);
    if (*statement).type_ == NodeTag::T_AlterTableStmt {
        let referenced_tables = list_constraints(table).into_iter().map(|constraint| constraint.confrelid);
        keys.extend(
            referenced_tables
                .filter(|&oid| oid != Oid::INVALID)
                .map(|oid| (LockKind::ReferencedByDetach as i64, oid.into())),
        );
    }
    for (kind, oid) in keys {
        let (key, wait_policy) = (store::encode_key(&[kind, oid.into()]), fence::get_wait_policy());
        match block_on(storage.lock(LOCKS, &key, LockMode::Update, wait_policy, false)) {
            Err(error) if error.kind == ErrorKind::LockNotAvailable => fence::raise_lock_refusal(table, wait_policy),
            Err(error) => transaction::raise_storage_error(error),
            Ok(_) => {}
        }
    }
    crate::transaction::snapshot::fetch_newest_lsn();
    pg_sys::AcceptInvalidationMessages();
    Some(storage)
}
