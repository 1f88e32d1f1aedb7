use std::fs;
use std::path::{Path, PathBuf};

use proptest::prelude::*;

use super::*;
use crate::consensus::{EntrySource, HardState};
use crate::entry::Checkpoint;

const OPTIONS: StorageOptions =
    StorageOptions { segment_bytes: 1024, max_spare_count: 2, can_drop_damaged_entries: true };

/// A writer, and the log that it should hold.
struct Fixture {
    directory: tempfile::TempDir,
    writer: Option<LogWriter>,
    checkpoint: Checkpoint,
    entries: Vec<Entry>,
    term: u64,
}

impl Fixture {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let writer = Some(LogWriter::open(directory.path(), OPTIONS).unwrap().0);
        Self { directory, writer, checkpoint: Checkpoint::default(), entries: Vec::new(), term: 1 }
    }

    fn get_last_id(&self) -> EntryId {
        let checkpoint_id = EntryId { index: self.checkpoint.index, term: self.checkpoint.term };
        self.entries.last().map_or(checkpoint_id, |entry| EntryId { index: entry.index, term: entry.term })
    }

    fn perform_write(&mut self, write: DiskWrite) {
        self.writer.as_mut().unwrap().write_all(&[write]).unwrap();
    }

    fn append_entries(&mut self, sizes: &[usize]) {
        let previous = self.get_last_id();
        let to_entry = |(index, &size)| Entry { index, term: self.term, payload: vec![index as u8; size].into() };
        let entries: Vec<Entry> = (previous.index + 1..).zip(sizes).map(to_entry).collect();
        self.entries.extend(entries.clone());
        self.perform_write(DiskWrite::Append { previous, entries, commit_index: 0 });
    }

    fn reopen_log(&mut self) -> RecoveredLog {
        self.writer = None;
        let (writer, recovered) = LogWriter::open(self.directory.path(), OPTIONS).unwrap();
        self.writer = Some(writer);
        recovered
    }

    fn read_entries(&self, first_index: u64, last_index: u64) -> Vec<Entry> {
        let (catalog, mut entries) = (self.writer.as_ref().unwrap().get_catalog(), Vec::new());
        while first_index + entries.len() as u64 <= last_index {
            entries.extend(catalog.read_entries(first_index + entries.len() as u64, last_index + 1, 300).unwrap());
        }
        entries
    }

    fn perform_operation(&mut self, operation: &Operation) {
        match *operation {
            Operation::Append(ref sizes) => self.append_entries(sizes),
            Operation::ReplaceSuffix(count) => {
                self.entries.truncate(self.entries.len().saturating_sub(count));
                self.term += 1;
                self.append_entries(&[10]);
            }
            Operation::Truncate(count) => {
                if let Some(last) = self.entries.drain(..count.min(self.entries.len())).next_back() {
                    self.checkpoint = Checkpoint { index: last.index, term: last.term, ..Default::default() };
                }
                self.perform_write(DiskWrite::Truncate(self.checkpoint.clone()));
            }
            Operation::InstallCheckpoint(distance) => {
                self.term += 1;
                self.checkpoint =
                    Checkpoint { index: self.checkpoint.index + distance, term: self.term, ..Default::default() };
                self.entries.clear();
                self.perform_write(DiskWrite::InstallCheckpoint(self.checkpoint.clone()));
            }
            Operation::EndSegment => self.perform_write(DiskWrite::EndSegment),
            Operation::Reopen => {
                let recovered = self.reopen_log();
                assert_eq!((&recovered.checkpoint, recovered.last_index), (&self.checkpoint, self.get_last_id().index));
            }
        }
    }
}

#[derive(Clone, Debug)]
enum Operation {
    Append(Vec<usize>),
    ReplaceSuffix(usize),
    Truncate(usize),
    InstallCheckpoint(u64),
    EndSegment,
    Reopen,
}

fn generate_operations() -> impl Strategy<Value = Vec<Operation>> {
    let operation = prop_oneof![
        8 => prop::collection::vec(prop_oneof![9 => 0..200usize, 1 => 900..2000usize], 1..6).prop_map(Operation::Append),
        2 => (1..12usize).prop_map(Operation::ReplaceSuffix),
        2 => (1..20usize).prop_map(Operation::Truncate),
        1 => (1..20u64).prop_map(Operation::InstallCheckpoint),
        1 => Just(Operation::EndSegment),
        2 => Just(Operation::Reopen),
    ];
    prop::collection::vec(operation, 1..25)
}

fn list_files(directory: &Path, extension: &str) -> Vec<PathBuf> {
    let mut paths: Vec<PathBuf> = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| path.extension().is_some_and(|actual| actual == extension));
    paths.sort();
    paths
}

fn flip_byte(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    let length = bytes.len();
    bytes[offset % length] ^= 0x10;
    fs::write(path, bytes).unwrap();
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn the_log_equals_its_model(operations in generate_operations()) {
        let mut fixture = Fixture::new();
        for operation in operations.iter().chain([&Operation::Reopen]) {
            fixture.perform_operation(operation);
            prop_assert_eq!(&fixture.read_entries(fixture.checkpoint.index + 1, fixture.get_last_id().index), &fixture.entries);
        }
    }

    #[test]
    fn damage_leaves_a_prefix_that_can_be_extended(
        sizes in prop::collection::vec(0..200usize, 1..60),
        file_index in any::<prop::sample::Index>(),
        offset in 0..1024usize,
        damage_kind in 0..3,
    ) {
        let mut fixture = Fixture::new();
        fixture.append_entries(&sizes);
        fixture.writer = None;
        let paths = list_files(fixture.directory.path(), SEGMENT_EXTENSION);
        match (damage_kind, file_index.get(&paths)) {
            (0, path) => flip_byte(path, offset),
            (1, path) => OpenOptions::new().write(true).open(path).unwrap().set_len(offset as u64).unwrap(),
            (_, path) => fs::remove_file(path).unwrap(),
        }
        let last_index = fixture.reopen_log().last_index;
        fixture.entries.truncate(last_index as usize);
        // Intact frames beyond the damage must not reappear after the new entry.
        fixture.term += 1;
        fixture.append_entries(&sizes[sizes.len().min(last_index as usize + 1) - 1..][..1]);
        prop_assert_eq!(fixture.reopen_log().last_index, last_index + 1);
        prop_assert_eq!(&fixture.read_entries(1, last_index + 1), &fixture.entries);
    }
}

#[test]
fn a_torn_vote_leaves_the_previous_one() {
    let mut fixture = Fixture::new();
    (1..=2).for_each(|term| fixture.perform_write(DiskWrite::SetHardState(HardState { term, vote: 7 })));
    assert_eq!(fixture.reopen_log().hard_state, HardState { term: 2, vote: 7 });
    flip_byte(&fixture.directory.path().join("vote.0"), 20);
    assert_eq!(fixture.reopen_log().hard_state, HardState { term: 1, vote: 7 });
}

#[test]
fn a_read_reports_damage_that_appears_later() {
    let mut fixture = Fixture::new();
    fixture.append_entries(&[100]);
    flip_byte(&list_files(fixture.directory.path(), SEGMENT_EXTENSION)[0], 100);
    let error = fixture.writer.as_ref().unwrap().get_catalog().read_entries(1, 2, 1).unwrap_err();
    assert_eq!(error.kind, waterline_types::ErrorKind::Corrupt);
}

#[test]
fn the_only_copy_of_a_damaged_log_is_not_cut_short() {
    let mut fixture = Fixture::new();
    fixture.append_entries(&[600; 4]);
    fixture.writer = None;
    flip_byte(&list_files(fixture.directory.path(), SEGMENT_EXTENSION)[1], 100);
    let options = StorageOptions { can_drop_damaged_entries: false, ..OPTIONS };
    let error = LogWriter::open(fixture.directory.path(), options).err().unwrap();
    assert!(error.to_string().contains("damaged after entry 1"), "{error}");
    assert_eq!(list_files(fixture.directory.path(), SEGMENT_EXTENSION).len(), 4);
}

#[test]
fn truncated_entries_leave_every_file() {
    let mut fixture = Fixture::new();
    fixture.append_entries(&[300; 10]);
    fixture.perform_write(DiskWrite::EndSegment);
    fixture.append_entries(&[10]);
    fixture.perform_operation(&Operation::Truncate(10));
    fixture.perform_write(DiskWrite::EndSegment);
    fixture.writer = None;
    let is_old_payload = |bytes: &[u8]| bytes[0] != 0 && bytes.iter().all(|&byte| byte == bytes[0]);
    for entry in fs::read_dir(fixture.directory.path()).unwrap() {
        let path = entry.unwrap().path();
        assert!(!fs::read(&path).unwrap().windows(20).any(is_old_payload), "{}", path.display());
    }
}

#[test]
fn a_directory_has_one_writer() {
    let fixture = Fixture::new();
    assert!(LogWriter::open(fixture.directory.path(), OPTIONS).err().unwrap().to_string().contains("in use"));
}

#[test]
fn a_sole_copy_drops_a_torn_write_but_no_synced_entry() {
    for (damaged_offset, is_sole_copy, expected_last_index) in
        [(150, true, None), (150, false, Some(1)), (180, true, Some(2))]
    {
        let mut fixture = Fixture::new();
        fixture.perform_write(DiskWrite::SetSoleCopy(true));
        // The frames end at offsets 104 and 168.
        fixture.append_entries(&[40, 40]);
        fixture.perform_write(DiskWrite::SetSoleCopy(is_sole_copy));
        fixture.writer = None;
        let path = &list_files(fixture.directory.path(), SEGMENT_EXTENSION)[0];
        OpenOptions::new().write(true).open(path).unwrap().write_all_at(b"damage", damaged_offset).unwrap();
        let opened = LogWriter::open(fixture.directory.path(), OPTIONS);
        assert_eq!(opened.ok().map(|(_, log)| log.last_index), expected_last_index);
    }
}
