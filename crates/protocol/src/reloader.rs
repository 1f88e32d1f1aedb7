//! A value that is loaded from files, and follows their changes.
//!
//! **Invariant.** `get_current` returns the last valid content, as of a load that began at most `RELOAD_INTERVAL` earlier.
//! A node also calls [`reload_all`] periodically, so that an unused value misses no valid content before an invalid one.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Connections are attempted, and tokens checked, far more often.
pub const RELOAD_INTERVAL: Duration = Duration::from_millis(500);

static RELOADERS: Mutex<Vec<Weak<Mutex<dyn Reload>>>> = Mutex::new(Vec::new());

type RestrictValue<T> = Box<dyn Fn(&T) -> Option<T> + Send>;

pub struct Reloader<T>(Arc<Mutex<State<T>>>);

struct State<T> {
    load_value: Box<dyn Fn() -> anyhow::Result<T> + Send>,
    restrict_value: Option<RestrictValue<T>>,
    value: Arc<T>,
    load_time: Instant,
    /// The error of the last load, so that each is logged once.
    error_message: Option<String>,
}

trait Reload: Send {
    fn reload_if_due(&mut self);
}

impl<T: Send + Sync> Reload for State<T> {
    fn reload_if_due(&mut self) {
        if self.load_time.elapsed() < RELOAD_INTERVAL {
            return;
        }
        self.load_time = Instant::now();
        let result = (self.load_value)().map(|value| self.value = Arc::new(value));
        let error_message = result.err().map(|error| format!("{error:#}"));
        if let Some(message) = error_message.as_ref().filter(|_| error_message != self.error_message) {
            tracing::warn!("a reload failed, so the previous values stay in effect: {message}");
        }
        self.error_message = error_message;
        let restrict_value = self.restrict_value.as_ref().filter(|_| self.error_message.is_some());
        if let Some(value) = restrict_value.and_then(|restrict_value| restrict_value(&self.value)) {
            self.value = Arc::new(value);
        }
    }
}

/// Reloads every value of the process.
pub fn reload_all() {
    let states: Vec<_> = RELOADERS.lock().iter().filter_map(Weak::upgrade).collect();
    states.iter().for_each(|state| state.lock().reload_if_due());
}

impl<T: Send + Sync + 'static> Reloader<T> {
    pub fn new<E: Into<anyhow::Error>>(load_value: impl Fn() -> Result<T, E> + Send + 'static) -> Result<Self, E> {
        let state = Arc::new(Mutex::new(State {
            load_time: Instant::now(),
            value: Arc::new(load_value()?),
            load_value: Box::new(move || load_value().map_err(Into::into)),
            restrict_value: None,
            error_message: None,
        }));
        let mut reloaders = RELOADERS.lock();
        reloaders.retain(|other| other.strong_count() > 0);
        reloaders.push(Arc::downgrade(&state) as _);
        Ok(Self(state))
    }

    /// After each failed load, `restrict_value` gets the value in effect, and may return a replacement.
    #[must_use]
    pub fn with_restriction(self, restrict_value: impl Fn(&T) -> Option<T> + Send + 'static) -> Self {
        self.0.lock().restrict_value = Some(Box::new(restrict_value));
        self
    }

    pub fn get_current(&self) -> Arc<T> {
        let mut state = self.0.lock();
        state.reload_if_due();
        state.value.clone()
    }
}

impl<T> std::fmt::Debug for Reloader<T> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Reloader").finish_non_exhaustive()
    }
}
