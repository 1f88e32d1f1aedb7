//! A node's HTTP listener for status, health, metrics and the status page. It changes nothing in the node.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{Html, IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use metrics::gauge;
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use waterline_protocol::ClusterConfig;
use waterline_protocol::NodeContext;
use waterline_protocol::authorization::parse_authorization;
use waterline_protocol::reloader::reload_all;
use waterline_protocol::transport::verify_certificate;
use waterline_protocol::transport::{AcceptedStream, StreamListener, Transport};

use crate::deploy::certificates::get_expiry_time;
use crate::process::Process;
use crate::status::{
    CERTIFICATE_EXPIRY_METRIC, CONFIG_INVALID_METRIC, ClusterStatus, DISK_BUDGET_METRIC, NodeReport, collect_status,
};

const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; style-src 'unsafe-inline'; img-src data:";
/// Histograms buffer their samples until the recorder's upkeep.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
struct AdminState {
    context: NodeContext,
    metrics: PrometheusHandle,
}

struct AdminListener(StreamListener);

impl axum::serve::Listener for AdminListener {
    type Io = AcceptedStream;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (AcceptedStream, SocketAddr) {
        self.0.accept_stream().await
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        self.0.get_local_address()
    }
}

pub async fn spawn_listener(context: &NodeContext) -> Result<()> {
    let listener = StreamListener::bind(&context.node.admin_address, context.config.tls.as_ref(), "http/1.1").await?;
    let state = AdminState { context: context.clone(), metrics: PrometheusBuilder::new().install_recorder()? };
    if let Some(tls) = &context.config.tls {
        gauge!(CERTIFICATE_EXPIRY_METRIC).set(get_expiry_time(tls)? as f64);
    }
    tokio::spawn(run_upkeep(state.clone()));
    tokio::spawn(axum::serve(AdminListener(listener), create_router(state)).into_future());
    Ok(())
}

async fn run_upkeep(AdminState { context, metrics }: AdminState) {
    loop {
        tokio::time::sleep(UPKEEP_INTERVAL).await;
        metrics.run_upkeep();
        reload_all();
        gauge!(CONFIG_INVALID_METRIC).set(f64::from(has_invalid_files(&context)));
        if let Some(Ok(expiry_time)) = context.config.tls.as_ref().map(get_expiry_time) {
            gauge!(CERTIFICATE_EXPIRY_METRIC).set(expiry_time as f64);
        }
    }
}

/// Returns whether the configuration file or a TLS file cannot be loaded, so that its previous values are in effect.
fn has_invalid_files(context: &NodeContext) -> bool {
    context.config_path.as_ref().is_some_and(|path| ClusterConfig::load(path).is_err())
        || Transport::new(&context.config).is_err()
        || context.config.tls.as_ref().is_some_and(|files| verify_certificate(files).is_err())
}

fn create_router(state: AdminState) -> Router {
    let page = ([(header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)], Html(include_str!("status_page.html")));
    let script = ([(header::CONTENT_TYPE, "text/javascript; charset=utf-8")], include_str!("status_page.js"));
    let mut router = Router::new()
        .route("/", get(page))
        .route("/status_page.js", get(script))
        .route("/cluster", get(get_cluster_status))
        .route("/status", get(get_report))
        .route("/metrics", get(render_metrics));
    // Without TLS the listener is on loopback.
    if state.context.config.tls.is_some() {
        router = router.route_layer(middleware::from_fn_with_state(state.clone(), authenticate_request));
    }
    router.route("/health", get(check_health)).with_state(state)
}

async fn authenticate_request(State(state): State<AdminState>, request: Request, next: Next) -> Response {
    let is_accepted = |token: String| {
        state.context.config.with_current(|ClusterConfig { credentials, .. }| {
            credentials
                .iter_cluster_secrets()
                .chain(&credentials.monitoring_token)
                .any(|secret| secret.matches_token(&token))
        })
    };
    let token = request.headers().get(header::AUTHORIZATION).and_then(|value| parse_authorization(value.as_bytes()));
    if token.is_some_and(is_accepted) {
        return next.run(request).await;
    }
    let challenge = [(header::WWW_AUTHENTICATE, "Basic realm=\"waterline\"")];
    (StatusCode::UNAUTHORIZED, challenge, "credentials.monitoring_token is required\n").into_response()
}

async fn get_report(State(state): State<AdminState>) -> Json<NodeReport> {
    Json(NodeReport::new(&state.context, &state.metrics.render()))
}

async fn get_cluster_status(State(state): State<AdminState>) -> Result<Json<ClusterStatus>, (StatusCode, String)> {
    let status = collect_status(&state.context.reload_config(), None).await;
    status.map(Json).map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}")))
}

async fn check_health(State(state): State<AdminState>) -> (StatusCode, &'static str) {
    let status = state.context.get_status();
    match status.is_ready && !status.refuses_clients {
        true => (StatusCode::OK, "ready\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
    }
}

async fn render_metrics(State(state): State<AdminState>) -> String {
    let (status, node) = (state.context.get_status(), &state.context.node);
    gauge!("waterline_node_info", "node" => node.name.to_string(), "role" => node.role.to_string()).set(1);
    gauge!("waterline_node_ready").set(u8::from(status.is_ready));
    gauge!("waterline_node_leader").set(u8::from(status.is_leader));
    gauge!("waterline_node_problem").set(u8::from(status.problem.is_some() || status.lacks_object_store));
    if let Some(lag_seconds) = status.analytics_lag_seconds {
        gauge!("waterline_analytics_lag_seconds").set(lag_seconds);
    }
    gauge!("waterline_node_disk_used_bytes").set(status.disk_used_bytes as f64);
    gauge!(DISK_BUDGET_METRIC).set(node.disk_budget.as_u64() as f64);
    gauge!("waterline_node_memory_budget_bytes").set(node.memory_budget.as_u64() as f64);
    if let Ok(resource_use) = Process::from_pid(std::process::id()).and_then(|process| process.measure_tree()) {
        gauge!("process_cpu_seconds_total").set(resource_use.cpu_seconds);
        gauge!("process_written_bytes_total").set(resource_use.written_bytes as f64);
        gauge!("process_anonymous_memory_bytes").set(resource_use.anonymous_bytes as f64);
    }
    state.metrics.render()
}
