//! Detects damage on the server's disk, which the engines that read column files would not notice.
//!
//! An object's checksum file holds a header, its size, the CRC-32C of each block, and the CRC-32C of those, all little-endian.
//! It is removed durably before its object changes, and written afterwards without a sync. So a crash can leave it
//! missing or incomplete, and the next read then writes it again, but never leaves it with another version.
//!
//! That read checks the object against a digest of its checksums. The digest is an extended attribute of the object's
//! file, so it is synced and renamed with the data. On a file system without those, the checksum file is synced instead.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use rustix::fs::{XattrFlags, fgetxattr, fsetxattr, getxattr};
use rustix::io::Errno;

const BLOCK_BYTES: u64 = 64 << 10;
/// The header is the version and then this. Version 1 has no header, and no object's size has these high bytes.
const MAGIC: [u8; 4] = *b"WLCK";
const FORMAT_VERSION: u32 = 2;
const DIGEST_ATTRIBUTE: &str = "user.waterline.digest";

pub struct BlockChecksums {
    size_bytes: u64,
    checksums: Vec<[u8; 4]>,
}

impl BlockChecksums {
    pub fn compute_for(file: &File) -> io::Result<Self> {
        let (size_bytes, mut block) = (file.metadata()?.len(), vec![0; BLOCK_BYTES as usize]);
        let checksums = (0..size_bytes).step_by(block.len()).map(|offset| {
            let block = &mut block[..BLOCK_BYTES.min(size_bytes - offset) as usize];
            file.read_exact_at(block, offset).map(|()| compute_checksum(block))
        });
        Ok(Self { size_bytes, checksums: checksums.collect::<io::Result<_>>()? })
    }

    /// Like [`Self::compute_for`], but fails if `file` has changed since [`Self::attach_digest`].
    pub fn recompute_for(file: &File) -> io::Result<Self> {
        let (checksums, mut digest) = (Self::compute_for(file)?, [0; 4]);
        match fgetxattr(file, DIGEST_ATTRIBUTE, &mut digest) {
            Ok(_) if digest != checksums.compute_digest() => Err(io::Error::other("the object fails its checksum")),
            Ok(_) | Err(Errno::NODATA | Errno::OPNOTSUPP) => Ok(checksums),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns false if the file system has no extended attributes.
    pub fn attach_digest(&self, file: &File) -> io::Result<bool> {
        match fsetxattr(file, DIGEST_ATTRIBUTE, &self.compute_digest(), XattrFlags::empty()) {
            Err(Errno::OPNOTSUPP) => Ok(false),
            result => Ok(result.map(|()| true)?),
        }
    }

    fn compute_digest(&self) -> [u8; 4] {
        compute_checksum(&[&self.size_bytes.to_le_bytes(), self.checksums.as_flattened()].concat())
    }

    /// Returns `None` if the file is missing or incomplete.
    pub fn read_from(path: &Path) -> io::Result<Option<Self>> {
        let bytes = fs::read(path).unwrap_or_default();
        let Some((content, _)) = bytes.split_last_chunk().filter(|(content, sum)| compute_checksum(content) == **sum)
        else {
            return Ok(None);
        };
        let payload = match content.as_chunks().0 {
            [version, MAGIC, payload @ ..] => match u32::from_le_bytes(*version) {
                FORMAT_VERSION => payload.as_flattened(),
                version => {
                    return Err(io::Error::other(format!("{} has the unknown version {version}", path.display())));
                }
            },
            _ => content,
        };
        Ok(payload.split_first_chunk().map(|(size_bytes, checksums)| Self {
            size_bytes: u64::from_le_bytes(*size_bytes),
            checksums: checksums.as_chunks().0.to_vec(),
        }))
    }

    pub fn write_to(&self, path: &Path) -> io::Result<()> {
        let mut bytes =
            [&FORMAT_VERSION.to_le_bytes()[..], &MAGIC, &self.size_bytes.to_le_bytes(), self.checksums.as_flattened()]
                .concat();
        bytes.extend(compute_checksum(&bytes));
        fs::create_dir_all(path.parent().expect("a checksum file is in a directory"))?;
        fs::write(path, bytes)
    }
}

fn compute_checksum(bytes: &[u8]) -> [u8; 4] {
    crc32c::crc32c(bytes).to_le_bytes()
}

pub fn has_digest(object_path: &Path) -> bool {
    getxattr(object_path, DIGEST_ATTRIBUTE, &mut [0; 4]).is_ok()
}

pub fn add_missing_digest(object_path: &Path, checksum_path: &Path) -> io::Result<()> {
    let file = File::open(object_path)?;
    if fgetxattr(&file, DIGEST_ATTRIBUTE, &mut [0; 4]) != Err(Errno::NODATA) {
        return Ok(());
    }
    let checksums = BlockChecksums::read_from(checksum_path)?.map_or_else(|| BlockChecksums::compute_for(&file), Ok)?;
    checksums.attach_digest(&file).map(drop)
}

pub fn remove_checksums_durably(path: &Path) -> io::Result<()> {
    if !path.is_file() {
        return Ok(());
    }
    fs::remove_file(path)?;
    File::open(path.parent().expect("a checksum file is in a directory"))?.sync_all()
}

pub struct ObjectReader {
    pub file: File,
    pub checksums: Option<BlockChecksums>,
}

impl ObjectReader {
    /// Verifies the blocks that the range touches.
    pub fn read_range(&self, offset: u64, length: u64) -> io::Result<Bytes> {
        let (start, end) = match &self.checksums {
            Some(expected) if self.file.metadata()?.len() != expected.size_bytes => {
                return Err(io::Error::other(format!("the object no longer has {} bytes", expected.size_bytes)));
            }
            Some(expected) => (
                offset - offset % BLOCK_BYTES,
                (offset + length).next_multiple_of(BLOCK_BYTES).min(expected.size_bytes),
            ),
            None => (offset, offset + length),
        };
        let mut buffer = vec![0; (end - start) as usize];
        self.file.read_exact_at(&mut buffer, start)?;
        if let Some(expected) = &self.checksums {
            for (block, index) in buffer.chunks(BLOCK_BYTES as usize).zip((start / BLOCK_BYTES) as usize..) {
                if expected.checksums.get(index) != Some(&compute_checksum(block)) {
                    return Err(io::Error::other(format!("block {index} of the object fails its checksum")));
                }
            }
        }
        Ok(Bytes::from(buffer).slice((offset - start) as usize..(offset - start + length) as usize))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn versions_1_and_2_are_read_and_a_later_one_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let read_with_header = |header: &[u8]| {
            let content = [header, &5u64.to_le_bytes(), b"abcd"].concat();
            fs::write(file.path(), [&content[..], &compute_checksum(&content)].concat()).unwrap();
            BlockChecksums::read_from(file.path()).map(|found| found.map(|found| (found.size_bytes, found.checksums)))
        };
        for header in [&b""[..], b"\x02\0\0\0WLCK"] {
            assert_eq!(read_with_header(header).unwrap(), Some((5, vec![*b"abcd"])));
        }
        assert!(read_with_header(b"\x03\0\0\0WLCK").is_err());
    }
}
