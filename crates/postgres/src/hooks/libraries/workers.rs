//! Runs the background workers that a preloaded library registers on one node at a time.
//!
//! Every node registers a *supervisor* for the library instead. The one that has the term ([`terms`]) starts them as dynamic workers,
//! so the postmaster restarts them as it would static ones. They, and the workers that they start, carry the term in their flags.
//! The supervisor terminates them all when the term ends.

use std::cell::RefCell;
use std::ffi::{CString, c_int, c_void};
use std::path::Path;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use pgrx::pg_sys::{self, BackgroundWorker, Datum};
use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, pg_guard};

use super::terms::{self, Candidate, Term, TermNumber};
use crate::ddl::apply::fixed_catalog;
use crate::ddl::{describe_process, wait_for_latch};
use crate::pg::error::{Report, raise_unsupported};
use crate::pg::ffi::map_shared_zeroed;
use crate::pg::local::BackendLocal;
use crate::pg::symbols::{Call, intercept_function};
use crate::transaction::catalog::shared::get_state;
use crate::transaction::catalog::to_string;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// `MAX_BACKENDS`, the limit of `max_worker_processes`.
const MAX_SLOT_COUNT: usize = (1 << 18) - 1;

static NODE_LOCAL_LIBRARIES: GucSetting<Option<CString>> = GucSetting::<Option<CString>>::new(Some(c""));
/// The postmaster fills it, and every process inherits it.
static LIBRARIES: BackendLocal<RefCell<Vec<Library>>> = BackendLocal::new(RefCell::new(Vec::new()));

#[derive(Clone)]
struct Library {
    name: String,
    workers: Vec<BackgroundWorker>,
    /// In shared memory, by PostgreSQL's worker slot. Each has the generation of the library's last worker in that slot, or 0.
    generations: &'static [AtomicU64],
}

/// `BackgroundWorkerHandle` in `bgworker.c`.
#[repr(C)]
struct WorkerHandle {
    slot: c_int,
    generation: u64,
}

/// Is kept in the upper three bytes of `bgw_flags`, which PostgreSQL copies to the worker and does not use.
#[derive(Clone, Copy)]
struct Membership {
    library_index: u8,
    term_number: TermNumber,
}

impl Membership {
    unsafe fn find_own() -> Option<Self> {
        let flags = pg_sys::MyBgworkerEntry.as_ref()?.bgw_flags;
        Some(Self { library_index: ((flags >> 8) as u8).checked_sub(1)?, term_number: (flags >> 16) as TermNumber })
    }

    /// `RegisterDynamicBackgroundWorker` for a worker of this term.
    unsafe fn start_worker(self, mut worker: BackgroundWorker) -> Option<*mut pg_sys::BackgroundWorkerHandle> {
        worker.bgw_flags =
            worker.bgw_flags & 0xff | (c_int::from(self.library_index) + 1) << 8 | c_int::from(self.term_number) << 16;
        let mut handle = null_mut();
        pg_sys::RegisterDynamicBackgroundWorker(&mut worker, &mut handle).then(|| {
            let WorkerHandle { slot, generation } = *handle.cast();
            LIBRARIES.borrow()[usize::from(self.library_index)].generations[slot as usize]
                .fetch_max(generation, SeqCst);
            handle
        })
    }
}

pub fn define_settings() {
    GucRegistry::define_string_guc(
        c"waterline.node_local_worker_libraries",
        c"Libraries whose background workers run on every compute node.",
        c"Those of any other library run on one node at a time.",
        &NODE_LOCAL_LIBRARIES,
        GucContext::Postmaster,
        GucFlags::default(),
    );
}

pub unsafe fn intercept_functions() {
    intercept_function(c"RegisterBackgroundWorker", |call| register_static_worker(call));
    intercept_function(c"RegisterDynamicBackgroundWorker", |call| register_dynamic_worker(call));
}

/// Nodes may have a library in different directories.
fn get_library_name(path: &str) -> String {
    let path = path.trim().trim_matches('"');
    Path::new(path.strip_suffix(".so").unwrap_or(path)).file_name().unwrap_or_default().to_string_lossy().into_owned()
}

/// Returns the name of the library of `worker`, unless its workers run on every node.
unsafe fn find_unique_library(worker: &BackgroundWorker) -> Option<String> {
    let name = get_library_name(&to_string(worker.bgw_library_name.as_ptr()));
    let local_names = NODE_LOCAL_LIBRARIES.get().unwrap_or_default();
    local_names.to_string_lossy().split(',').all(|each| get_library_name(each) != name).then_some(name)
}

unsafe fn register_static_worker(call: &Call) -> usize {
    let worker = *call.get_pointer::<BackgroundWorker>(0);
    // At any other time, PostgreSQL ignores the call.
    let name = find_unique_library(&worker).filter(|_| pg_sys::process_shared_preload_libraries_in_progress);
    let Some(name) = name else { return call.run_original() };
    let mut libraries = LIBRARIES.borrow_mut();
    if let Some(library) = libraries.iter_mut().find(|library| library.name == name) {
        library.workers.push(worker);
        return 0;
    }
    if libraries.len() == usize::from(u8::MAX) {
        Report::new("54000", format!("more than {} libraries register background workers", u8::MAX)).raise();
    }
    // A node with a fixed catalog only reads the past.
    if fixed_catalog::get_catalog_lsn().is_none() {
        let process_name =
            CString::new(format!("waterline supervisor of {name:.60}")).expect("the name is part of a C string");
        let mut supervisor = describe_process(&process_name, c"waterline_supervise_workers");
        (supervisor.bgw_restart_time, supervisor.bgw_main_arg) = (1, libraries.len().into());
        pg_sys::RegisterBackgroundWorker(&mut supervisor);
    }
    if libraries.is_empty() {
        // Later callbacks run first, so this one precedes the storage commit.
        pg_sys::RegisterXactCallback(Some(check_commit), null_mut());
    }
    let generations = std::slice::from_raw_parts(map_shared_zeroed(MAX_SLOT_COUNT), MAX_SLOT_COUNT);
    libraries.push(Library { name, workers: vec![worker], generations });
    0
}

unsafe fn register_dynamic_worker(call: &Call) -> usize {
    let worker = *call.get_pointer::<BackgroundWorker>(0);
    let Some(membership) = Membership::find_own() else {
        // A session's worker serves one request. One that restarts is a daemon, of which each node could start one.
        if let Some(name) =
            find_unique_library(&worker).filter(|_| worker.bgw_restart_time != pg_sys::BGW_NEVER_RESTART)
        {
            raise_unsupported(
                format_args!("a restartable background worker of {name} that a session starts"),
                "If it may run on every compute node, list the library in waterline.node_local_worker_libraries.",
            );
        }
        return call.run_original();
    };
    let Some(handle) = membership.start_worker(worker) else { return false.into() };
    match call.get_pointer::<*mut pg_sys::BackgroundWorkerHandle>(1).as_mut() {
        Some(result) => *result = handle,
        None => pg_sys::pfree(handle.cast()),
    }
    true.into()
}

#[pg_guard]
unsafe extern "C-unwind" fn check_commit(event: pg_sys::XactEvent::Type, _argument: *mut c_void) {
    if event == pg_sys::XactEvent::XACT_EVENT_PRE_COMMIT
        && let Some(Membership { library_index, term_number }) = Membership::find_own()
    {
        let name = LIBRARIES.borrow()[usize::from(library_index)].name.clone();
        terms::check_term(&name, term_number);
    }
}

/// Terminates the workers of `library`. Returns whether all of them have exited.
unsafe fn stop_workers(library: &Library) -> bool {
    let mut have_exited = true;
    for (slot, entry) in (0..pg_sys::max_worker_processes).zip(library.generations) {
        let mut handle = WorkerHandle { slot, generation: entry.load(SeqCst) };
        if handle.generation == 0 {
            continue;
        }
        // A worker that awaits its restart has the status of a stopped one, so this precedes the check.
        pg_sys::TerminateBackgroundWorker((&raw mut handle).cast());
        if pg_sys::GetBackgroundWorkerPid((&raw mut handle).cast(), &mut 0) == pg_sys::BgwHandleStatus::BGWH_STOPPED {
            _ = entry.compare_exchange(handle.generation, 0, SeqCst, SeqCst);
        } else {
            have_exited = false;
        }
    }
    have_exited
}

#[pg_guard]
#[unsafe(no_mangle)]
pub unsafe extern "C-unwind" fn waterline_supervise_workers(library_index: Datum) {
    pg_sys::BackgroundWorkerUnblockSignals();
    let library = LIBRARIES.borrow()[library_index.value()].clone();
    let (name, mut candidate) = (&library.name, Candidate::new(&library.name));
    loop {
        // Two terms of one node would share the library's shared memory.
        if stop_workers(&library) && get_state().has_catalog.load(SeqCst) && get_state().freshness.has_lease() {
            match candidate.try_begin_term() {
                Ok(Some(term)) => run_term(&library, library_index.value() as u8, term),
                Ok(None) => {}
                Err(error) => pgrx::log!("cannot take over the background workers of {name}: {error}"),
            }
        }
        wait_for_latch(POLL_INTERVAL);
    }
}

unsafe fn run_term(library: &Library, library_index: u8, mut term: Term) {
    pgrx::log!("this node starts the background workers of {}", library.name);
    let (membership, mut pending_workers) =
        (Membership { library_index, term_number: term.number }, library.workers.clone());
    let error = loop {
        // Parallel workers may occupy all slots for a while.
        pending_workers
            .retain(|&worker| membership.start_worker(worker).map(|handle| pg_sys::pfree(handle.cast())).is_none());
        wait_for_latch(POLL_INTERVAL);
        if let Err(error) = term.confirm_lock() {
            break error;
        }
    };
    pgrx::log!("this node stops the background workers of {}: {error}", library.name);
    stop_workers(library);
}
