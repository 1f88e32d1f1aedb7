//! The received stream, in numbered segment files.
//!
//! Each connection starts a new segment, and may repeat transactions or follow an incomplete message.
//! Invariant: [`SpoolReader::read_message`] returns each change once, in ascending [`Position`].

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};

use crate::PermanentError;
use crate::pgoutput::{DecodeError, Message, decode_message};

const READ_BYTES: usize = 1 << 20;

/// Identifies a change, however often the source sends it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub commit_lsn: u64,
    /// Counts from 1. The commit follows the transaction's last change.
    pub change_number: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cursor {
    /// The highest that has been returned.
    pub position: Position,
    /// That of the message before `offset`. It is lower while the source repeats changes.
    read_position: Position,
    pub segment: u64,
    offset: u64,
    /// In microseconds since 2000.
    pub commit_time: i64,
    pub transaction_count: u64,
    pub change_count: u64,
}

#[derive(Clone)]
pub struct Spool {
    pub directory: PathBuf,
}

impl Spool {
    fn get_segment_path(&self, segment: u64) -> PathBuf {
        self.directory.join(format!("{segment:012}"))
    }

    /// Returns the path of a symbolic link to the newest segment.
    pub fn get_output_path(&self) -> PathBuf {
        self.directory.join("current")
    }

    /// Returns numbers and sizes.
    fn list_segments(&self) -> Result<Vec<(u64, u64)>> {
        let entries = fs::read_dir(&self.directory)?.collect::<Result<Vec<_>, _>>()?;
        let parse_entry = |entry: &fs::DirEntry| {
            Some((entry.file_name().to_str()?.parse().ok()?, entry.metadata().map_or(0, |metadata| metadata.len())))
        };
        Ok(entries.iter().filter_map(parse_entry).collect())
    }

    /// Points the output path at an empty segment. A process must not reuse one that it did not create: a power loss may
    /// have emptied it after a cursor entered it.
    pub fn start_segment(&self, can_reuse: bool) -> Result<()> {
        let segment =
            self.list_segments()?.into_iter().max().map_or(0, |(last, size)| last + u64::from(size > 0 || !can_reuse));
        let (path, link) = (self.get_segment_path(segment), self.directory.join("next"));
        File::options().create(true).append(true).open(&path)?;
        fs::remove_file(&link).ok();
        std::os::unix::fs::symlink(path, &link)?;
        File::open(&self.directory)?.sync_all()?;
        Ok(fs::rename(link, self.get_output_path())?)
    }

    pub fn remove_segments_before(&self, first_segment: u64) -> Result<()> {
        let mut segments = self.list_segments()?.into_iter().filter(|&(segment, _)| segment < first_segment);
        Ok(segments.try_for_each(|(segment, _)| fs::remove_file(self.get_segment_path(segment)))?)
    }

    /// Counts the changes after `cursor` that commit below `end_lsn`. Returns `None` until a later transaction has arrived.
    pub fn count_changes_until(&self, cursor: Cursor, end_lsn: u64) -> Result<Option<u64>> {
        let mut reader = SpoolReader::new(self.clone(), cursor);
        loop {
            match reader.read_message(end_lsn, &mut 0)? {
                ReadOutcome::Message(_) => {}
                ReadOutcome::EndOfSpool => return Ok(None),
                ReadOutcome::EndLsn => return Ok(Some(reader.cursor.change_count - cursor.change_count)),
            }
        }
    }

    pub fn count_bytes_after(&self, cursor: &Cursor) -> Result<u64> {
        let segments = self.list_segments()?.into_iter().filter(|&(segment, _)| segment >= cursor.segment);
        let get_offset = |segment| if segment == cursor.segment { cursor.offset } else { 0 };
        Ok(segments.map(|(segment, size)| size.saturating_sub(get_offset(segment))).sum())
    }
}

pub(crate) enum ReadOutcome {
    Message(Message),
    EndOfSpool,
    /// The next transaction commits at or above `end_lsn`.
    EndLsn,
}

pub(crate) struct SpoolReader {
    spool: Spool,
    pub cursor: Cursor,
    /// The bytes from the cursor on.
    buffer: Bytes,
}

impl SpoolReader {
    pub fn new(spool: Spool, cursor: Cursor) -> Self {
        Self { spool, cursor, buffer: Bytes::new() }
    }

    /// Returns false at the end of the spool.
    fn fill_buffer(&mut self) -> Result<bool> {
        // Must precede the read: a segment can grow until a later one has data.
        let is_complete =
            self.spool.list_segments()?.iter().any(|&(segment, size)| segment > self.cursor.segment && size > 0);
        let path = self.spool.get_segment_path(self.cursor.segment);
        let mut file = File::open(&path).with_context(|| PermanentError(format!("cannot open {}", path.display())))?;
        file.seek(SeekFrom::Start(self.cursor.offset + self.buffer.len() as u64))?;
        let read_bytes = READ_BYTES.max(self.buffer.len());
        let mut buffer = Vec::with_capacity(self.buffer.len() + read_bytes);
        buffer.extend_from_slice(&self.buffer);
        if file.take(read_bytes as u64).read_to_end(&mut buffer)? > 0 {
            buffer.shrink_to_fit();
            self.buffer = buffer.into();
            return Ok(true);
        }
        if is_complete {
            (self.cursor.segment, self.cursor.offset, self.buffer) = (self.cursor.segment + 1, 0, Bytes::new());
        }
        Ok(is_complete)
    }

    /// Adds the length of a returned message to `byte_count`.
    pub fn read_message(&mut self, end_lsn: u64, byte_count: &mut usize) -> Result<ReadOutcome> {
        loop {
            let (message, length) = match decode_message(&self.buffer) {
                Ok((Message::Begin { commit_lsn, .. }, _)) if commit_lsn >= end_lsn => return Ok(ReadOutcome::EndLsn),
                Ok(decoded) => decoded,
                Err(DecodeError::Incomplete) if self.fill_buffer()? => continue,
                Err(DecodeError::Incomplete) => return Ok(ReadOutcome::EndOfSpool),
                Err(error) => {
                    let (path, offset) = (self.spool.get_segment_path(self.cursor.segment), self.cursor.offset);
                    bail!(PermanentError(format!("{} is corrupt at offset {offset}: {error}", path.display())))
                }
            };
            let cursor = &mut self.cursor;
            self.buffer.advance(length);
            cursor.offset += length as u64;
            match message {
                Message::Begin { commit_lsn, commit_time } => {
                    (cursor.read_position, cursor.commit_time) =
                        (Position { commit_lsn, change_number: 0 }, commit_time);
                }
                Message::Ignored => {}
                Message::Relation { .. } => return Ok(ReadOutcome::Message(message)),
                Message::Change { .. } | Message::Truncate { .. } | Message::Commit => {
                    cursor.read_position.change_number += 1;
                    if cursor.read_position > cursor.position {
                        cursor.position = cursor.read_position;
                        let is_commit = matches!(message, Message::Commit);
                        *if is_commit { &mut cursor.transaction_count } else { &mut cursor.change_count } += 1;
                        *byte_count += length;
                        return Ok(ReadOutcome::Message(message));
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::pgoutput::Value;

    fn encode_transaction((index, values): (usize, &Vec<Vec<u8>>)) -> Vec<u8> {
        let mut output = [b"B", &(index as u64 + 1).to_be_bytes()[..], &[1; 12], b"\n"].concat();
        for value in values {
            output.extend([b"I\0\0\0\x07N\0\x01t", &(value.len() as u32).to_be_bytes()[..], value, b"\n"].concat());
        }
        [&output[..], b"C", &[1; 25], b"\n"].concat()
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 64, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn truncated_and_repeated_segments_yield_each_change_once(
            transactions in vec(vec(vec(any::<u8>(), 0..9), 0..4), 1..6),
            truncations in vec((any::<Index>(), 0..40usize), 0..4),
            is_power_lost: bool,
        ) {
            let directory = tempfile::tempdir().unwrap();
            let spool = Spool { directory: directory.path().to_owned() };
            let stream: Vec<_> = transactions.iter().enumerate().flat_map(encode_transaction).collect();
            let segments = truncations.iter().map(|(end, zero_count)| [&stream[..end.index(stream.len())], &vec![0; *zero_count]].concat());
            let (mut cursor, mut values) = (Cursor::default(), Vec::new());
            for segment in segments.chain([stream.clone()]) {
                spool.start_segment(false).unwrap();
                fs::write(spool.get_output_path(), segment).unwrap();
                let mut reader = SpoolReader::new(spool.clone(), cursor);
                while let ReadOutcome::Message(message) = reader.read_message(u64::MAX, &mut 0).unwrap() {
                    if let Message::Change { new: Some(row), .. } = message {
                        values.extend(row);
                    }
                }
                cursor = reader.cursor;
                if is_power_lost {
                    fs::write(spool.get_output_path(), []).unwrap();
                }
            }
            prop_assert_eq!(values, Vec::from_iter(transactions.concat().into_iter().map(|value| Value::Text(value.into()))));
            prop_assert_eq!(cursor.transaction_count, transactions.len() as u64);
        }
    }
}
