//! A value that is loaded from files, and follows their changes.
//!
//! **Invariant.** `get_current` returns the last valid content, as of a load that began at most `RELOAD_INTERVAL` earlier.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Connections are attempted, and tokens checked, far more often.
pub const RELOAD_INTERVAL: Duration = Duration::from_millis(500);

pub struct Reloader<T> {
    load_value: Box<dyn Fn() -> anyhow::Result<T> + Send + Sync>,
    state: Mutex<State<T>>,
}

struct State<T> {
    value: Arc<T>,
    load_time: Instant,
    /// The error of the last load, so that each is logged once.
    error_message: Option<String>,
}

impl<T> Reloader<T> {
    pub fn new<E: Into<anyhow::Error>>(
        load_value: impl Fn() -> Result<T, E> + Send + Sync + 'static,
    ) -> Result<Self, E> {
        let state = State { load_time: Instant::now(), value: Arc::new(load_value()?), error_message: None };
        Ok(Self { load_value: Box::new(move || load_value().map_err(Into::into)), state: Mutex::new(state) })
    }

    pub fn get_current(&self) -> Arc<T> {
        let state = &mut *self.state.lock();
        if state.load_time.elapsed() >= RELOAD_INTERVAL {
            state.load_time = Instant::now();
            let result = (self.load_value)().map(|value| state.value = Arc::new(value));
            let error_message = result.err().map(|error| format!("{error:#}"));
            if let Some(message) = error_message.as_ref().filter(|_| error_message != state.error_message) {
                tracing::warn!("a reload failed, so the previous values stay in effect: {message}");
            }
            state.error_message = error_message;
        }
        state.value.clone()
    }
}

impl<T> std::fmt::Debug for Reloader<T> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Reloader").finish_non_exhaustive()
    }
}
