//! Shards: the unit of replication and lock ownership.

use serde::{Deserialize, Serialize};

use crate::key::split_first_component;

pub const SHARD_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ShardId(pub u8);

impl ShardId {
    /// Hashes the first component of `key`. The table is not hashed, so an order and its lines share a shard.
    #[inline]
    pub fn for_key(key: &[u8]) -> Self {
        let first_component = split_first_component(key).map_or(key, |(component, _)| component);
        Self(xxhash_rust::xxh3::xxh3_64(first_component) as u8)
    }

    pub fn iter_all() -> impl Iterator<Item = ShardId> + Clone {
        (0..=u8::MAX).map(ShardId)
    }

    pub fn to_index(self) -> usize {
        usize::from(self.0)
    }
}

impl std::fmt::Display for ShardId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardSet([u64; SHARD_COUNT / 64]);

impl ShardSet {
    pub const EMPTY: ShardSet = ShardSet([0; SHARD_COUNT / 64]);
    pub const ALL: ShardSet = ShardSet([u64::MAX; SHARD_COUNT / 64]);

    pub fn insert(&mut self, shard: ShardId) {
        self.0[shard.to_index() / 64] |= 1 << (shard.0 % 64);
    }

    pub fn remove(&mut self, shard: ShardId) {
        self.0[shard.to_index() / 64] &= !(1 << (shard.0 % 64));
    }

    #[inline]
    pub fn contains(&self, shard: ShardId) -> bool {
        self.0[shard.to_index() / 64] & (1 << (shard.0 % 64)) != 0
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::EMPTY
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn is_subset(&self, other: &ShardSet) -> bool {
        self.0.iter().zip(other.0).all(|(own_word, other_word)| own_word & !other_word == 0)
    }

    #[must_use]
    pub fn intersect(&self, other: &ShardSet) -> ShardSet {
        Self(std::array::from_fn(|index| self.0[index] & other.0[index]))
    }

    #[must_use]
    pub fn subtract(&self, other: &ShardSet) -> ShardSet {
        Self(std::array::from_fn(|index| self.0[index] & !other.0[index]))
    }

    pub fn iter(&self) -> impl Iterator<Item = ShardId> + use<> {
        let mut remaining = *self;
        std::iter::from_fn(move || {
            let word_index = remaining.0.iter().position(|&word| word != 0)?;
            let shard = ShardId(word_index as u8 * 64 + remaining.0[word_index].trailing_zeros() as u8);
            remaining.remove(shard);
            Some(shard)
        })
    }
}

impl FromIterator<ShardId> for ShardSet {
    fn from_iter<I: IntoIterator<Item = ShardId>>(shards: I) -> Self {
        let mut set = Self::EMPTY;
        shards.into_iter().for_each(|shard| set.insert(shard));
        set
    }
}
