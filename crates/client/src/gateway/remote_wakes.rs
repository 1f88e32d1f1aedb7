//! Passes wake-ups from other threads to an event loop through its doorbell.
//!
//! Tokio makes a system call for each task that another thread wakes. The storage thread wakes a session for each reply,
//! and all sessions share that thread (`journal/decisions/event-loops.md`).
//!
//! **Invariant.** A waker is queued before the doorbell is signaled, and the loop takes the queue after each signal.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Wake, Waker};

use parking_lot::Mutex;

use super::event_loops::is_current_loop;
use super::stream::Dispatcher;

/// Aligned so that the queues of two loops share no cache line.
#[derive(Default)]
#[repr(align(128))]
pub(super) struct WakeQueue {
    wakers: Mutex<Vec<Waker>>,
    /// Lets a poll skip the lock.
    has_wakers: AtomicBool,
}

impl WakeQueue {
    pub fn push_waker(&self, waker: Waker) {
        self.wakers.lock().push(waker);
        self.has_wakers.store(true, Ordering::SeqCst);
    }

    /// Must run on the queue's event loop. `buffer` is empty before and afterwards.
    pub fn wake_tasks(&self, buffer: &mut Vec<Waker>) {
        if self.has_wakers.load(Ordering::SeqCst) {
            self.has_wakers.store(false, Ordering::SeqCst);
            std::mem::swap(buffer, &mut self.wakers.lock());
            buffer.drain(..).for_each(Waker::wake);
        }
    }
}

struct LoopWaker {
    dispatcher: Arc<Dispatcher>,
    loop_index: usize,
    task_waker: Waker,
}

impl Wake for LoopWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        match is_current_loop(self.loop_index) {
            true => self.task_waker.wake_by_ref(),
            false => self.dispatcher.queue_wake(self.loop_index, self.task_waker.clone()),
        }
    }
}

/// Must be the whole of a task on the event loop `loop_index`, so that its waker never changes.
pub(super) async fn run_with_queued_wakes(dispatcher: Arc<Dispatcher>, loop_index: usize, task: impl Future + Unpin) {
    let task_waker = std::future::poll_fn(|context| context.waker().clone().into()).await;
    let (waker, mut task) = (Waker::from(Arc::new(LoopWaker { dispatcher, loop_index, task_waker })), pin!(task));
    std::future::poll_fn(|_| task.as_mut().poll(&mut Context::from_waker(&waker)).map(drop)).await
}
