//! Disk space that only manifests may use. The collector must write some before it can delete anything from a full disk.

use std::fs::File;
use std::io;
use std::path::Path;

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate, fstatvfs};

const RESERVE_UNIT_BYTES: u64 = 4 << 20;
/// A checkpoint grows with the number of files, so the reserve has one unit for each this many objects.
const OBJECTS_PER_UNIT: usize = 4096;
/// Covers a write's partial blocks, its directory entry and its checksum file.
const WRITE_OVERHEAD_BYTES: u64 = 64 << 10;

pub struct Reserve {
    file: Mutex<File>,
}

impl Reserve {
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self { file: Mutex::new(File::options().append(true).create(true).open(path)?) })
    }

    /// Frees as much of the reserve as a write of `byte_count` bytes lacks.
    pub fn release_space(&self, byte_count: u64) -> io::Result<()> {
        let file = self.file.lock();
        match (byte_count + WRITE_OVERHEAD_BYTES).saturating_sub(get_free_bytes(&file)?) {
            0 => Ok(()),
            missing_bytes => file.set_len(file.metadata()?.len().saturating_sub(missing_bytes)),
        }
    }

    /// Fails unless the reserve is complete, or can be completed beside a write of `byte_count` bytes.
    pub fn refill_space(&self, byte_count: u64, object_count: usize) -> io::Result<()> {
        let file = self.file.lock();
        let reserve_bytes = (object_count / OBJECTS_PER_UNIT + 1) as u64 * RESERVE_UNIT_BYTES;
        let missing_bytes = reserve_bytes.saturating_sub(file.metadata()?.len());
        if missing_bytes == 0 {
            return Ok(());
        }
        if get_free_bytes(&file)? < missing_bytes + byte_count + WRITE_OVERHEAD_BYTES {
            return Err(rustix::io::Errno::NOSPC.into());
        }
        match fallocate(&*file, FallocateFlags::empty(), 0, reserve_bytes) {
            Err(rustix::io::Errno::OPNOTSUPP) => {
                io::copy(&mut io::Read::take(io::repeat(0), missing_bytes), &mut &*file).map(drop)
            }
            result => Ok(result?),
        }
    }
}

fn get_free_bytes(file: &File) -> io::Result<u64> {
    let statistics = fstatvfs(file)?;
    Ok(statistics.f_bavail * statistics.f_frsize)
}
