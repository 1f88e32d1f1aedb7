//! For each pinned position, an upper bound on the ids of its files. It lets garbage collection continue while the pin's
//! manifest is damaged. A bound is the name of an empty object, so it has no content that could be damaged too.

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutPayload};
use waterline_columnar::manifest::format::PIN_BOUNDS_PREFIX;
use waterline_columnar::{FileId, FileName, TABLES_PREFIX, convert_store_error};
use waterline_types::{Lsn, Result};

#[derive(Clone, Copy)]
pub struct PinBound {
    pub lsn: Lsn,
    pub max_file_id: FileId,
}

impl PinBound {
    pub fn to_path(self) -> Path {
        format!("{PIN_BOUNDS_PREFIX}/{:020}-{}", self.lsn.0, self.max_file_id).into()
    }

    fn parse_path(path: &Path) -> Option<Self> {
        let (lsn, id) = path.filename()?.split_once('-')?;
        Some(Self { lsn: Lsn(lsn.parse().ok()?), max_file_id: FileId(u128::from_str_radix(id, 16).ok()?) })
    }

    pub async fn write_object(self, store: &dyn ObjectStore) -> Result<()> {
        let path = self.to_path();
        let result = store.put(&path, PutPayload::new()).await;
        result.map(drop).map_err(|cause| convert_store_error(format_args!("writing {path}"), &cause))
    }
}

pub async fn list_pin_bounds(store: &dyn ObjectStore) -> Result<Vec<PinBound>> {
    let objects = store.list(Some(&PIN_BOUNDS_PREFIX.into()));
    let bounds = objects.try_filter_map(|object| std::future::ready(Ok(PinBound::parse_path(&object.location))));
    bounds.try_collect().await.map_err(|cause| convert_store_error("listing the bounds of pins", &cause))
}

/// Returns a bound for every pin that exists, since all its files are stored.
pub async fn find_max_stored_file_id(store: &dyn ObjectStore) -> Result<FileId> {
    let max_id = store.list(Some(&TABLES_PREFIX.into())).try_fold(FileId::default(), |max_id, object| {
        std::future::ready(Ok(FileName::parse_path(&object.location).map_or(max_id, |name| name.id.max(max_id))))
    });
    max_id.await.map_err(|cause| convert_store_error("listing column files", &cause))
}
