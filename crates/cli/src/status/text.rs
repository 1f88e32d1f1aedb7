//! The status for a terminal.

use bytesize::ByteSize;

use super::ClusterStatus;
use crate::table::format_table;

fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or("unknown".to_owned(), |value| value.to_string())
}

pub fn format_status(status: &ClusterStatus) -> String {
    let rows = status.nodes.iter().map(|node| {
        [
            node.name.to_string(),
            format!("{:?}{}", node.state, if node.leader { ", leader" } else { "" }).to_lowercase(),
            node.pid.map(|pid| pid.to_string()).unwrap_or_default(),
            node.address.clone(),
            node.disk_used_bytes
                .filter(|&bytes| bytes > 0)
                .map(|bytes| ByteSize(bytes).to_string())
                .unwrap_or_default(),
        ]
    });
    let findings = [&status.problems[..], &status.bottlenecks].concat();
    let summary = if findings.is_empty() { "The cluster is healthy.".into() } else { findings.join("\n") };
    let oldest_snapshot = status.snapshots.first().map_or_else(String::new, |lease| {
        format!("\nThe oldest snapshot is at LSN {}, held by {}", lease.lsn, lease.holder)
    });
    format!(
        "{summary}\n\nLast commit at LSN {}, watermark at LSN {}, analytics lag {}{oldest_snapshot}\n\n{}\n",
        format_optional(status.commit_lsn),
        format_optional(status.watermark_lsn),
        format_optional(status.analytics_lag_seconds.map(|lag_seconds| format!("{lag_seconds:.1} s"))),
        format_table(["NODE", "STATE", "PID", "ADDRESS", "DISK USED"], rows),
    )
}
