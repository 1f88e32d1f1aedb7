//! The status for a terminal.

use bytesize::ByteSize;
use comfy_table::{Table, presets};

use super::ClusterStatus;

fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or("unknown".to_owned(), |value| value.to_string())
}

pub fn format_status(status: &ClusterStatus) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(["NODE", "STATE", "PID", "ADDRESS", "DISK USED"]);
    for node in &status.nodes {
        table.add_row([
            node.name.to_string(),
            format!("{:?}{}", node.state, if node.leader { ", leader" } else { "" }).to_lowercase(),
            node.pid.map(|pid| pid.to_string()).unwrap_or_default(),
            node.address.clone(),
            if node.disk_used_bytes > 0 { ByteSize(node.disk_used_bytes).to_string() } else { String::new() },
        ]);
    }
    let summary =
        if status.problems.is_empty() { "The cluster is healthy.".into() } else { status.problems.join("\n") };
    format!(
        "{summary}\n\nCommit LSN {}, watermark LSN {}, analytics lag {}\n\n{}\n",
        format_optional(status.commit_lsn),
        format_optional(status.watermark_lsn),
        format_optional(status.analytics_lag_seconds.map(|lag_seconds| format!("{lag_seconds:.1} s"))),
        table.trim_fmt(),
    )
}
