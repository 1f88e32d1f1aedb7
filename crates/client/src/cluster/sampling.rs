//! Statistics from the manifest: the sizes of tables, and where to sample one that is too large to scan.

use bytes::Bytes;
use rand::Rng;
use rand::seq::IndexedRandom;
use waterline_types::{Lsn, Result, TableId};

use super::Client;
use crate::request::{KeySample, TableSizes};

/// Returns a byte string that is uniformly distributed between two keys, judged by the first bytes where they differ.
fn interpolate_keys(low: &[u8], high: &[u8], random: &mut impl Rng) -> Bytes {
    let common_length = low.iter().zip(high).take_while(|(left, right)| left == right).count();
    let read_word =
        |key: &[u8]| u64::from_be_bytes(std::array::from_fn(|index| *key.get(common_length + index).unwrap_or(&0)));
    let word = random.random_range(read_word(low)..=read_word(high));
    [&low[..common_length], &word.to_be_bytes()].concat().into()
}

impl Client {
    /// Uses the manifest that is in memory.
    pub fn get_tiered_row_count(&self, table: TableId) -> u64 {
        let manifest = self.get_column_store().get_manifest();
        manifest.and_then(|manifest| Some(manifest.tables.get(&table)?.get_live_row_count())).unwrap_or(0)
    }

    pub(crate) async fn fetch_table_sizes(&self) -> Result<TableSizes> {
        let view = self.open_view(self.fetch_read_position().await?.lsn).await?;
        let mut sizes = TableSizes::default();
        for table in view.get_manifest().control.tables.values() {
            let byte_count = view.get_table_files(table.id).map_or(0, |files| files.get_data_bytes());
            sizes.by_table.insert(table.id, byte_count);
            *sizes.by_database.entry(table.database.clone()).or_default() += byte_count;
        }
        Ok(sizes)
    }

    pub(crate) async fn sample_keys(&self, table: TableId, lsn: Lsn, key_count: u32) -> Result<KeySample> {
        let view = self.open_view(lsn).await?;
        let Some(table_files) = view.get_table_files(table) else { return Ok(KeySample::default()) };
        let files: Vec<_> = table_files.get_data_files().values().collect();
        let mut random = rand::rng();
        let mut keys: Vec<Bytes> = (0..key_count)
            .filter_map(|_| {
                let file = files.choose_weighted(&mut random, |file| file.info.row_count).ok()?;
                Some(interpolate_keys(&file.min_key, &file.max_key, &mut random))
            })
            .collect();
        keys.sort_unstable();
        Ok(KeySample { tiered_row_count: table_files.get_live_row_count(), keys })
    }
}
