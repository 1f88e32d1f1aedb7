//! Finds the partition that holds a referenced key. The executor's routing would lock partitions as a writer, and raise an
//! error for a key that has none.

use pgrx::pg_sys::{self, Datum, Oid, PartitionStrategy, Relation};

/// The leading fields of `PartitionKeyData` in `utils/partcache.h`, which pgrx does not bind.
#[repr(C)]
struct PartitionKey {
    strategy: PartitionStrategy::Type,
    partnatts: i16,
    partattrs: *const i16,
    partexprs: *const pg_sys::List,
    partopfamily: *const Oid,
    partopcintype: *const Oid,
    partsupfunc: *mut pg_sys::FmgrInfo,
    partcollation: *mut Oid,
    parttypid: *const Oid,
}

unsafe extern "C-unwind" {
    fn RelationGetPartitionKey(table: Relation) -> *const PartitionKey;
}

/// Returns the direct partition of `table` for the key whose column at each position `get_value` returns. It returns `None`
/// for a null, or unless the value has the given type.
pub unsafe fn find_partition(table: Relation, get_value: impl Fn(usize, Oid) -> Option<Datum>) -> Option<Oid> {
    let key = &*crate::pg::ffi::call_guarded!(RelationGetPartitionKey(table));
    let get_key_value =
        |index| get_value(usize::try_from(*key.partattrs.add(index) - 1).ok()?, *key.parttypid.add(index));
    let mut values: Vec<Datum> = (0..key.partnatts as usize).map(get_key_value).collect::<Option<_>>()?;
    let partitions = &*pg_sys::RelationGetPartitionDesc(table, true);
    let bounds = partitions.boundinfo.as_ref()?;
    let (functions, collations, count) = (key.partsupfunc, key.partcollation, values.len() as i32);
    let mut is_equal = false;
    let bound_index = match key.strategy {
        PartitionStrategy::PARTITION_STRATEGY_HASH => {
            let null_flags = vec![false; values.len()];
            let hash = pg_sys::compute_partition_hash_value(
                count,
                functions,
                collations,
                values.as_ptr(),
                null_flags.as_ptr(),
            );
            Some((hash % bounds.nindexes as u64) as i32)
        }
        PartitionStrategy::PARTITION_STRATEGY_LIST => {
            let index = pg_sys::partition_list_bsearch(
                functions,
                collations,
                partitions.boundinfo,
                values[0],
                &raw mut is_equal,
            );
            (index >= 0 && is_equal).then_some(index)
        }
        _ => Some(
            1 + pg_sys::partition_range_datum_bsearch(
                functions,
                collations,
                partitions.boundinfo,
                count,
                values.as_mut_ptr(),
                &raw mut is_equal,
            ),
        ),
    };
    let index = bound_index.map(|index| *bounds.indexes.add(index as usize)).filter(|&index| index >= 0);
    Some(*partitions.oids.add(usize::try_from(index.unwrap_or(bounds.default_index)).ok()?))
}
