//! The replicated log under faults, on a simulated clock.

mod collector;
mod disks;
mod failover;
mod forcing;
mod gathering;
mod harness;
mod identity;
mod late_files;
mod lead;
mod recovery;
mod sealing;
mod split;
mod strikes;
mod transfers;
mod unknown_ids;
mod upgrade;
mod upkeep;
mod versions;
