//! The replicated log under faults, on a simulated clock.

mod disks;
mod failover;
mod forcing;
mod harness;
mod identity;
mod recovery;
mod transfers;
mod upgrade;
mod upkeep;
