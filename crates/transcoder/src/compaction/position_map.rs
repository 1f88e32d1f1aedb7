//! Where a merge put each input row.
//!
//! A merge keeps the order of each input, so an input's map is a list of ascending runs. With interleaved keys there
//! is one run for each row, so runs are delta-encoded and full blocks of them go to a temporary file.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use waterline_types::{Result, error, varint};

const BLOCK_BYTES: usize = 16 * 1024;

/// `length` consecutive input rows that are consecutive in the output too.
#[derive(Clone, Copy, Debug, Default)]
struct Run {
    input_position: u64,
    output_position: u64,
    length: u64,
}

struct Block {
    /// Above the input position of every run in the block.
    input_end: u64,
    offset: u64,
    length: usize,
    checksum: u32,
}

#[derive(Default)]
struct InputMap {
    blocks: Vec<Block>,
    /// The runs after the last block. Each is encoded relative to the start of the one before it.
    tail: Vec<u8>,
    last_encoded_run: Run,
    open_run: Run,
}

impl InputMap {
    fn encode_open_run(&mut self) {
        let (run, base) = (self.open_run, self.last_encoded_run);
        varint::write_u64(&mut self.tail, run.input_position - base.input_position);
        varint::write_u64(&mut self.tail, run.output_position - base.output_position);
        varint::write_u64(&mut self.tail, run.length);
        self.last_encoded_run = run;
    }
}

fn decode_runs(mut bytes: &[u8]) -> Vec<Run> {
    let mut run = Run::default();
    let decode_run = || {
        run.input_position += varint::read_u64(&mut bytes)?;
        run.output_position += varint::read_u64(&mut bytes)?;
        run.length = varint::read_u64(&mut bytes)?;
        Some(run)
    };
    std::iter::from_fn(decode_run).collect()
}

/// Output positions count rows across all the output files.
pub struct PositionMap {
    inputs: Vec<InputMap>,
    directory: PathBuf,
    file: Option<File>,
    file_bytes: u64,
    /// The input index, the block index and the runs of the block that was used last.
    decoded_block: Option<(usize, usize, Vec<Run>)>,
}

impl PositionMap {
    pub fn new(input_count: usize, directory: &Path) -> Self {
        let inputs = std::iter::repeat_with(InputMap::default).take(input_count).collect();
        Self { inputs, directory: directory.into(), file: None, file_bytes: 0, decoded_block: None }
    }

    /// Both positions must ascend within an input. All inserts precede the first look-up.
    #[inline]
    pub fn insert_row(&mut self, input_index: usize, input_position: u64, output_position: u64) -> Result<()> {
        let input = &mut self.inputs[input_index];
        let run = &mut input.open_run;
        if run.input_position + run.length == input_position && run.output_position + run.length == output_position {
            run.length += 1;
            return Ok(());
        }
        input.encode_open_run();
        input.open_run = Run { input_position, output_position, length: 1 };
        if input.tail.len() >= BLOCK_BYTES { self.spill_tail(input_index) } else { Ok(()) }
    }

    fn spill_tail(&mut self, input_index: usize) -> Result<()> {
        let input = &mut self.inputs[input_index];
        let file = match &mut self.file {
            Some(file) => file,
            file => file.insert(tempfile::tempfile_in(&self.directory)?),
        };
        file.write_all(&input.tail)?;
        let (length, checksum) = (input.tail.len(), crc32c::crc32c(&input.tail));
        input.blocks.push(Block {
            input_end: input.open_run.input_position,
            offset: self.file_bytes,
            length,
            checksum,
        });
        self.file_bytes += length as u64;
        input.tail.clear();
        input.last_encoded_run = Run::default();
        Ok(())
    }

    /// Returns `None` if the row was not written. Look-ups in ascending order read each block once.
    pub fn find_output_position(&mut self, input_index: usize, input_position: u64) -> Result<Option<u64>> {
        let block_index = self.inputs[input_index].blocks.partition_point(|block| block.input_end <= input_position);
        let runs = match self.decoded_block.take() {
            Some((input, block, runs)) if (input, block) == (input_index, block_index) => runs,
            _ => self.load_runs(input_index, block_index)?,
        };
        let run = runs[..runs.partition_point(|run| run.input_position <= input_position)].last().copied();
        self.decoded_block = Some((input_index, block_index, runs));
        let run = run.filter(|run| input_position < run.input_position + run.length);
        Ok(run.map(|run| run.output_position + input_position - run.input_position))
    }

    fn load_runs(&self, input_index: usize, block_index: usize) -> Result<Vec<Run>> {
        let input = &self.inputs[input_index];
        let Some((block, file)) = input.blocks.get(block_index).zip(self.file.as_ref()) else {
            return Ok([decode_runs(&input.tail), vec![input.open_run]].concat());
        };
        let mut bytes = vec![0; block.length];
        file.read_exact_at(&mut bytes, block.offset)?;
        if crc32c::crc32c(&bytes) != block.checksum {
            return Err(error!(Corrupt, "the position map's block at offset {} fails its checksum", block.offset));
        }
        Ok(decode_runs(&bytes))
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn finds_every_row_of_an_interleaved_merge_with_dropped_rows() {
        let mut random = rand::rngs::StdRng::seed_from_u64(7);
        let mut map = PositionMap::new(3, &std::env::temp_dir());
        let mut expected: [Vec<Option<u64>>; 3] = Default::default();
        let mut output_positions = 0..;
        for _ in 0..60_000 {
            let (input_index, is_dropped) = (random.random_range(0..3), random.random_bool(0.2));
            for _ in 0..random.random_range(1..4) {
                let output_position = if is_dropped { None } else { output_positions.next() };
                if let Some(output_position) = output_position {
                    map.insert_row(input_index, expected[input_index].len() as u64, output_position).unwrap();
                }
                expected[input_index].push(output_position);
            }
        }
        assert!(map.inputs.iter().all(|input| input.blocks.len() > 1));
        for (input_index, positions) in expected.iter().enumerate() {
            for (input_position, &expected_position) in positions.iter().chain([&None]).enumerate() {
                assert_eq!(map.find_output_position(input_index, input_position as u64).unwrap(), expected_position);
            }
        }
    }
}
