//! Regression tests on real processes.
