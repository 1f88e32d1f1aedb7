//! The positions of a delete file in memory, in little more than a byte each if 1% of the rows are deleted.

use std::ops::Range;

use waterline_types::varint;

use crate::{DeleteFile, FileId, RowLocation, TableFiles};

const CHUNK_POSITION_COUNT: usize = 128;

/// A first position, and the offset of the gaps to the next ones.
type Chunk = (u64, usize);
/// A data file, and the index of its first chunk.
type Target = (FileId, usize);

#[derive(Default)]
pub(super) struct DeleteSet {
    targets: Vec<Target>,
    chunks: Vec<Chunk>,
    /// Varints.
    gaps: Vec<u8>,
}

#[derive(Default)]
pub(super) struct DeleteSetBuilder {
    set: DeleteSet,
    last_location: Option<RowLocation>,
    chunk_position_count: usize,
}

impl DeleteSetBuilder {
    /// Returns `None` unless `location` is above the previous one.
    #[inline]
    pub fn append_location(&mut self, location: RowLocation) -> Option<()> {
        let set = &mut self.set;
        match self.last_location.replace(location) {
            Some(last) if last >= location => return None,
            Some(last) if last.file == location.file && self.chunk_position_count < CHUNK_POSITION_COUNT => {
                varint::write_u64(&mut set.gaps, location.position - last.position);
                self.chunk_position_count += 1;
            }
            last => {
                if last.is_none_or(|last| last.file != location.file) {
                    set.targets.push((location.file, set.chunks.len()));
                }
                set.chunks.push((location.position, set.gaps.len()));
                self.chunk_position_count = 1;
            }
        }
        Some(())
    }

    /// Copying, unlike shrinking in place, always returns the spare capacity to the allocator.
    pub fn finish(self) -> DeleteSet {
        let DeleteSet { targets, chunks, gaps } = &self.set;
        DeleteSet { targets: targets.clone(), chunks: chunks.clone(), gaps: gaps.clone() }
    }
}

impl DeleteSet {
    /// Returns an upper bound of the memory that the set of `file` of `files` takes.
    pub fn estimate_memory_bytes(file: &DeleteFile, files: &TableFiles) -> u64 {
        let estimate_target = |&(target, delete_count): &(FileId, u64)| {
            let row_count = files.get_data_files().get(&target).map_or(u64::MAX, |file| file.info.row_count);
            // The gaps add up to at most `row_count`.
            let gap_bytes: u64 = (0..6).map(|byte| delete_count.min(row_count >> (7 * byte))).sum();
            let chunk_bytes = delete_count.div_ceil(CHUNK_POSITION_COUNT as u64) * size_of::<Chunk>() as u64;
            gap_bytes + chunk_bytes + size_of::<Target>() as u64
        };
        file.targets.iter().map(estimate_target).sum()
    }

    pub fn get_memory_bytes(&self) -> u64 {
        (size_of_val(&self.targets[..]) + size_of_val(&self.chunks[..]) + self.gaps.len()) as u64
    }

    /// Appends the deleted positions of `file` that are in `range` to `output`, in order.
    pub fn find_positions(&self, file: FileId, range: &Range<u64>, output: &mut Vec<u64>) {
        let Ok(target) = self.targets.binary_search_by_key(&file, |target| target.0) else { return };
        let (start, end) =
            (self.targets[target].1, self.targets.get(target + 1).map_or(self.chunks.len(), |next| next.1));
        let skipped_count = self.chunks[start..end].partition_point(|chunk| chunk.0 <= range.start).saturating_sub(1);
        for index in start + skipped_count..end {
            let (first_position, offset) = self.chunks[index];
            let mut gaps = &self.gaps[offset..self.chunks.get(index + 1).map_or(self.gaps.len(), |next| next.1)];
            for position in
                std::iter::successors(Some(first_position), |last| Some(last + varint::read_u64(&mut gaps)?))
            {
                if position >= range.end {
                    return;
                }
                if position >= range.start {
                    output.push(position);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn set_returns_the_positions_of_any_range() {
        for seed in 0..30 {
            let random = &mut StdRng::seed_from_u64(seed);
            let max_position = 1 << random.random_range(1..40);
            let draw_location = |random: &mut StdRng| RowLocation {
                file: FileId(random.random_range(0..3u128).pow(2)),
                position: random.random_range(0..max_position),
            };
            let locations: BTreeSet<_> = (0..seed * 50).map(|_| draw_location(random)).collect();
            let mut builder = DeleteSetBuilder::default();
            locations.iter().for_each(|&location| builder.append_location(location).unwrap());
            let set = builder.finish();
            for _ in 0..100 {
                let (start, mut positions) = (draw_location(random), Vec::new());
                let end = RowLocation { position: random.random_range(start.position..=max_position), ..start };
                set.find_positions(start.file, &(start.position..end.position), &mut positions);
                assert_eq!(positions, Vec::from_iter(locations.range(start..end).map(|location| location.position)));
            }
        }
    }
}
