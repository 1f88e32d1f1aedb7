//! `waterline pin`: named positions that stay readable until they are released.

use anyhow::{Result, ensure};
use clap::Subcommand;
use waterline_protocol::LogClient;
use waterline_protocol::log::GetControlState;
use waterline_protocol::transport::Transport;
use waterline_types::record::{Lease, LeaseHolder};
use waterline_types::{Lsn, Record};

use crate::target::Target;
use crate::tier::request_fold;

const MAX_NAME_BYTES: usize = 63;

#[derive(Subcommand)]
pub enum PinCommand {
    /// Keep a position readable and restorable, and print it
    Create {
        #[command(flatten)]
        target: Target,
        /// Lowercase letters, digits and underscores
        name: String,
        /// Pin this retained position instead of a watermark that covers the newest commit
        #[arg(long, value_name = "LSN")]
        at_lsn: Option<u64>,
    },
    /// Print each pin's name and position
    List(Target),
    /// Let the files that only this pin needs be collected
    Release {
        #[command(flatten)]
        target: Target,
        name: String,
    },
}

pub async fn run_command(command: PinCommand) -> Result<()> {
    let (PinCommand::Create { target, .. } | PinCommand::List(target) | PinCommand::Release { target, .. }) = &command;
    let config = target.load_config()?;
    let transport = Transport::new(&config)?;
    let log = LogClient::new(&config, &transport);
    let control = log.call_leader(&GetControlState).await?;
    match command {
        PinCommand::Create { name, at_lsn, .. } => {
            let is_valid_byte = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'_';
            ensure!(
                (1..=MAX_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_valid_byte),
                "a pin's name has 1 to {MAX_NAME_BYTES} lowercase letters, digits and underscores; {name:?} does not"
            );
            let holder = LeaseHolder::Pin(name.clone());
            ensure!(!control.leases.contains_key(&holder), "a pin named {name:?} exists; release it first");
            let lsn = match at_lsn.map(Lsn) {
                Some(lsn) => lsn,
                None => request_fold(&config, &transport, log.get_read_position().await?.commit_lsn).await?,
            };
            ensure!(
                at_lsn.is_none() || lsn <= control.lsn,
                "LSN {lsn} is beyond the end of the log at {}",
                control.lsn
            );
            let receipt = log.submit(Record::SetLease { holder, lease: Lease { lsn, expiry_unix_ms: None } }).await?;
            // A pin serves as a backup only once the bucket records it.
            request_fold(&config, &transport, receipt.lsn).await?;
            println!("{name} {lsn}");
        }
        PinCommand::List(_) => {
            for (holder, lease) in &control.leases {
                if let LeaseHolder::Pin(name) = holder {
                    println!("{name} {}", lease.lsn);
                }
            }
        }
        PinCommand::Release { name, .. } => {
            let holder = LeaseHolder::Pin(name.clone());
            ensure!(control.leases.contains_key(&holder), "no pin is named {name:?}");
            log.submit(Record::ReleaseLease(holder)).await?;
        }
    }
    Ok(())
}
