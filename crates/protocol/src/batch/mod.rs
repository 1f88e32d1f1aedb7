//! The encoding of a batch of records. The log stores batches, and sends them to its readers as they are.
//!
//! A batch is a header and a body, which is compressed if that is much smaller. The body has, for each record, the number
//! of LSNs skipped before it and the record. Only filtered batches skip LSNs. Everything is in postcard's format.
//! The header has the format version of the records, and the timestamp of all commits among them.

mod columns;
mod transposition;

use std::cell::RefCell;

use bytes::Bytes;
use waterline_types::versions::{check_readable_version, decode_prefix};
use waterline_types::{ClusterVersion, Lsn, Record, Result, error, varint};
use zstd::bulk::{Compressor, Decompressor};

use self::transposition::{restore_body, transpose_body};
use crate::transport::MAX_FRAME_BYTES;

/// Smaller bodies gain too little from compression, and larger ones would hold up the commits behind them.
const COMPRESSED_SIZES: std::ops::Range<usize> = 512..16 << 20;
/// Every reader decompresses a batch, which is not worth a saving below this fraction.
const MIN_SAVING_DIVISOR: usize = 8;
/// No LZ4 block expands by more than this factor.
const MAX_LZ4_RATIO: usize = 255;
const MAX_HEADER_BYTES: usize = 48;

/// The first byte of a batch. Other kinds of log entry use other values.
const TAG_VERSIONED: u8 = 5;
/// Formats 1 to 3 encode records alike. Their batches have no version or timestamp, and start with one of the tags below.
const LAST_UNVERSIONED_FORMAT: u32 = 3;
const TAG_PLAIN: u8 = 2;
const TAG_LZ4: u8 = 3;
const TAG_ZSTD: u8 = 4;
const TAG_TRANSPOSED: u8 = 6;

pub(crate) const ZSTD_LEVEL: i32 = 1;
/// Smaller batches come with rates at which bytes limit nothing.
const MIN_ZSTD_BYTES: usize = 16 << 10;
/// Transposing takes 5 µs for each commit. Batches of fewer come with rates at which that costs more than their bytes.
const MIN_TRANSPOSED_COMMIT_COUNT: usize = 128;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = Compressor::new(ZSTD_LEVEL).expect("the level is valid").into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compression {
    /// LZ4.
    Fast,
    /// For batches that cross a network: large ones take a fifth fewer bytes with Zstandard, at twice the CPU time.
    Dense,
    /// For the leader's links: as `Dense`, but many commits are compressed by column, at five times its CPU time.
    Transposed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchHeader {
    /// The format of the records, up to any [`Record::RaiseClusterVersion`]. The header is the same in later formats.
    pub version: u32,
    pub commit_unix_us: u64,
    tag: u8,
    /// The batch covers `(after, after + lsn_count]`.
    pub after: Lsn,
    lsn_count: u64,
    /// The size of the body without compression.
    pub body_bytes: usize,
}

impl BatchHeader {
    /// Also returns the stored body.
    pub fn decode(batch: &[u8]) -> Result<(Self, &[u8])> {
        let ((version, commit_unix_us), rest) = match batch {
            [TAG_VERSIONED, rest @ ..] => postcard::take_from_bytes(rest)?,
            _ => ((LAST_UNVERSIONED_FORMAT, 0), batch),
        };
        let ((tag, after, lsn_count, body_bytes), stored_body) = postcard::take_from_bytes(rest)?;
        Ok((Self { version, commit_unix_us, tag, after, lsn_count, body_bytes }, stored_body))
    }

    fn encode(self, output: &mut Vec<u8>) {
        let Self { version, commit_unix_us, tag, after, lsn_count, body_bytes } = self;
        let fields = (TAG_VERSIONED, version, commit_unix_us, tag, after, lsn_count, body_bytes);
        postcard::to_io(&fields, output).expect("encoding into a vector cannot fail");
    }

    pub fn get_through_lsn(&self) -> Lsn {
        Lsn(self.after.0.saturating_add(self.lsn_count))
    }
}

/// Calls `visit` with each record of `batch`, in order. Fails at a format version or a record that this build lacks.
pub fn decode_batch(batch: &[u8], mut visit: impl FnMut(Lsn, Record)) -> Result<BatchHeader> {
    let (header, stored_body) = BatchHeader::decode(batch)?;
    check_readable_version(format_args!("the log above LSN {}", header.after), header.version)?;
    let corrupt = |cause: &dyn std::fmt::Display| error!(Corrupt, "batch above LSN {}: {cause}", header.after);
    let decompressed;
    let mut body = match header.tag {
        TAG_PLAIN => stored_body,
        TAG_LZ4 if header.body_bytes <= (stored_body.len() * MAX_LZ4_RATIO).min(2 * MAX_FRAME_BYTES) => {
            decompressed = lz4_flex::decompress(stored_body, header.body_bytes).map_err(|cause| corrupt(&cause))?;
            &decompressed
        }
        TAG_ZSTD if COMPRESSED_SIZES.contains(&header.body_bytes) => {
            let result = DECOMPRESSOR.with_borrow_mut(|context| context.decompress(stored_body, header.body_bytes));
            decompressed = result.map_err(|cause| corrupt(&cause))?;
            &decompressed
        }
        TAG_TRANSPOSED if COMPRESSED_SIZES.contains(&header.body_bytes) => {
            decompressed = restore_body(stored_body, header.body_bytes).ok_or_else(|| corrupt(&"invalid columns"))?;
            &decompressed
        }
        _ => return Err(corrupt(&"invalid header")),
    };
    let (mut lsn, mut version) = (header.after, header.version);
    while !body.is_empty() {
        let ((skipped_count, mut record), rest) = decode_prefix::<(u32, Record)>(version, body).map_err(|cause| {
            corrupt(&format_args!("the record after LSN {lsn} is not one of format version {version}: {cause}"))
        })?;
        lsn = Lsn(lsn.0.saturating_add(u64::from(skipped_count) + 1));
        if let Record::Commit(commit) = &mut record {
            commit.unix_us = header.commit_unix_us;
        } else if let Record::RaiseClusterVersion(raised_version) = record {
            version = version.max(raised_version.0);
            check_readable_version(format_args!("the log above LSN {lsn}"), version)?;
        }
        visit(lsn, record);
        body = rest;
    }
    Ok(header)
}

/// Builds one batch.
#[derive(Debug)]
pub struct BatchEncoder {
    /// The version at the start of the batch.
    version: ClusterVersion,
    after: Lsn,
    last_lsn: Lsn,
    body: Vec<u8>,
    record_sizes: Vec<usize>,
    commit_count: usize,
}

impl BatchEncoder {
    pub fn new(after: Lsn, version: ClusterVersion) -> Self {
        Self { version, after, last_lsn: after, body: Vec::new(), record_sizes: Vec::new(), commit_count: 0 }
    }

    pub fn reserve_bytes(&mut self, byte_count: usize) {
        self.body.reserve(byte_count);
    }

    /// Appends `record` and returns its encoded size. `lsn` must increase.
    pub fn push_record(&mut self, lsn: Lsn, record: &Record) -> usize {
        self.commit_count += usize::from(matches!(record, Record::Commit(_)));
        self.push_encoded(lsn, |body| _ = postcard::to_io(record, body).expect("encoding into a vector cannot fail"))
    }

    /// Likewise for the record that `encode` appends. It does not count toward compression by column.
    pub fn push_encoded(&mut self, lsn: Lsn, encode: impl FnOnce(&mut Vec<u8>)) -> usize {
        let previous_size = self.body.len();
        varint::write_u64(&mut self.body, lsn.0 - self.last_lsn.0 - 1);
        encode(&mut self.body);
        self.last_lsn = lsn;
        let size = self.body.len() - previous_size;
        self.record_sizes.push(size);
        size
    }

    /// Returns the batch, which covers the log through `through_lsn`.
    pub fn finish_batch(self, through_lsn: Lsn, commit_unix_us: u64) -> PlainBatch {
        let Self { version, after, body, record_sizes, commit_count, .. } = self;
        let header = BatchHeader {
            version: version.0,
            commit_unix_us,
            tag: TAG_PLAIN,
            after,
            lsn_count: through_lsn.0 - after.0,
            body_bytes: body.len(),
        };
        PlainBatch { header, body: body.into(), record_sizes, commit_count }
    }
}

/// A finished batch that is not compressed yet.
#[derive(Debug)]
pub struct PlainBatch {
    header: BatchHeader,
    body: Bytes,
    record_sizes: Vec<usize>,
    commit_count: usize,
}

impl PlainBatch {
    fn compress_densely(&self, compression: Compression) -> (u8, Vec<u8>) {
        if compression == Compression::Transposed
            && self.commit_count >= MIN_TRANSPOSED_COMMIT_COUNT
            && let Some(columns) = transpose_body(&self.body, &self.record_sizes)
        {
            return (TAG_TRANSPOSED, columns);
        }
        let result = COMPRESSOR.with_borrow_mut(|context| context.compress(&self.body));
        (TAG_ZSTD, result.expect("the output buffer fits any result"))
    }

    pub fn compress(self, compression: Compression) -> Bytes {
        self.append_compressed(compression, Vec::new())
    }

    /// Returns `output`, followed by the batch.
    pub fn append_compressed(self, compression: Compression, mut output: Vec<u8>) -> Bytes {
        let body_bytes = self.body.len();
        let compressed = COMPRESSED_SIZES.contains(&body_bytes).then(|| match compression {
            Compression::Dense | Compression::Transposed if body_bytes >= MIN_ZSTD_BYTES => {
                self.compress_densely(compression)
            }
            _ => (TAG_LZ4, lz4_flex::compress(&self.body)),
        });
        let (tag, stored_body) = match &compressed {
            Some((tag, compressed)) if compressed.len() < body_bytes - body_bytes / MIN_SAVING_DIVISOR => {
                (*tag, &compressed[..])
            }
            _ => (TAG_PLAIN, &self.body[..]),
        };
        output.reserve_exact(MAX_HEADER_BYTES + stored_body.len());
        BatchHeader { tag, ..self.header }.encode(&mut output);
        output.extend_from_slice(stored_body);
        output.into()
    }
}
