//! Checks the foreign keys of a statement's inserted rows in batches, instead of waiting for one request a row.
//!
//! PostgreSQL checks each row in a trigger. After that trigger has passed a row, the parents of the statement's next
//! rows are locked as it would lock them, without waiting. The trigger is skipped for those whose parent exists. Every
//! other row goes through it, so waits, privileges and errors are PostgreSQL's own.

use std::cell::{OnceCell, RefCell};
use std::collections::VecDeque;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use pgrx::pg_sys::{self, Datum, Oid, Relation, TriggerData};
use pgrx::{PgRelation, pg_guard};
use waterline_client::{CommandId, LockMode};
use waterline_types::{KeyBuilder, TableId};

use super::partitions::find_partition;
use super::{MAX_BATCH_BYTES, get_batchable_trigger, read_column_pairs};
use crate::builtin::{self, BuiltinFunction};
use crate::error::OrRaise;
use crate::ffi::Datums;
use crate::handle::{self, Handle};
use crate::index::{KeyColumn, KeyProjection};
use crate::local::BackendLocal;
use crate::{ffi, relation, scan, slot, transaction};

/// After a batch has met a lock, this many rows are checked one by one.
const ROWS_BEFORE_RETRY: usize = 256;
const MAX_LOCKED_PARENTS: usize = 256 * 1024;

/// A key in the referenced table or in one of its partitions.
type ParentKey = (TableId, Bytes);

/// The checks of one constraint.
struct Checks {
    constraint: Oid,
    /// The command that inserted the rows. The schema may change between commands.
    command: Option<CommandId>,
    /// The handle position of the last row that was considered.
    last_position: u64,
    /// The handle positions of the rows whose parent is locked, ascending, with the parent's key.
    passed_rows: VecDeque<(u64, ParentKey)>,
    locked_parents: HashSet<ParentKey>,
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
    let Some((_, (table, key))) = checks.passed_rows.pop_front_if(|row| row.0 == position) else { return false };
    // The lock does not stop this transaction's own triggers from deleting the parent.
    let own_write = transaction::with_active(|transaction| transaction.get_own_write(table, &key));
    matches!(own_write, Some(Ok(None | Some(Some(_)))))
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
    let command = origin.get_command();
    // A partition's rows may alternate with those of others. The next command's rows are not due yet.
    let handles = handles.take_while(|(position, row)| {
        position - first_position < MAX_BATCH_BYTES && (row.origin.get_command() == command || row.table != table)
    });
    let rows: Vec<_> = handles.filter(|(_, row)| row.table == table && row.origin.get_command() == command).collect();
    let Some(&(last_position, _)) = rows.last() else { return };
    let mut all_checks = CHECKS.take();
    let previous = all_checks.extract_if(.., |checks| checks.constraint == constraint).next();
    let locked_parents = previous
        .filter(|checks| checks.command == command && checks.locked_parents.len() < MAX_LOCKED_PARENTS)
        .map_or_else(HashSet::default, |checks| checks.locked_parents);
    let mut checks = Checks { constraint, command, last_position, passed_rows: VecDeque::new(), locked_parents };
    checks.lock_parents(build_parent_keys(trigger, &rows));
    all_checks.push(checks);
    CHECKS.replace(all_checks);
}

impl Checks {
    fn lock_parents(&mut self, rows: Vec<(u64, ParentKey)>) {
        let new_keys = rows.iter().map(|(_, key)| key).filter(|&key| !self.locked_parents.contains(key));
        let mut new_keys: Vec<ParentKey> = new_keys.cloned().collect::<HashSet<_>>().into_iter().collect();
        new_keys.sort_unstable_by_key(|(table, _)| *table);
        let parents = scan::lock_tables_if_free(&new_keys, LockMode::KeyShare).unwrap_or_else(|| {
            self.last_position = rows.get(ROWS_BEFORE_RETRY).map_or(self.last_position, |row| row.0);
            Vec::new()
        });
        self.locked_parents.extend(new_keys.into_iter().zip(parents).filter_map(|(key, parent)| parent.map(|_| key)));
        self.passed_rows = rows.into_iter().filter(|(_, key)| self.locked_parents.contains(key)).collect();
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

/// Returns the position and the parent's key of each row whose parent is found by its primary key.
unsafe fn build_parent_keys(trigger: &TriggerData, rows: &[(u64, Handle)]) -> Vec<(u64, ParentKey)> {
    let (definition, child) = (&*trigger.tg_trigger, trigger.tg_relation);
    let parent = Parent::open(definition.tgconstrrelid, child, || read_column_pairs(definition.tgconstraint));
    let refers_to_primary_key =
        |parent: &Parent| pg_sys::RelationGetPrimaryKeyIndex(parent.table.as_ptr(), false) == definition.tgconstrindid;
    let Some(mut parent) = parent.filter(refers_to_primary_key) else { return Vec::new() };
    let positions: Vec<_> = parent.column_pairs.iter().map(|pair| pair.0 as u16).collect();
    let codec = relation::get_layout(child).codec.project(Some(&positions));
    let mut buffer = KeyBuilder::new();
    slot::with_slot(child, |slot| {
        let build_key = |(position, row): &(u64, Handle)| {
            slot::store_row(slot, &codec, row.as_row(), handle::get_placeholder(0));
            Some((*position, parent.build_key(child, Datums::from_slot(slot), &mut buffer)?))
        };
        rows.iter().filter_map(build_key).collect()
    })
}
