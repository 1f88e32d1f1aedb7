//! Marks the rows of lock requests at the log leader, so that they exclude [lock-free commits](super::lock_free).
//!
//! **Invariant.** `lock_targets` returns a grant only once the leader has stored its marks and its owners have applied
//! every earlier lock-free commit that conflicts with them. The one exception is a row that was handed over: its holder can only
//! commit or run again, and the leader checks at that commit that no such commit came in between.

use waterline_protocol::marks::{MarkRows, Marks, RowLock};
use waterline_protocol::page::{LockMode, LockTarget};
use waterline_types::key::hash_table_key;
use waterline_types::{Result, TableId};

use super::Channel;
use super::locks::{Grant, LockCall};
use crate::WaitPolicy;
use crate::fast_path::FastPath;
use crate::request::is_marked_table;

pub(super) fn build_row_lock(table: TableId, key: &[u8], mode: LockMode) -> RowLock {
    RowLock { table, key_hash: hash_table_key(table, key), mode }
}

impl LockCall<'_> {
    /// No lock-free commit changes whether a key exists, so a request that learns nothing else needs no mark.
    fn build_marks(&self, targets: &[LockTarget]) -> Marks {
        let (first_check_index, check_count) = self.checks;
        let needs_mark = |&(index, target): &(usize, &LockTarget)| {
            let is_check =
                self.is_insert_check || (first_check_index..first_check_index + check_count).contains(&index);
            let only_waits = target.mode == LockMode::Probe || target.mode.is_probe() && !target.returns_row;
            is_marked_table(target.table) && !is_check && !only_waits
        };
        let rows = targets.iter().enumerate().filter(needs_mark);
        let rows = rows.map(|(_, target)| build_row_lock(target.table, &target.key, target.mode));
        Marks { rows: rows.collect(), ..Marks::default() }
    }

    pub async fn lock_targets(&self, targets: &[LockTarget], wait_policy: WaitPolicy) -> Result<Grant> {
        match self.build_marks(targets) {
            marks if marks.is_empty() => self.request_grant(targets, wait_policy).await,
            marks => Box::pin(self.lock_marked_targets(targets, wait_policy, marks)).await,
        }
    }

    async fn lock_marked_targets(
        &self,
        targets: &[LockTarget],
        wait_policy: WaitPolicy,
        marks: Marks,
    ) -> Result<Grant> {
        let registry = &self.client.0.session.mark_registry;
        let (is_enabled, first_lsn) = registry.add_marks(self.transaction, &marks)?;
        let call = LockCall { min_lsn: self.min_lsn.max(first_lsn), ..*self };
        let owner_call = call.request_grant(targets, wait_policy);
        if !is_enabled {
            return owner_call.await;
        }
        let mut request = MarkRows { transaction: self.transaction, marks, is_granted: false };
        let (mut reply, mut grant) = tokio::try_join!(biased; registry.send_marks(&request), owner_call)?;
        if grant.predecessor.is_some() {
            grant.unmarked_lock = Some((request.marks.rows[0], grant.applied_lsn));
            return Ok(grant);
        }
        if !reply.is_stored {
            request.is_granted = true;
            reply = registry.send_marks(&request).await?;
        }
        if reply.lsn <= grant.min_applied_lsn {
            return Ok(grant);
        }
        FastPath::RepeatedLock.count_use();
        let call = LockCall { min_lsn: reply.lsn, accepts_hand_over: false, replaced_number: None, ..call };
        let repeated_grant = Box::pin(call.request_grant(targets, wait_policy)).await?;
        Ok(Grant { contention: grant.contention.max(repeated_grant.contention), ..repeated_grant })
    }
}

impl Channel {
    /// Excludes lock-free writers from `tables`. Any later read position covers the earlier ones.
    pub(super) async fn mark_tables(&mut self, tables: &[TableId]) -> Result<()> {
        let (client, transaction) = self.get_or_begin_transaction();
        let marks =
            Marks { tables: tables.iter().map(|&table| (table, LockMode::Share)).collect(), ..Marks::default() };
        let registry = &client.0.session.mark_registry;
        if let (true, _) = registry.add_marks(transaction.id, &marks)? {
            registry.send_marks(&MarkRows { transaction: transaction.id, marks, is_granted: true }).await?;
        }
        Ok(())
    }
}
