//! Gives other C libraries one database on all nodes, as SQL has.
//!
//! **Invariant.** A library's call of a PostgreSQL function that would use this node's copy of shared state either has its
//! effect on the cluster or fails with 0A000. `pg::symbols` intercepts those calls. Every replaced built-in function is covered by
//! itself; this module lists the C functions below them.

mod relations;
mod terms;
mod workers;

use std::ffi::CStr;

use pgrx::pg_sys::{self, LOCKTAG, LockAcquireResult, LockTagType};

use crate::access::sequence;
use crate::ddl::locks::advisory::{self, AdvisoryLock};
use crate::pg::builtin;
use crate::pg::error::{OrRaise, raise_unsupported};
use crate::pg::symbols::{Call, intercept_function, redirect_symbol};
use crate::session::notifications::{self, subscription};
use crate::transaction::catalog::to_string;

/// Each function, after what a library can use instead.
const REFUSED_FUNCTIONS: [(&str, &[&CStr]); 3] = [
    // The utility hook excludes other nodes' writers, and adapts the statement to stored rows and shared sequences.
    (
        "Run the statement through SPI or ProcessUtility.",
        &[
            c"AlterEnum",
            c"AlterSequence",
            c"AlterTable",
            c"AlterTableInternal",
            c"DefineIndex",
            c"ExecuteTruncate",
            c"ExecuteTruncateGuts",
            c"RelationSetNewRelfilenumber",
            c"RenameEnumLabel",
            c"ResetSequence",
            c"SequenceChangePersistence",
            c"cluster_rel",
            c"finish_heap_swap",
            c"heap_truncate",
            c"index_create",
            c"reindex_index",
            c"reindex_relation",
        ],
    ),
    ("Call pg_logical_emit_message.", &[c"LogLogicalMessage"]),
    ("Use pg_export_snapshot and SET TRANSACTION SNAPSHOT.", &[c"ExportSnapshot", c"ImportSnapshot"]),
];

/// Must be the last step of the extension's initialization.
pub unsafe fn install_hooks() {
    workers::define_settings();
    // Single-user mode runs only the bootstrap script.
    if !pg_sys::IsPostmasterEnvironment {
        return;
    }
    builtin::export_replacements();
    redirect_standard_functions();
    intercept_sequences();
    intercept_notifications();
    intercept_advisory_locks();
    relations::intercept_functions();
    workers::intercept_functions();
    for (hint, names) in REFUSED_FUNCTIONS {
        names.iter().for_each(|name| intercept_function(name, |call| refuse_call(call, "", hint)));
    }
}

fn refuse_call(call: &Call, condition: &str, hint: &str) -> ! {
    raise_unsupported(format_args!("a library's call of {}{condition}", call.name.to_string_lossy()), hint)
}

/// A library that skips the earlier hooks must not skip this extension's.
unsafe fn redirect_standard_functions() {
    let hooks = [
        (c"standard_planner", pg_sys::planner_hook.map(|hook| hook as usize)),
        (c"standard_ProcessUtility", pg_sys::ProcessUtility_hook.map(|hook| hook as usize)),
        (c"standard_ExecutorStart", pg_sys::ExecutorStart_hook.map(|hook| hook as usize)),
        (c"standard_ExecutorRun", pg_sys::ExecutorRun_hook.map(|hook| hook as usize)),
        (c"standard_ExecutorFinish", pg_sys::ExecutorFinish_hook.map(|hook| hook as usize)),
        (c"standard_ExecutorEnd", pg_sys::ExecutorEnd_hook.map(|hook| hook as usize)),
    ];
    for (name, hook) in hooks {
        hook.into_iter().for_each(|address| _ = redirect_symbol(name, address).or_raise());
    }
}

unsafe fn intercept_sequences() {
    intercept_function(c"nextval_internal", |call| {
        sequence::take_next_value(call.get_integer(0).into(), call.get_boolean(1)) as usize
    });
    // No SQL function calls this variant, whose argument is the sequence's name.
    intercept_function(c"nextval", |call| {
        let argument = (*call.get_pointer::<pg_sys::FunctionCallInfoBaseData>(0)).args.as_slice(1)[0].value;
        let names = pg_sys::textToQualifiedNameList(pg_sys::pg_detoast_datum_packed(argument.cast_mut_ptr()));
        let name = pg_sys::makeRangeVarFromNameList(names);
        let oid = pg_sys::RangeVarGetRelidExtended(name, pg_sys::NoLock as i32, 0, None, std::ptr::null_mut());
        sequence::take_next_value(oid, true) as usize
    });
    intercept_function(c"ResetSequenceCaches", |call| {
        sequence::discard_session_values();
        call.run_original()
    });
    // These two return expressions for identity columns that no planner hook sees.
    intercept_function(c"build_column_default", |call| {
        sequence::replace_next_value(call.run_original() as *mut pg_sys::Node, std::ptr::null_mut()) as usize
    });
    intercept_function(c"BeginCopyFrom", |call| {
        let copy = call.run_original();
        sequence::replace_copy_defaults(copy as pg_sys::CopyFromState, call.get_pointer(1));
        copy
    });
}

unsafe fn intercept_notifications() {
    intercept_function(c"Async_Notify", |call| {
        let [channel, payload] =
            [0, 1].map(|index| call.get_pointer::<libc::c_char>(index).as_ref().map(|text| to_string(text)));
        notifications::add_notification(channel.unwrap_or_default(), payload.unwrap_or_default());
        0
    });
    type BuildAction = unsafe fn(&Call) -> subscription::Action;
    let functions: [(&CStr, BuildAction); 3] = [
        (c"Async_Listen", |call| subscription::Action::Listen(to_string(call.get_pointer(0)))),
        (c"Async_Unlisten", |call| subscription::Action::Unlisten(to_string(call.get_pointer(0)))),
        (c"Async_UnlistenAll", |_| subscription::Action::UnlistenAll),
    ];
    for (name, build_action) in functions {
        intercept_function(name, move |call| {
            subscription::add_action(build_action(call));
            0
        });
    }
}

/// Returns the advisory lock that the tag and the mode in the first two arguments name, if they name one.
unsafe fn find_advisory_lock(call: &Call) -> Option<AdvisoryLock> {
    let tag = &*call.get_pointer::<LOCKTAG>(0);
    let is_user_defined =
        [LockTagType::LOCKTAG_ADVISORY, LockTagType::LOCKTAG_USERLOCK].contains(&tag.locktag_type.into());
    is_user_defined.then(|| {
        AdvisoryLock::from_tag(tag, call.get_integer(1)).unwrap_or_else(|| {
            let hint = "Use an advisory lock of the current database, with ShareLock or ExclusiveLock.";
            refuse_call(call, " for this kind of user-defined lock", hint)
        })
    })
}

unsafe fn intercept_advisory_locks() {
    for name in [c"LockAcquire", c"LockAcquireExtended"] {
        intercept_function(name, |call| {
            let Some(lock) = find_advisory_lock(call) else { return relations::acquire_tagged_lock(call) };
            if call.name == c"LockAcquireExtended" && !call.get_pointer::<()>(5).is_null() {
                refuse_call(call, " for an advisory lock with locallockp", "Call LockAcquire.");
            }
            let was_held = lock.is_held_locally();
            let result = match lock.acquire(call.get_boolean(2), call.get_boolean(3)) {
                false => LockAcquireResult::LOCKACQUIRE_NOT_AVAIL,
                true if was_held => LockAcquireResult::LOCKACQUIRE_ALREADY_HELD,
                true => LockAcquireResult::LOCKACQUIRE_OK,
            };
            result as usize
        });
    }
    intercept_function(c"LockRelease", |call| match find_advisory_lock(call) {
        Some(_) => advisory::release_locks(|| call.run_original()),
        None => call.run_original(),
    });
    intercept_function(c"LockReleaseSession", |call| advisory::release_locks(|| call.run_original()));
}
