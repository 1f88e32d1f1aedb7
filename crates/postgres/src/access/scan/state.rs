//! Owns the Rust state of scans. After an error PostgreSQL frees a scan's descriptor without ending the scan, so
//! whatever is left is dropped when the transaction ends.

use std::any::Any;
use std::cell::RefCell;
use std::ptr::NonNull;

use crate::pg::local::BackendLocal;

struct Registry {
    states: Vec<Option<NonNull<dyn Any>>>,
    free_indexes: Vec<usize>,
}

static REGISTRY: BackendLocal<RefCell<Registry>> =
    BackendLocal::new(RefCell::new(Registry { states: Vec::new(), free_indexes: Vec::new() }));

/// A pointer to a state, for a descriptor in PostgreSQL's memory. Valid until `free` or the end of the transaction.
pub struct StateBox<T> {
    state: NonNull<T>,
    index: usize,
}

impl<T: 'static> StateBox<T> {
    pub fn new(state: T) -> Self {
        let state = NonNull::from(Box::leak(Box::new(state)));
        let mut registry = REGISTRY.borrow_mut();
        let index = registry.free_indexes.pop().unwrap_or_else(|| {
            registry.states.push(None);
            registry.states.len() - 1
        });
        registry.states[index] = Some(state);
        Self { state, index }
    }

    #[inline]
    pub unsafe fn get<'a>(&self) -> &'a mut T {
        &mut *self.state.as_ptr()
    }

    pub unsafe fn free(self) {
        let mut registry = REGISTRY.borrow_mut();
        registry.states[self.index] = None;
        registry.free_indexes.push(self.index);
        drop(registry);
        drop(Box::from_raw(self.state.as_ptr()));
    }
}

pub fn free_all_states() {
    super::index_union::clear_branches();
    let mut registry = REGISTRY.borrow_mut();
    registry.free_indexes.clear();
    for state in registry.states.drain(..).flatten() {
        // SAFETY: the state was leaked by `StateBox::new`, and no scan outlives its transaction.
        drop(unsafe { Box::from_raw(state.as_ptr()) });
    }
}
