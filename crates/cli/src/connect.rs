//! `waterline connect`: settings that connect a client, ready to paste or pipe. They leave the engine's SQL dialect as it is.

use anyhow::{Context, Result, bail};
use clap::{Args, ValueEnum};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use waterline_protocol::analytics::{CredentialVending, DEFAULT_DATABASE};
use waterline_protocol::config::{AccessKey, split_address};
use waterline_protocol::{ClusterConfig, Role};

use crate::deploy::certificates::find_client_authorities;
use crate::status::{CHANGED_PASSWORD_MESSAGE, collect_status, is_password_rejected, list_endpoints};
use crate::target::Target;

#[derive(Args)]
pub struct ConnectArguments {
    #[command(flatten)]
    target: Target,
    engine: Engine,
    #[arg(long, default_value = DEFAULT_DATABASE)]
    database: String,
    /// Use the token of this [[analytics.user]] instead of the one that reads every table
    #[arg(long)]
    user: Option<String>,
    /// For a Trino that cannot take credentials from the catalog: include analytics.engine_key
    #[arg(long, conflicts_with = "user")]
    object_store_key: bool,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Engine {
    /// A section of ~/.pg_service.conf, for psql, pg_dump and other libpq clients
    Postgres,
    /// SQL
    Duckdb,
    /// Python
    Pyiceberg,
    /// Python
    Polars,
    /// SQL, also for chdb
    Clickhouse,
    /// A catalog properties file
    Trino,
    /// Python, through the query server
    Adbc,
}

struct Connection<'a> {
    uri: &'a str,
    database: &'a str,
    token: &'a str,
    /// The file of the authority that signed the cluster's certificates.
    ca_path: Option<String>,
}

pub async fn print_connection_settings(arguments: &ConnectArguments) -> Result<()> {
    let config = arguments.target.load_config()?;
    if arguments.object_store_key && arguments.engine != Engine::Trino {
        bail!("--object-store-key applies only to trino");
    }
    if arguments.engine == Engine::Postgres && arguments.user.is_some() {
        bail!("--user names an analytics user, which PostgreSQL does not know");
    }
    if arguments.engine == Engine::Postgres && arguments.database.contains(['\n', '\r']) {
        bail!("--database contains a line break, which a libpq service file cannot hold");
    }
    let token = match &arguments.user {
        None => &config.credentials.analytics_token,
        Some(name) => {
            let user = config.analytics.users.iter().find(|user| user.name == *name);
            &user.with_context(|| format!("no [[analytics.user]] is named {name:?}"))?.token
        }
    };
    let status = collect_status(&config, arguments.target.get_local_cluster()?.as_ref()).await?;
    let endpoints = list_endpoints(&config, |name| status.rank_node(name));
    let uri = match arguments.engine {
        Engine::Adbc => endpoints.preferred_flight_sql_uri.as_ref().context("the cluster has no query node")?,
        _ => &endpoints.iceberg.as_ref().context("the cluster has no metadata node")?.uri,
    };
    let ca_path = config.tls.as_ref().map(|tls| match arguments.engine {
        Engine::Duckdb | Engine::Pyiceberg | Engine::Polars => {
            find_client_authorities(&tls.ca_certificate).display().to_string()
        }
        _ => tls.ca_certificate.display().to_string(),
    });
    let connection = Connection { uri, database: &arguments.database, token: &token.encode_token(), ca_path };
    let store = &config.object_store;
    let reads_bucket = arguments.object_store_key || config.analytics.credential_vending == CredentialVending::None;
    let s3_endpoint = if reads_bucket { &store.endpoint } else { uri };
    let settings = match arguments.engine {
        Engine::Postgres => connection.format_postgres_service(&config),
        Engine::Duckdb => connection.format_duckdb(),
        Engine::Pyiceberg => connection.format_pyiceberg(),
        Engine::Polars => connection.format_polars(),
        Engine::Clickhouse => connection.format_clickhouse(s3_endpoint, &store.bucket),
        Engine::Trino => {
            let key = arguments.object_store_key.then_some(config.analytics.engine_key.as_ref());
            let key = key.map(|key| key.context("--object-store-key needs analytics.engine_key in the configuration"));
            connection.format_trino(s3_endpoint, &store.region, key.transpose()?)
        }
        Engine::Adbc => connection.format_adbc(),
    };
    print!("{settings}");
    Ok(())
}

const PYICEBERG_PATCHES: &str = include_str!("pyiceberg_patches.py");
const POLARS_FUNCTION: &str =
    "import polars\n\n\ndef scan_table(name):\n    return polars.scan_iceberg(catalog.load_table(name))\n";

impl Connection<'_> {
    fn format_tls_option(&self, format_option: fn(&str) -> String) -> String {
        self.ca_path.as_deref().map(format_option).unwrap_or_default()
    }

    /// libpq takes each value as it is, up to the end of its line.
    fn format_postgres_service(&self, config: &ClusterConfig) -> String {
        let addresses = config.iter_nodes(Role::Compute).filter_map(|node| split_address(&node.address));
        let (hosts, ports): (Vec<_>, Vec<_>) = addresses.map(|(host, port)| (host, port.to_string())).unzip();
        let tls = self.format_tls_option(|path| format!("sslmode=verify-full\nsslrootcert={path}\n"));
        let password = match is_password_rejected(config) {
            true => format!("# {CHANGED_PASSWORD_MESSAGE}"),
            false => format!("password={}", config.credentials.postgres_password.0),
        };
        format!(
            "[waterline]\nhost={}\nport={}\ndbname={}\nuser=postgres\n{password}\nconnect_timeout=10\n{tls}",
            hosts.join(","),
            ports.join(","),
            self.database,
        )
    }

    /// A cursor is another connection, which shares only the global settings and the attached databases.
    fn format_duckdb(&self) -> String {
        let tls = self.format_tls_option(|path| format!("SET GLOBAL ca_cert_file = {};\n", quote_sql(path)));
        let [uri, database, token] = [self.uri, self.database, self.token].map(quote_sql);
        format!(
            "{tls}ATTACH IF NOT EXISTS ':memory:' AS memory (READ_WRITE);\n\
             LOAD httpfs;\n\
             SET GLOBAL httpfs_enable_credential_refresh = false;\n\
             USE memory.main;\n\
             DETACH DATABASE IF EXISTS waterline;\n\
             ATTACH {database} AS waterline (TYPE iceberg, ENDPOINT {uri}, TOKEN {token});\n\
             USE waterline.public;\n"
        )
    }

    fn format_pyiceberg(&self) -> String {
        let tls = self.format_tls_option(|path| format!(", ssl={{\"cabundle\": {}}}", quote_python(path)));
        let [uri, database, token] = [self.uri, self.database, self.token].map(quote_python);
        format!(
            "{PYICEBERG_PATCHES}\n\
             from pyiceberg.catalog.rest import RestCatalog\n\n\
             catalog = RestCatalog(\"waterline\", uri={uri}, warehouse={database}, token={token}{tls})\n"
        )
    }

    /// Polars reads the files with its own client, which takes its authorities from the environment.
    fn format_polars(&self) -> String {
        let tls = self
            .format_tls_option(|path| format!("import os\n\nos.environ[\"SSL_CERT_FILE\"] = {}\n", quote_python(path)));
        format!("{}\n{tls}{POLARS_FUNCTION}", self.format_pyiceberg())
    }

    fn format_clickhouse(&self, endpoint: &str, bucket: &str) -> String {
        let values = [
            format!("{}/v1", self.uri),
            self.database.to_owned(),
            format!("Authorization: Bearer {}", self.token),
            format!("{}/{bucket}", endpoint.trim_end_matches('/')),
        ];
        let [uri, database, header, storage] = values.map(|value| quote_sql(&value.replace('\\', "\\\\")));
        format!(
            "SET allow_database_iceberg = 1;\n\
             DROP DATABASE IF EXISTS waterline;\n\
             CREATE DATABASE waterline ENGINE = DataLakeCatalog({uri})\n\
             SETTINGS catalog_type = 'rest', warehouse = {database}, auth_header = {header},\n    \
             storage_endpoint = {storage};\n"
        )
    }

    /// Trino attaches once for its lifetime, so it names positions by namespace.
    fn format_trino(&self, endpoint: &str, region: &str, key: Option<&AccessKey>) -> String {
        let warehouse = format!("{}.positions", self.database);
        let mut properties = vec![
            ("connector.name", "iceberg"),
            ("iceberg.catalog.type", "rest"),
            ("iceberg.rest-catalog.uri", self.uri),
            ("iceberg.rest-catalog.warehouse", &warehouse),
            ("iceberg.rest-catalog.security", "OAUTH2"),
            ("iceberg.rest-catalog.oauth2.token", self.token),
            ("fs.native-s3.enabled", "true"),
            ("s3.endpoint", endpoint),
            ("s3.region", region),
            ("s3.path-style-access", "true"),
        ];
        match key {
            Some(key) => properties
                .extend([("s3.aws-access-key", &*key.access_key_id), ("s3.aws-secret-key", &key.secret_access_key.0)]),
            None => properties.push(("iceberg.rest-catalog.vended-credentials-enabled", "true")),
        }
        properties.iter().map(|(name, value)| format!("{name}={}\n", escape_property(value))).collect()
    }

    fn format_adbc(&self) -> String {
        let tls = self.format_tls_option(|path| {
            format!("options[\"adbc.flight.sql.client_option.tls_root_certs\"] = open({}).read()\n", quote_python(path))
        });
        let database = utf8_percent_encode(self.database, NON_ALPHANUMERIC).to_string();
        let [uri, database, header] = [self.uri, &database, &format!("Bearer {}", self.token)].map(quote_python);
        format!(
            "import adbc_driver_flightsql.dbapi\n\n\
             options = {{\n    \
             \"adbc.flight.sql.authorization_header\": {header},\n    \
             \"adbc.flight.sql.rpc.call_header.database\": {database},\n\
             }}\n\
             {tls}connection = adbc_driver_flightsql.dbapi.connect({uri}, db_kwargs=options, autocommit=True)\n"
        )
    }
}

fn quote_sql(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// A JSON string is also a Python string.
fn quote_python(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}

fn escape_property(text: &str) -> String {
    let escape_unit = |unit: u16| match char::from_u32(unit.into()) {
        Some(character) if character.is_ascii_graphic() && character != '\\' => character.to_string(),
        _ => format!("\\u{unit:04x}"),
    };
    text.encode_utf16().map(escape_unit).collect()
}
