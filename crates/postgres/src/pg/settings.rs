//! The extension's configuration parameters.

use std::cell::Cell;
use std::ffi::{CStr, CString, OsStr, c_char, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, pg_guard, pg_sys};
use waterline_types::Lsn;

use crate::pg::local::BackendLocal;

static GATEWAY_SOCKET: GucSetting<Option<CString>> = GucSetting::<Option<CString>>::new(Some(c"gateway.sock"));
static TRANSACTION_MEMORY_KIB: GucSetting<i32> = GucSetting::<i32>::new(64 * 1024);
static STATEMENT_CACHE_KIB: GucSetting<i32> = GucSetting::<i32>::new(8 * 1024);
static ANALYZE_ROW_LIMIT: GucSetting<i32> = GucSetting::<i32>::new(1_000_000);
static MAX_BACKEND_COUNT: GucSetting<i32> = GucSetting::<i32>::new(i32::MAX);
static IS_POOLED: GucSetting<bool> = GucSetting::<bool>::new(false);
static IS_DEFERRED_COMMIT_ENABLED: GucSetting<bool> = GucSetting::<bool>::new(true);
static IS_DEFERRED_BEGIN_ENABLED: GucSetting<bool> = GucSetting::<bool>::new(true);
static ARE_GATEWAY_READS_ENABLED: GucSetting<bool> = GucSetting::<bool>::new(true);
static ARE_DETACHED_BLOCKS_ENABLED: GucSetting<bool> = GucSetting::<bool>::new(true);
static ARE_DEFERRED_CHECKS_ENABLED: GucSetting<bool> = GucSetting::<bool>::new(true);
static IS_SPECULATION_ENABLED: GucSetting<bool> = GucSetting::<bool>::new(true);
static ARE_INCREMENTS_ENABLED: GucSetting<bool> = GucSetting::<bool>::new(true);
static IS_EXECUTOR_REUSE_ENABLED: GucSetting<bool> = GucSetting::<bool>::new(true);
static IS_INPUT_LOOKAHEAD_ENABLED: GucSetting<bool> = GucSetting::<bool>::new(true);
pub const READ_LSN_SETTING: &CStr = c"waterline.read_lsn";
pub const READ_TIME_SETTING: &CStr = c"waterline.read_time";

static SUSPENDED_READ_LSN: BackendLocal<Cell<Option<Lsn>>> = BackendLocal::new(Cell::new(None));
/// The value under which the running query started. `None` outside its run, and while it starts another statement.
static QUERY_READ_LSN: BackendLocal<Cell<Option<Option<Lsn>>>> = BackendLocal::new(Cell::new(None));
static READ_LSN_TEXT: GucSetting<Option<CString>> = GucSetting::<Option<CString>>::new(Some(c""));
/// The positions that `waterline.read_lsn` and `waterline.read_time` select.
static SELECTED_LSNS: BackendLocal<Cell<(Option<Lsn>, Option<Lsn>)>> = BackendLocal::new(Cell::new((None, None)));
/// The first of those that is set.
static READ_LSN: BackendLocal<Cell<Option<Lsn>>> = BackendLocal::new(Cell::new(None));

pub unsafe fn define_settings() {
    GucRegistry::define_string_guc(
        c"waterline.gateway_socket",
        c"Path of the Unix socket of this compute node's gateway.",
        c"A relative path starts at the data directory.",
        &GATEWAY_SOCKET,
        GucContext::Postmaster,
        GucFlags::default(),
    );
    GucRegistry::define_int_guc(
        c"waterline.transaction_memory",
        c"Memory for the writes of one transaction.",
        c"Writes beyond it go to temporary files until the commit.",
        &TRANSACTION_MEMORY_KIB,
        64,
        i32::MAX,
        GucContext::Userset,
        GucFlags::UNIT_KB,
    );
    GucRegistry::define_int_guc(
        c"waterline.statement_cache_size",
        c"Memory of each backend for the analysis and plans of unprepared statements.",
        c"0 turns the cache off.",
        &STATEMENT_CACHE_KIB,
        0,
        i32::MAX,
        GucContext::Userset,
        GucFlags::UNIT_KB,
    );
    GucRegistry::define_int_guc(
        c"waterline.analyze_row_limit",
        c"Most rows that ANALYZE reads from one table.",
        c"A larger table is sampled in runs that start at random keys.",
        &ANALYZE_ROW_LIMIT,
        1000,
        i32::MAX,
        GucContext::Userset,
        GucFlags::default(),
    );
    GucRegistry::define_int_guc(
        c"waterline.max_backends",
        c"The gateway's limit on its pooled backends.",
        c"",
        &MAX_BACKEND_COUNT,
        1,
        i32::MAX,
        GucContext::Postmaster,
        GucFlags::NO_SHOW_ALL,
    );
    GucRegistry::define_bool_guc(
        c"waterline.is_pooled",
        c"The gateway has started this backend for its pool.",
        c"",
        &IS_POOLED,
        GucContext::Backend,
        GucFlags::NO_SHOW_ALL,
    );
    GucRegistry::define_bool_guc(
        c"waterline.enable_deferred_commit",
        c"Leaves a commit to the gateway, so that the backend can serve another session meanwhile.",
        c"The client is answered once the commit is durable.",
        &IS_DEFERRED_COMMIT_ENABLED,
        GucContext::Userset,
        GucFlags::default(),
    );
    GucRegistry::define_bool_guc(
        c"waterline.enable_gateway_reads",
        c"Lets the gateway answer a recurring SELECT by primary key without a backend.",
        c"",
        &ARE_GATEWAY_READS_ENABLED,
        GucContext::Userset,
        GucFlags::default(),
    );
    GucRegistry::define_bool_guc(
        c"waterline.enable_detached_blocks",
        c"Lets a transaction block leave its backend between two statements.",
        c"",
        &ARE_DETACHED_BLOCKS_ENABLED,
        GucContext::Userset,
        GucFlags::default(),
    );
    GucRegistry::define_bool_guc(
        c"waterline.enable_deferred_begin",
        c"Lets the gateway answer BEGIN, so that a transaction block gets its backend with its first statement.",
        c"",
        &IS_DEFERRED_BEGIN_ENABLED,
        GucContext::Userset,
        GucFlags::default(),
    );
    GucRegistry::define_bool_guc(
        c"waterline.enable_deferred_checks",
        c"Leaves the duplicate checks of a statement in a transaction block to the gateway.",
        c"The client is answered once they have passed.",
        &ARE_DEFERRED_CHECKS_ENABLED,
        GucContext::Userset,
        GucFlags::default(),
    );
    GucRegistry::define_bool_guc(
        c"waterline.enable_input_lookahead",
        c"Runs the input of a change or a locking SELECT ahead, to lock its rows in batches.",
        c"A plain scan of one table locks in batches regardless.",
        &IS_INPUT_LOOKAHEAD_ENABLED,
        GucContext::Userset,
        GucFlags::default(),
    );
    GucRegistry::define_bool_guc(
        c"waterline.enable_speculation",
        c"Runs a statement that is a whole transaction on cached rows, and validates them at its commit.",
        c"A statement whose rows have changed runs again with locks.",
        &IS_SPECULATION_ENABLED,
        GucContext::Userset,
        GucFlags::default(),
    );
    GucRegistry::define_bool_guc(
        c"waterline.enable_increments",
        c"Lets speculative transactions add to a column of the same row without waiting for each other.",
        c"The log leader applies each addition to the newest version of the row.",
        &ARE_INCREMENTS_ENABLED,
        GucContext::Userset,
        GucFlags::default(),
    );
    GucRegistry::define_bool_guc(
        c"waterline.enable_executor_reuse",
        c"Keeps the executor of a small prepared statement for its next execution.",
        c"Each connection keeps up to 64, of about 60 kB each.",
        &IS_EXECUTOR_REUSE_ENABLED,
        GucContext::Userset,
        GucFlags::default(),
    );
    GucRegistry::define_string_guc_with_hooks(
        READ_LSN_SETTING,
        c"Log position that queries read at.",
        c"While it is set, writes and row locks are refused. Empty means the newest position.",
        &READ_LSN_TEXT,
        // The past has rows that were deleted before a role could read their table.
        GucContext::Suset,
        GucFlags::default(),
        Some(check_read_lsn),
        Some(assign_read_lsn),
        None,
    );
}

/// Returns `None` if `text` is invalid.
unsafe fn parse_read_lsn(text: *const c_char) -> Option<Option<Lsn>> {
    let text = if text.is_null() { "" } else { CStr::from_ptr(text).to_str().ok()?.trim() };
    if text.is_empty() { Some(None) } else { text.parse().ok().map(|lsn| Some(Lsn(lsn))) }
}

#[pg_guard]
unsafe extern "C-unwind" fn check_read_lsn(
    text: *mut *mut c_char,
    _extra: *mut *mut c_void,
    _source: pg_sys::GucSource::Type,
) -> bool {
    let is_valid = parse_read_lsn(*text).is_some();
    if !is_valid {
        pg_sys::GUC_check_errdetail_string =
            pg_sys::pstrdup(c"The value must be a non-negative integer, or empty.".as_ptr());
    }
    is_valid
}

#[pg_guard]
unsafe extern "C-unwind" fn assign_read_lsn(text: *const c_char, _extra: *mut c_void) {
    select_position(parse_read_lsn(text).flatten(), SELECTED_LSNS.get().1);
}

pub unsafe fn set_time_position(lsn: Option<Lsn>) {
    select_position(SELECTED_LSNS.get().0, lsn);
}

unsafe fn select_position(explicit_lsn: Option<Lsn>, time_lsn: Option<Lsn>) {
    SELECTED_LSNS.set((explicit_lsn, time_lsn));
    let lsn = explicit_lsn.or(time_lsn);
    if READ_LSN.replace(lsn) != lsn {
        // Which indexes a plan may use depends on the position.
        pg_sys::ResetPlanCache();
    }
}

pub fn get_read_lsn() -> Option<Lsn> {
    QUERY_READ_LSN.get().unwrap_or_else(|| READ_LSN.get().filter(|&lsn| Some(lsn) != SUSPENDED_READ_LSN.get()))
}

/// Decides until it is dropped whether `get_read_lsn` follows changes of the setting.
pub struct ReadLsnScope {
    outer_lsn: Option<Option<Lsn>>,
}

impl ReadLsnScope {
    /// The scans of a query keep their position if one of its functions changes the setting.
    pub fn keep_value() -> Self {
        Self { outer_lsn: QUERY_READ_LSN.replace(Some(get_read_lsn())) }
    }

    /// A statement that such a function starts takes the new value.
    pub fn follow_setting() -> Self {
        Self { outer_lsn: QUERY_READ_LSN.take() }
    }
}

impl Drop for ReadLsnScope {
    fn drop(&mut self) {
        QUERY_READ_LSN.set(self.outer_lsn);
    }
}

/// Unlike `get_read_lsn`, also returns a suspended value.
pub fn get_configured_read_lsn() -> Option<Lsn> {
    READ_LSN.get()
}

/// Returns the name of the setting that `get_configured_read_lsn` follows.
pub fn get_position_setting() -> &'static CStr {
    if matches!(SELECTED_LSNS.get(), (None, Some(_))) { READ_TIME_SETTING } else { READ_LSN_SETTING }
}

/// Hides the current value from `get_read_lsn` until it is dropped. Unlike a SET clause, it may span transactions.
pub struct ReadLsnSuspension {
    outer_lsn: Option<Lsn>,
}

pub fn suspend_read_lsn() -> Option<ReadLsnSuspension> {
    get_read_lsn().map(|lsn| ReadLsnSuspension { outer_lsn: replace_suspended_lsn(Some(lsn)) })
}

impl Drop for ReadLsnSuspension {
    fn drop(&mut self) {
        replace_suspended_lsn(self.outer_lsn);
    }
}

fn replace_suspended_lsn(lsn: Option<Lsn>) -> Option<Lsn> {
    // SAFETY: the call only marks plans as invalid.
    unsafe { pg_sys::ResetPlanCache() };
    SUSPENDED_READ_LSN.replace(lsn)
}

/// Calls `run` while `setting` is `lsn`, as a function's SET clause would.
pub unsafe fn run_with_lsn(setting: &CStr, lsn: Option<Lsn>, run: impl FnOnce()) {
    let text = CString::new(lsn.map_or_else(String::new, |lsn| lsn.0.to_string())).expect("digits are not zero bytes");
    // After an error, the end of the transaction or subtransaction restores the setting.
    let nesting_level = pg_sys::NewGUCNestLevel();
    pg_sys::set_config_option(
        setting.as_ptr(),
        text.as_ptr(),
        pg_sys::GucContext::PGC_SUSET,
        pg_sys::GucSource::PGC_S_SESSION,
        pg_sys::GucAction::GUC_ACTION_SAVE,
        true,
        0,
        false,
    );
    run();
    pg_sys::AtEOXact_GUC(true, nesting_level);
}

pub fn are_increments_enabled() -> bool {
    ARE_INCREMENTS_ENABLED.get()
}

pub fn is_pooled() -> bool {
    IS_POOLED.get()
}

pub fn is_speculation_enabled() -> bool {
    IS_SPECULATION_ENABLED.get()
}

pub fn is_deferred_commit_enabled() -> bool {
    IS_DEFERRED_COMMIT_ENABLED.get()
}

pub fn is_deferred_begin_enabled() -> bool {
    IS_DEFERRED_BEGIN_ENABLED.get()
}

pub fn are_gateway_reads_enabled() -> bool {
    ARE_GATEWAY_READS_ENABLED.get()
}

pub fn are_detached_blocks_enabled() -> bool {
    ARE_DETACHED_BLOCKS_ENABLED.get()
}

pub fn are_deferred_checks_enabled() -> bool {
    ARE_DEFERRED_CHECKS_ENABLED.get()
}

pub fn is_input_lookahead_enabled() -> bool {
    IS_INPUT_LOOKAHEAD_ENABLED.get()
}

pub fn is_executor_reuse_enabled() -> bool {
    IS_EXECUTOR_REUSE_ENABLED.get()
}

pub fn get_statement_cache_bytes() -> usize {
    STATEMENT_CACHE_KIB.get() as usize * 1024
}

pub fn get_analyze_row_limit() -> u64 {
    ANALYZE_ROW_LIMIT.get() as u64
}

pub fn get_max_backend_count() -> usize {
    MAX_BACKEND_COUNT.get() as usize
}

pub fn get_gateway_socket() -> PathBuf {
    OsStr::from_bytes(GATEWAY_SOCKET.get().unwrap_or_default().as_bytes()).into()
}

pub fn get_transaction_memory_bytes() -> usize {
    TRANSACTION_MEMORY_KIB.get() as usize * 1024
}

pub fn get_lock_timeout() -> Option<std::time::Duration> {
    // SAFETY: only the backend's own thread changes the setting.
    let timeout_ms = unsafe { pg_sys::LockTimeout };
    (timeout_ms > 0).then(|| std::time::Duration::from_millis(timeout_ms as u64))
}
