//! The read-only Iceberg REST catalog. `docs/guide/analytics.md` describes it for users.
//!
//! It keeps only caches: a position is part of each request's path, so any metadata node can answer any request.
//!
//! - A query sees all tables at one watermark, because the position is fixed before the first table is loaded.
//! - A table is returned only after its position is leased, and only if the position is fresh at that moment.

mod avro;
mod client;
mod copies;
mod credentials;
pub(crate) mod defects;
mod freshness;
mod names;
mod positions;
mod publisher;
mod rest;
mod s3_endpoint;
mod schema;
mod snapshot_index;
mod table;

use std::sync::Arc;

use anyhow::Context;
use object_store::ObjectStore;
use tokio::sync::watch;
use waterline_columnar::get_root_uri;
use waterline_columnar::manifest::format::get_delta_path;
use waterline_columnar::manifest::{Manifest, ManifestReader};
use waterline_protocol::transport::StreamListener;
use waterline_protocol::{ClusterConfig, LogClient, NodeContext};

pub use self::client::ClientLibrary;
use self::positions::Positions;
pub use self::publisher::Publisher;
use self::s3_endpoint::S3Endpoint;
use self::snapshot_index::SnapshotIndex;
pub use self::table::{PublishedTable, TableSource};

struct Catalog {
    config: Arc<ClusterConfig>,
    positions: Positions,
    publisher: Publisher,
    snapshots: Arc<SnapshotIndex>,
}

/// Serves the catalog until the process ends. `latest` must hold only committed manifests.
pub async fn serve_catalog(
    context: NodeContext,
    store: Arc<dyn ObjectStore>,
    reader: Arc<ManifestReader>,
    log: Arc<LogClient>,
    latest: watch::Receiver<Option<Arc<Manifest>>>,
) -> anyhow::Result<()> {
    let config = context.config.clone();
    let address = context.node.catalog_address.as_deref().context("a metadata node needs a catalog_address")?;
    let listener = StreamListener::bind(address, config.tls.as_ref(), "http/1.1").await?;
    let max_scan_duration = std::time::Duration::from_secs(config.settings.max_scan_seconds);
    let mut manifests = latest.clone();
    let catalog = Arc::new(Catalog {
        positions: Positions::new(&config.settings, reader.clone(), log, latest),
        snapshots: Arc::new(SnapshotIndex::new(store.clone(), get_root_uri(&config.object_store))),
        publisher: Publisher::new(store, get_root_uri(&config.object_store), max_scan_duration),
        config,
    });
    let s3_endpoint = S3Endpoint::new(catalog.config.clone(), catalog.snapshots.clone())?;
    let check_bucket = || async {
        // It fails until `reader` is bound to the log.
        catalog.positions.get_latest()?;
        reader.load_latest().await.map(drop)
    };
    let probe_store = async {
        // Until then the object store may be starting, and the node reports that.
        let _ = manifests.wait_for(Option::is_some).await;
        // S3 answers 403 for an absent object if the key cannot list.
        let get_probe_path = || get_delta_path(manifests.borrow().as_ref().map_or(0, |latest| latest.number));
        s3_endpoint.probe_store(&context, get_probe_path).await
    };
    tokio::select! {
        never = probe_store => match never {},
        result = rest::serve_requests(listener, catalog.clone(), s3_endpoint.build_service()) => Ok(result?),
        never = catalog.positions.track_freshness(&context) => match never {},
        never = catalog.publisher.collect_garbage_periodically(&catalog.snapshots, check_bucket) => match never {},
    }
}
