//! The replicated log under faults, on a simulated clock.

mod failover;
mod harness;
mod recovery;
mod upkeep;
