//! The Parquet decoder can panic on bytes that no checksum has verified. Such a panic means damage, and must not end
//! the process.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use parquet::errors::{ParquetError, Result};

thread_local! {
    static IS_CATCHING: Cell<bool> = const { Cell::new(false) };
}

/// For a panic hook.
pub fn is_catching_decoder_panic() -> bool {
    IS_CATCHING.get()
}

/// `decode` must change no shared state.
pub(crate) fn catch_decoder_panic<T>(decode: impl FnOnce() -> Result<T>) -> Result<T> {
    IS_CATCHING.set(true);
    let result = catch_unwind(AssertUnwindSafe(decode));
    IS_CATCHING.set(false);
    result.unwrap_or_else(|_| Err(ParquetError::General("the decoder panicked".to_owned())))
}
