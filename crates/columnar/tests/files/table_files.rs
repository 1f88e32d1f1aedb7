//! The indexes of `TableFiles` against linear searches.

use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use waterline_columnar::{DataFile, DeleteFile, Extent, FileId, FileInfo, FileKind, FileName, TableFiles};
use waterline_types::{Direction, KeyRange, Lsn};

use crate::database::{TABLE, encode_key};

const ROWS_PER_FILE: u64 = 1000;

fn build_info(kind: FileKind, id: FileId) -> FileInfo {
    let name = FileName { table: TABLE, kind, id };
    let directory = Extent::default();
    FileInfo {
        name,
        size_bytes: 10,
        row_count: ROWS_PER_FILE,
        min_lsn: Lsn(1),
        max_lsn: Lsn(1),
        directory,
        pack: None,
        checksum: None,
    }
}

fn change_files(files: &mut TableFiles, random: &mut StdRng) {
    let id = FileId(random.random_range(0..200));
    match random.random_range(0..4) {
        0 => drop(files.remove_file(id)),
        1 => {
            let targets = (0..200).filter(|_| random.random_bool(0.02)).map(|target| (FileId(target), 3)).collect();
            files.insert_delete_file(Arc::new(DeleteFile {
                info: build_info(FileKind::Delete, id),
                targets,
                root_digest: None,
            }));
        }
        _ => {
            let min_id = random.random_range(0..300);
            let width = random.random_range(0..300) >> random.random_range(0..8);
            files.insert_data_file(Arc::new(DataFile {
                info: build_info(FileKind::Data, id),
                min_key: encode_key(min_id),
                max_key: encode_key(min_id + width),
                statistics: Default::default(),
                has_exceptional_values: false,
                level: 0,
                is_rewrite: false,
                lookup_sections: Default::default(),
                iceberg_columns: None,
            }));
        }
    }
}

fn check_indexes(files: &TableFiles, random: &mut StdRng) {
    let find_ids = |range: &KeyRange| -> Vec<_> {
        let overlapping =
            files.get_data_files().values().filter(|file| range.overlaps_bounds(&file.min_key, &file.max_key));
        overlapping.map(|file| file.get_id()).collect()
    };
    let start = random.random_range(0..400);
    let mut ids = Vec::new();
    files.visit_files_containing(&encode_key(start), |file| ids.push(file.get_id()));
    ids.sort();
    assert_eq!(ids, find_ids(&KeyRange::for_key(&encode_key(start))));

    let range = KeyRange { start: encode_key(start), end: encode_key(start + random.random_range(1..100)) };
    for direction in [Direction::Forward, Direction::Backward] {
        let found: Vec<_> = files.iter_overlapping_files(range.clone(), direction).collect();
        assert!(match direction {
            Direction::Forward => found.is_sorted_by_key(|file| &file.min_key),
            Direction::Backward => found.iter().rev().is_sorted_by_key(|file| &file.max_key),
        });
        let mut ids: Vec<_> = found.iter().map(|file| file.get_id()).collect();
        ids.sort();
        assert_eq!(ids, find_ids(&range));
    }

    let count_deletes = |id| files.get_delete_files().values().map(|file| file.get_delete_count(id)).sum::<u64>();
    let live_row_count: u64 = files.get_data_files().keys().map(|&id| ROWS_PER_FILE - count_deletes(id)).sum();
    assert_eq!(files.get_live_row_count(), live_row_count);
}

#[test]
fn indexes_of_every_version_equal_a_linear_search() {
    let random = &mut StdRng::seed_from_u64(0);
    let mut files = TableFiles::default();
    let mut versions = Vec::new();
    for _ in 0..2000 {
        change_files(&mut files, random);
        versions.push(files.clone());
    }
    versions.iter().for_each(|version| check_indexes(version, random));
    let loaded: TableFiles = postcard::from_bytes(&postcard::to_stdvec(&files).unwrap()).unwrap();
    assert_eq!(loaded, files);
    check_indexes(&loaded, random);
}

#[test]
fn only_exact_paths_parse_as_column_files() {
    let name = FileName { table: TABLE, kind: FileKind::Delete, id: FileId::generate() };
    assert_eq!(FileName::parse_path(&name.to_path()), Some(name));
    for path in ["tables/100/data/1.parquet".to_owned(), format!("x/{name}"), format!("{name}.tmp")] {
        assert_eq!(FileName::parse_path(&path.into()), None);
    }
}
