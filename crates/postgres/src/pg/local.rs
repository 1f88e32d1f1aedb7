//! Process-local state. A backend has one thread, so a static needs no lock and no thread-local look-up.

use std::ops::Deref;

/// A static that holds a `Cell` or a `RefCell` of one backend.
pub struct BackendLocal<T>(T);

// SAFETY: only PostgreSQL's callbacks use these statics, and PostgreSQL calls them on its one thread.
unsafe impl<T> Sync for BackendLocal<T> {}

impl<T> BackendLocal<T> {
    pub const fn new(value: T) -> Self {
        Self(value)
    }
}

impl<T> Deref for BackendLocal<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        &self.0
    }
}
