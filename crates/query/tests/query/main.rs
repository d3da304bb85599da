//! Runs plans as a cluster would, in one process.

mod cluster;
mod corpus;
