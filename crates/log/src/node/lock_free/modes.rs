//! Groups the lock modes that have the same conflicts, so that the leader's tables need one column for each group.

use waterline_protocol::page::LockMode;

pub(super) const CLASS_COUNT: usize = 5;
const CLASS_MODES: [LockMode; CLASS_COUNT] =
    [LockMode::KeyShare, LockMode::Share, LockMode::Increment, LockMode::NoKeyUpdate, LockMode::Update];

#[inline]
pub(super) fn get_class(mode: LockMode) -> usize {
    match mode {
        LockMode::Probe | LockMode::WriterProbe | LockMode::HolderProbe | LockMode::KeyShare => 0,
        LockMode::Share => 1,
        LockMode::Increment => 2,
        LockMode::ForNoKeyUpdate | LockMode::NoKeyUpdate => 3,
        LockMode::ForUpdate | LockMode::Update | LockMode::InsertOrDelete => 4,
    }
}

#[inline]
pub(super) fn are_conflicting(mode: LockMode, stored_mode: LockMode) -> bool {
    mode.conflicts_with(CLASS_MODES[get_class(stored_mode)])
}

#[inline]
pub(super) fn iter_conflicting_classes(mode: LockMode) -> impl Iterator<Item = usize> {
    (0..CLASS_COUNT).filter(move |&class| are_conflicting(mode, CLASS_MODES[class]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn classes_conflict_as_their_modes_do() {
        let other_modes = [LockMode::ForNoKeyUpdate, LockMode::ForUpdate, LockMode::InsertOrDelete];
        let modes = [&CLASS_MODES[..], &other_modes].concat();
        for (&mode, &other) in modes.iter().flat_map(|mode| modes.iter().map(move |other| (mode, other))) {
            assert_eq!(are_conflicting(mode, other), mode.conflicts_with(other), "{mode:?} and {other:?}");
        }
    }
}
