//! The ideal placement of shards on a set of page servers.

use waterline_types::{NodeName, SHARD_COUNT, ShardId};

const REPLICA_COUNT: usize = 2;
/// How far a server may be ahead of its share while shards are placed. Without this limit the last shards find room
/// only on a server that already holds them. A lower one moves more shards when the servers change.
const MAX_LOAD_LEAD: usize = 2;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageServerSite {
    pub name: NodeName,
    pub zone: String,
    pub address: String,
}

/// Returns the replicas of each shard, the preferred lock owner first.
///
/// This is rendezvous hashing with bounded load: it depends only on the set of servers, so every leader computes the
/// same result, and adding or removing a server moves few other shards. A second zone outranks an even load.
pub(super) fn place_shards(servers: &[PageServerSite]) -> Vec<Vec<NodeName>> {
    let mut placements: Vec<Vec<usize>> = vec![Vec::new(); SHARD_COUNT];
    let mut loads = vec![0; servers.len()];
    for rank in 1..=REPLICA_COUNT.min(servers.len()) {
        let final_load = (SHARD_COUNT * rank).div_ceil(servers.len());
        for (shard, chosen) in ShardId::iter_all().zip(&mut placements) {
            let placed_count = SHARD_COUNT * (rank - 1) + shard.to_index() + 1;
            let max_load = final_load.min(placed_count.div_ceil(servers.len()) + MAX_LOAD_LEAD);
            let rank_server = |&index: &usize| {
                let shares_zone = chosen.iter().any(|&other| servers[other].zone == servers[index].zone);
                let excess_load = (loads[index] + 1usize).saturating_sub(max_load);
                let score = xxhash_rust::xxh3::xxh3_64_with_seed(servers[index].name.as_bytes(), shard.0.into());
                (shares_zone, excess_load, score)
            };
            let candidates = (0..servers.len()).filter(|index| !chosen.contains(index));
            let best = candidates.min_by_key(rank_server).expect("there are at least `rank` servers");
            loads[best] += 1;
            chosen.push(best);
        }
    }
    let to_names = |chosen: Vec<usize>| chosen.into_iter().map(|index| servers[index].name.clone()).collect();
    placements.into_iter().map(to_names).collect()
}
