//! The counts of `pg_stat_user_tables` and `pg_stat_user_indexes` that no backend has: those of detached blocks and of reads by key.

use serde::{Deserialize, Serialize};

/// An index into `TableCounts::values`.
#[derive(Clone, Copy)]
pub enum TableCounter {
    InsertedRows,
    UpdatedRows,
    DeletedRows,
    /// From here on, PostgreSQL's counts do not depend on the transaction's outcome.
    HotUpdatedRows,
    Scans,
    ReturnedRows,
    FetchedRows,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CountState {
    /// The counts do not affect the number of live rows.
    Final,
    Open {
        nest_level: i32,
    },
    Committed,
    RolledBack,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TableCounts {
    /// Of a table or an index.
    pub relation_oid: u32,
    pub state: CountState,
    pub values: [i64; TableCounter::FetchedRows as usize + 1],
}

/// Each with the OID of its database.
pub type DatabaseTableCounts = Vec<(u32, Vec<TableCounts>)>;

impl TableCounts {
    pub fn new(relation_oid: u32, state: CountState) -> Self {
        Self { relation_oid, state, values: Default::default() }
    }

    pub fn for_index_scan(index_oid: u32, row_count: i64) -> Self {
        let mut counts = Self::new(index_oid, CountState::Final);
        counts.values[TableCounter::Scans as usize] = 1;
        counts.values[TableCounter::ReturnedRows as usize..].fill(row_count);
        counts
    }

    pub fn end_transaction(self, is_committed: bool) -> Self {
        match self.state {
            CountState::Open { .. } if is_committed => Self { state: CountState::Committed, ..self },
            CountState::Open { .. } => Self { state: CountState::RolledBack, ..self },
            _ => self,
        }
    }

    /// `totals` has one entry for each relation and state.
    pub fn add_to(self, totals: &mut Vec<Self>) {
        match totals.iter_mut().find(|total| (total.relation_oid, total.state) == (self.relation_oid, self.state)) {
            Some(total) => total.values.iter_mut().zip(self.values).for_each(|(sum, value)| *sum += value),
            None => totals.push(self),
        }
    }
}
