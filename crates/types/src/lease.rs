//! The rules for leases. A copy of a request can reach the leader long after its sender has had an answer to another
//! copy, so no request may undo a later one.

use serde::{Deserialize, Serialize};

use crate::control::ValidationOutcome;
use crate::record::{Lease, LeaseHolder};
use crate::{ControlState, Lsn, Result, SessionId, error};

/// Sets or, with `None`, releases the lease of a session or a pin.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseChange {
    pub holder: LeaseHolder,
    pub lsn: Option<Lsn>,
    /// Rejected with `SerializationFailure` unless it is above [`ControlState::get_lease_version`]. A session counts
    /// its requests. A change of a pin adds 1 to the version that it has read, which makes it conditional.
    pub version: u64,
}

/// No pin that a user names has a slash.
const BRANCH_PIN_PREFIX: &str = "branch/";

impl LeaseHolder {
    /// Returns the pin that keeps the files which the branch `name` inherits.
    pub fn for_branch(name: &str) -> Self {
        Self::Pin(format!("{BRANCH_PIN_PREFIX}{name}"))
    }

    pub fn get_branch_name(&self) -> Option<&str> {
        let Self::Pin(name) = self else { return None };
        name.strip_prefix(BRANCH_PIN_PREFIX)
    }

    pub(crate) fn get_session(&self) -> Option<SessionId> {
        match self {
            Self::Session(session) | Self::PinReader(session, _) => Some(*session),
            Self::Catalog(_) | Self::Pin(_) | Self::Job(_) => None,
        }
    }
}

impl ControlState {
    /// Returns the version of the last change by the session of `holder`, or of any pin.
    pub fn get_lease_version(&self, holder: &LeaseHolder) -> u64 {
        self.lease_versions.get(&holder.get_session()).copied().unwrap_or(0)
    }

    pub(crate) fn check_lease_change(&self, LeaseChange { holder, lsn, version }: &LeaseChange) -> Result<()> {
        if let Some(session) = holder.get_session().filter(|session| !self.sessions.contains_key(session)) {
            return Err(error!(SessionFenced, "session {session} is fenced"));
        }
        if *version <= self.get_lease_version(holder) {
            return Err(error!(SerializationFailure, "version {version} of the leases has been used"));
        }
        match (holder, *lsn) {
            // It must cover every later position, and a pin keeps only its own.
            (LeaseHolder::Session(_), Some(lsn)) if lsn < self.retention_floor => Err(self.build_floor_error(lsn)),
            (_, lsn) => lsn.map_or(Ok(()), |lsn| self.check_retained(lsn)),
        }
    }

    pub(crate) fn apply_lease_change(&mut self, LeaseChange { holder, lsn, version }: &LeaseChange) {
        self.lease_versions.insert(holder.get_session(), *version);
        match *lsn {
            Some(lsn) => self.leases.insert(holder.clone(), Lease { lsn, expiry_unix_ms: None }),
            None => self.leases.remove(holder),
        };
    }

    /// A renewal never shortens a lease.
    pub(crate) fn validate_renewal(&self, holder: &LeaseHolder, lease: &Lease) -> ValidationOutcome {
        if self.leases.get(holder).is_some_and(|current| current.expiry_unix_ms >= lease.expiry_unix_ms) {
            return ValidationOutcome::Reply(Ok(self.lsn));
        }
        self.check_retained(lease.lsn).into()
    }
}

impl From<Result<()>> for ValidationOutcome {
    fn from(check: Result<()>) -> Self {
        check.map_or_else(|error| Self::Reply(Err(error)), |()| Self::Append)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Record;

    fn submit_record(state: &mut ControlState, record: &Record) {
        if state.validate(record) == ValidationOutcome::Append {
            state.apply(state.lsn.next(), record);
        }
    }

    #[test]
    fn late_copy_of_a_request_changes_no_lease() {
        let mut state = ControlState::default();
        submit_record(&mut state, &Record::OpenSession { client_name: "compute-0".into() });
        let mut records = Vec::new();
        for holder in [LeaseHolder::Session(SessionId(1)), LeaseHolder::Pin("nightly".into())] {
            for (version, lsn) in [(1, Some(Lsn(1))), (2, None), (3, Some(Lsn(2)))] {
                records.push(Record::ChangeLease(LeaseChange { holder: holder.clone(), lsn, version }));
            }
        }
        for expiry_unix_ms in [Some(10), Some(20)] {
            let lease = Lease { lsn: Lsn(2), expiry_unix_ms };
            records.push(Record::SetLease { holder: LeaseHolder::Catalog(Lsn(2)), lease });
        }
        records.iter().for_each(|record| submit_record(&mut state, record));
        assert_eq!(state.leases.values().map(|lease| lease.lsn).collect::<Vec<_>>(), [Lsn(2); 3]);
        let expected_state = state.clone();
        records.iter().for_each(|record| submit_record(&mut state, record));
        assert_eq!(state, expected_state);
    }
}
