//! Recognizes the queries into which rules have rewritten one statement. They share its snapshot.

use pgrx::pg_sys;

use crate::{ffi, relation};

/// Returns whether the snapshot of `statement` must get its position before the statement can wait.
#[inline]
pub unsafe fn needs_position(statement: &pg_sys::PlannedStmt) -> bool {
    may_share_snapshot(statement) && super::late_reads::can_wait()
}

/// Returns whether another query may read at the snapshot of `statement` after it.
#[inline]
unsafe fn may_share_snapshot(statement: &pg_sys::PlannedStmt) -> bool {
    // The range table of an action includes the target of the original statement, whose command may differ.
    let commands = [pg_sys::CmdType::CMD_INSERT, pg_sys::CmdType::CMD_UPDATE, pg_sys::CmdType::CMD_DELETE];
    let has_rewritten_target = || {
        ffi::iter_pointers::<pg_sys::RangeTblEntry>(statement.rtable)
            .filter(|&entry| (*entry).rellockmode == pg_sys::RowExclusiveLock as i32)
            .map(|entry| relation::open_relation((*entry).relid))
            .any(|target| commands.iter().any(|&command| count_queries(target.as_ptr(), command) > 1))
    };
    !statement.canSetTag || statement.commandType != pg_sys::CmdType::CMD_SELECT && has_rewritten_target()
}

/// Returns how many queries the rules of `target` make of one `command`.
unsafe fn count_queries(target: pg_sys::Relation, command: pg_sys::CmdType::Type) -> usize {
    let Some(rules) = (*target).rd_rules.as_ref() else { return 1 };
    let rules = std::slice::from_raw_parts(rules.rules, rules.numLocks as usize).iter().map(|&rule| &*rule);
    let rules = rules.filter(|rule| rule.event == command);
    let keeps_original = rules.clone().all(|rule| !rule.isInstead || !rule.qual.is_null());
    usize::from(keeps_original) + rules.flat_map(|rule| ffi::iter_pointers::<pg_sys::Query>(rule.actions)).count()
}
