//! Runs the production fold, compaction, manifest writer and collector against a reference model.

mod bulk_jobs;
mod fixture;
mod model;
mod random_histories;
mod scenarios;
