//! The locale of the target database: the source's, or the nearest one that does not depend on the operating system.

use anyhow::{Context, Result};
use serde::Deserialize;
use waterline_migration::source::Source;
use waterline_migration::target::Connection;

use super::report::Finding;
use super::state::Migration;

/// The names of the locale columns depend on the version.
const DATABASE_QUERY: &str = "
SELECT datname::text AS name, datdba::regrole::text AS owner, datcollate::text AS collation, CASE
    WHEN fields ->> 'datlocprovider' IN ('i', 'b') THEN format('LOCALE_PROVIDER %s %1$s_LOCALE %L',
        CASE fields ->> 'datlocprovider' WHEN 'i' THEN 'ICU' ELSE 'BUILTIN' END,
        coalesce(fields ->> 'datlocale', fields ->> 'daticulocale'))
        || coalesce(' ICU_RULES ' || quote_literal(fields ->> 'daticurules'), '')
    WHEN datcollate IN ('C', 'POSIX') AND datctype IN ('C', 'POSIX') THEN 'LOCALE_PROVIDER BUILTIN BUILTIN_LOCALE ''C'''
    WHEN datcollate ~ '^(C|POSIX)($|[.])' THEN 'LOCALE_PROVIDER BUILTIN BUILTIN_LOCALE ''C.UTF-8''' END AS locale_options,
    CASE WHEN datctype IN ('C', 'POSIX') THEN 'C' ELSE 'C.UTF-8' END AS ctype
FROM pg_database, to_jsonb(pg_database) AS fields WHERE datname = current_database()";
/// Under every locale provider, text search and these extensions classify characters by LC_CTYPE.
const CTYPE_DEPENDENT_WORDS: [&str; 5] = ["tsvector", "tsquery", "TEXT SEARCH", "pg_trgm", "ltree"];

#[derive(Deserialize)]
pub struct SourceDatabase {
    pub name: String,
    owner: String,
    collation: String,
    /// `None` for a collation of the operating system.
    locale_options: Option<String>,
    /// The LC_CTYPE that the target needs.
    ctype: String,
}

impl SourceDatabase {
    pub async fn fetch_description(source: &Source) -> Result<Self> {
        source.query_rows(DATABASE_QUERY).await?.pop().context("the source has no current database")
    }

    pub fn format_options(&self) -> String {
        let locale_options = self.locale_options.as_deref().unwrap_or_default();
        format!("OWNER {} TEMPLATE template0 LC_CTYPE '{}' {locale_options}", self.owner, self.ctype)
    }

    /// Refuses to create `target_name` if the operator must choose its collation.
    pub fn check_creation(&self, target_name: &str) -> Option<Finding> {
        let message = format!(
            "the collation {} comes from the operating system; first create the target database {target_name:?} \
             with LC_CTYPE '{}', and with LOCALE_PROVIDER icu for a linguistic order",
            self.collation, self.ctype
        );
        self.locale_options.is_none().then_some(Finding { is_refusal: true, message })
    }

    pub async fn compare_locale(&self, migration: &Migration, target: &Connection) -> Result<Vec<Finding>> {
        let (name, row) = (&migration.plan.database, target.query_rows(DATABASE_QUERY, &[]).await?.remove(0));
        let mut findings = Vec::new();
        if row.get::<_, Option<String>>("locale_options") != self.locale_options {
            let message = format!(
                "the target database {name:?} has another locale than the source, so text may sort differently"
            );
            findings.push(Finding { is_refusal: false, message });
        }
        if row.get::<_, &str>("ctype") != self.ctype {
            let message = format!(
                "the target database {name:?} has another LC_CTYPE than the source, so text search and trigrams classify \
                 non-ASCII characters differently; create it with LC_CTYPE '{}'",
                self.ctype
            );
            let is_refusal = CTYPE_DEPENDENT_WORDS.iter().any(|word| migration.plan.schema_dump.contains(word));
            findings.push(Finding { is_refusal, message });
        }
        Ok(findings)
    }
}
