//! The key bounds of each table in each layer, in one array for each table. A read visits only the layers whose
//! bounds contain its key, and stops where all older layers end below the key.

use foldhash::HashMap;
use waterline_types::TableId;

use super::stacked_layer::StackedLayer;

/// The first 16 bytes of a key. Prefixes sort like their keys, except that different keys may have equal prefixes.
type KeyPrefix = u128;

#[inline]
fn get_key_prefix(key: &[u8]) -> KeyPrefix {
    let mut bytes = [0; size_of::<KeyPrefix>()];
    let length = key.len().min(bytes.len());
    bytes[..length].copy_from_slice(&key[..length]);
    KeyPrefix::from_be_bytes(bytes)
}

struct LayerBounds {
    layer_index: usize,
    min_prefix: KeyPrefix,
    max_prefix: KeyPrefix,
    /// The greatest `max_prefix` of this layer and all older ones.
    remaining_max_prefix: KeyPrefix,
}

#[derive(Default)]
pub struct LayerMap(HashMap<TableId, Vec<LayerBounds>>);

impl LayerMap {
    pub fn build(layers: &[StackedLayer]) -> Self {
        let mut map = Self::default();
        for (layer_index, layer) in layers.iter().enumerate().rev() {
            for table in layer.list_tables() {
                let keys = layer.get_file().map(|file| file.tables[&table].get_key_bounds());
                map.push_layer(table, layer_index, keys.map_or([0, KeyPrefix::MAX], |keys| keys.map(get_key_prefix)));
            }
        }
        map
    }

    /// Layers are pushed oldest first.
    fn push_layer(&mut self, table: TableId, layer_index: usize, [min_prefix, max_prefix]: [KeyPrefix; 2]) {
        let layers = self.0.entry(table).or_default();
        let remaining_max_prefix = layers.last().map_or(0, |older| older.remaining_max_prefix).max(max_prefix);
        layers.push(LayerBounds { layer_index, min_prefix, max_prefix, remaining_max_prefix });
    }

    /// Returns the indexes of the layers that may hold a key in [`min_key`, `max_key`], newest first.
    #[inline]
    pub fn find_layers(&self, table: TableId, min_key: &[u8], max_key: &[u8]) -> impl Iterator<Item = usize> + use<'_> {
        let [min_prefix, max_prefix] = [min_key, max_key].map(get_key_prefix);
        let layers = self.0.get(&table).map_or(&[][..], Vec::as_slice).iter().rev();
        layers
            .take_while(move |layer| min_prefix <= layer.remaining_max_prefix)
            .filter(move |layer| layer.min_prefix <= max_prefix && min_prefix <= layer.max_prefix)
            .map(|layer| layer.layer_index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recent_key_needs_the_same_layers_at_any_layer_count() {
        for layer_count in [4, 400] {
            let mut map = LayerMap::default();
            for sequence in 1..=layer_count {
                // Updates of old rows give every layer the same minimum key.
                let max_prefix = get_key_prefix(&u64::to_be_bytes(100 * sequence));
                map.push_layer(TableId(1), (layer_count - sequence) as usize, [0, max_prefix]);
            }
            let key = u64::to_be_bytes(100 * layer_count - 150);
            assert_eq!(map.find_layers(TableId(1), &key, &key).collect::<Vec<_>>(), [0, 1]);
            assert_eq!(map.find_layers(TableId(2), &key, &key).count(), 0);
        }
    }
}
