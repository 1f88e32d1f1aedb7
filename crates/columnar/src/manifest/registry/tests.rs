use super::*;

fn build_location(name: &str) -> NodeLocation {
    NodeLocation { machine: name.into(), listen_address: ([127, 0, 0, 1], 1).into(), data_directory: "/log".into() }
}

/// Each character of `names` is the name of a node.
fn parse_names(names: &str) -> MemberNames {
    names.chars().map(|name| name.to_string().into()).collect()
}

fn build_plan(term: u64, memberships: &[&str]) -> MembershipPlan {
    MembershipPlan { term, sequence: 1, memberships: memberships.iter().copied().map(parse_names).collect() }
}

fn build_registry(memberships: &[&str]) -> MemberRegistry {
    let mut registry = MemberRegistry::default();
    parse_names("abcde")
        .iter()
        .for_each(|name| registry.register_node(name, &build_location(name), MemberState::Confirmed));
    registry.record_plan(&build_plan(1, memberships));
    registry
}

/// Each step is an update by a run that holds the given nodes. Returns whether the log is replaced afterwards.
fn run_steps(registry: &mut MemberRegistry, steps: &[(u64, &str)]) -> bool {
    for (run_id, names) in steps {
        let locations = parse_names(names).iter().map(|name| (name.clone(), build_location(name))).collect();
        registry.advance_restore(ClusterId(*run_id), &locations);
        registry.version += 1;
    }
    registry.successor_id.is_some()
}

#[test]
fn restore_needs_a_majority_of_every_membership() {
    for (memberships, held_names, expected) in [
        (&["abc"][..], "ab", true),
        (&["abc"], "ade", false),
        (&["abc", "abcd"], "ab", false),
        (&["abc", "abcd"], "abd", true),
        (&["abc", "bc"], "ab", false),
        (&[], "abcde", false),
    ] {
        let is_replaced = run_steps(&mut build_registry(memberships), &[(1, held_names); 2]);
        assert_eq!(is_replaced, expected, "{held_names} of {memberships:?}");
    }
}

#[test]
fn holds_count_together_only_if_they_overlap() {
    assert!(run_steps(&mut build_registry(&["abc"]), &[(1, "a"), (2, "b"), (1, "a"), (2, "b")]));
    assert!(!run_steps(&mut build_registry(&["abc"]), &[(1, "a"), (1, "a"), (2, "b"), (2, "b"), (3, "a"), (3, "a")]));
    // The only put of run 2 may have taken effect after that run had exited.
    assert!(!run_steps(&mut build_registry(&["abc"]), &[(1, "a"), (2, "b"), (1, "a")]));
}

#[test]
fn registration_cancels_a_hold_or_is_refused() {
    let mut registry = build_registry(&["abc"]);
    run_steps(&mut registry, &[(1, "a"), (2, "b"), (1, "a")]);
    registry.register_node(&"a".into(), &build_location("another machine"), MemberState::Confirmed);
    assert!(!run_steps(&mut registry, &[(2, "b"), (1, "a"), (1, "a"), (2, "b")]));
    assert!(run_steps(&mut registry, &[(2, "bc"); 2]));
    let replaced_registry = registry.clone();
    registry.register_node(&"b".into(), &build_location("b"), MemberState::Confirmed);
    registry.record_plan(&build_plan(2, &["abc", "abcd"]));
    assert_eq!(registry, replaced_registry);
}

#[test]
fn deposed_leader_does_not_replace_a_later_plan() {
    let mut registry = build_registry(&["abc"]);
    registry.record_plan(&build_plan(3, &["abc", "abcd"]));
    registry.record_plan(&build_plan(2, &["abc"]));
    assert_eq!(registry.plan.term, 3);
}

#[test]
fn restored_log_needs_no_hold_until_it_has_run() {
    let mut registry = MemberRegistry::for_restore(parse_names("abc"));
    assert!(run_steps(&mut registry.clone(), &[(1, "")]));
    parse_names("ab")
        .iter()
        .for_each(|name| registry.register_node(name, &build_location(name), MemberState::Confirmed));
    assert!(!run_steps(&mut registry, &[(1, "")]));
}

#[test]
fn new_location_counts_once_the_log_has_confirmed_it() {
    let mut registry = build_registry(&["abc"]);
    registry.register_node(&"a".into(), &build_location("former machine"), MemberState::Confirmed);
    registry.register_node(&"a".into(), &build_location("a"), MemberState::Unconfirmed);
    registry.register_node(&"b".into(), &build_location("b"), MemberState::Unconfirmed);
    assert!(!run_steps(&mut registry, &[(1, "ab"); 2]));
    registry.register_node(&"a".into(), &build_location("a"), MemberState::Confirmed);
    assert!(run_steps(&mut registry, &[(2, "ab"); 2]));
}

#[test]
fn node_cannot_move_before_the_first_election() {
    let (mut registry, name) = (MemberRegistry::for_restore(parse_names("abc")), "a".into());
    for (machine, state, expected_machine) in [
        ("first", MemberState::BeforeFirstElection, "first"),
        ("second", MemberState::BeforeFirstElection, "first"),
        ("second", MemberState::Unconfirmed, "second"),
    ] {
        registry.register_node(&name, &build_location(machine), state);
        assert_eq!(registry.locations[&name], Some(build_location(expected_machine)));
    }
}
