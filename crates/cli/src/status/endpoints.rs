//! Connection settings for clients.

use std::process::Command;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;
use waterline_compute::Installation;
use waterline_protocol::analytics::DEFAULT_DATABASE;
use waterline_protocol::{ClusterConfig, NodeConfig, Role};

const PATH_ESCAPES: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'.').remove(b'-').remove(b'_');
pub const CHANGED_PASSWORD_MESSAGE: &str =
    "postgres_password is out of date: use the password that ALTER ROLE gave the role postgres";

/// How clients connect, without credentials.
#[derive(Serialize)]
pub struct Endpoints {
    postgres_urls: Vec<String>,
    flight_sql_uris: Vec<String>,
    #[serde(skip)]
    pub preferred_flight_sql_uri: Option<String>,
    pub iceberg: Option<IcebergEndpoint>,
    status_page_url: Option<String>,
}

#[derive(Serialize)]
pub struct IcebergEndpoint {
    pub uri: String,
    warehouse: &'static str,
}

fn format_postgres_url(config: &ClusterConfig, node: &NodeConfig, password: Option<&str>) -> String {
    let password = password.map_or(String::new(), |text| format!(":{}", utf8_percent_encode(text, NON_ALPHANUMERIC)));
    let tls_parameters = config.tls.as_ref().map_or(String::new(), |tls| {
        let path = tls.ca_certificate.to_string_lossy();
        format!("?sslmode=verify-full&sslrootcert={}", utf8_percent_encode(&path, PATH_ESCAPES))
    });
    format!("postgresql://postgres{password}@{}/{DEFAULT_DATABASE}{tls_parameters}", node.address)
}

/// Where one node of several is named, it is the first with the lowest `rank_node`.
pub fn list_endpoints<R: Ord>(config: &ClusterConfig, rank_node: impl Fn(&str) -> R) -> Endpoints {
    let (http_scheme, flight_scheme) =
        (config.get_http_scheme(), if config.tls.is_some() { "grpc+tls" } else { "grpc" });
    let find_node = |role| config.iter_nodes(role).min_by_key(|node| rank_node(&node.name));
    let format_flight_sql_uri = |node: &NodeConfig| format!("{flight_scheme}://{}", node.address);
    Endpoints {
        postgres_urls: config.iter_nodes(Role::Compute).map(|node| format_postgres_url(config, node, None)).collect(),
        flight_sql_uris: config.iter_nodes(Role::Query).map(format_flight_sql_uri).collect(),
        preferred_flight_sql_uri: find_node(Role::Query).map(format_flight_sql_uri),
        iceberg: find_node(Role::Metadata)
            .and_then(|node| node.catalog_address.as_ref())
            .map(|address| IcebergEndpoint { uri: format!("{http_scheme}://{address}"), warehouse: DEFAULT_DATABASE }),
        status_page_url: find_node(Role::Log).map(|node| format!("{http_scheme}://{}/", node.admin_address)),
    }
}

/// Returns whether the first compute node rejects `postgres_password`. A password that `ALTER ROLE` has set is part of
/// the data, and so applies in a restored cluster.
pub fn is_password_rejected(config: &ClusterConfig) -> bool {
    let (Ok(installation), Some(node)) = (Installation::find(), config.iter_nodes(Role::Compute).next()) else {
        return false;
    };
    let mut psql = Command::new(installation.get_program("psql"));
    psql.args(["--no-psqlrc", "--no-password", "--command=", &format_postgres_url(config, node, None)]).env_clear();
    psql.env("PGPASSWORD", &config.credentials.postgres_password.0).env("PGCONNECT_TIMEOUT", "2");
    psql.output().is_ok_and(|output| String::from_utf8_lossy(&output.stderr).contains("password authentication failed"))
}

/// Includes credentials only without TLS, which is a trial on loopback. A deployment's status gets pasted and logged.
pub fn format_endpoints(config: &ClusterConfig, endpoints: &Endpoints) -> String {
    let mut postgres_lines = endpoints.postgres_urls.clone();
    let credentials = config.tls.is_none().then_some(&config.credentials);
    match credentials {
        Some(_) if is_password_rejected(config) => postgres_lines.push(CHANGED_PASSWORD_MESSAGE.to_owned()),
        Some(credentials) => {
            let format_url = |node| format_postgres_url(config, node, Some(&credentials.postgres_password.0));
            postgres_lines = config.iter_nodes(Role::Compute).map(format_url).collect();
        }
        None => {}
    }
    let mut lines: Vec<_> = postgres_lines.iter().map(|line| format!("PostgreSQL   {line}")).collect();
    lines.extend(endpoints.flight_sql_uris.iter().map(|uri| format!("Flight SQL   {uri}")));
    if let Some(iceberg) = &endpoints.iceberg {
        let token =
            credentials.map_or(String::new(), |credentials| format!(", token {}", credentials.analytics_token.0));
        lines.push(format!("Iceberg      {} (warehouse {}{token})", iceberg.uri, iceberg.warehouse));
    }
    lines.extend(endpoints.status_page_url.iter().map(|url| format!("Status page  {url}")));
    lines.join("\n")
}
