//! Reads a column's row of `pg_statistic`.

use pgrx::pg_sys::{self, Oid, Relation};

use crate::transaction::catalog::get_form;

pub struct ColumnStatistics {
    pub row_count: f32,
    /// 0 if it is unknown.
    pub distinct_count: f32,
    /// The fraction of the rows that have the most common value, or 0 if ANALYZE has listed none.
    pub max_frequency: f32,
}

impl ColumnStatistics {
    /// Returns `None` if the column was not analyzed. The statistics of a partitioned table cover its partitions.
    pub unsafe fn fetch_for_column(table: Relation, column_number: i16) -> Option<Self> {
        let cache = pg_sys::SysCacheIdentifier::STATRELATTINH as i32;
        let is_inherited = (*(*table).rd_rel).relkind as u8 == pg_sys::RELKIND_PARTITIONED_TABLE;
        let tuple = pg_sys::SearchSysCache3(cache, (*table).rd_id.into(), column_number.into(), is_inherited.into());
        if tuple.is_null() {
            return None;
        }
        let (mut slot, mut max_frequency) = (pg_sys::AttStatsSlot::default(), 0.0);
        let (kind, flags) = (pg_sys::STATISTIC_KIND_MCV as i32, pg_sys::ATTSTATSSLOT_NUMBERS as i32);
        if pg_sys::get_attstatsslot(&mut slot, tuple, kind, Oid::INVALID, flags) {
            max_frequency = *slot.numbers;
            pg_sys::free_attstatsslot(&mut slot);
        }
        let (row_count, distinct) =
            ((*(*table).rd_rel).reltuples, get_form::<pg_sys::FormData_pg_statistic>(tuple).stadistinct);
        pg_sys::ReleaseSysCache(tuple);
        let distinct_count = if distinct < 0.0 { -distinct * row_count } else { distinct };
        Some(Self { row_count, distinct_count, max_frequency })
    }
}
