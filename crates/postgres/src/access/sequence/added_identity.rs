//! Shows `currval` and `lastval` the values with which ADD COLUMN fills an identity column.
//!
//! The table's rewrite takes them without any hook, so they are copied from PostgreSQL's own state of the backend. The
//! sequences are new, so that state is not another session's.

use std::cell::RefCell;

use pgrx::pg_sys::{self, NodeTag, Oid};

use super::SESSION_VALUES;
use crate::pg::local::BackendLocal;
use crate::transaction::catalog::OpenRelation;

/// The identity sequences that the running ALTER TABLE has created. `None` outside such a statement.
static SEQUENCE_OIDS: BackendLocal<RefCell<Option<Vec<Oid>>>> = BackendLocal::new(RefCell::new(None));

struct AlterTableScope;

impl Drop for AlterTableScope {
    fn drop(&mut self) {
        SEQUENCE_OIDS.take();
    }
}

/// Must wrap each utility statement and subcommand.
pub unsafe fn track_added_identities(statement: *mut pg_sys::Node, run: impl FnOnce()) {
    if pgrx::is_a(statement, NodeTag::T_AlterTableStmt) && SEQUENCE_OIDS.borrow().is_none() {
        SEQUENCE_OIDS.replace(Some(Vec::new()));
        let _scope = AlterTableScope;
        run();
        return copy_values();
    }
    // `run` may free the statement, unless it is a subcommand.
    let creation = statement.cast::<pg_sys::CreateSeqStmt>();
    let is_added = pgrx::is_a(statement, NodeTag::T_CreateSeqStmt) && (*creation).for_identity;
    run();
    if is_added && SEQUENCE_OIDS.borrow().is_some() {
        let oid = pg_sys::RangeVarGetRelidExtended((*creation).sequence, 0, 0, None, std::ptr::null_mut());
        SEQUENCE_OIDS.borrow_mut().iter_mut().for_each(|oids| oids.push(oid));
    }
}

/// Must run before the session's values are read or changed, which the default of another new column may do.
#[inline]
pub(super) unsafe fn copy_values() {
    let oids = SEQUENCE_OIDS.borrow().clone().unwrap_or_default();
    for sequence in oids.into_iter().filter_map(|oid| OpenRelation::try_open(oid, pg_sys::RowExclusiveLock)) {
        if !super::read_page(sequence.0).is_called
            || !super::has_privilege(sequence.0, pg_sys::ACL_SELECT | pg_sys::ACL_USAGE)
        {
            continue;
        }
        let oid = (*sequence.0).rd_id;
        let value = pgrx::direct_function_call_as_datum(call_original_currval, &[Some(oid.into())]);
        let value = value.expect("currval does not return null").value() as i64;
        let mut values = SESSION_VALUES.borrow_mut();
        if values.get_value(oid.into()) != Some(value) {
            values.set_value(oid.into(), value);
            values.last_used_oid = oid.into();
        }
    }
}

unsafe fn call_original_currval(call: pg_sys::FunctionCallInfo) -> pg_sys::Datum {
    super::call_original(pg_sys::F_CURRVAL, call)
}
