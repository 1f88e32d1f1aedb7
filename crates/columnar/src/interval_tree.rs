//! A persistent index of files by key bounds.
//!
//! It is a treap ordered by (`min_key`, id), in which each node knows the key bounds of its subtree. An update copies
//! O(log n) nodes and shares the rest, so that each manifest version costs only as much as its delta.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::sync::Arc;

use bytes::Bytes;
use waterline_types::{Direction, KeyRange};

use crate::DataFile;

type Link = Option<Arc<Node>>;

#[derive(Debug)]
struct Node {
    file: Arc<DataFile>,
    min_key: Bytes,
    max_key: Bytes,
    left: Link,
    right: Link,
}

fn build_node(file: &Arc<DataFile>, left: Link, right: Link) -> Link {
    let min_key = left.as_ref().map_or(&file.min_key, |child| &child.min_key).clone();
    let max_key = left.iter().chain(&right).map(|child| &child.max_key).fold(&file.max_key, Ord::max).clone();
    Some(Arc::new(Node { file: file.clone(), min_key, max_key, left, right }))
}

fn get_priority(file: &DataFile) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&file.get_id().0.to_le_bytes())
}

fn compare_files(left: &DataFile, right: &DataFile) -> Ordering {
    (&left.min_key, left.get_id()).cmp(&(&right.min_key, right.get_id()))
}

/// Returns the files before and after `pivot`, without `pivot` itself.
fn split_tree(tree: &Link, pivot: &DataFile) -> (Link, Link) {
    let Some(node) = tree else { return (None, None) };
    match compare_files(&node.file, pivot) {
        Ordering::Equal => (node.left.clone(), node.right.clone()),
        Ordering::Less => {
            let (before, after) = split_tree(&node.right, pivot);
            (build_node(&node.file, node.left.clone(), before), after)
        }
        Ordering::Greater => {
            let (before, after) = split_tree(&node.left, pivot);
            (before, build_node(&node.file, after, node.right.clone()))
        }
    }
}

fn join_trees(before: Link, after: Link) -> Link {
    match (before, after) {
        (None, tree) | (tree, None) => tree,
        (Some(first), Some(second)) if get_priority(&first.file) > get_priority(&second.file) => {
            build_node(&first.file, first.left.clone(), join_trees(first.right.clone(), Some(second)))
        }
        (first, Some(second)) => build_node(&second.file, join_trees(first, second.left.clone()), second.right.clone()),
    }
}

fn insert_file(tree: &Link, file: &Arc<DataFile>, priority: u64) -> Link {
    match tree {
        Some(node) if get_priority(&node.file) > priority => match compare_files(file, &node.file) {
            Ordering::Less => build_node(&node.file, insert_file(&node.left, file, priority), node.right.clone()),
            _ => build_node(&node.file, node.left.clone(), insert_file(&node.right, file, priority)),
        },
        _ => {
            let (before, after) = split_tree(tree, file);
            build_node(file, before, after)
        }
    }
}

fn visit_containing<'a>(mut tree: &'a Link, key: &[u8], visit: &mut impl FnMut(&'a Arc<DataFile>)) {
    while let Some(node) = tree.as_ref().filter(|node| key <= &node.max_key[..] && &node.min_key[..] <= key) {
        visit_containing(&node.left, key, visit);
        if &node.file.min_key[..] <= key && key <= &node.file.max_key[..] {
            visit(&node.file);
        }
        tree = &node.right;
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct IntervalTree {
    root: Link,
}

impl IntervalTree {
    /// `file` must not be in the tree.
    pub fn insert(&mut self, file: &Arc<DataFile>) {
        self.root = insert_file(&self.root, file, get_priority(file));
    }

    pub fn remove(&mut self, file: &DataFile) {
        let (before, after) = split_tree(&self.root, file);
        self.root = join_trees(before, after);
    }

    pub fn visit_containing<'a>(&'a self, key: &[u8], mut visit: impl FnMut(&'a Arc<DataFile>)) {
        visit_containing(&self.root, key, &mut visit);
    }

    pub fn iter_overlapping(&self, range: KeyRange, direction: Direction) -> OverlappingFiles {
        let mut files = OverlappingFiles { range, direction, queue: BinaryHeap::new() };
        files.push_subtree(&self.root);
        files
    }
}

/// Yields the files that overlap a key range, lazily and in the order in which a scan reaches them: by ascending
/// `min_key` forward, and by descending `max_key` backward.
pub struct OverlappingFiles {
    range: KeyRange,
    direction: Direction,
    queue: BinaryHeap<QueueEntry>,
}

struct QueueEntry {
    first_key: Bytes,
    direction: Direction,
    node: Arc<Node>,
    is_subtree: bool,
}

impl OverlappingFiles {
    fn push_subtree(&mut self, tree: &Link) {
        if let Some(node) = tree {
            self.push_entry(node, &node.min_key, &node.max_key, true);
        }
    }

    fn push_entry(&mut self, node: &Arc<Node>, min_key: &Bytes, max_key: &Bytes, is_subtree: bool) {
        if !self.range.is_empty() && self.range.overlaps_bounds(min_key, max_key) {
            let first_key = if self.direction == Direction::Forward { min_key } else { max_key }.clone();
            self.queue.push(QueueEntry { first_key, direction: self.direction, node: node.clone(), is_subtree });
        }
    }
}

impl Iterator for OverlappingFiles {
    type Item = Arc<DataFile>;

    fn next(&mut self) -> Option<Arc<DataFile>> {
        loop {
            let QueueEntry { node, is_subtree, .. } = self.queue.pop()?;
            if !is_subtree {
                return Some(node.file.clone());
            }
            self.push_entry(&node, &node.file.min_key, &node.file.max_key, false);
            self.push_subtree(&node.left);
            self.push_subtree(&node.right);
        }
    }
}

impl Ord for QueueEntry {
    fn cmp(&self, other: &Self) -> Ordering {
        self.direction.compare_keys(&other.first_key, &self.first_key)
    }
}

impl PartialOrd for QueueEntry {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for QueueEntry {
    fn eq(&self, other: &Self) -> bool {
        self.first_key == other.first_key
    }
}

impl Eq for QueueEntry {}
