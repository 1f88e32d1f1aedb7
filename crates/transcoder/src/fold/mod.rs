//! The fold: the commits in `(W, W']` become data files, history files and position deletes.
//!
//! The [`Accumulator`] collects records while the previous fold is written. A [`FoldPlan`] sorts them and cuts each
//! table into key ranges of bounded size, which threads turn into files independently.

mod accumulator;
mod deletes;
mod files;
mod job_files;
mod location_hints;
mod node;
mod plan;
mod publish;
mod staging;

pub use accumulator::{Accumulator, FoldInput};
pub(crate) use location_hints::LocationHints;
pub use node::run;
pub use plan::{FoldOptions, FoldPlan};
