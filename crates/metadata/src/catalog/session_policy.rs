//! The key prefixes that reading a table needs, and the STS session policies that allow them.

use std::collections::BTreeSet;

use serde_json::json;
use waterline_columnar::{FileName, ICEBERG_PREFIX, TABLES_PREFIX, get_table_prefix};

use super::table::TableSource;

/// The limit of AWS STS, which 30 to 50 partitions reach.
const MAX_POLICY_BYTES: usize = 2048;

pub struct PolicyFormatter {
    root_arn: String,
    is_aws: bool,
}

impl PolicyFormatter {
    /// `role_arn` tells the AWS partition, such as `aws-cn`. Other stores accept only `aws`, and only S3's actions.
    pub fn new(root_uri: &str, role_arn: Option<&str>) -> Self {
        let partition = role_arn.and_then(|arn| arn.split(':').nth(1)).filter(|name| name.starts_with("aws"));
        let root_arn = root_uri.replacen("s3://", &format!("arn:{}:s3:::", partition.unwrap_or("aws")), 1);
        Self { root_arn, is_aws: partition.is_some() }
    }

    pub fn format_policy(&self, key_prefixes: &[String]) -> String {
        let resources: Vec<_> = key_prefixes.iter().map(|prefix| format!("{}/{prefix}*", self.root_arn)).collect();
        let mut statements = vec![json!({ "Effect": "Allow", "Action": ["s3:GetObject"], "Resource": resources })];
        if self.is_aws {
            // A session has only the permissions that its policy repeats, and a bucket with SSE-KMS needs this one.
            let condition = json!({ "StringLike": { "kms:ViaService": "s3.*" } });
            statements
                .push(json!({ "Effect": "Allow", "Action": ["kms:Decrypt"], "Resource": "*", "Condition": condition }));
        }
        json!({ "Version": "2012-10-17", "Statement": statements }).to_string()
    }

    /// Returns the key prefixes, relative to the cluster's, in groups that fit one session each. The first has the
    /// Iceberg metadata. Some engines use only that one, so a client that may read every table gets no other.
    pub fn group_key_prefixes(
        &self,
        source: &TableSource,
        excluded_files: &[FileName],
        can_read_all_tables: bool,
    ) -> Vec<Vec<String>> {
        let metadata_prefix = format!("{ICEBERG_PREFIX}/{}/", source.descriptor.id);
        // DuckDB applies a single credential to the whole bucket, so even a table without files lists two prefixes.
        let file_prefixes = source.list_storage_ids().into_iter().flat_map(|id| {
            let list_keys = |names: &[FileName]| -> Vec<_> {
                names.iter().filter(|name| name.table == id).map(FileName::to_string).collect()
            };
            match &list_keys(excluded_files)[..] {
                [] => BTreeSet::from([get_table_prefix(id)]),
                excluded_keys => find_separating_prefixes(list_keys(&source.list_file_names()), excluded_keys),
            }
        });
        let groups = self.split_prefixes([metadata_prefix.clone()].into_iter().chain(file_prefixes));
        if groups.len() == 1 || !can_read_all_tables {
            return groups;
        }
        // Only the prefixes of user tables continue with a digit.
        let user_table_prefixes = (1..=9).map(|digit| format!("{TABLES_PREFIX}/{digit}"));
        self.split_prefixes([metadata_prefix].into_iter().chain(user_table_prefixes))
    }

    fn split_prefixes(&self, key_prefixes: impl Iterator<Item = String>) -> Vec<Vec<String>> {
        let (mut groups, mut group) = (Vec::new(), Vec::new());
        for prefix in key_prefixes {
            group.push(prefix);
            if group.len() > 1 && self.format_policy(&group).len() > MAX_POLICY_BYTES {
                let next_group = group.split_off(group.len() - 1);
                groups.push(std::mem::replace(&mut group, next_group));
            }
        }
        groups.push(group);
        groups
    }
}

/// Returns the fewest prefixes that match all `keys` and none of `excluded_keys`. All keys are ASCII.
fn find_separating_prefixes(keys: Vec<String>, excluded_keys: &[String]) -> BTreeSet<String> {
    let shorten_key = |mut key: String| {
        let get_common_length =
            |other: &String| key.bytes().zip(other.bytes()).take_while(|(left, right)| left == right).count();
        key.truncate(excluded_keys.iter().map(get_common_length).max().map_or(key.len(), |length| length + 1));
        key
    };
    keys.into_iter().map(shorten_key).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn aws_policy_names_the_partition_and_allows_decryption() {
        let format_policy = |role_arn| PolicyFormatter::new("s3://bucket", role_arn).format_policy(&["a/".to_owned()]);
        let policy = format_policy(Some("arn:aws-us-gov:iam::1:role/reader"));
        assert!(policy.contains("\"arn:aws-us-gov:s3:::bucket/a/*\"") && policy.contains("kms:Decrypt"));
        for policy in [None, Some("arn:minio:iam:::role/reader")].map(format_policy) {
            assert!(policy.contains("\"arn:aws:s3:::bucket/a/*\"") && !policy.contains("kms"));
        }
    }
}
