//! Checks the foreign keys of a statement's inserted rows in batches, instead of waiting for one request a row.
//!
//! PostgreSQL checks each row in a trigger. After that trigger has passed a row, the parents of the statement's next
//! rows are locked as it would lock them, without waiting. The trigger is skipped for those whose parent exists. Every
//! other row goes through it, so waits, privileges and errors are PostgreSQL's own.

use std::cell::{OnceCell, RefCell};
use std::collections::VecDeque;

use bytes::Bytes;
use foldhash::HashSet;
use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, Oid, Relation, TriggerData};
use waterline_client::{LockMode, Origin};
use waterline_types::{KeyBuilder, TableId};

use super::{MAX_BATCH_BYTES, get_batchable_trigger, read_column_pairs};
use crate::builtin::{self, BuiltinFunction};
use crate::error::OrRaise;
use crate::handle::{self, Handle};
use crate::index::{KeyColumn, KeyProjection};
use crate::local::BackendLocal;
use crate::{ffi, relation, scan, slot, transaction};

/// After a batch has met a lock, this many rows are checked one by one.
const ROWS_BEFORE_RETRY: usize = 256;
const MAX_LOCKED_PARENTS: usize = 256 * 1024;

/// The checks of one constraint.
struct Checks {
    constraint: Oid,
    parent_table: TableId,
    /// The command that inserted the rows. The schema may change between commands.
    origin: Origin,
    /// The handle position of the last row that was considered.
    last_position: u64,
    /// The handle positions of the rows whose parent is locked, ascending, with the parent's key.
    passed_rows: VecDeque<(u64, Bytes)>,
    locked_parents: HashSet<Bytes>,
}

static ORIGINAL_TRIGGER: BackendLocal<OnceCell<BuiltinFunction>> = BackendLocal::new(OnceCell::new());
static CHECKS: BackendLocal<RefCell<Vec<Checks>>> = BackendLocal::new(RefCell::new(Vec::new()));

pub fn wrap_trigger() {
    let replace = || builtin::replace_function(pg_sys::F_RI_FKEY_CHECK_INS, c"RI_FKey_check_ins", check_inserted_row);
    ORIGINAL_TRIGGER.get_or_init(|| replace().or_raise());
}

pub fn clear_batches() {
    CHECKS.borrow_mut().clear();
}

#[pg_guard]
unsafe extern "C-unwind" fn check_inserted_row(call: pg_sys::FunctionCallInfo) -> Datum {
    let trigger = get_batchable_trigger(call);
    if trigger.is_some_and(|trigger| has_passed(trigger)) {
        return Datum::null();
    }
    let original = *ORIGINAL_TRIGGER.get().expect("the trigger is saved when it is replaced");
    let result = ffi::call_guarded!(original(call));
    if let Some(trigger) = trigger {
        check_next_rows(trigger);
    }
    result
}

unsafe fn has_passed(trigger: &TriggerData) -> bool {
    let position = handle::get_position((*trigger.tg_trigslot).tts_tid);
    let mut all_checks = CHECKS.borrow_mut();
    let Some(checks) = all_checks.iter_mut().find(|checks| checks.constraint == (*trigger.tg_trigger).tgconstraint)
    else {
        return false;
    };
    while checks.passed_rows.pop_front_if(|row| row.0 < position).is_some() {}
    let Some((_, key)) = checks.passed_rows.pop_front_if(|row| row.0 == position) else { return false };
    // The lock does not stop this transaction's own triggers from deleting the parent.
    let own_write = transaction::with_active(|transaction| transaction.get_own_write(checks.parent_table, &key));
    matches!(own_write, Some(Ok(None | Some((_, Some(_))))))
}

unsafe fn check_next_rows(trigger: &TriggerData) {
    let (constraint, identifier) = ((*trigger.tg_trigger).tgconstraint, (*trigger.tg_trigslot).tts_tid);
    let is_considered =
        |checks: &Checks| checks.constraint == constraint && handle::get_position(identifier) < checks.last_position;
    if CHECKS.borrow().iter().any(is_considered) {
        return;
    }
    let mut handles = handle::iter_handles_from(identifier);
    let Some((first_position, Handle { table, origin, .. })) = handles.next() else { return };
    // A partition's rows may alternate with those of others. The next command's rows are not due yet.
    let handles = handles.take_while(|(position, row)| {
        position - first_position < MAX_BATCH_BYTES && (row.origin == origin || row.table != table)
    });
    let rows: Vec<_> = handles.filter(|(_, row)| row.table == table && row.origin == origin).collect();
    let Some(&(last_position, _)) = rows.last() else { return };
    let mut all_checks = CHECKS.take();
    let previous = all_checks.extract_if(.., |checks| checks.constraint == constraint).next();
    let locked_parents = previous
        .filter(|checks| checks.origin == origin && checks.locked_parents.len() < MAX_LOCKED_PARENTS)
        .map_or_else(HashSet::default, |checks| checks.locked_parents);
    let (parent_table, passed_rows) = (TableId(0), VecDeque::new());
    let mut checks = Checks { constraint, parent_table, origin, last_position, passed_rows, locked_parents };
    if let Some(reference) = Reference::describe(trigger) {
        checks.parent_table = reference.parent_table;
        checks.lock_parents(reference.build_keys(trigger.tg_relation, &rows));
    }
    all_checks.push(checks);
    CHECKS.replace(all_checks);
}

impl Checks {
    fn lock_parents(&mut self, rows: Vec<(u64, Bytes)>) {
        let new_keys = rows.iter().map(|(_, key)| key).filter(|&key| !self.locked_parents.contains(key));
        let new_keys: Vec<Bytes> = new_keys.cloned().collect::<HashSet<_>>().into_iter().collect();
        let parents = scan::lock_if_free(self.parent_table, &new_keys, LockMode::KeyShare).unwrap_or_else(|| {
            self.last_position = rows.get(ROWS_BEFORE_RETRY).map_or(self.last_position, |row| row.0);
            Vec::new()
        });
        self.locked_parents.extend(new_keys.into_iter().zip(parents).filter_map(|(key, parent)| parent.map(|_| key)));
        self.passed_rows = rows.into_iter().filter(|(_, key)| self.locked_parents.contains(key)).collect();
    }
}

/// A foreign key to the primary key of a stored table.
struct Reference {
    parent_table: TableId,
    projection: KeyProjection,
}

impl Reference {
    /// Returns `None` if the parent's key cannot be computed from the referring columns' bytes.
    unsafe fn describe(trigger: &TriggerData) -> Option<Self> {
        let definition = &*trigger.tg_trigger;
        // The original trigger takes this lock too, unless its row was already deleted.
        pg_sys::LockRelationOid(definition.tgconstrrelid, pg_sys::RowShareLock as pg_sys::LOCKMODE);
        let parent = relation::open_relation(definition.tgconstrrelid);
        let layout = relation::is_stored(parent.as_ptr()).then(|| relation::get_layout(parent.as_ptr()))?;
        let primary_key = layout.primary_key.as_ref().filter(|index| index.oid == definition.tgconstrindid)?;
        let pairs = read_column_pairs(definition.tgconstraint);
        let find_position = |column: &KeyColumn| Some(pairs.iter().find(|pair| Some(pair.1) == column.position)?.0);
        let positions: Vec<_> = primary_key.columns.iter().map(find_position).collect::<Option<_>>()?;
        let projection = KeyProjection::new((*trigger.tg_relation).rd_att, &positions, parent.as_ptr(), primary_key)?;
        Some(Self { parent_table: layout.id, projection })
    }

    /// Returns the position and the parent's key of each row that has no null in the referring columns.
    unsafe fn build_keys(&self, table: Relation, rows: &[(u64, Handle)]) -> Vec<(u64, Bytes)> {
        let (codec, mut buffer) = (self.projection.get_row_codec(table), KeyBuilder::new());
        slot::with_slot(table, |slot| {
            let build_key = |(position, row): &(u64, Handle)| {
                Some((*position, self.projection.build_key(slot, &codec, row.as_row(), &mut buffer)?))
            };
            rows.iter().filter_map(build_key).collect()
        })
    }
}
