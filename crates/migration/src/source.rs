//! Reaches the source through PostgreSQL's own clients, so that its URL means what it means to libpq.
//!
//! Invariant: the password is in no argument and no message. [`Source::create_command`] passes it in the environment.

use std::io::{Seek, Write};
use std::path::PathBuf;
use std::process::Stdio;

use anyhow::{Context, Result, bail, ensure};
use percent_encoding::percent_decode_str;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::process::{Child, Command};

use crate::{PermanentError, SESSION_OPTIONS};

/// The parameter exists since PostgreSQL 17. The statement prints nothing.
pub const DISABLE_TRANSACTION_TIMEOUT: &str =
    "SELECT count(set_config(name, '0', false)) FROM pg_settings WHERE name = 'transaction_timeout' \\gset\n";
/// For recursive queries of the catalogs, whose cost the planner overestimates.
pub const DISABLE_JIT: &str = "SET jit = off;";
/// The URL's own parameters follow these, and so override them.
const DEFAULT_PARAMETERS: &str = "connect_timeout=10&keepalives_idle=10&keepalives_interval=5&keepalives_count=10&application_name=waterline_migrate";
/// A session that has this parameter also has `SESSION_OPTIONS`.
const MARKER_PARAMETER: &str = "waterline_migration.has_session_options";
const RESTRICT_KEY: &str = "waterline";

/// The standard error of a client that failed.
#[derive(Debug, thiserror::Error)]
#[error("source: {}", self.0.lines().filter(|line| !line.starts_with("LOCATION:")).collect::<Vec<_>>().join(" "))]
pub struct SourceError(pub String);

impl SourceError {
    /// psql prints `SEVERITY:  SQLSTATE: message`, with the severity in the source's language.
    pub fn get_sqlstate(&self) -> Option<&str> {
        let is_sqlstate = |text: &&str| {
            text.len() == 5 && text.bytes().all(|byte| byte.is_ascii_digit() || byte.is_ascii_uppercase())
        };
        self.0.lines().find_map(|line| Some(line.split_once(":  ")?.1.split_once(": ")?.0).filter(is_sqlstate))
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct SourceUrl {
    /// Without the password and the options.
    pub public_url: String,
    pub password: Option<String>,
    options: String,
}

impl SourceUrl {
    pub fn parse_url(url: &str) -> Result<Self> {
        let remainder = ["postgresql://", "postgres://"].iter().find_map(|scheme| url.trim().strip_prefix(scheme));
        let remainder = remainder.context("--source must be a URL that starts with postgresql://")?;
        let decode_text =
            |text| percent_decode_str(text).decode_utf8().map(String::from).context("--source is not UTF-8");
        let (credentials, remainder) =
            remainder.split_once('@').filter(|(prefix, _)| !prefix.contains('/')).unwrap_or(("", remainder));
        let (user, mut password) =
            credentials.split_once(':').map_or((credentials, None), |(user, text)| (user, Some(text)));
        let (location, query) = remainder.split_once('?').unwrap_or((remainder, ""));
        ensure!(
            !location.contains('@'),
            "--source has an ambiguous @; write @ as %40 and / as %2F in a name or password"
        );
        let (mut public_url, mut options) = (format!("postgresql://{user}@{location}?{DEFAULT_PARAMETERS}"), "");
        for parameter in query.split('&').filter(|parameter| !parameter.is_empty()) {
            let (name, value) = parameter.split_once('=').context("a parameter of --source has no value")?;
            match decode_text(name)?.as_str() {
                "password" => password = Some(value),
                "options" => options = value,
                "client_encoding" | "replication" => {}
                "sslpassword" | "oauth_client_secret" => {
                    bail!("--source may not have {name}; put it in a libpq service file")
                }
                _ => public_url += &format!("&{parameter}"),
            }
        }
        Ok(Self { public_url, password: password.map(decode_text).transpose()?, options: decode_text(options)? })
    }
}

pub fn parse_lsn(text: &str) -> Result<u64> {
    let (high, low) = text.trim().split_once('/').with_context(|| format!("{text:?} is not an LSN"))?;
    Ok(u64::from_str_radix(high, 16)? << 32 | u64::from_str_radix(low, 16)?)
}

pub fn format_lsn(lsn: u64) -> String {
    format!("{:X}/{:X}", lsn >> 32, lsn as u32)
}

pub async fn wait_for_output(child: Child) -> Result<String> {
    let output = child.wait_with_output().await?;
    ensure!(
        output.status.success(),
        SourceError(format!("{} ({})", String::from_utf8_lossy(&output.stderr).trim(), output.status))
    );
    Ok(String::from_utf8(output.stdout)?.trim_end().to_owned())
}

pub struct Source {
    pub url: SourceUrl,
    pub program_directory: PathBuf,
}

impl Source {
    /// `url_suffix` has further parameters, each after an ampersand.
    pub fn create_command(&self, program: &str, url_suffix: &str) -> Command {
        let mut command = Command::new(self.program_directory.join(program));
        command.args(["--no-password", &format!("--dbname={}&client_encoding=UTF8{url_suffix}", self.url.public_url)]);
        command.env("PGOPTIONS", format!("{} {SESSION_OPTIONS} -c {MARKER_PARAMETER}=on", self.url.options));
        command
            .env_remove("PGTZ")
            .env_remove("PGDATESTYLE")
            .envs(self.url.password.iter().map(|text| ("PGPASSWORD", text)));
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
        command
    }

    /// Returns a `pg_recvlogical` that logs its confirmations in English, and the LSN at which the source starts.
    pub fn create_receiver_command(&self, monetary_locale: &str) -> Command {
        let mut command = self.create_command("pg_recvlogical", "");
        let locale = monetary_locale.replace('\\', r"\\").replace(' ', r"\ ");
        let options = format!("{SESSION_OPTIONS} -c client_min_messages=log -c lc_monetary={locale}");
        command.env("PGOPTIONS", format!("{} {options}", self.url.options));
        command.env("LC_ALL", "C").arg("--verbose");
        command
    }

    pub fn create_psql_command(&self, url_suffix: &str) -> Command {
        let mut command = self.create_command("psql", url_suffix);
        command.args(["-XqAt", "--set=VERBOSITY=verbose", "--set=ON_ERROR_STOP=on"]);
        command
    }

    pub fn create_script_command(&self, script: &str) -> Result<Command> {
        let (mut command, mut input) = (self.create_psql_command(""), tempfile::tempfile()?);
        writeln!(input, "SET search_path = pg_catalog; {DISABLE_TRANSACTION_TIMEOUT}{script}")?;
        input.rewind()?;
        command.stdin(input);
        Ok(command)
    }

    pub fn spawn_script(&self, script: &str) -> Result<Child> {
        self.create_script_command(script)?.spawn().context("cannot run psql")
    }

    /// Runs `script` without the options that give values one text form. The `reset_val` of `search_path` is the login's.
    pub async fn run_with_default_settings(&self, script: &str) -> Result<String> {
        let mut command = self.create_script_command(script)?;
        command.env("PGOPTIONS", &self.url.options);
        wait_for_output(command.spawn().context("cannot run psql")?).await
    }

    pub async fn run_script(&self, script: &str) -> Result<String> {
        wait_for_output(self.spawn_script(script)?).await
    }

    /// Fails if `PGOPTIONS` does not reach the source, which may then round values, and hides the start of its stream.
    pub async fn check_session_options(&self) -> Result<()> {
        let marker = self.run_script(&format!("SELECT current_setting('{MARKER_PARAMETER}', true)")).await?;
        let message = "the source does not get the connection options of the migration, so its values may be inexact; \
            move `options` from the libpq service to --source, connect without a pooler, and abort a started migration";
        ensure!(marker == "on", PermanentError(message.into()));
        Ok(())
    }

    /// The fields of `T` are the columns of `query`.
    pub async fn query_rows<T: DeserializeOwned>(&self, query: &str) -> Result<Vec<T>> {
        self.query_rows_after("", query).await
    }

    /// Runs `setup_script`, which must print nothing, in the session of `query`.
    pub async fn query_rows_after<T: DeserializeOwned>(&self, setup_script: &str, query: &str) -> Result<Vec<T>> {
        let script = format!("{setup_script} SELECT coalesce(json_agg(result), '[]') FROM ({query}) AS result");
        Ok(serde_json::from_str(&self.run_script(&script).await?)?)
    }

    /// Returns SQL without psql's commands. An unchanged schema gives the same text.
    pub async fn dump_schema(&self) -> Result<String> {
        let mut command = self.create_command("pg_dump", "");
        command.args(["--schema-only", "--encoding=UTF8", "--no-tablespaces", "--no-table-access-method"]);
        command.args(["--no-publications", "--no-subscriptions", "--restrict-key", RESTRICT_KEY]);
        let dump = wait_for_output(command.spawn().context("cannot run pg_dump")?).await?;
        let bounds = dump.find("\nSET ").zip(dump.rfind(&format!("\\unrestrict {RESTRICT_KEY}")));
        bounds.map(|(start, end)| dump[start..end].to_owned()).context("the output of pg_dump has an unknown format")
    }

    /// Commits an empty transaction that pgoutput sends. The returned LSN is above all earlier commits, and at most its own.
    pub async fn emit_marker(&self) -> Result<u64> {
        let script = "SET synchronous_commit = local; SELECT pg_logical_emit_message(true, 'waterline_migration', '')";
        parse_lsn(&self.run_script(script).await?)
    }
}
