//! Whole jobs on the simulated network, with the toy engine.

mod cluster;
mod lookups;
mod one_off;
mod rounds;
mod suspensions;
