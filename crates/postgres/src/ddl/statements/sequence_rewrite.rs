//! ALTER SEQUENCE copies a sequence's state to new storage, which takes effect at the commit.

use std::cell::RefCell;

use pgrx::pg_sys::{self, Oid};
use waterline_types::SequenceId;
use waterline_types::record::{CatalogChange, SequenceState};

use crate::access::sequence;
use crate::ddl::locks::fence;
use crate::pg::local::BackendLocal;
use crate::transaction;
use crate::transaction::catalog::{OpenRelation, has_new_storage};

/// The sequences that the running statement may rewrite, with their old ids and states.
static COPIED_SEQUENCES: BackendLocal<RefCell<Vec<(Oid, SequenceId, SequenceState)>>> =
    BackendLocal::new(RefCell::new(Vec::new()));

/// Makes the commit fail if a node that did not answer takes values from a sequence after its state was copied.
pub unsafe fn require_copied_states() {
    for (oid, id, state) in COPIED_SEQUENCES.take() {
        let sequence = OpenRelation::try_open(oid, pg_sys::AccessShareLock);
        if sequence.is_some_and(|sequence| has_new_storage(sequence.0)) {
            transaction::with(|storage| {
                storage.add_catalog_change(CatalogChange::RequireSequenceState(id, state));
                Ok(())
            });
        }
    }
}

pub fn clear_copied_sequences() {
    COPIED_SEQUENCES.take();
}

/// A rewritten sequence continues from the state in its local page.
pub unsafe fn prepare_sequence_rewrite(oid: Oid) {
    if pg_sys::get_rel_relkind(oid) as u8 == pg_sys::RELKIND_SEQUENCE {
        let relation = OpenRelation::open(oid, pg_sys::ShareRowExclusiveLock);
        if !has_new_storage(relation.0) {
            fence::acquire_cluster_locks();
            sequence::invalidate_cluster_state();
            let id = SequenceId(relation.get_class().relfilenode.into());
            COPIED_SEQUENCES.borrow_mut().extend(sequence::refresh_page(relation.0).map(|state| (oid, id, state)));
        }
    }
}
