//! Reads a short range of integer primary keys as points, so that the row cache can answer it. A range needs a request to every
//! page server, because shards are hashes of the key.
//!
//! **Invariant.** The points are all the keys that the range can contain, so both forms return the same rows.

use waterline_transaction::Storage;
use waterline_transaction::row_cache::CachedRowState;
use waterline_types::{KeyBuilder, KeyRange, SortOrder};

use super::KeySet;
use crate::access::relation::TableLayout;
use crate::pg::codec::KeyCodec;
use crate::transaction;

const MAX_KEY_COUNT: usize = 128;

/// Returns the encoding of each integer in `range`, ascending, unless there are more than `MAX_KEY_COUNT`.
fn list_integer_keys(range: &KeyRange) -> Option<Vec<KeyBuilder>> {
    let encode_key = |value| {
        let mut key = KeyBuilder::new();
        key.push_int(value, SortOrder::ASCENDING);
        key
    };
    // A bound need not be the encoding of an integer.
    let (mut low, mut high) = (i64::MIN, i64::MAX);
    while low < high {
        let middle = ((i128::from(low) + i128::from(high)) >> 1) as i64;
        (low, high) = if encode_key(middle).as_bytes() < &range.start[..] { (middle + 1, high) } else { (low, middle) };
    }
    let is_in_range = |key: &KeyBuilder| range.contains(key.as_bytes());
    let is_too_long = low.checked_add(MAX_KEY_COUNT as i64).is_some_and(|value| is_in_range(&encode_key(value)));
    (!is_too_long).then(|| (low..=i64::MAX).map(encode_key).take_while(is_in_range).collect())
}

/// Returns the row keys in `keys` as points, if they are one short range of which the row cache has a row. Other ranges are likely to
/// be cold, and a scan reads those with less work.
pub fn try_expand_range(layout: &TableLayout, keys: &KeySet) -> Option<KeySet> {
    let ([range], [column]) = (&keys.ranges[..], &layout.primary_key.as_ref()?.columns[..]) else { return None };
    let is_integer = matches!(column.codec, KeyCodec::Int16 | KeyCodec::Int32 | KeyCodec::Int64);
    let points =
        (is_integer && !column.order.is_descending && !keys.are_points).then(|| list_integer_keys(range))??;
    let has_cached_row = transaction::with(|transaction| {
        Ok(transaction.get_storage_mut().get_row_cache().is_some_and(|cache| {
            points.iter().any(|key| cache.get_row_state(layout.id, key.as_bytes()) != CachedRowState::Absent)
        }))
    });
    has_cached_row.then(|| KeySet {
        ranges: points.iter().map(|key| KeyRange::for_key(key.as_bytes())).collect(),
        are_points: true,
    })
}
