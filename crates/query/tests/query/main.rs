//! Runs plans as a cluster would, in one process.

mod borrowing;
mod cluster;
mod corpus;
mod exactness;
mod generator;
mod keys;
mod large;
mod local;
mod long_sql;
mod lookups;
mod random;
mod refusals;
mod sifting;
mod stages;
