//! The scheduling priority of the threads that every commit passes.

const NICE_VALUE: i32 = -10;

/// Puts the calling thread ahead of the machine's other work. An otherwise idle machine gains nothing from it
/// (`journal/decisions/scheduling.md`). It takes `CAP_SYS_NICE` or an `RLIMIT_NICE` of 30, and has no effect otherwise.
pub fn raise_thread_priority() {
    let _ = rustix::process::setpriority_process(None, NICE_VALUE);
    // Autogroups divide CPU time by session. One that the node did not start, such as a terminal's, is left alone.
    if rustix::process::getsid(None) == Ok(rustix::process::getpid()) {
        let _ = std::fs::write("/proc/self/autogroup", NICE_VALUE.to_string());
    }
}
