//! Whole jobs on the simulated network, with the toy engine.

mod borrowing;
mod cluster;
mod exchange;
mod hangs;
mod lookups;
mod one_off;
mod open;
mod rounds;
mod stalls;
mod suspensions;
mod writers;
