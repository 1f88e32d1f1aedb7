//! The conditional put of one manifest, as a state machine with no I/O.
//!
//! A put is won, lost or unknown. An unknown put is repeated with the same bytes until the object exists, and the
//! id in the object then says who created it. Winning is not yet proof: garbage collection may have freed the number
//! while this writer was paused. The collector never deletes the newest delta, so a listing detects that.

/// What the driver asks of the object store next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreRequest {
    /// Create the delta if its number is free.
    CreateDelta,
    ReadDelta,
    /// List the deltas with a higher number.
    ListSuccessors,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreResponse {
    Created,
    /// Also what S3 replies when another conditional put is in progress, so the object may not exist.
    AlreadyExists,
    /// The id of the stored delta, if there is one.
    Read(Option<u128>),
    Listed {
        has_successor: bool,
    },
    /// An error or a timeout. The request may have taken effect, or may do so later.
    Failed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitOutcome {
    /// The delta is the head of the chain.
    Won,
    /// Another writer's delta has the number.
    Lost,
    /// Another writer has continued the chain, with or without this delta.
    Superseded,
}

#[derive(Clone, Copy, Debug)]
pub struct CommitAttempt {
    delta_id: u128,
    request: StoreRequest,
}

impl CommitAttempt {
    pub fn new(delta_id: u128) -> Self {
        Self { delta_id, request: StoreRequest::CreateDelta }
    }

    pub fn get_request(&self) -> StoreRequest {
        self.request
    }

    /// Takes the response to [`get_request`](Self::get_request), and returns the outcome once it is known.
    pub fn handle_response(&mut self, response: StoreResponse) -> Option<CommitOutcome> {
        self.request = match response {
            StoreResponse::Failed => self.request,
            StoreResponse::Created => StoreRequest::ListSuccessors,
            StoreResponse::AlreadyExists => StoreRequest::ReadDelta,
            StoreResponse::Read(None) => StoreRequest::CreateDelta,
            StoreResponse::Read(Some(id)) if id == self.delta_id => StoreRequest::ListSuccessors,
            StoreResponse::Read(Some(_)) => return Some(CommitOutcome::Lost),
            StoreResponse::Listed { has_successor: true } => return Some(CommitOutcome::Superseded),
            StoreResponse::Listed { has_successor: false } => return Some(CommitOutcome::Won),
        };
        None
    }
}
