//! An exhaustive check of Raft with the incarnation rule, within bounds on terms and faults.
//!
//! A vote or an acknowledgement is recorded when it is given and used in a later step, so it can be arbitrarily late
//! and can outlive its sender. Nodes restart alone or all at once, and a minority may lose any suffix of their log and
//! their term and vote. The quorum test is the production function.
//!
//! Safety: one leader per term, and every later leader has every committed entry. Progress, from every reachable state:
//! all nodes together can commit and become confirmed, and so can any majority of confirmed nodes on its own.

use foldhash::HashSet;
use foldhash::quality::FixedState;
use std::hash::BuildHasher;
use waterline_log::consensus::is_election_won;

const MAX_NODE_COUNT: usize = 5;
const NO_INCARNATION: u8 = u8::MAX;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Bounds {
    #[arg(long, default_value_t = 3, value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(3..=5))]
    pub node_count: usize,
    #[arg(long, default_value_t = 3)]
    pub max_term: u8,
    #[arg(long, default_value_t = 2)]
    pub max_campaigns: u8,
    /// Counts restarts of one node or of all, with or without a rollback.
    #[arg(long, default_value_t = 2)]
    pub max_restarts: u8,
    /// Leave out one part of the rule, to see why it is needed
    #[arg(long)]
    pub omit: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Safeguard {
    /// An unconfirmed voter counts only in a unanimous election.
    DiscountUnconfirmedVotes,
    /// An unconfirmed candidate wins only unanimously.
    DiscountUnconfirmedCandidates,
    /// An unconfirmed follower's acknowledgements do not count.
    DiscountUnconfirmedAcknowledgements,
    /// A vote request is valid only for the incarnation that was running when the campaign began.
    AddressIncarnations,
    /// A unanimous election confirms the voters.
    UnanimousElections,
}

type Incarnations = [u8; MAX_NODE_COUNT];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Entry {
    term: u8,
    membership: Incarnations,
}

#[derive(Clone, Debug, Hash)]
enum Role {
    Follower,
    /// `votes` has each voter's incarnation and whether it was confirmed.
    Candidate {
        addressed: Incarnations,
        votes: [Option<(u8, bool)>; MAX_NODE_COUNT],
    },
    /// `acknowledged` has each follower's incarnation and log length.
    Leader {
        counted: [Option<u8>; MAX_NODE_COUNT],
        acknowledged: [(u8, usize); MAX_NODE_COUNT],
        commit_length: usize,
    },
}

#[derive(Clone, Debug, Hash)]
struct Node {
    term: u8,
    has_voted: bool,
    log: Vec<Entry>,
    role: Role,
    incarnation: u8,
    is_confirmed: bool,
    /// Rolled back and not confirmed since.
    is_damaged: bool,
}

impl Node {
    fn get_log_rank(&self) -> (u8, usize) {
        (self.log.last().map_or(0, |entry| entry.term), self.log.len())
    }

    fn adopt_term(&mut self, term: u8) {
        (self.term, self.has_voted, self.role) = (term, true, Role::Follower);
    }

    fn restart(&mut self) {
        (self.incarnation, self.is_confirmed, self.role) = (self.incarnation + 1, false, Role::Follower);
    }

    fn learn_commit(&mut self, index: usize, commit_length: usize) {
        self.is_confirmed |= self.log[..commit_length].iter().any(|entry| entry.membership[index] == self.incarnation);
        self.is_damaged &= !self.is_confirmed;
    }
}

#[derive(Clone, Copy, Debug)]
enum Action {
    Campaign { node: usize, term: u8 },
    Vote { candidate: usize, voter: usize },
    Win { candidate: usize },
    Replicate { leader: usize, follower: usize },
    Commit { leader: usize },
    LogIncarnations { leader: usize },
    Restart { node: usize },
    RestartAll,
    RollBack { node: usize, log_length: usize },
}

#[derive(Clone, Debug, Hash)]
struct State {
    nodes: Vec<Node>,
    /// For each term that had a leader: the log that it committed.
    committed_logs: std::collections::BTreeMap<u8, Vec<Entry>>,
    campaign_count: u8,
    restart_count: u8,
    violation: Option<&'static str>,
}

impl State {
    fn get_incarnations(&self) -> Incarnations {
        std::array::from_fn(|index| self.nodes.get(index).map_or(0, |node| node.incarnation))
    }

    /// Returns `None`, with the state unchanged, if `action` is not enabled.
    fn apply_action(&mut self, action: Action, omitted: Option<Safeguard>) -> Option<()> {
        let addressed = self.get_incarnations();
        match action {
            Action::Campaign { node, term } => {
                self.nodes[node].adopt_term(term);
                self.nodes[node].role = Role::Candidate { addressed, votes: [None; MAX_NODE_COUNT] };
                self.campaign_count += 1;
            }
            Action::Vote { candidate, voter } => self.cast_vote(candidate, voter, omitted)?,
            Action::Win { candidate } => self.win_election(candidate, omitted)?,
            Action::Replicate { leader, follower } => self.replicate_log(leader, follower)?,
            Action::Commit { leader } => self.commit_entries(leader, omitted)?,
            Action::LogIncarnations { leader } => {
                let Node { term, log, role: Role::Leader { commit_length, .. }, .. } = &mut self.nodes[leader] else {
                    return None;
                };
                (*commit_length == log.len() && log.last()?.membership != addressed).then_some(())?;
                log.push(Entry { term: *term, membership: addressed });
            }
            Action::Restart { node } => self.nodes[node].restart(),
            Action::RestartAll => self.nodes.iter_mut().for_each(Node::restart),
            Action::RollBack { node: index, log_length } => {
                let damaged_count = self.nodes.iter().filter(|node| node.is_damaged).count();
                (self.nodes[index].is_damaged || damaged_count < (self.nodes.len() - 1) / 2).then_some(())?;
                let node = &mut self.nodes[index];
                node.restart();
                node.log.truncate(log_length);
                (node.term, node.has_voted, node.is_damaged) = (node.get_log_rank().0, false, true);
            }
        }
        self.restart_count += u8::from(addressed != self.get_incarnations());
        Some(())
    }

    fn cast_vote(&mut self, candidate_index: usize, voter_index: usize, omitted: Option<Safeguard>) -> Option<()> {
        let [candidate, voter] = self.nodes.get_disjoint_mut([candidate_index, voter_index]).ok()?;
        let is_free = voter.term < candidate.term || (voter.term == candidate.term && !voter.has_voted);
        (is_free && candidate.get_log_rank() >= voter.get_log_rank()).then_some(())?;
        let Role::Candidate { addressed, votes } = &mut candidate.role else { return None };
        (addressed[voter_index] == voter.incarnation || omitted == Some(Safeguard::AddressIncarnations))
            .then_some(())?;
        let is_confirmed = voter.is_confirmed || omitted == Some(Safeguard::DiscountUnconfirmedVotes);
        votes[voter_index] = Some((voter.incarnation, is_confirmed));
        voter.adopt_term(candidate.term);
        Some(())
    }

    fn win_election(&mut self, index: usize, omitted: Option<Safeguard>) -> Option<()> {
        let node_count = self.nodes.len();
        let node = &mut self.nodes[index];
        let Role::Candidate { votes, .. } = node.role else { return None };
        let confirmed_count = votes.iter().flatten().filter(|(_, is_confirmed)| *is_confirmed).count();
        let vote_count =
            if omitted == Some(Safeguard::UnanimousElections) { 0 } else { votes.iter().flatten().count() };
        let is_confirmed = node.is_confirmed || omitted == Some(Safeguard::DiscountUnconfirmedCandidates);
        let is_unanimous = vote_count + 1 == node_count;
        is_election_won(node_count, is_confirmed, is_unanimous, confirmed_count).then_some(())?;
        let counted =
            votes.map(|vote| vote.filter(|(_, is_confirmed)| *is_confirmed || is_unanimous).map(|vote| vote.0));
        node.role = Role::Leader { counted, acknowledged: Default::default(), commit_length: 0 };
        let membership = node.log.last().map_or([NO_INCARNATION; MAX_NODE_COUNT], |entry| entry.membership);
        node.log.push(Entry { term: node.term, membership });
        if self.committed_logs.insert(node.term, Vec::new()).is_some() {
            self.violation = Some("two leaders in one term");
        }
        Some(())
    }

    fn replicate_log(&mut self, leader_index: usize, follower_index: usize) -> Option<()> {
        let [leader, follower] = self.nodes.get_disjoint_mut([leader_index, follower_index]).ok()?;
        let Role::Leader { acknowledged, commit_length, .. } = &mut leader.role else { return None };
        (follower.term <= leader.term).then_some(())?;
        follower.adopt_term(leader.term);
        follower.log.clone_from(&leader.log);
        follower.learn_commit(follower_index, *commit_length);
        acknowledged[follower_index] = (follower.incarnation, leader.log.len());
        Some(())
    }

    fn commit_entries(&mut self, index: usize, omitted: Option<Safeguard>) -> Option<()> {
        let node_count = self.nodes.len();
        let leader = &mut self.nodes[index];
        let Role::Leader { counted, acknowledged, commit_length } = &mut leader.role else { return None };
        let counts_all = omitted == Some(Safeguard::DiscountUnconfirmedAcknowledgements);
        let has_acknowledged = |&follower: &usize| {
            let (incarnation, log_length) = acknowledged[follower];
            log_length == leader.log.len() && (counted[follower] == Some(incarnation) || counts_all)
        };
        let acknowledgement_count = 1 + (0..node_count).filter(has_acknowledged).count();
        (*commit_length < leader.log.len() && acknowledgement_count > node_count / 2).then_some(())?;
        *commit_length = leader.log.len();
        for (counted, incarnation) in counted.iter_mut().zip(leader.log.last()?.membership) {
            *counted = (*counted).max(Some(incarnation).filter(|_| incarnation != NO_INCARNATION));
        }
        leader.learn_commit(index, leader.log.len());
        self.committed_logs.insert(leader.term, leader.log.clone());
        Some(())
    }

    fn find_safety_violation(&self) -> Option<&'static str> {
        let leaders = self.nodes.iter().filter(|node| matches!(node.role, Role::Leader { .. }));
        let later_logs = leaders.map(|node| (&node.term, &node.log)).chain(&self.committed_logs);
        let lacks_entry = |(term, log): (&u8, &Vec<Entry>)| {
            !log.is_empty() && self.committed_logs.range(..term).any(|(_, committed)| !log.starts_with(committed))
        };
        self.violation.or(later_logs.into_iter().any(lacks_entry).then_some("a leader lacks a committed entry"))
    }

    /// Whether `group`, left alone, elects a leader, commits, and ends up confirmed.
    fn can_progress(&self, group: &[usize], omitted: Option<Safeguard>) -> bool {
        let mut state = self.clone();
        let leader = *group.iter().max_by_key(|&&index| self.nodes[index].get_log_rank()).expect("a group has nodes");
        let term = 1 + self.nodes.iter().map(|node| node.term).max().unwrap_or(0);
        let votes = group.iter().map(|&voter| Action::Vote { candidate: leader, voter });
        let replication = group.iter().map(|&follower| Action::Replicate { leader, follower });
        let round = replication.chain([Action::Commit { leader }, Action::LogIncarnations { leader }]);
        let election = [Action::Campaign { node: leader, term }].into_iter().chain(votes);
        for action in election.chain([Action::Win { candidate: leader }]).chain(std::iter::repeat_n(round, 3).flatten())
        {
            state.apply_action(action, omitted);
        }
        state.committed_logs.get(&term).is_some_and(|log| !log.is_empty())
            && group.iter().all(|&index| state.nodes[index].is_confirmed)
    }

    fn find_progress_violation(&self, omitted: Option<Safeguard>) -> Option<&'static str> {
        let node_count = self.nodes.len();
        let groups =
            (0..1u32 << node_count).map(|mask| (0..node_count).filter(|index| mask >> index & 1 == 1).collect());
        let must_progress = |group: &Vec<usize>| {
            group.len() == node_count
                || (group.len() == node_count / 2 + 1 && group.iter().all(|&index| self.nodes[index].is_confirmed))
        };
        let is_stuck = groups.filter(must_progress).any(|group| !self.can_progress(&group, omitted));
        is_stuck.then_some("no progress is possible")
    }

    fn list_actions(&self, bounds: &Bounds) -> Vec<Action> {
        let mut actions = Vec::new();
        for (index, node) in self.nodes.iter().enumerate() {
            let peers = 0..self.nodes.len();
            match node.role {
                Role::Follower => {}
                Role::Candidate { .. } => {
                    actions.extend(peers.map(|voter| Action::Vote { candidate: index, voter }));
                    actions.push(Action::Win { candidate: index });
                }
                Role::Leader { .. } => {
                    actions.extend(peers.map(|follower| Action::Replicate { leader: index, follower }));
                    actions.extend([Action::Commit { leader: index }, Action::LogIncarnations { leader: index }]);
                }
            }
            if self.campaign_count < bounds.max_campaigns {
                // A rejected pre-vote can first raise the term.
                actions.extend((node.term + 1..=bounds.max_term).map(|term| Action::Campaign { node: index, term }));
            }
            if self.restart_count < bounds.max_restarts {
                actions.extend((0..=node.log.len()).map(|log_length| Action::RollBack { node: index, log_length }));
                actions.push(Action::Restart { node: index });
            }
        }
        actions.extend((self.restart_count < bounds.max_restarts).then_some(Action::RestartAll));
        actions
    }
}

/// Searches depth first. On a violation, `trace` holds the actions that lead to it.
fn explore_states(
    state: &State,
    bounds: &Bounds,
    visited: &mut HashSet<u64>,
    trace: &mut Vec<Action>,
) -> Result<(), &'static str> {
    if !visited.insert(FixedState::default().hash_one(state)) {
        return Ok(());
    }
    state.find_safety_violation().or_else(|| state.find_progress_violation(bounds.omit)).map_or(Ok(()), Err)?;
    let mut successor = state.clone();
    for action in state.list_actions(bounds) {
        if successor.apply_action(action, bounds.omit).is_some() {
            trace.push(action);
            explore_states(&successor, bounds, visited, trace)?;
            trace.pop();
            successor.clone_from(state);
        }
    }
    Ok(())
}

/// Starts with confirmed nodes and a leader that has one uncommitted entry. Returns the number of states, or a
/// violation with its trace.
pub fn check_model(bounds: Bounds) -> Result<usize, String> {
    let entry = Entry { term: 1, membership: [0; MAX_NODE_COUNT] };
    let follower = Node {
        term: 1,
        has_voted: true,
        log: Vec::new(),
        role: Role::Follower,
        incarnation: 0,
        is_confirmed: true,
        is_damaged: false,
    };
    let mut nodes = vec![follower; bounds.node_count];
    nodes[0].log.push(entry);
    nodes[0].role =
        Role::Leader { counted: entry.membership.map(Some), acknowledged: Default::default(), commit_length: 0 };
    let state =
        State { nodes, committed_logs: [(1, Vec::new())].into(), campaign_count: 0, restart_count: 0, violation: None };
    let (mut visited, mut trace) = (HashSet::default(), Vec::new());
    explore_states(&state, &bounds, &mut visited, &mut trace).map_err(|violation| format!("{violation}: {trace:?}"))?;
    Ok(visited.len())
}
