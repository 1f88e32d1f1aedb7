//! Tells an event loop which mailboxes need its attention. Clients make no system call while that loop is looking.

use std::fs::File;
use std::io::Write;
use std::os::fd::FromRawFd;
use std::sync::atomic::{AtomicU64, Ordering};

use waterline_transaction::shared_memory::SharedMemory;
use waterline_types::Result;

/// PostgreSQL's limit on backends.
pub const MAX_CLIENT_COUNT: usize = 1 << 18;
pub const MAX_LOOP_COUNT: usize = 64;
const CLIENTS_PER_WORD: usize = u64::BITS as usize;
/// Not 0 while the event loop will look again without a further write of its event.
const IS_SIGNALED_INDEX: usize = 0;
/// One bit per client.
const BITMAP_INDEX: usize = 1;
/// Whole cache lines.
const DOORBELL_WORDS: usize = (BITMAP_INDEX + MAX_CLIENT_COUNT / CLIENTS_PER_WORD).next_multiple_of(16);

/// One for each event loop.
pub struct Doorbells {
    memory: SharedMemory,
    /// Never read: the gateway's wait is edge-triggered.
    pub events: Vec<File>,
}

#[derive(Clone, Copy)]
pub struct Doorbell<'a> {
    words: &'a [AtomicU64],
    pub event: &'a File,
}

#[allow(unsafe_code)]
fn create_event() -> Result<File> {
    // SAFETY: the call takes no pointer.
    match unsafe { libc::eventfd(0, libc::EFD_CLOEXEC | libc::EFD_NONBLOCK) } {
        -1 => Err(std::io::Error::last_os_error().into()),
        // SAFETY: nothing else owns the descriptor.
        descriptor => Ok(unsafe { File::from_raw_fd(descriptor) }),
    }
}

impl Doorbells {
    /// Also returns the file of their memory.
    pub fn create(loop_count: usize) -> Result<(Self, File)> {
        let file = SharedMemory::create_file("waterline-doorbells", loop_count * DOORBELL_WORDS)?;
        let events = (0..loop_count).map(|_| create_event()).collect::<Result<_>>()?;
        Ok((Self::map_file(&file, events)?, file))
    }

    pub fn map_file(file: &File, events: Vec<File>) -> Result<Self> {
        Ok(Self { memory: SharedMemory::map_file(file)?, events })
    }

    pub fn get_doorbell(&self, loop_index: usize) -> Doorbell<'_> {
        let words = &self.memory.get_words()[loop_index * DOORBELL_WORDS..][..DOORBELL_WORDS];
        Doorbell { words, event: &self.events[loop_index] }
    }
}

impl Doorbell<'_> {
    /// Makes the event loop look at the client's mailbox when another client rings, or at its next poll.
    pub fn mark_client(self, client_index: usize) {
        let bit = 1 << (client_index % CLIENTS_PER_WORD);
        self.words[BITMAP_INDEX + client_index / CLIENTS_PER_WORD].fetch_or(bit, Ordering::SeqCst);
    }

    pub fn ring(mut self, client_index: usize) -> Result<()> {
        self.mark_client(client_index);
        if self.words[IS_SIGNALED_INDEX].swap(1, Ordering::SeqCst) == 0 {
            self.event.write_all(&1u64.to_ne_bytes())?;
        }
        Ok(())
    }

    /// Wakes the event loop if a client below `client_count` is marked, or has died during a ring.
    pub fn wake_if_marked(mut self, client_count: usize) -> Result<()> {
        if self.get_bitmap(client_count).iter().any(|word| word.load(Ordering::SeqCst) != 0) {
            self.event.write_all(&1u64.to_ne_bytes())?;
        }
        Ok(())
    }

    fn get_bitmap(&self, client_count: usize) -> &[AtomicU64] {
        &self.words[BITMAP_INDEX..][..client_count.div_ceil(CLIENTS_PER_WORD)]
    }

    /// While it is set, no ring writes the event. `take_rings` must follow its removal.
    pub fn set_polling(self, is_polling: bool) {
        self.words[IS_SIGNALED_INDEX].store(is_polling.into(), Ordering::SeqCst);
    }

    /// Calls `visit` with the index of each client below `client_count` that has rung since the last call.
    pub fn take_rings(self, client_count: usize, mut visit: impl FnMut(usize)) {
        for (word_index, word) in self.get_bitmap(client_count).iter().enumerate() {
            let mut bits = if word.load(Ordering::SeqCst) == 0 { 0 } else { word.swap(0, Ordering::SeqCst) };
            while bits != 0 {
                visit(word_index * CLIENTS_PER_WORD + bits.trailing_zeros() as usize);
                bits &= bits - 1;
            }
        }
    }
}
