//! The setting of a node that loads the catalog of a past position, and applies no later change.
//!
//! `waterline verify` starts such a node, and reads from it only at that position.

use std::ffi::CString;

use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting};
use waterline_types::Lsn;

static CATALOG_LSN: GucSetting<Option<CString>> = GucSetting::<Option<CString>>::new(None);

pub fn define_setting() {
    GucRegistry::define_string_guc(
        c"waterline.catalog_lsn",
        c"The position whose catalog this node keeps, or empty if it follows the cluster.",
        c"Only `waterline verify` sets it.",
        &CATALOG_LSN,
        GucContext::Postmaster,
        GucFlags::NO_SHOW_ALL,
    );
}

pub fn get_catalog_lsn() -> Option<Lsn> {
    CATALOG_LSN.get()?.to_str().ok()?.parse().ok().map(Lsn)
}
