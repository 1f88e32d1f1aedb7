//! Which tables an analytics client sees. The catalog and the query server share these rules.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waterline_types::{TableDescriptor, TableId};

use crate::ClusterConfig;
use crate::config::{AccessKey, Secret};

pub const DEFAULT_DATABASE: &str = "postgres";

pub type Tables = BTreeMap<TableId, Arc<TableDescriptor>>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct AnalyticsConfig {
    /// Tokens that read only the granted tables. `credentials.analytics_token` reads every table that is not hidden.
    #[serde(rename = "user", skip_serializing_if = "Vec::is_empty")]
    pub users: Vec<AnalyticsUser>,
    pub credential_vending: CredentialVending,
    /// Only the catalogs of cluster version 5 use this key and the next. They share the file during a rolling upgrade.
    pub sts_endpoint: Option<String>,
    pub role_arn: Option<String>,
    /// For engines that cannot take credentials from the catalog. It reads every table's files but no system table.
    pub engine_key: Option<AccessKey>,
    /// Makes the catalog serve `citext` and text in a nondeterministic collation. Off, because engines then miss rows in
    /// filters and joins. Turn it on if all values are normalized. See `journal/bugs/citext_compares_as_bytes.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub allow_plain_text_comparison: bool,
    /// Makes the catalog serve ClickHouse a wide decimal as `Decimal(76, 9)`. Off, because it then truncates constants and
    /// quotients. Turn it on if 9 fractional digits suffice. See `journal/bugs/clickhouse_truncates_to_nine_digits.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub allow_decimal_rescaling: bool,
}

/// What the catalog gives an engine to read a table's files with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum CredentialVending {
    /// Credentials for the catalog's S3 endpoint, which checks the token and the file at each request.
    #[default]
    #[serde(alias = "sts")]
    Catalog,
    /// Nothing: engines read the bucket with their own credentials, so no byte of a scan crosses a metadata node. Off,
    /// because grants then bind only the catalog and the query server. Turn it on if every engine may read every table.
    /// See `journal/decisions/analytics-credentials.md`.
    None,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AnalyticsUser {
    pub name: String,
    pub token: Secret,
    pub grants: Vec<Grant>,
}

/// An absent `schema` or `table` matches all.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    pub database: String,
    pub schema: Option<String>,
    pub table: Option<String>,
}

/// An authenticated analytics client.
#[derive(Clone, Debug)]
pub struct Principal {
    /// `None` grants every table that is not hidden.
    grants: Option<Arc<[Grant]>>,
}

impl Principal {
    pub const UNRESTRICTED: Self = Self { grants: None };

    pub fn authenticate_token(config: &ClusterConfig, token: &str) -> Option<Self> {
        if token.is_empty() {
            return None;
        }
        Self::find_by_token(config, |secret| secret.matches_token(token)).map(|(principal, _)| principal)
    }

    /// Returns the first token of the current configuration that satisfies `is_match`, and its owner.
    pub fn find_by_token(config: &ClusterConfig, is_match: impl Fn(&Secret) -> bool) -> Option<(Self, Secret)> {
        config.with_current(|config| {
            if let Some(token) = config.credentials.iter_analytics_tokens().find(|token| is_match(token)) {
                return Some((Self::UNRESTRICTED, token.clone()));
            }
            let user = config.analytics.users.iter().find(|user| is_match(&user.token))?;
            Some((Self { grants: Some(user.grants.as_slice().into()) }, user.token.clone()))
        })
    }

    pub fn can_read_all_tables(&self) -> bool {
        self.grants.is_none()
    }

    pub fn can_read_table(&self, table: &TableDescriptor) -> bool {
        let covers_table = |grant: &Grant| {
            grant.database == table.database
                && grant.schema.as_ref().is_none_or(|schema| *schema == table.namespace)
                && grant.table.as_ref().is_none_or(|name| *name == table.name)
        };
        !table.is_hidden && self.grants.as_ref().is_none_or(|grants| grants.iter().any(covers_table))
    }

    /// Returns whether a grant covers the rows of `table`, directly or as a partition.
    pub fn can_read_rows(&self, table: &Arc<TableDescriptor>, tables: &Tables) -> bool {
        iter_ancestors(table, tables).any(|table| self.can_read_table(table))
    }

    pub fn iter_readable_tables<'a>(&self, tables: &'a Tables) -> impl Iterator<Item = &'a Arc<TableDescriptor>> {
        tables.values().filter(|table| self.can_read_table(table))
    }
}

/// Returns the tables and partitions whose rows an `[[analytics.user]]` of the current configuration may read.
pub fn list_granted_tables(config: &ClusterConfig, tables: &Tables) -> BTreeSet<TableId> {
    let grants =
        config.with_current(|config| config.analytics.users.iter().flat_map(|user| user.grants.clone()).collect());
    let all_users = Principal { grants: Some(grants) };
    tables.values().filter(|table| all_users.can_read_rows(table, tables)).map(|table| table.id).collect()
}

/// Iterates over `table` and the partitioned tables above it.
pub fn iter_ancestors<'a>(
    table: &'a Arc<TableDescriptor>,
    tables: &'a Tables,
) -> impl Iterator<Item = &'a Arc<TableDescriptor>> {
    std::iter::successors(Some(table), |table| tables.get(&table.parent?)).take(tables.len())
}

/// Returns the tables whose rows make up `root`: itself, followed by its partitions at every depth.
pub fn collect_partitions<'a>(tables: &'a Tables, root: &'a Arc<TableDescriptor>) -> Vec<&'a Arc<TableDescriptor>> {
    let descends_from_root = |table: &&Arc<TableDescriptor>| {
        let ancestors = std::iter::successors(table.parent, |id| tables.get(id)?.parent);
        table.id != root.id && ancestors.take(tables.len()).any(|id| id == root.id)
    };
    std::iter::once(root).chain(tables.values().filter(descends_from_root)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_table(id: u32, name: &str, parent: Option<u32>) -> TableDescriptor {
        let (database, namespace) = ("shop".to_owned(), "public".to_owned());
        let (id, name, parent) = (TableId(id), name.to_owned(), parent.map(TableId));
        TableDescriptor { id, database, namespace, name, parent, ..Default::default() }
    }

    #[test]
    fn grants_match_by_database_schema_and_table_and_never_reveal_hidden_tables() {
        let can_read = |grant: &str, table: &TableDescriptor| {
            Principal { grants: Some([toml::from_str(grant).unwrap()].into()) }.can_read_table(table)
        };
        let orders = build_table(1, "orders", None);
        assert!(can_read("database = 'shop'", &orders));
        assert!(can_read("database = 'shop'\nschema = 'public'\ntable = 'orders'", &orders));
        assert!(!can_read("database = 'other'", &orders));
        assert!(!can_read("database = 'shop'\nschema = 'other'", &orders));
        assert!(!can_read("database = 'shop'\ntable = 'refunds'", &orders));
        assert!(!Principal { grants: None }.can_read_table(&TableDescriptor { is_hidden: true, ..orders }));
    }

    #[test]
    fn partitions_are_collected_at_every_depth() {
        let tables = [(1, Some(3)), (2, None), (3, Some(2)), (4, None), (5, Some(4))];
        let tables = Tables::from(tables.map(|(id, parent)| (TableId(id), build_table(id, "t", parent).into())));
        let ids: Vec<_> = collect_partitions(&tables, &tables[&TableId(2)]).iter().map(|table| table.id.0).collect();
        assert_eq!(ids, [2, 1, 3]);
    }
}
