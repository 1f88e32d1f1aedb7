//! The log on standard error. Every line names its node, because the nodes of a machine share one stream.

use std::io::{self, IsTerminal, Write};

use clap::{Args, ValueEnum};
use tracing_subscriber::EnvFilter;

#[derive(Args)]
pub struct LogOptions {
    /// WATERLINE_LOG selects the levels, as in `warn,waterline_log=debug`
    #[arg(long, value_enum, default_value = "text", env = "WATERLINE_LOG_FORMAT")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

/// Receives one whole event per `write`.
#[derive(Clone)]
struct NamedWriter {
    format: LogFormat,
    /// Needs no escaping: it is a validated node name.
    process_name: String,
}

impl Write for NamedWriter {
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        let (prefix, rest) = match self.format {
            LogFormat::Text => (format!("{} ", self.process_name), event),
            LogFormat::Json => (format!("{{\"process\":\"{}\",", self.process_name), &event[1..]),
        };
        io::stderr().write_all(&[prefix.as_bytes(), rest].concat())?;
        Ok(event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl LogOptions {
    pub fn initialize_logging(&self, process_name: &str) {
        // The certificate verifier logs every failed attempt, which the caller reports once.
        let filter = EnvFilter::try_from_env("WATERLINE_LOG")
            .unwrap_or_else(|_| EnvFilter::new("warn,waterline=info,rustls_platform_verifier=off"));
        let writer = NamedWriter { format: self.log_format, process_name: process_name.to_owned() };
        let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(move || writer.clone());
        // The report of a failed write would go to the same full disk, and panic.
        let builder = builder.log_internal_errors(false);
        match self.log_format {
            LogFormat::Text => builder.with_ansi(io::stderr().is_terminal()).init(),
            LogFormat::Json => builder.json().flatten_event(true).init(),
        }
    }

    pub fn to_argument(&self) -> String {
        format!("--log-format={:?}", self.log_format).to_lowercase()
    }
}
