//! From results to what receivers hold: random histories in `model`, and stories in the rest.

mod boards;
mod harness;
mod islands;
mod model;
mod receivers;
