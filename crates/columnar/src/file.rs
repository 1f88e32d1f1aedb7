//! Descriptors of column files, as the manifest stores them.
//!
//! Files are immutable. A descriptor holds the checksum of its file's directory, which holds the checksums of
//! everything else, so a reader detects both a damaged file and a different file under the same name.

use std::fmt;
use std::ops::Range;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use waterline_types::versions::deserialize_since;
use waterline_types::{Lsn, TableId};

use crate::{Derivation, Statistics};

/// The key prefix of all column files.
pub const TABLES_PREFIX: &str = "tables";

/// The key prefix of the Iceberg metadata that the catalog writes.
pub const ICEBERG_PREFIX: &str = "iceberg";
/// The key prefix of the files of system tables, which hold password hashes. Analytics keys must not read it.
pub const SYSTEM_TABLES_PREFIX: &str = "tables/system";

/// A file up to this size is fetched whole: one request then serves its directory, index, filter and pages.
pub const MAX_WHOLE_FILE_BYTES: u64 = 512 << 10;

/// Returns the key prefix of the files of `table`, with a trailing slash.
pub fn get_table_prefix(table: TableId) -> String {
    format!("{}/{table}/", if table < TableId::FIRST_USER { SYSTEM_TABLES_PREFIX } else { TABLES_PREFIX })
}

/// Unique among all files ever written. The paths of one table's data files sort in the order of their ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct FileId(pub u128);

impl FileId {
    pub const MAX: FileId = FileId(u128::MAX);

    /// Returns an id made of the Unix time in microseconds and 64 random bits.
    pub fn generate() -> Self {
        Self(rand::random::<u64>().into()).with_current_time()
    }

    /// Returns a new id for the same content, whose checksums cover only the random bits.
    #[must_use]
    pub fn with_current_time(self) -> Self {
        Self(u128::from(crate::clock::get_unix_us()) << 64 | u128::from(self.0 as u64))
    }

    /// Returns when [`generate`](Self::generate) was called, by the writer's clock.
    pub fn get_creation_time(self) -> SystemTime {
        UNIX_EPOCH + Duration::from_micros((self.0 >> 64) as u64)
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FileKind {
    /// At most one version of each key.
    Data,
    /// Versions that were committed and replaced within one fold.
    History,
    /// Iceberg v2 position deletes.
    Delete,
    /// Small files of many tables, concatenated. The manifest names it only through [`FileInfo::pack`].
    Pack,
    /// The keys and LSNs of the deletes whose positions a fold could not find, because a file was damaged.
    KeyDelete,
}

impl FileKind {
    const ALL: [FileKind; 5] = [Self::Data, Self::History, Self::Delete, Self::Pack, Self::KeyDelete];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Data => "data",
            Self::History => "history",
            Self::Delete => "deletes",
            Self::Pack => "packs",
            Self::KeyDelete => "key-deletes",
        }
    }

    fn get_extension(self) -> &'static str {
        if self == Self::Pack { "pack" } else { "parquet" }
    }
}

/// Everything that a file's object key is made of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileName {
    pub table: TableId,
    pub kind: FileKind,
    pub id: FileId,
}

impl FileName {
    /// Returns the object key, relative to the cluster's prefix.
    pub fn to_path(&self) -> Path {
        Path::from(self.to_string())
    }

    /// Returns the URI that Iceberg metadata and position deletes refer to the file by.
    pub fn to_uri(&self, root_uri: &str) -> String {
        format!("{}/{self}", root_uri.trim_end_matches('/'))
    }

    /// The inverse of [`to_path`](Self::to_path). Returns `None` for objects that are not column files.
    pub fn parse_path(path: &Path) -> Option<Self> {
        let [.., table, kind, id] = path.as_ref().split('/').collect::<Vec<_>>()[..] else { return None };
        let name = Self {
            table: TableId(table.parse().ok()?),
            kind: FileKind::ALL.into_iter().find(|candidate| candidate.get_name() == kind)?,
            id: FileId(u128::from_str_radix(id.split_once('.')?.0, 16).ok()?),
        };
        (name.to_path() == *path).then_some(name)
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}{}/{}.{}",
            get_table_prefix(self.table),
            self.kind.get_name(),
            self.id,
            self.kind.get_extension()
        )
    }
}

/// A checksummed byte range of a file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub length: u32,
    /// CRC-32C.
    pub checksum: u32,
}

impl Extent {
    pub(crate) fn for_bytes(offset: u64, bytes: &[u8]) -> Self {
        Self { offset, length: bytes.len() as u32, checksum: crc32c::crc32c(bytes) }
    }

    pub fn get_range(&self) -> Range<u64> {
        self.offset..self.offset + u64::from(self.length)
    }
}

/// What files of every kind have in common.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileInfo {
    pub name: FileName,
    pub size_bytes: u64,
    /// At least 1.
    pub row_count: u64,
    /// The inclusive bounds of the rows' commit LSNs, or in a delete file of the deleting LSNs.
    pub min_lsn: Lsn,
    pub max_lsn: Lsn,
    pub directory: Extent,
    /// If set, the file's bytes are in a pack, and an object with its own name exists only if an engine has needed it.
    #[serde(deserialize_with = "deserialize_since::<2, _, _>")]
    pub pack: Option<PackLocation>,
    /// The CRC-32C of all bytes. `None` for a file that was published before manifest version 3.
    #[serde(deserialize_with = "deserialize_since::<3, _, _>")]
    pub checksum: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackLocation {
    pub id: FileId,
    pub pack_bytes: u32,
    pub offset: u32,
}

impl FileInfo {
    /// Returns the name and the size of the object that holds the file. A pack counts as a system table's file, so
    /// that no analytics key reads it.
    pub fn get_object(&self) -> (FileName, u64) {
        self.pack.map_or((self.name, self.size_bytes), |pack| {
            (FileName { table: TableId(0), kind: FileKind::Pack, id: pack.id }, pack.pack_bytes.into())
        })
    }
}

/// A data file or a history file, sorted by key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataFile {
    pub info: FileInfo,
    /// The inclusive key bounds.
    pub min_key: Bytes,
    pub max_key: Bytes,
    pub statistics: Statistics,
    /// Whether some value is stored in the hidden column of exceptional values.
    pub has_exceptional_values: bool,
    /// How many times the rows were merged. Writers leave it 0; compaction sets it.
    pub level: u8,
    /// Whether the file holds new versions of old keys, which compaction keeps apart from new keys. Writers leave it false.
    pub is_rewrite: bool,
    /// One for each column of `statistics`. `None` for a file of format version 1.
    #[serde(deserialize_with = "deserialize_since::<2, _, _>")]
    pub iceberg_columns: Option<Box<[IcebergColumn]>>,
    #[serde(deserialize_with = "deserialize_since::<2, _, _>")]
    pub lookup_sections: LookupSections,
}

/// The sections that only look-ups read, as the writer was asked for them. A small file has none, and a size of 0.
/// Stored by variant index: append only.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum LookupSections {
    #[default]
    None,
    PageCopies {
        size_bytes: u64,
    },
    /// Requires cluster version 6. `size_bytes` includes the block index, whose `index_bytes` precede the directory.
    RowBlocks {
        size_bytes: u64,
        index_bytes: u64,
    },
}

impl LookupSections {
    pub fn get_size_bytes(self) -> u64 {
        match self {
            Self::None => 0,
            Self::PageCopies { size_bytes } | Self::RowBlocks { size_bytes, .. } => size_bytes,
        }
    }
}

/// Describes the Parquet column that Iceberg engines read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IcebergColumn {
    /// [`compute_name_digest`] of the Parquet name. Format version 2 has that of the SQL name.
    pub name_digest: u16,
    pub derivation: Option<Derivation>,
    /// Whether a null in it stands for a value that its type cannot hold.
    pub has_unrepresentable_values: bool,
    /// The precision of a stored decimal, which the table may have raised since. `None` in format version 2.
    #[serde(deserialize_with = "deserialize_since::<3, _, _>")]
    pub decimal_precision: Option<u8>,
    /// The most fractional digits that a value needs. `None` before format version 4, and for a type without a
    /// [`ScaleTracker`](crate::ScaleTracker).
    #[serde(deserialize_with = "deserialize_since::<4, _, _>")]
    pub max_scale: Option<u8>,
}

/// Ignores case, as some engines do.
pub fn compute_name_digest(column_name: &str) -> u16 {
    xxhash_rust::xxh3::xxh3_64(column_name.to_lowercase().as_bytes()) as u16
}

pub fn compute_root_digest(root_uri: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(root_uri.as_bytes())
}

impl DataFile {
    /// Returns the number of columns that the table had when the file was written.
    pub fn get_column_count(&self) -> usize {
        self.iceberg_columns.as_ref().map_or_else(|| self.statistics.iter().count(), |columns| columns.len())
    }

    pub fn get_id(&self) -> FileId {
        self.info.name.id
    }
}

/// A position delete file, sorted by data file and position, or a key delete file, sorted by key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeleteFile {
    pub info: FileInfo,
    /// The data files that it deletes rows from, in ascending order, each with the number of rows. A key delete file
    /// has those that it may delete from, with 0.
    pub targets: Vec<(FileId, u64)>,
    /// [`compute_root_digest`] of the URI that the paths in the file start with. `None` in format version 1.
    #[serde(deserialize_with = "deserialize_since::<2, _, _>")]
    pub root_digest: Option<u64>,
}

impl DeleteFile {
    pub fn get_id(&self) -> FileId {
        self.info.name.id
    }

    /// Returns the number of rows that this file deletes from `data_file`.
    pub fn get_delete_count(&self, data_file: FileId) -> u64 {
        self.targets.binary_search_by_key(&data_file, |&(id, _)| id).map_or(0, |index| self.targets[index].1)
    }
}

/// A row of a data file. Positions start at 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RowLocation {
    pub file: FileId,
    pub position: u64,
}

/// The row at `location` is not visible at `lsn` or later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PositionDelete {
    pub location: RowLocation,
    pub lsn: Lsn,
}
