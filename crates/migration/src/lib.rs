//! The data path of `waterline migrate`: source, [`spool`], [`batch`], [`apply`], target.

pub mod apply;
mod batch;
pub mod dump;
mod pgoutput;
pub mod settings;
pub mod source;
pub mod spool;
mod statements;
pub mod table;
pub mod target;
pub mod tls;
pub mod xml;

/// The SQLSTATE classes of errors that a retry can overcome.
const TRANSIENT_ERROR_CLASSES: [&str; 7] = ["08", "40", "53", "55", "57", "58", "72"];

/// An error that a retry would meet again.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct PermanentError(pub String);

pub fn create_schema_error(cause: impl std::fmt::Display) -> anyhow::Error {
    PermanentError(format!("the source's schema has changed: {cause}")).into()
}

/// Returns the SQLSTATE that the source or the target reported.
pub fn get_sqlstate(error: &anyhow::Error) -> Option<&str> {
    match error.downcast_ref::<tokio_postgres::Error>() {
        Some(error) => error.code().map(|sqlstate| sqlstate.code()),
        None => error.downcast_ref::<source::SourceError>()?.get_sqlstate(),
    }
}

/// Whether the target's error comes from a RAISE statement.
pub fn is_raised_by_plpgsql(error: &anyhow::Error) -> bool {
    let routine = error.downcast_ref::<tokio_postgres::Error>().and_then(|error| error.as_db_error()?.routine());
    routine == Some("exec_stmt_raise")
}

pub fn is_permanent(error: &anyhow::Error) -> bool {
    let is_transient = |sqlstate: &str| TRANSIENT_ERROR_CLASSES.iter().any(|class| sqlstate.starts_with(class));
    error.is::<PermanentError>() || get_sqlstate(error).is_some_and(|sqlstate| !is_transient(sqlstate))
}

/// The options of a session that reads the settings which the application's sessions have.
const MINIMAL_OPTIONS: &str = "-c search_path=pg_catalog";
/// Both sides use these, so that a value has one text form, and no configured timeout or policy applies. A transaction
/// that evaluates users' expressions replaces them by [`settings::SourceSettings`].
const SESSION_OPTIONS: &str = "-c search_path=pg_catalog -c datestyle=ISO,MDY -c intervalstyle=postgres -c timezone=UTC \
    -c extra_float_digits=3 -c bytea_output=hex -c lc_monetary=C -c xmloption=content -c array_nulls=on \
    -c standard_conforming_strings=on -c row_security=off -c client_min_messages=error -c statement_timeout=0 \
    -c lock_timeout=0 -c idle_session_timeout=0 -c idle_in_transaction_session_timeout=0 \
    -c default_transaction_read_only=off -c default_transaction_isolation=read\\ committed";
