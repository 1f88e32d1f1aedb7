//! Predicts the action of each input row of a MERGE, so that its changed rows and inserted keys can be locked in batches.

use pgrx::pg_sys::CmdType::{CMD_DELETE, CMD_INSERT, CMD_UPDATE};
use pgrx::pg_sys::MergeMatchKind::{
    MERGE_WHEN_MATCHED, MERGE_WHEN_NOT_MATCHED_BY_SOURCE, MERGE_WHEN_NOT_MATCHED_BY_TARGET,
};
use pgrx::pg_sys::{self, ItemPointerData, MergeActionState, ModifyTableState, ResultRelInfo, TupleTableSlot};
use waterline_transaction::LockMode;

use super::batch_locks::{RowLocking, lock_all_or_none};
use super::early_errors::{has_executor_parameter, needs_row_order, postpone_error};
use super::insert_keys::{can_compute_keys, lock_unique_keys};
use crate::access::{relation, slot};
use crate::pg::ffi::{self, Datums};
use crate::transaction::handle;

#[derive(Clone, Copy)]
pub struct MergeStatement(*mut ModifyTableState);

pub unsafe fn iter_actions(target: &ResultRelInfo) -> impl Iterator<Item = &pg_sys::MergeAction> {
    let states = target.ri_MergeActions.iter().flat_map(|&list| ffi::iter_pointers::<MergeActionState>(list));
    states.map(|state| &*(*state).mas_action)
}

/// The errors of the first evaluation are dropped, so it must leave no state, as a failed subquery would.
unsafe fn can_evaluate_twice<T>(expression: *mut T) -> bool {
    !needs_row_order(expression.cast())
        && !pg_sys::contain_subplans(expression.cast())
        && !has_executor_parameter(expression.cast())
}

/// `ExecProject`. The result lasts until the next call.
unsafe fn project_row(action: &MergeActionState, input: *mut TupleTableSlot) -> *mut TupleTableSlot {
    let (context, state) = ((*action.mas_proj).pi_exprContext, &raw mut (*action.mas_proj).pi_state);
    (*context).ecxt_innertuple = input;
    slot::clear_slot((*state).resultslot);
    ffi::evaluate_filter(state, context, std::ptr::null_mut());
    pg_sys::ExecStoreVirtualTuple((*state).resultslot)
}

impl MergeStatement {
    /// Returns `None` unless `statement` has one target table, and conditions that can be evaluated ahead.
    pub unsafe fn new(statement: *mut ModifyTableState) -> Option<Self> {
        let is_predictable = (*statement).rootResultRelInfo == (*statement).resultRelInfo
            && can_evaluate_twice((*(*statement).ps.plan.cast::<pg_sys::ModifyTable>()).mergeJoinConditions)
            && iter_actions(&*(*statement).resultRelInfo).all(|action| can_evaluate_twice(action.qual));
        is_predictable.then_some(Self(statement))
    }

    /// Returns the target row that `input` has matched, if any.
    pub unsafe fn get_identifier(self, input: *mut TupleTableSlot) -> Option<ItemPointerData> {
        Datums::from_slot(input)
            .get((*(*self.0).resultRelInfo).ri_RowIdAttNo as usize - 1)
            .map(|datum| *datum.cast_mut_ptr())
    }

    unsafe fn find_action<'a>(self, input: *mut TupleTableSlot) -> Option<&'a MergeActionState> {
        let (target, context) = (&*(*self.0).resultRelInfo, (*self.0).ps.ps_ExprContext);
        (*context).ecxt_innertuple = input;
        let is_true = |condition| ffi::evaluate_filter(condition, context, target.ri_oldTupleSlot);
        let kind = self.get_identifier(input).map_or(MERGE_WHEN_NOT_MATCHED_BY_TARGET, |identifier| {
            let codec = &relation::get_layout(target.ri_RelationDesc).codec;
            slot::store_row(target.ri_oldTupleSlot, codec, handle::get_handle(identifier).as_row(), identifier);
            if is_true(target.ri_MergeJoinCondition) { MERGE_WHEN_MATCHED } else { MERGE_WHEN_NOT_MATCHED_BY_SOURCE }
        });
        let mut actions =
            ffi::iter_pointers::<MergeActionState>(target.ri_MergeActions[kind as usize]).map(|action| &*action);
        actions.find(|action| is_true(action.mas_whenqual))
    }

    /// Returns false if another transaction holds one of the locks.
    pub unsafe fn lock_rows(self, inputs: &[*mut TupleTableSlot]) -> bool {
        let target = &*(*self.0).resultRelInfo;
        let (mut identifiers, mut inserts, mut mode) = (Vec::new(), Vec::new(), LockMode::InsertOrDelete);
        let classify_rows = || {
            for (input, action) in inputs.iter().filter_map(|&input| Some((input, self.find_action(input)?))) {
                match (*action.mas_action).commandType {
                    CMD_INSERT => inserts.push((action, input)),
                    CMD_DELETE => identifiers.extend(self.get_identifier(input)),
                    CMD_UPDATE => {
                        identifiers.extend(self.get_identifier(input));
                        // A batch has one mode, which must not exceed that of any row.
                        mode = LockMode::NoKeyUpdate;
                    }
                    _ => {}
                }
            }
        };
        // The executor raises the error again when it reaches that row.
        ffi::with_temporary_context(|| postpone_error(pg_sys::CurrentMemoryContext, classify_rows));
        let table = target.ri_RelationDesc;
        let are_keys_known = can_compute_keys(table, &[])
            && iter_actions(target)
                .all(|action| action.commandType != CMD_INSERT || can_evaluate_twice(action.targetList));
        let inserts = if are_keys_known { &inserts[..] } else { &[] };
        let lock_all = || {
            RowLocking::Change(mode).lock_rows(&[(table, &identifiers)]).then_some(())?;
            lock_unique_keys(table, &[], inserts, |(action, input)| project_row(action, input))
        };
        lock_all_or_none(lock_all).is_some()
    }
}
