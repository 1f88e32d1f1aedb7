//! The modes of row locks.

use serde::{Deserialize, Serialize};

/// Probes, which only wait and are never held, and then the held modes, weakest first. See `implies_mode` for the pairs
/// that are not comparable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LockMode {
    /// Waits for the transactions that insert or delete the key.
    Probe,
    /// Also waits for those that update the row, as a duplicate check does.
    WriterProbe,
    /// Waits for every holder.
    HolderProbe,
    KeyShare,
    Share,
    /// Shared by transactions that only add to columns of the row, in any order. That is a condition of a lock-free commit. Page
    /// servers grant it for PostgreSQL's ROW EXCLUSIVE table lock, and to the increments of clients of version 5 and below.
    Increment,
    /// As `NoKeyUpdate`, by a transaction that has only locked the row.
    ForNoKeyUpdate,
    NoKeyUpdate,
    /// As `Update`, by a transaction that has only locked the row.
    ForUpdate,
    Update,
    /// As `Update`, by a transaction that changes whether the key exists.
    InsertOrDelete,
}

impl LockMode {
    pub fn is_probe(self) -> bool {
        self <= Self::HolderProbe
    }

    pub fn is_for_write(self) -> bool {
        matches!(self, Self::Increment | Self::NoKeyUpdate | Self::Update | Self::InsertOrDelete)
    }

    /// Returns the mode that excludes the same holders without announcing an update, or else `self`.
    #[must_use]
    pub fn to_lock_only(self) -> Self {
        match self {
            Self::NoKeyUpdate => Self::ForNoKeyUpdate,
            Self::Update => Self::ForUpdate,
            _ => self,
        }
    }

    pub fn conflicts_with(self, other: LockMode) -> bool {
        match (self.min(other), self.max(other)) {
            (Self::Probe, stronger) => stronger == Self::InsertOrDelete,
            (Self::WriterProbe, stronger) => stronger.is_for_write(),
            (Self::HolderProbe, stronger) => !stronger.is_probe(),
            (Self::KeyShare, stronger) => stronger >= Self::ForUpdate,
            (Self::Share, Self::Share) | (Self::Increment, Self::Increment) => false,
            _ => true,
        }
    }

    /// Returns whether a holder of `self` needs no lock in mode `other`.
    pub fn implies_mode(self, other: LockMode) -> bool {
        match other {
            Self::WriterProbe | Self::Share => self >= Self::Share && self != Self::Increment,
            Self::HolderProbe => self >= Self::ForUpdate,
            _ => self >= other && (self.is_for_write() || !other.is_for_write()),
        }
    }
}
