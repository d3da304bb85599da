//! One program for all the tests, because linking DataFusion is slow.

mod aggregates;
mod reduce;
mod session;
