//! `waterline pin`: named positions that stay readable until they are released.

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use waterline_protocol::LogClient;
use waterline_protocol::log::GetControlState;
use waterline_protocol::transport::Transport;
use waterline_types::record::LeaseHolder;
use waterline_types::{ControlState, ErrorKind, LeaseChange, Lsn, Record};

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
            check_name("pin", &name)?;
            let holder = LeaseHolder::Pin(name.clone());
            let exists_message = format!("a pin named {name:?} exists; release it first");
            ensure!(!control.leases.contains_key(&holder), exists_message);
            let lsn = match at_lsn.map(Lsn) {
                Some(lsn) => lsn,
                // A transaction that only allocates sequence values does not advance `commit_lsn`.
                None => request_fold(&config, &transport, control.lsn).await?,
            };
            ensure!(
                at_lsn.is_none() || lsn <= control.lsn,
                "LSN {lsn} is beyond the end of the log at {}",
                control.lsn
            );
            let state = replace_pin(&log, &holder, None, Some(lsn)).await?;
            ensure!(get_pinned_lsn(&state, &holder) == Some(lsn), exists_message);
            // A pin serves as a backup only once the bucket records it.
            request_fold(&config, &transport, state.lsn).await?;
            println!("{name} {lsn}");
        }
        PinCommand::List(_) => {
            for (holder, lease) in &control.leases {
                if let LeaseHolder::Pin(name) = holder
                    && holder.get_branch_name().is_none()
                {
                    println!("{name} {}", lease.lsn);
                }
            }
        }
        PinCommand::Release { name, .. } => {
            let holder = LeaseHolder::Pin(name.clone());
            ensure!(holder.get_branch_name().is_none(), "only `waterline branch delete` releases {name:?}");
            let lsn = get_pinned_lsn(&control, &holder).with_context(|| format!("no pin is named {name:?}"))?;
            replace_pin(&log, &holder, Some(lsn), None).await?;
        }
    }
    Ok(())
}

/// `kind` names the object in the error.
pub fn check_name(kind: &str, name: &str) -> Result<()> {
    let is_valid_byte = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'_';
    ensure!(
        (1..=MAX_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_valid_byte),
        "a {kind}'s name has 1 to {MAX_NAME_BYTES} lowercase letters, digits and underscores; {name:?} does not"
    );
    Ok(())
}

pub fn get_pinned_lsn(state: &ControlState, holder: &LeaseHolder) -> Option<Lsn> {
    state.leases.get(holder).map(|lease| lease.lsn)
}

/// Changes the pin only while it is at `old_lsn`. Returns a state in which it no longer is.
pub async fn replace_pin(
    log: &LogClient,
    holder: &LeaseHolder,
    old_lsn: Option<Lsn>,
    lsn: Option<Lsn>,
) -> Result<ControlState> {
    let mut is_applied = false;
    loop {
        let state = log.call_leader(&GetControlState).await?;
        if is_applied || get_pinned_lsn(&state, holder) != old_lsn {
            return Ok(state);
        }
        let change = LeaseChange { holder: holder.clone(), lsn, version: state.get_lease_version(holder) + 1 };
        match log.submit(Record::ChangeLease(change)).await {
            // Another command, or an earlier copy of this request, has changed a pin.
            Err(error) if error.kind == ErrorKind::SerializationFailure => {}
            result => is_applied = result.map(|_| true)?,
        }
    }
}
