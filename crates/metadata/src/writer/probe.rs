//! Verifies the object store's conditional put. Some S3-compatible stores accept `If-None-Match` and ignore it, and two
//! writers would then overwrite each other's manifests without an error.

use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use waterline_columnar::convert_store_error;
use waterline_columnar::manifest::format::PROBES_PREFIX;
use waterline_types::{Result, error};

/// Creates one new object twice, and deletes it. Fails with `Unsupported` if the second put succeeds.
pub(super) async fn check_conditional_put(store: &dyn ObjectStore) -> Result<()> {
    let path = Path::from(format!("{PROBES_PREFIX}/{:032x}", rand::random::<u128>()));
    let convert_error = |cause| convert_store_error("testing its conditional put", &cause);
    let create_object = async || match store.put_opts(&path, "probe".into(), PutMode::Create.into()).await {
        Ok(_) => Ok(true),
        Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
        Err(cause) => Err(convert_error(cause)),
    };
    create_object().await?;
    let is_overwritten = create_object().await?;
    store.delete(&path).await.map_err(convert_error)?;
    if is_overwritten {
        return Err(error!(
            Unsupported,
            "the object store ignores `If-None-Match: *` on PUT, which Waterline requires"
        ));
    }
    Ok(())
}
