//! Acts on cancel requests, termination and timeouts while a session's batch is in progress.

use std::os::fd::{AsFd, AsRawFd};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use rustix::process;
use tokio_util::task::AbortOnDropHandle;

use super::End;
use crate::frontend::wire::ErrorResponse;
use crate::frontend::{Session, Signal, build_drain_error};
use crate::pool::{BatchQueue, GrantError};

/// How long a terminated backend has to send its last message.
const TERMINATION_TIMEOUT: Duration = Duration::from_secs(5);
/// The SQLSTATE of the only deadline that ends the session in every wait.
const TRANSACTION_TIMEOUT: &str = "25P04";
/// The SQLSTATE of `statement_timeout` and of a cancel request.
pub const QUERY_CANCELED: &str = "57014";

pub struct Signals {
    session: Arc<Session>,
    is_terminating: bool,
    /// The attached backend was sent a signal.
    pub has_signaled_backend: bool,
    /// A signal arrived while the session had a running backend.
    pub was_canceled: bool,
}

/// Why a batch ends without a completion.
pub enum Interruption {
    /// The batch fails, and has had no effect.
    Error(Box<ErrorResponse>),
    End(End),
}

impl Interruption {
    pub fn error(sqlstate: &'static str, message: impl Into<String>) -> Self {
        Self::Error(Box::new(ErrorResponse::error(sqlstate, message)))
    }
}

impl From<End> for Interruption {
    fn from(end: End) -> Self {
        Self::End(end)
    }
}

impl From<GrantError> for Interruption {
    fn from(error: GrantError) -> Self {
        match error {
            GrantError::Statement(error) => Self::Error(error),
            GrantError::Session(message) => Self::End(End(message)),
        }
    }
}

pub fn build_cancellation() -> Box<ErrorResponse> {
    Box::new(ErrorResponse::error(QUERY_CANCELED, "canceling statement due to user request"))
}

fn build_termination() -> End {
    ErrorResponse::fatal("57P01", "terminating connection due to administrator command").into()
}

/// Implements `client_connection_check_interval`: terminates the session once its client has closed `socket`.
#[allow(unsafe_code)]
pub fn spawn_connection_check(
    session: &Arc<Session>,
    socket: &impl AsFd,
    interval_ms: u32,
) -> std::io::Result<AbortOnDropHandle<()>> {
    let socket = socket.as_fd().try_clone_to_owned()?;
    let session = session.clone();
    Ok(AbortOnDropHandle::new(tokio::spawn(async move {
        loop {
            tokio::time::sleep(Duration::from_millis(interval_ms.into())).await;
            let mut request = libc::pollfd { fd: socket.as_raw_fd(), events: libc::POLLRDHUP, revents: 0 };
            // SAFETY: `request` is one valid `pollfd`.
            if unsafe { libc::poll(&mut request, 1, 0) } == 1 {
                return session.send_signal(Signal::Terminate);
            }
        }
    })))
}

impl Signals {
    pub fn new(session: Arc<Session>) -> Self {
        Self { session, is_terminating: false, has_signaled_backend: false, was_canceled: false }
    }

    /// Must run between batches.
    pub fn check_end(&self, is_in_transaction: bool) -> Result<(), End> {
        match () {
            () if self.is_terminating => Err(build_termination()),
            () if self.session.is_draining() && !is_in_transaction => Err(build_drain_error().into()),
            () => Ok(()),
        }
    }

    /// Returns the next signal. Cancel safe.
    pub async fn wait_for_signal(&mut self) -> Result<Signal, End> {
        let signal = self.session.wait_for_signal().await;
        self.is_terminating |= signal == Signal::Terminate;
        if signal == Signal::Disconnect { Err(End::default()) } else { Ok(signal) }
    }

    /// Forwards the signals to the backend `pid`. Returns only if the session must end without waiting for it.
    pub async fn forward_signals(&mut self, pid: i32, queue: &BatchQueue) -> End {
        while !self.is_terminating {
            let number = match self.wait_for_signal().await {
                Ok(Signal::Cancel) => process::Signal::INT,
                Ok(Signal::Terminate) => process::Signal::TERM,
                Ok(_) => continue,
                Err(end) => return end,
            };
            self.was_canceled = true;
            // The session's batch is complete, and the signal would reach the next one.
            if queue.close() {
                continue;
            }
            self.has_signaled_backend = true;
            queue.handle.set_cancel_request(number == process::Signal::INT);
            // This fails only if the backend has exited.
            let _ = process::Pid::from_raw(pid).map(|pid| process::kill_process(pid, number));
            waterline_types::fail_points::pause_if_enabled("backend_signaled");
        }
        Box::pin(tokio::time::sleep(TERMINATION_TIMEOUT)).await;
        End::default()
    }

    /// Returns when a wait without a backend must end.
    pub async fn wait_for_interruption(&mut self, deadline: Option<Deadline>) -> Interruption {
        let mut timer = pin!(deadline.map(|deadline| tokio::time::sleep_until(deadline.time)));
        loop {
            tokio::select! {
                biased;
                signal = self.wait_for_signal() => match signal {
                    Ok(Signal::Cancel) => return Interruption::Error(build_cancellation()),
                    Ok(Signal::Terminate) => return build_termination().into(),
                    Ok(_) => {}
                    Err(end) => return end.into(),
                },
                Some(deadline) = async { timer.as_mut().as_pin_mut()?.await; deadline } => {
                    return match deadline.sqlstate {
                        TRANSACTION_TIMEOUT => End::from(ErrorResponse::fatal(TRANSACTION_TIMEOUT, deadline.message)).into(),
                        sqlstate => Interruption::error(sqlstate, deadline.message),
                    };
                }
            }
        }
    }

    /// Returns when the session must end, and ignores cancel requests.
    pub async fn wait_for_end(&mut self) -> End {
        loop {
            if let Interruption::End(end) = self.wait_for_interruption(None).await {
                return end;
            }
        }
    }
}

/// Ordered by time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Deadline {
    time: tokio::time::Instant,
    sqlstate: &'static str,
    message: &'static str,
}

impl Deadline {
    fn new(timeout_ms: u64, sqlstate: &'static str, message: &'static str) -> Option<Self> {
        let build =
            || Self { time: tokio::time::Instant::now() + Duration::from_millis(timeout_ms), sqlstate, message };
        (timeout_ms > 0).then(build)
    }

    pub fn for_statement(timeout_ms: u32) -> Option<Self> {
        Self::new(timeout_ms.into(), QUERY_CANCELED, "canceling statement due to statement timeout")
    }

    pub fn for_transaction(start_time: tokio::time::Instant, timeout_ms: u32) -> Self {
        Self {
            time: start_time + Duration::from_millis(timeout_ms.into()),
            sqlstate: TRANSACTION_TIMEOUT,
            message: "terminating connection due to transaction timeout",
        }
    }

    pub fn for_lock(timeout_ms: u32) -> Option<Self> {
        Self::new(timeout_ms.into(), "55P03", "canceling statement due to lock timeout")
    }

    pub fn for_queue(timeout_ms: u64) -> Option<Self> {
        Self::new(timeout_ms, "40001", "the compute node is overloaded: the statement waited for max_queue_wait_ms")
    }
}
