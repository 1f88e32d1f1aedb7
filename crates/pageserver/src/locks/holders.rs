//! The holders of one row. Every operation is logarithmic in their number.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;
use waterline_protocol::page::LockMode;
use waterline_types::TransactionId;

const HELD_MODES: [LockMode; 8] = {
    use LockMode::*;
    [KeyShare, Share, Increment, ForNoKeyUpdate, NoKeyUpdate, ForUpdate, Update, InsertOrDelete]
};

/// A transaction that strengthened its lock is a holder once for each mode.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Holder {
    pub transaction: TransactionId,
    pub request_number: u32,
    pub mode: LockMode,
}

/// How far a holder is in handing its row over.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum HolderState {
    /// Not a link of the row's chain.
    Active,
    /// A link, whose new row is known.
    Submitted,
}

pub(super) enum Holders {
    /// The common case, which allocates nothing.
    One(Holder, HolderState),
    Many(Box<HolderIndex>),
}

#[derive(Default)]
pub(super) struct HolderIndex {
    states: BTreeMap<Holder, HolderState>,
    by_state_and_mode: BTreeSet<(HolderState, LockMode, Holder)>,
}

impl HolderIndex {
    fn insert_holder(&mut self, holder: Holder, state: HolderState) {
        self.remove_holder(holder);
        self.states.insert(holder, state);
        self.by_state_and_mode.insert((state, holder.mode, holder));
    }

    fn remove_holder(&mut self, holder: Holder) {
        if let Some(state) = self.states.remove(&holder) {
            self.by_state_and_mode.remove(&(state, holder.mode, holder));
        }
    }
}

pub(super) fn get_min_holder(transaction: TransactionId) -> Holder {
    Holder { transaction, request_number: 0, mode: LockMode::Probe }
}

impl Holders {
    fn split_variants(&self) -> (Option<(Holder, HolderState)>, Option<&HolderIndex>) {
        match self {
            Self::One(holder, state) => (Some((*holder, *state)), None),
            Self::Many(index) => (None, Some(index)),
        }
    }

    /// The new holder has the state of its transaction's other locks on the row.
    pub fn insert_holder(&mut self, holder: Holder) {
        let state = self.iter_transaction(holder.transaction).next().map_or(HolderState::Active, |(_, state)| state);
        match self {
            Self::One(first, first_state) => {
                let mut index = Box::<HolderIndex>::default();
                index.insert_holder(*first, *first_state);
                index.insert_holder(holder, state);
                *self = Self::Many(index);
            }
            Self::Many(index) => index.insert_holder(holder, state),
        }
    }

    /// Returns true if no holder remains. The caller must then drop `self`.
    #[must_use]
    pub fn remove_holder(&mut self, holder: Holder) -> bool {
        match self {
            Self::One(only, _) => *only == holder,
            Self::Many(index) => {
                index.remove_holder(holder);
                index.states.is_empty()
            }
        }
    }

    pub fn set_state(&mut self, transaction: TransactionId, state: HolderState) {
        let holders: SmallVec<[_; 2]> = self.iter_transaction(transaction).collect();
        for (holder, _) in holders {
            match self {
                Self::One(_, only_state) => *only_state = state,
                Self::Many(index) => index.insert_holder(holder, state),
            }
        }
    }

    pub fn iter_transaction(&self, transaction: TransactionId) -> impl Iterator<Item = (Holder, HolderState)> {
        let (only, index) = self.split_variants();
        let entries = index.into_iter().flat_map(move |index| index.states.range(get_min_holder(transaction)..));
        let entries = only.into_iter().chain(entries.map(|(&holder, &state)| (holder, state)));
        entries.take_while(move |(holder, _)| holder.transaction == transaction)
    }

    /// Returns the holders in `state` that conflict with `mode`.
    pub fn iter_conflicts(&self, state: HolderState, mode: LockMode) -> impl Iterator<Item = TransactionId> {
        let (only, index) = self.split_variants();
        let entries = index.into_iter().flat_map(move |index| {
            HELD_MODES.into_iter().filter(move |held_mode| held_mode.conflicts_with(mode)).flat_map(move |held_mode| {
                let entries = index.by_state_and_mode.range((state, held_mode, get_min_holder(Default::default()))..);
                entries.take_while(move |entry| (entry.0, entry.1) == (state, held_mode)).map(|entry| entry.2)
            })
        });
        let only = only.filter(|&(holder, only_state)| only_state == state && holder.mode.conflicts_with(mode));
        only.map(|(holder, _)| holder).into_iter().chain(entries).map(|holder| holder.transaction)
    }
}
