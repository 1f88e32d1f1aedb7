//! The read operations of the Iceberg REST protocol.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Path, Query, Request, State};
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::middleware::{Next, from_fn_with_state, map_request};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use s3s::service::S3Service;
use serde::Deserialize;
use serde_json::{Value, json};
use waterline_columnar::{ICEBERG_PREFIX, get_root_uri, get_table_prefix};
use waterline_protocol::analytics::{CredentialVending, DEFAULT_DATABASE, Principal, Tables};
use waterline_protocol::authorization::parse_authorization;
use waterline_protocol::config::Secret;
use waterline_protocol::transport::{AcceptedStream, StreamListener};
use waterline_types::{Error, ErrorKind, Lsn, TableDescriptor, error};

use super::credentials::{EngineCredentials, SESSION_TOKEN};
use super::names::{Position, Warehouse, WarehouseKind};
use super::positions::{ReadKind, ResolvedPosition};
use super::s3_endpoint::route_signed_request;
use super::snapshot_index::SnapshotName;
use super::table::TableSource;
use super::{Catalog, ClientLibrary};

/// Appended to a table's name, it selects the table without the columns that the client would read wrongly.
const PARTIAL_SUFFIX: &str = "__partial";
const REPAIR_TIMEOUT: Duration = Duration::from_secs(10);
const REPAIR_POLL_INTERVAL: Duration = Duration::from_millis(200);
const ENDPOINTS: [&str; 6] = [
    "GET /v1/{prefix}/namespaces",
    "GET /v1/{prefix}/namespaces/{namespace}",
    "HEAD /v1/{prefix}/namespaces/{namespace}",
    "GET /v1/{prefix}/namespaces/{namespace}/tables",
    "GET /v1/{prefix}/namespaces/{namespace}/tables/{table}",
    "HEAD /v1/{prefix}/namespaces/{namespace}/tables/{table}",
];

type Reply<T = Json<Value>> = Result<T, RestError>;
type CatalogState = State<Arc<Catalog>>;

/// The status, the exception type by which clients classify the error, and the message.
struct RestError(StatusCode, &'static str, String);

impl From<Error> for RestError {
    /// Engines retry 503, and report 400 and 409 at once with the message.
    fn from(error: Error) -> Self {
        let (status, exception) = match error.kind {
            ErrorKind::Stale | ErrorKind::SnapshotTooOld => (StatusCode::CONFLICT, "StalePositionException"),
            ErrorKind::InvalidInput | ErrorKind::Unsupported => (StatusCode::BAD_REQUEST, "BadRequestException"),
            ErrorKind::Internal | ErrorKind::Corrupt => (StatusCode::INTERNAL_SERVER_ERROR, "InternalServerError"),
            _ => (StatusCode::SERVICE_UNAVAILABLE, "ServiceUnavailableException"),
        };
        Self(status, exception, error.message)
    }
}

impl IntoResponse for RestError {
    fn into_response(self) -> Response {
        let Self(status, exception, message) = self;
        let error = json!({ "message": message, "type": exception, "code": status.as_u16() });
        (status, Json(json!({ "error": error }))).into_response()
    }
}

struct HttpListener(StreamListener);

impl axum::serve::Listener for HttpListener {
    type Io = AcceptedStream;
    type Addr = std::net::SocketAddr;

    async fn accept(&mut self) -> (Self::Io, Self::Addr) {
        self.0.accept_stream().await
    }

    fn local_addr(&self) -> std::io::Result<Self::Addr> {
        self.0.get_local_address()
    }
}

pub(super) async fn serve_requests(
    listener: StreamListener,
    catalog: Arc<Catalog>,
    s3_service: S3Service,
) -> std::io::Result<()> {
    let router = Router::new()
        .route("/v1/config", get(attach_warehouse))
        .route("/v1/{prefix}/namespaces", get(list_namespaces))
        .route("/v1/{prefix}/namespaces/{namespace}", get(load_namespace).head(check_namespace))
        .route("/v1/{prefix}/namespaces/{namespace}/tables", get(list_tables))
        .route("/v1/{prefix}/namespaces/{namespace}/tables/{table}", get(load_table).head(check_table))
        .fallback(refuse_operation)
        .method_not_allowed_fallback(refuse_operation)
        .layer(from_fn_with_state(catalog.clone(), authenticate_request))
        .with_state(catalog);
    // A layer of `router` itself would run after the path is matched.
    let router = Router::new().fallback_service(router).layer(map_request(normalize_path));
    let router = router.layer(from_fn_with_state(s3_service, route_signed_request));
    axum::serve(HttpListener(listener), router).await
}

/// Iceberg's Java library form-encodes names, so its `+` is a space. A client without its header means a plus sign.
/// ClickHouse does not encode a table's name, so what follows a `?` belongs to the name.
async fn normalize_path(mut request: Request) -> Request {
    let (path, headers) = (request.uri().path_and_query().map_or("", |path| path.as_str()), request.headers());
    let normalized_path = match ClientLibrary::from_headers(headers) {
        ClientLibrary::ClickHouse if request.uri().path().contains("/tables/") => path.replace('?', "%3F"),
        _ if headers.contains_key("x-client-version") => path.replace('+', "%20"),
        _ => return request,
    };
    if let Ok(uri) = normalized_path.parse() {
        *request.uri_mut() = uri;
    }
    request
}

async fn authenticate_request(State(catalog): CatalogState, mut request: Request, next: Next) -> Response {
    let started_at = Instant::now();
    let token = request.headers().get(header::AUTHORIZATION).and_then(|value| parse_authorization(value.as_bytes()));
    let find_principal = |token: &str| Principal::find_by_token(&catalog.config, |secret| secret.matches_token(token));
    let Some((principal, token)) = token.as_deref().and_then(find_principal) else {
        let message = "the analytics token is missing or wrong".to_owned();
        return RestError(StatusCode::UNAUTHORIZED, "NotAuthorizedException", message).into_response();
    };
    let client = ClientLibrary::from_headers(request.headers());
    request.extensions_mut().insert(principal);
    request.extensions_mut().insert(token);
    request.extensions_mut().insert(client);
    let (method, uri) = (request.method().clone(), request.uri().clone());
    let response = next.run(request).await;
    let status = response.status().as_u16();
    tracing::debug!(%method, path = uri.path(), status, "catalog request");
    metrics::histogram!("waterline_catalog_request_seconds", "status" => status.to_string())
        .record(started_at.elapsed());
    response
}

async fn refuse_operation() -> RestError {
    let message = "the catalog is read-only and serves only namespaces and tables".to_owned();
    RestError(StatusCode::NOT_ACCEPTABLE, "UnsupportedOperationException", message)
}

#[derive(Deserialize)]
struct Parameters {
    warehouse: Option<String>,
    parent: Option<String>,
}

async fn attach_warehouse(State(catalog): CatalogState, Query(parameters): Query<Parameters>) -> Reply {
    catalog.positions.wait_for_known_lag().await;
    let latest = catalog.positions.attach_latest()?;
    let name = parameters.warehouse.as_deref().filter(|name| !name.is_empty()).unwrap_or(DEFAULT_DATABASE);
    let database_exists = |name: &str| latest.control.tables.values().any(|table| table.database == name);
    let warehouse = Warehouse::from_name(name, latest.watermark, database_exists);
    if let WarehouseKind::Attached(lsn) = warehouse.kind {
        catalog.positions.check_freshness(lsn)?;
    }
    let overrides = json!({ "prefix": warehouse.to_prefix() });
    Ok(Json(json!({ "defaults": {}, "overrides": overrides, "endpoints": ENDPOINTS })))
}

fn parse_prefix(prefix: &str) -> Reply<Warehouse> {
    Ok(Warehouse::parse_prefix(prefix)
        .ok_or_else(|| error!(InvalidInput, "prefix {prefix:?} is not from /v1/config"))?)
}

async fn fetch_pins(catalog: &Catalog, warehouse: &Warehouse) -> Reply<Vec<(String, Lsn)>> {
    Ok(if warehouse.kind == WarehouseKind::History { catalog.positions.fetch_pins().await? } else { Vec::new() })
}

async fn list_namespaces(
    State(catalog): CatalogState,
    Extension(principal): Extension<Principal>,
    Path(prefix): Path<String>,
    Query(parameters): Query<Parameters>,
) -> Reply {
    let warehouse = parse_prefix(&prefix)?;
    if parameters.parent.is_some_and(|parent| !parent.is_empty()) {
        return Ok(Json(json!({ "namespaces": [] })));
    }
    let current_lsn = match warehouse.kind {
        WarehouseKind::Attached(lsn) => lsn,
        _ => catalog.positions.attach_latest()?.watermark,
    };
    let current = catalog.positions.resolve_position(current_lsn, ReadKind::Fresh).await?;
    let mut states = vec![(Position::Lsn(current_lsn), current.control)];
    let pins = fetch_pins(&catalog, &warehouse).await?;
    for (name, lsn) in &pins {
        match catalog.positions.resolve_position(*lsn, ReadKind::History).await {
            // A pin above the watermark is listed after the next fold.
            Err(error) if error.kind == ErrorKind::InvalidInput => {}
            position => states.push((Position::Pin(name), position?.control)),
        }
    }
    let mut namespaces = BTreeSet::new();
    for (position, control) in &states {
        let tables = principal.iter_readable_tables(&control.tables);
        let tables = tables.filter(|table| table.database == warehouse.database);
        namespaces.extend(tables.map(|table| [warehouse.format_namespace(&table.namespace, *position)]));
    }
    Ok(Json(json!({ "namespaces": namespaces })))
}

/// A schema at a position. To a client that may read none of its tables, it does not exist.
struct Namespace {
    position: ResolvedPosition,
    tables: Vec<Arc<TableDescriptor>>,
    client: ClientLibrary,
}

impl Namespace {
    async fn resolve(
        catalog: &Catalog,
        principal: &Principal,
        client: ClientLibrary,
        prefix: &str,
        name: &str,
    ) -> Reply<Self> {
        let warehouse = parse_prefix(prefix)?;
        let report_missing = || {
            let message = format!("namespace {name:?} does not exist in database {:?}", warehouse.database);
            RestError(StatusCode::NOT_FOUND, "NoSuchNamespaceException", message)
        };
        let pins = fetch_pins(catalog, &warehouse).await?;
        let (schema, lsn) = warehouse.parse_namespace(name, &pins).ok_or_else(report_missing)?;
        let kind = if warehouse.kind == WarehouseKind::History { ReadKind::History } else { ReadKind::Fresh };
        let mut position = catalog.positions.resolve_position(lsn, kind).await?;
        let tables = principal.iter_readable_tables(&position.control.tables);
        let tables = tables.filter(|table| table.database == warehouse.database);
        let mut tables: Vec<_> =
            tables.filter(|table| client.matches_name(schema, &table.namespace)).cloned().collect();
        if tables.is_empty() {
            return Err(report_missing());
        }
        // The listing of namespaces reads no files, so a namespace exists even if the correction hides all its tables.
        position.control = catalog.publisher.correct_state(&position).await?;
        tables.retain(|table| !position.control.tables[&table.id].is_hidden);
        Ok(Self { position, tables, client })
    }

    /// `name` may be a table's name followed by `PARTIAL_SUFFIX`.
    fn find_table(&self, name: &str) -> Reply<&Arc<TableDescriptor>> {
        let find_by_name = |name: &str| self.tables.iter().find(|table| self.client.matches_name(name, &table.name));
        find_by_name(name).or_else(|| find_by_name(name.strip_suffix(PARTIAL_SUFFIX)?)).ok_or_else(|| {
            let message = format!("table {name:?} does not exist at position {}", self.position.lsn);
            RestError(StatusCode::NOT_FOUND, "NoSuchTableException", message)
        })
    }

    fn check_freshness(&self, catalog: &Catalog) -> Reply<()> {
        if self.position.kind == ReadKind::Fresh {
            catalog.positions.check_freshness(self.position.lsn)?;
        }
        Ok(())
    }
}

async fn load_namespace(
    State(catalog): CatalogState,
    Extension(principal): Extension<Principal>,
    Extension(client): Extension<ClientLibrary>,
    Path((prefix, name)): Path<(String, String)>,
) -> Reply {
    let namespace = Namespace::resolve(&catalog, &principal, client, &prefix, &name).await?;
    let properties = json!({ "waterline.lsn": namespace.position.lsn.to_string() });
    Ok(Json(json!({ "namespace": [name], "properties": properties })))
}

async fn check_namespace(
    State(catalog): CatalogState,
    Extension(principal): Extension<Principal>,
    Extension(client): Extension<ClientLibrary>,
    Path((prefix, name)): Path<(String, String)>,
) -> Reply<StatusCode> {
    Namespace::resolve(&catalog, &principal, client, &prefix, &name).await.map(|_| StatusCode::NO_CONTENT)
}

async fn list_tables(
    State(catalog): CatalogState,
    Extension(principal): Extension<Principal>,
    Extension(client): Extension<ClientLibrary>,
    Path((prefix, name)): Path<(String, String)>,
) -> Reply {
    let namespace = Namespace::resolve(&catalog, &principal, client, &prefix, &name).await?;
    let identifiers = namespace.tables.iter().map(|table| json!({ "namespace": [name], "name": table.name }));
    Ok(Json(json!({ "identifiers": identifiers.collect::<Vec<_>>() })))
}

async fn check_table(
    State(catalog): CatalogState,
    Extension(principal): Extension<Principal>,
    Extension(client): Extension<ClientLibrary>,
    Path((prefix, namespace, table)): Path<(String, String, String)>,
) -> Reply<StatusCode> {
    Namespace::resolve(&catalog, &principal, client, &prefix, &namespace).await?.find_table(&table)?;
    Ok(StatusCode::NO_CONTENT)
}

/// An engine that ignores case would take one of two such tables for the other.
fn check_name_is_unique(table: &TableDescriptor, principal: &Principal, tables: &Tables) -> Reply<()> {
    let fold_case = |table: &TableDescriptor| [&table.namespace, &table.name].map(|name| name.to_lowercase());
    let folded_name = fold_case(table);
    let mut others = principal.iter_readable_tables(tables).filter(|other| other.id != table.id);
    let Some(other) = others.find(|other| other.database == table.database && fold_case(other) == folded_name) else {
        return Ok(());
    };
    let [name, other_name] = [table, other].map(|table| format!("{:?}.{:?}", table.namespace, table.name));
    Err(error!(Unsupported, "{name} and {other_name} differ only in case; rename one, or use the query server").into())
}

/// ClickHouse puts a table's name into the URL as it is, so `a#b` arrives as `a`, and `a%20b` as the name `a b`.
fn check_clickhouse_request(uri: &Uri, table: &TableDescriptor, namespace: &Namespace) -> Reply<()> {
    let segment = uri.path().rsplit('/').next().unwrap_or_default();
    let is_sent_as_segment = |name: &str| {
        let before_fragment = name.split('#').next().unwrap_or_default();
        before_fragment.strip_suffix('?').unwrap_or(before_fragment).replace('?', "%3F") == segment
    };
    let Some(other) = namespace.tables.iter().find(|other| other.id != table.id && is_sent_as_segment(&other.name))
    else {
        return Ok(());
    };
    Err(error!(
        Unsupported,
        "ClickHouse sends the same request for tables {:?} and {:?}; rename one, percent-encode every character of \
         the name, or use the query server",
        table.name,
        other.name
    )
    .into())
}

/// Returns the table once `principal` may read its files, and `client` would read them correctly. Waits for compaction to repair the current files.
async fn resolve_table(
    catalog: &Catalog,
    principal: &Principal,
    client: ClientLibrary,
    (prefix, namespace, name): &(String, String, String),
) -> Reply<(Namespace, TableSource)> {
    let deadline = Instant::now() + REPAIR_TIMEOUT;
    loop {
        let namespace = Namespace::resolve(catalog, principal, client, prefix, namespace).await?;
        namespace.check_freshness(catalog)?;
        let position = &namespace.position;
        let table = namespace.find_table(name)?;
        if !client.distinguishes_case() {
            check_name_is_unique(table, principal, &position.control.tables)?;
        }
        let latest = catalog.positions.get_latest()?;
        let source = catalog.publisher.prepare_source(position, table, client, &catalog.config.analytics).await?;
        let omitted_column = source.omitted_columns.iter().min_by_key(|(_, defect)| defect.is_repaired_automatically());
        let (refusal, is_repaired_automatically) = match omitted_column {
            Some((column, defect)) if client.matches_name(name, &table.name) => {
                let description = defect.get_description();
                let error = error!(
                    Unsupported,
                    "column {column:?} of table {name:?} {description}, or read the other columns from \
                     \"{name}{PARTIAL_SUFFIX}\", or use the query server"
                );
                (error.into(), defect.is_repaired_automatically())
            }
            _ if principal.can_read_all_tables() || source.build_access_rule().permits_principal(principal) => {
                return Ok((namespace, source));
            }
            _ => {
                let message = format!(
                    "the files of table {name:?} at position {} hold the values of a dropped column, which no grant \
                     covers; read a position after compaction has rewritten them, or use the query server",
                    position.lsn
                );
                (RestError(StatusCode::FORBIDDEN, "ForbiddenException", message), true)
            }
        };
        let is_current = position.lsn >= latest.control.commit_lsn;
        if !is_repaired_automatically || !is_current || Instant::now() > deadline {
            return Err(refusal);
        }
        tokio::time::sleep(REPAIR_POLL_INTERVAL).await;
    }
}

/// Returns the settings with which an engine reads `snapshot`. It reaches the S3 endpoint as it has reached the catalog.
fn build_storage_properties(
    catalog: &Catalog,
    headers: &HeaderMap,
    token: &Secret,
    snapshot: SnapshotName,
) -> Reply<Value> {
    let store = &catalog.config.object_store;
    let mut properties = json!({
        "s3.endpoint": store.endpoint,
        "s3.region": store.region,
        "client.region": store.region,
        "s3.path-style-access": "true",
    });
    if catalog.config.analytics.credential_vending == CredentialVending::None {
        return Ok(properties);
    }
    let get_header = |name| headers.get(name).and_then(|value| value.to_str().ok());
    let host = get_header("host").ok_or_else(|| error!(InvalidInput, "the request has no Host header"))?;
    let uses_tls = catalog.config.tls.is_some() || get_header("x-forwarded-proto") == Some("https");
    let credentials = EngineCredentials::derive_from_token(token, snapshot);
    properties["s3.endpoint"] = format!("{}://{host}", if uses_tls { "https" } else { "http" }).into();
    properties["s3.access-key-id"] = credentials.access_key_id.into();
    properties["s3.secret-access-key"] = credentials.secret_access_key.into();
    properties["s3.session-token"] = SESSION_TOKEN.into();
    Ok(properties)
}

async fn load_table(
    State(catalog): CatalogState,
    Extension(principal): Extension<Principal>,
    Extension(token): Extension<Secret>,
    Extension(client): Extension<ClientLibrary>,
    Path(path): Path<(String, String, String)>,
    uri: Uri,
    headers: HeaderMap,
) -> Reply {
    let (namespace, source) = loop {
        let (namespace, source) = resolve_table(&catalog, &principal, client, &path).await?;
        if client == ClientLibrary::ClickHouse {
            check_clickhouse_request(&uri, &source.descriptor, &namespace)?;
        }
        // Without the lease, publishing could unpack a file that the collector has just deleted.
        if catalog.positions.lease_position(&namespace.position).await? {
            break (namespace, source);
        }
    };
    let published = catalog.publisher.publish_table(&source, namespace.position.manifest.number).await?;
    // The object store or the log may have taken seconds.
    namespace.check_freshness(&catalog)?;
    catalog.snapshots.insert_snapshot(published.snapshot.clone());
    let properties = build_storage_properties(&catalog, &headers, &token, published.snapshot.name)?;
    let root_uri = get_root_uri(&catalog.config.object_store);
    // For each reference to a table, DuckDB replaces these entries one by one while it reads the manifests. A read that
    // finds none takes another table's entry, so two entries cover the manifests.
    let metadata_prefix = format!("{ICEBERG_PREFIX}/{}/", source.descriptor.id);
    let file_prefixes = source.list_storage_ids().into_iter().map(get_table_prefix);
    let prefixes = [metadata_prefix.clone()].into_iter().chain(file_prefixes).chain([metadata_prefix + "manifest-"]);
    let credentials = prefixes
        .filter(|_| client.accepts_several_credentials())
        .map(|prefix| json!({ "prefix": format!("{root_uri}/{prefix}"), "config": properties }));
    let mut metadata = published.metadata.clone();
    metadata["location"] = metadata["location"].as_str().map(|location| client.encode_location(location)).into();
    Ok(Json(json!({
        "metadata-location": client.encode_location(&published.metadata_location),
        "metadata": metadata,
        "config": properties,
        "storage-credentials": credentials.collect::<Vec<_>>(),
    })))
}
