//! Named points at which a test stops a backend, to resume or kill it there. A release build has none.

use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, PostgresGucEnum, pg_sys};

#[derive(Clone, Copy, PartialEq, Eq, PostgresGucEnum)]
pub enum FailPoint {
    #[name = c"none"]
    None,
    /// The other nodes hold the transaction's table locks, and the log has no commit request.
    #[name = c"before_storage_commit"]
    BeforeStorageCommit,
    /// The commit is durable, and neither PostgreSQL nor the other nodes have its outcome.
    #[name = c"after_storage_commit"]
    AfterStorageCommit,
}

static ENABLED_POINT: GucSetting<FailPoint> = GucSetting::<FailPoint>::new(FailPoint::None);

pub fn define_setting() {
    if cfg!(debug_assertions) {
        GucRegistry::define_enum_guc(
            c"waterline.fail_point",
            c"The point at which the backend stops itself with SIGSTOP.",
            c"For tests.",
            &ENABLED_POINT,
            GucContext::Suset,
            GucFlags::NO_SHOW_ALL,
        );
    }
}

#[inline(always)]
pub unsafe fn stop_if_enabled(point: FailPoint) {
    if cfg!(debug_assertions) && ENABLED_POINT.get() == point {
        // The output of a pooled backend is buffered, so the test finds the process in the log.
        eprintln!("process {} stops at a fail point", { pg_sys::MyProcPid });
        libc::raise(libc::SIGSTOP);
    }
}
