//! The replicated log under faults, on a simulated clock.

mod failover;
mod harness;
mod identity;
mod recovery;
mod upkeep;
