//! One program for all the tests, because linking DataFusion is slow.

mod aggregates;
mod harness;
mod limits;
mod reduce;
mod session;
