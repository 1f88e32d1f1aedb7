//! Binds the disks of a store of several nodes to each other, so that no node reports as absent an object that another
//! disk held. See `journal/decisions/store-of-several-nodes.md`.
//!
//! **Invariant.** A node serves requests only after every node has durably recorded the same names and disk ids. So each
//! object was written under the recorded list of nodes, and each other disk can testify that its owner's disk was replaced.
//! A store of one node has no record.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::storage::Storage;

const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    version: u32,
    bucket: String,
    /// Sorted, as for `compute_owner_index`.
    node_names: Vec<String>,
    own_name: String,
    own_disk_id: u64,
    /// In the order of `node_names`. Empty until every node has answered once.
    disk_ids: Vec<u64>,
    /// Every node has recorded `disk_ids`, so the node may have served requests.
    is_complete: bool,
}

/// What a node does next, given the records of the other nodes.
#[derive(Debug, PartialEq, Eq)]
pub enum JoinStep {
    /// With the reason.
    Wait(String),
    Record(Membership),
    /// With the id that all nodes of this store share.
    Serve(u64),
}

/// A bucket's name cannot start with an underscore. The file is in `objects`, so that it is copied and lost with them.
pub fn get_membership_path(data_directory: &Path, bucket: &str) -> PathBuf {
    data_directory.join("objects").join(format!("_{bucket}.json"))
}

impl Membership {
    pub fn create(bucket: &str, node_names: Vec<String>, own_name: &str) -> Self {
        Self {
            version: FORMAT_VERSION,
            bucket: bucket.to_owned(),
            node_names,
            own_name: own_name.to_owned(),
            own_disk_id: rand::random(),
            disk_ids: Vec::new(),
            is_complete: false,
        }
    }

    /// Returns the record in `path`, unless it binds no disks yet and its node list has changed. Fails if it binds disks
    /// and does not describe the same node as `configured`.
    pub fn read_from(path: &Path, configured: &Self) -> Result<Option<Self>> {
        let recorded: Self = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            bytes => serde_json::from_slice(&bytes?).with_context(|| format!("{} is damaged", path.display()))?,
        };
        ensure!(recorded.version == FORMAT_VERSION, "{} has the unknown version {}", path.display(), recorded.version);
        if (&recorded.own_name, &recorded.node_names) == (&configured.own_name, &configured.node_names) {
            let has_objects = path.with_file_name(&recorded.bucket).is_dir();
            ensure!(has_objects, "the directory objects/{} was removed. Restore it from a copy", recorded.bucket);
            return Ok(Some(recorded));
        }
        ensure!(
            recorded.disk_ids.is_empty(),
            "it belongs to {}, but the configuration makes it {}. Objects would be looked up on other nodes than those \
             that hold them, so restore the previous object-store nodes and their directories",
            recorded.describe_node(),
            configured.describe_node()
        );
        Ok(None)
    }

    /// Fails if `storage`, which has no record, holds objects.
    pub fn check_new_disk(&self, storage: &Storage) -> Result<()> {
        ensure!(
            storage.is_empty(),
            "it holds the objects of a store of one node, but the configuration makes it {}. Objects would be looked up \
             on other nodes, so remove the added object-store nodes",
            self.describe_node()
        );
        Ok(())
    }

    pub fn write_to(&self, path: &Path) -> io::Result<()> {
        let directory = path.parent().expect("the record is in a directory");
        let mut file = NamedTempFile::new_in(directory)?;
        file.write_all(&serde_json::to_vec(self)?)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(directory)?.sync_all()
    }

    /// `records` has the answer of each node in the order of `node_names`, this one included. Fails if this node must
    /// never serve.
    pub fn choose_step(&self, records: &[Result<Self, String>]) -> Result<JoinStep> {
        let own_index = self.node_names.binary_search(&self.own_name).expect("a node is in its own list");
        let mut wait_reason = None;
        for (name, record) in self.node_names.iter().zip(records) {
            match record {
                Err(cause) => wait_reason = Some(cause.clone()),
                Ok(peer)
                    if (&peer.own_name, &peer.node_names, &peer.bucket) != (name, &self.node_names, &self.bucket) =>
                {
                    wait_reason = Some(format!("the address of {name} belongs to {}", peer.describe_node()));
                }
                Ok(peer) if peer.disk_ids.get(own_index).is_some_and(|&id| id != self.own_disk_id) => bail!(
                    "{name} has recorded another disk for {}, so this data directory was emptied or replaced, and lacks \
                     its share of the objects. Restore it from a copy, or restore the cluster into a new store",
                    self.own_name
                ),
                Ok(peer) if !self.disk_ids.is_empty() && peer.disk_ids != self.disk_ids => {
                    wait_reason = Some(format!("{name} has not recorded the disks of this store"));
                }
                Ok(_) => {}
            }
        }
        Ok(match wait_reason {
            _ if self.is_complete => JoinStep::Serve(self.disk_ids.iter().fold(0, |store_id, id| store_id ^ id)),
            Some(reason) => JoinStep::Wait(reason),
            None => JoinStep::Record(Self {
                disk_ids: records.iter().flatten().map(|record| record.own_disk_id).collect(),
                is_complete: !self.disk_ids.is_empty(),
                ..self.clone()
            }),
        })
    }

    fn describe_node(&self) -> String {
        format!("{} of the nodes [{}] of bucket {}", self.own_name, self.node_names.join(", "), self.bucket)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const NAMES: [&str; 3] = ["a", "b", "c"];

    fn create_disk(index: usize) -> Membership {
        Membership::create("bucket", NAMES.map(str::to_owned).into(), NAMES[index])
    }

    /// Nodes take steps in any order and miss answers, and the disks of all nodes but one are emptied at any time.
    #[test]
    fn only_one_disk_of_each_node_ever_serves() {
        let mut complete_count = 0;
        for seed in 0..2000 {
            let mut random = StdRng::seed_from_u64(seed);
            let (mut disks, mut serving_ids) = ([0, 1, 2].map(create_disk), [None; 3]);
            for _ in 0..60 {
                let index = random.random_range(0..NAMES.len());
                if index > 0 && random.random_bool(0.05) {
                    disks[index] = create_disk(index);
                }
                let records = disks.clone().map(|disk| random.random_bool(0.9).then_some(disk).ok_or_else(String::new));
                match disks[index].choose_step(&records) {
                    Ok(JoinStep::Record(next)) => disks[index] = next,
                    Ok(JoinStep::Serve(_)) => {
                        let disk_id = disks[index].own_disk_id;
                        assert_eq!(*serving_ids[index].get_or_insert(disk_id), disk_id, "seed {seed}");
                    }
                    Ok(JoinStep::Wait(_)) | Err(_) => {}
                }
            }
            complete_count += usize::from(serving_ids.iter().all(Option::is_some));
        }
        assert!(complete_count > 500, "only {complete_count} stores were formed");
    }
}
