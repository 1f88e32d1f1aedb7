//! The parts of a commit that the control state validates, without its rows.

use crate::record::CatalogChange;
use crate::{Commit, Epoch, Lsn, ShardId, TableId, TransactionId};

/// The fields of fixed size. [`Commit`] and [`ValidationSet`](crate::ValidationSet) describe them.
#[derive(Clone, Copy, Debug)]
pub struct CommitHead {
    pub transaction: TransactionId,
    /// The lowest cluster version in which the leader may append the commit.
    pub required_version: u32,
    pub intent_count: u32,
    pub schema_lsn: Lsn,
    pub predecessor: Option<TransactionId>,
    pub catalog_lsn: Option<Lsn>,
    pub reservation_lsn: Option<Lsn>,
    pub can_renew_epochs: bool,
}

/// Borrows its lists from a [`Commit`], or from arrays that many commits share.
#[derive(Clone, Copy, Debug)]
pub struct CommitSummary<'a> {
    pub head: CommitHead,
    pub lock_epochs: &'a [(ShardId, Epoch)],
    pub tables: &'a [TableId],
    pub reservations: &'a [TransactionId],
    pub catalog_changes: &'a [CatalogChange],
}

impl Commit {
    pub fn get_summary(&self) -> CommitSummary<'_> {
        let validation_set = self.validation_set.as_deref();
        CommitSummary {
            head: CommitHead {
                transaction: self.transaction,
                required_version: self.get_required_version(),
                intent_count: self.intent_count,
                schema_lsn: self.schema_lsn,
                predecessor: self.predecessor,
                catalog_lsn: validation_set.and_then(|set| set.catalog_lsn),
                reservation_lsn: validation_set.and_then(|set| set.reservation_lsn),
                can_renew_epochs: validation_set.is_some_and(|set| set.can_renew_epochs),
            },
            lock_epochs: &self.lock_epochs,
            tables: &self.tables,
            reservations: validation_set.map_or(&[], |set| &set.reservations),
            catalog_changes: &self.catalog_changes,
        }
    }
}
