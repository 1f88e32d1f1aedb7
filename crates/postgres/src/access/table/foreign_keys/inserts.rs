//! Checks the foreign keys of a statement's inserted or updated rows in batches, instead of waiting for one request a row.
//!
//! PostgreSQL checks each row in a trigger. After that trigger has passed a row, the parents of the next triggers, of
//! all constraints, are locked as those would lock them, without waiting. A trigger is skipped if its parent exists. Every
//! other one runs, so waits, privileges and errors are PostgreSQL's own.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use pgrx::pg_sys::{self, Datum, Oid, Relation, TriggerData};
use pgrx::{PgRelation, pg_guard};
use waterline_transaction::{CommandId, LockMode};
use waterline_types::{KeyBuilder, TableId};

use super::event_runs::{find_remaining_run, get_changed_references, get_write_number};
use super::partitions::find_partition;
use super::{
    ARE_CONSTRAINTS_SET, MAX_BATCH_BYTES, get_batchable_trigger, iter_references, iter_triggers, read_column_pairs,
};
use crate::access::index::{KeyColumn, KeyProjection, find_relation_oid};
use crate::access::{relation, scan, slot};
use crate::pg::builtin::{self, BuiltinFunction};
use crate::pg::error::OrRaise;
use crate::pg::ffi::{self, Datums};
use crate::pg::local::BackendLocal;
use crate::transaction;
use crate::transaction::handle::{self, Handle};

/// After a batch has met a lock, this many rows are checked one by one.
const ROWS_BEFORE_RETRY: usize = 256;
const MAX_LOCKED_PARENTS: usize = 256 * 1024;

/// A key in the referenced table or in one of its partitions.
type ParentKey = (TableId, Bytes);

/// The handle position of an inserted row, and a constraint of its table.
type CheckId = (u64, Oid);

/// The checks of one command. The schema may change between commands.
#[derive(Default)]
struct Checks {
    command: Option<CommandId>,
    /// The handle positions of the rows that were considered.
    positions: std::ops::Range<u64>,
    /// Those whose parent is locked.
    passed_checks: HashMap<CheckId, ParentKey>,
    locked_parents: HashSet<ParentKey>,
    /// The constraints whose original trigger has run.
    permitted_constraints: HashSet<Oid>,
}

/// Those of INSERT and UPDATE.
static ORIGINAL_TRIGGERS: BackendLocal<OnceCell<[BuiltinFunction; 2]>> = BackendLocal::new(OnceCell::new());
static CHECKS: BackendLocal<RefCell<Option<Checks>>> = BackendLocal::new(RefCell::new(None));

pub fn wrap_triggers() {
    let triggers =
        [(pg_sys::F_RI_FKEY_CHECK_INS, c"RI_FKey_check_ins"), (pg_sys::F_RI_FKEY_CHECK_UPD, c"RI_FKey_check_upd")];
    ORIGINAL_TRIGGERS
        .get_or_init(|| triggers.map(|(oid, name)| builtin::replace_function(oid, name, check_new_row).or_raise()));
}

pub fn clear_batches() {
    CHECKS.take();
}

#[pg_guard]
unsafe extern "C-unwind" fn check_new_row(call: pg_sys::FunctionCallInfo) -> Datum {
    if super::deferred::try_capture_call(call) {
        return Datum::null();
    }
    let trigger = get_batchable_trigger(call);
    if trigger.is_some_and(|trigger| has_passed(trigger)) {
        return Datum::null();
    }
    let is_update = (*(*call).flinfo).fn_oid.to_u32() == pg_sys::F_RI_FKEY_CHECK_UPD;
    let original =
        ORIGINAL_TRIGGERS.get().expect("the triggers are saved when they are replaced")[usize::from(is_update)];
    let result = ffi::call_guarded!(original(call));
    if let Some(trigger) = trigger {
        check_next_rows(trigger);
    }
    result
}

unsafe fn get_new_identifier(trigger: &TriggerData) -> pg_sys::ItemPointerData {
    let is_update = trigger.tg_event & pg_sys::TRIGGER_EVENT_OPMASK == pg_sys::TRIGGER_EVENT_UPDATE;
    (*if is_update { trigger.tg_newslot } else { trigger.tg_trigslot }).tts_tid
}

unsafe fn has_passed(trigger: &TriggerData) -> bool {
    let id = (handle::get_position(get_new_identifier(trigger)), (*trigger.tg_trigger).tgconstraint);
    let Some(checks) = &mut *CHECKS.borrow_mut() else { return false };
    let Some((table, key)) = checks.passed_checks.remove(&id) else { return false };
    // The lock does not stop this transaction's own triggers from deleting the parent.
    let own_write = transaction::with_active(|transaction| transaction.get_own_write(table, &key));
    !checks.permitted_constraints.insert(id.1) && matches!(own_write, Some(Ok(None | Some(Some(_)))))
}

unsafe fn check_next_rows(trigger: &TriggerData) {
    let identifier = get_new_identifier(trigger);
    let first_position = handle::get_position(identifier);
    if CHECKS.borrow().as_ref().is_some_and(|checks| checks.positions.contains(&first_position)) {
        return;
    }
    let mut handles = handle::iter_handles_from(identifier).peekable();
    let Some(&(_, Handle { origin, .. })) = handles.peek() else { return };
    let Some(run) = find_remaining_run(origin) else { return };
    let (mut rows, mut next_number) = (Vec::new(), *run.start());
    while let Some((position, row)) =
        handles.next_if(|(position, _)| next_number <= *run.end() && position - first_position < MAX_BATCH_BYTES)
    {
        if let Some(number) = get_write_number(row.origin).filter(|number| (next_number..=*run.end()).contains(number))
        {
            next_number = number + 1;
            rows.push((position, row));
        }
    }
    let command = origin.get_command();
    let checks =
        CHECKS.take().filter(|checks| checks.command == command && checks.locked_parents.len() < MAX_LOCKED_PARENTS);
    let mut checks = Checks { command, ..checks.unwrap_or_default() };
    let (mut keys, wait_position) = list_parent_keys(&*trigger.tg_trigger, &rows);
    keys.retain(|((position, _), _)| *position < wait_position);
    let passed_count = if checks.lock_parents(keys) { rows.partition_point(|row| row.0 < wait_position) } else { 0 };
    checks.positions = first_position..rows[passed_count.max(ROWS_BEFORE_RETRY).min(rows.len()) - 1].0 + 1;
    let constraint = (*trigger.tg_trigger).tgconstraint;
    checks.permitted_constraints.extend(checks.passed_checks.remove(&(first_position, constraint)).map(|_| constraint));
    CHECKS.replace(Some(checks));
}

/// Returns the parents that the triggers of `rows` will lock, if they run together with `running`, and the position of the
/// first row whose triggers may wait for anything else.
unsafe fn list_parent_keys(running: &pg_sys::Trigger, rows: &[(u64, Handle)]) -> (Vec<(CheckId, ParentKey)>, u64) {
    let trigger_type = running.tgtype as u32;
    // A partition's rows may alternate with those of others.
    let mut rows_by_table = BTreeMap::<TableId, Vec<_>>::new();
    rows.iter().for_each(|row| rows_by_table.entry(row.1.table).or_default().push(row));
    let (mut keys, mut wait_position) = (Vec::new(), u64::MAX);
    for (table, rows) in rows_by_table {
        let Some(oid) = find_relation_oid(table) else { return (Vec::new(), 0) };
        let child = relation::open_relation(oid);
        for trigger in iter_triggers(child.as_ptr(), trigger_type | pg_sys::TRIGGER_TYPE_BEFORE, trigger_type) {
            // The updates of a run change no referenced key.
            if pg_sys::RI_FKey_trigger_type(trigger.tgfoid) == pg_sys::RI_TRIGGER_PK as i32 {
                continue;
            }
            let is_timing_known = trigger.tgconstraint == running.tgconstraint
                || !(ARE_CONSTRAINTS_SET.get() && (trigger.tgdeferrable || running.tgdeferrable));
            if is_timing_known && trigger.tginitdeferred != running.tginitdeferred {
                continue;
            }
            let is_similar =
                is_timing_known && (trigger.tgfoid, trigger.tgenabled) == (running.tgfoid, running.tgenabled);
            let row_count = if is_similar { build_parent_keys(trigger, child.as_ptr(), &rows, &mut keys) } else { 0 };
            wait_position = rows.get(row_count).map_or(wait_position, |row| row.0.min(wait_position));
        }
    }
    (keys, wait_position)
}

impl Checks {
    /// Returns false if another transaction holds one of the locks.
    fn lock_parents(&mut self, keys: Vec<(CheckId, ParentKey)>) -> bool {
        let new_keys = keys.iter().map(|(_, key)| key).filter(|&key| !self.locked_parents.contains(key));
        let mut new_keys: Vec<ParentKey> = new_keys.cloned().collect::<HashSet<_>>().into_iter().collect();
        new_keys.sort_unstable_by_key(|(table, _)| *table);
        let parents = scan::lock_tables_if_free(&new_keys, LockMode::KeyShare);
        let found_keys = new_keys.into_iter().zip(parents.iter().flatten()).filter(|(_, parent)| parent.is_some());
        self.locked_parents.extend(found_keys.map(|(key, _)| key));
        self.passed_checks = keys.into_iter().filter(|(_, key)| self.locked_parents.contains(key)).collect();
        parents.is_some()
    }
}

/// The referenced table or one of its partitions.
struct Parent {
    table: PgRelation,
    /// The positions of each referring column and of the column of `table` that it refers to.
    column_pairs: Vec<(usize, usize)>,
    /// `None` if `table` is partitioned.
    projection: Option<KeyProjection>,
    /// Those that rows have referred to. `None` stands for one that cannot be checked in batches.
    partitions: HashMap<Oid, Option<Parent>>,
}

impl Parent {
    /// Returns `None` if `table` cannot be locked at once, or if its primary key cannot be computed from the referring
    /// columns' bytes. `list_column_pairs` is called under the lock.
    unsafe fn open(oid: Oid, child: Relation, list_column_pairs: impl FnOnce() -> Vec<(usize, usize)>) -> Option<Self> {
        // The original trigger takes this lock too, unless its row was already deleted.
        pg_sys::ConditionalLockRelationOid(oid, pg_sys::RowShareLock as pg_sys::LOCKMODE).then_some(())?;
        let table = relation::open_relation(oid);
        let column_pairs = list_column_pairs();
        let mut projection = None;
        if (*table.rd_rel).relkind as u8 != pg_sys::RELKIND_PARTITIONED_TABLE {
            let layout = relation::is_stored(table.as_ptr()).then(|| relation::get_layout(table.as_ptr()))?;
            let primary_key = layout.primary_key.as_ref().filter(|index| index.columns.len() == column_pairs.len())?;
            let find_position =
                |column: &KeyColumn| Some(column_pairs.iter().find(|pair| Some(pair.1) == column.position)?.0);
            let positions: Vec<_> = primary_key.columns.iter().map(find_position).collect::<Option<_>>()?;
            projection = Some(KeyProjection::new((*child).rd_att, &positions, table.as_ptr(), primary_key)?);
        }
        Some(Self { table, column_pairs, projection, partitions: HashMap::default() })
    }

    /// Returns `None` if a referring column of `row` is null, or if the original trigger has to check it.
    unsafe fn build_key(&mut self, child: Relation, row: Datums, buffer: &mut KeyBuilder) -> Option<ParentKey> {
        let Self { table, column_pairs, projection, partitions } = self;
        if let Some(projection) = projection {
            let key = projection.encode_key(|position| row.get(position), buffer)?;
            return Some((relation::get_storage_id(table.as_ptr()), key));
        }
        let oid = find_partition(table.as_ptr(), |parent_position, parent_type| {
            let (position, _) = column_pairs.iter().find(|pair| pair.1 == parent_position)?;
            let child_type = ffi::get_attributes((*child).rd_att)[*position].atttypid;
            // A `Datum` holds a sign-extended integer.
            let has_parent_type =
                child_type == parent_type || (child_type, parent_type) == (pg_sys::INT4OID, pg_sys::INT8OID);
            row.get(*position).filter(|_| has_parent_type)
        })?;
        let list_column_pairs = || {
            let convert_pair = |&(position, parent_position): &(usize, usize)| {
                let name = ffi::get_attributes(table.rd_att)[parent_position].attname.data.as_ptr();
                (position, pg_sys::get_attnum(oid, name) as usize - 1)
            };
            column_pairs.iter().map(convert_pair).collect()
        };
        let partition = partitions.entry(oid).or_insert_with(|| Self::open(oid, child, list_column_pairs));
        partition.as_mut()?.build_key(child, row, buffer)
    }
}

/// Appends the parents' keys to `keys`, up to the first row whose parent is not found by its primary key. Returns the number
/// of rows before that one.
unsafe fn build_parent_keys(
    definition: &pg_sys::Trigger,
    child: Relation,
    rows: &[&(u64, Handle)],
    keys: &mut Vec<(CheckId, ParentKey)>,
) -> usize {
    let layout = relation::get_layout(child);
    let reference = iter_references(child, &layout).find(|(_, (constraint, _))| *constraint == definition.tgconstraint);
    let is_update = definition.tgfoid.to_u32() == pg_sys::F_RI_FKEY_CHECK_UPD;
    let is_checked =
        |row: &Handle| !is_update || reference.is_some_and(|(bit, _)| get_changed_references(row.origin) & bit != 0);
    if !rows.iter().any(|(_, row)| is_checked(row)) {
        return if reference.is_some() { rows.len() } else { 0 };
    }
    let parent = Parent::open(definition.tgconstrrelid, child, || read_column_pairs(definition.tgconstraint));
    let refers_to_primary_key =
        |parent: &Parent| pg_sys::RelationGetPrimaryKeyIndex(parent.table.as_ptr(), false) == definition.tgconstrindid;
    let Some(mut parent) = parent.filter(refers_to_primary_key) else { return 0 };
    let positions: Vec<_> = parent.column_pairs.iter().map(|pair| pair.0 as u16).collect();
    let codec = layout.codec.project(Some(&positions));
    let mut buffer = KeyBuilder::new();
    slot::with_slot(child, |slot| {
        let mut append_key = |(position, row): &(u64, Handle)| {
            slot::store_row(slot, &codec, row.as_row(), handle::get_placeholder(0));
            let values = Datums::from_slot(slot);
            let newest = transaction::with(|transaction| transaction.get_own_write(row.table, &row.key)).flatten();
            // The original trigger locks nothing for such a row.
            if !is_checked(row)
                || newest.is_none_or(|newest| newest.origin != row.origin)
                || positions.iter().any(|&position| values.get(position.into()).is_none())
            {
                return true;
            }
            let key = parent.build_key(child, values, &mut buffer);
            key.map(|key| keys.push(((*position, definition.tgconstraint), key))).is_some()
        };
        rows.iter().take_while(|row| append_key(row)).count()
    })
}
