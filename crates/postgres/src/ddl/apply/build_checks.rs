//! Refuses a build of PostgreSQL or ICU under which the extension or the stored data may not work.

use std::collections::BTreeMap;

use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting, pg_sys};
use waterline_types::{Result, error};

use crate::pg::error::Report;
use crate::pg::ffi::call_guarded;
use crate::transaction::catalog::shared::get_setting;
use crate::transaction::catalog::{store, to_string};

/// The extension uses private state of PostgreSQL, which a minor version may change.
const TESTED_VERSIONS: [&str; 1] = ["18.6"];

static ALLOWS_UNTESTED_VERSION: GucSetting<bool> = GucSetting::<bool>::new(false);

unsafe extern "C-unwind" {
    fn get_collation_actual_version(
        provider: std::ffi::c_char,
        locale: *const std::ffi::c_char,
    ) -> *const std::ffi::c_char;
}

pub unsafe fn check_minor_version() {
    GucRegistry::define_bool_guc(
        c"waterline.allow_untested_version",
        c"Starts on a minor version of PostgreSQL that this release was not tested with.",
        c"Run the test suite on that version first.",
        &ALLOWS_UNTESTED_VERSION,
        GucContext::Postmaster,
        GucFlags::default(),
    );
    let description = get_setting(c"server_version");
    // A distribution may append its own name.
    let version =
        description.split(|character: char| character != '.' && !character.is_ascii_digit()).next().unwrap_or("");
    if !TESTED_VERSIONS.contains(&version) && !ALLOWS_UNTESTED_VERSION.get() {
        Report::new("0A000", format!("Waterline was not tested with PostgreSQL {version}"))
            .with_hint(format!(
                "Use version {}, or set waterline.allow_untested_version.",
                TESTED_VERSIONS.join(" or ")
            ))
            .raise();
    }
}

/// Index keys hold ICU's sort keys, which are comparable only under one collator version. The first node records it.
pub unsafe fn check_collator_versions() -> Result<()> {
    // A tailored collator's version also covers the locale data.
    let versions: BTreeMap<_, _> = [c"und", c"sv"]
        .map(|locale| {
            let version = call_guarded!(get_collation_actual_version(pg_sys::COLLPROVIDER_ICU as _, locale.as_ptr()));
            (to_string(locale.as_ptr()), if version.is_null() { "none".into() } else { to_string(version) })
        })
        .into();
    let cluster_versions = store::try_run_separately(|storage| store::get_or_insert_collators(storage, &versions))?;
    if cluster_versions != versions {
        return Err(error!(
            Unsupported,
            "this PostgreSQL has the ICU collator versions {versions:?}, and the cluster {cluster_versions:?}; use the \
             ICU version that the cluster was created with"
        ));
    }
    Ok(())
}
