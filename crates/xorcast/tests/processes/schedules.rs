//! Priorities, backfills, and what a window keeps from its first result.
