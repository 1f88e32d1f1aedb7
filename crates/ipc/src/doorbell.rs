//! Tells the gateway which mailboxes need its attention. Clients that ring before it has looked share one system call.

use std::fs::File;
use std::io::Write;
use std::os::fd::FromRawFd;
use std::sync::atomic::Ordering;

use waterline_transaction::shared_memory::SharedMemory;
use waterline_types::Result;

/// PostgreSQL's limit on backends.
pub const MAX_CLIENT_COUNT: usize = 1 << 18;
const CLIENTS_PER_WORD: usize = u64::BITS as usize;
/// Not 0 from a write of the event until the gateway looks.
const IS_SIGNALED_INDEX: usize = 0;
/// One bit per client.
const BITMAP_INDEX: usize = 1;

pub struct Doorbell {
    memory: SharedMemory,
    /// Never read: the gateway's wait is edge-triggered.
    pub event: File,
}

impl Doorbell {
    /// Also returns the file of its memory.
    #[allow(unsafe_code)]
    pub fn create() -> Result<(Self, File)> {
        let file = SharedMemory::create_file("waterline-doorbell", BITMAP_INDEX + MAX_CLIENT_COUNT / CLIENTS_PER_WORD)?;
        // SAFETY: the call takes no pointer, and nothing else owns the descriptor that it returns.
        let event = match unsafe { libc::eventfd(0, libc::EFD_CLOEXEC | libc::EFD_NONBLOCK) } {
            -1 => return Err(std::io::Error::last_os_error().into()),
            // SAFETY: as above.
            descriptor => unsafe { File::from_raw_fd(descriptor) },
        };
        Ok((Self::map_file(&file, event)?, file))
    }

    pub fn map_file(file: &File, event: File) -> Result<Self> {
        Ok(Self { memory: SharedMemory::map_file(file)?, event })
    }

    /// Makes the gateway look at the client's mailbox when another client rings, or at its next poll.
    pub fn mark_client(&self, client_index: usize) {
        let bit = 1 << (client_index % CLIENTS_PER_WORD);
        self.memory.get_words()[BITMAP_INDEX + client_index / CLIENTS_PER_WORD].fetch_or(bit, Ordering::SeqCst);
    }

    pub fn ring(&self, client_index: usize) -> Result<()> {
        self.mark_client(client_index);
        if self.memory.get_words()[IS_SIGNALED_INDEX].swap(1, Ordering::SeqCst) == 0 {
            (&self.event).write_all(&1u64.to_ne_bytes())?;
        }
        Ok(())
    }

    /// Calls `visit` with the index of each client below `client_count` that has rung since the last call.
    pub fn take_rings(&self, client_count: usize, mut visit: impl FnMut(usize)) {
        let words = self.memory.get_words();
        words[IS_SIGNALED_INDEX].store(0, Ordering::SeqCst);
        for (word_index, word) in words[BITMAP_INDEX..][..client_count.div_ceil(CLIENTS_PER_WORD)].iter().enumerate() {
            let mut bits = if word.load(Ordering::SeqCst) == 0 { 0 } else { word.swap(0, Ordering::SeqCst) };
            while bits != 0 {
                visit(word_index * CLIENTS_PER_WORD + bits.trailing_zeros() as usize);
                bits &= bits - 1;
            }
        }
    }
}
