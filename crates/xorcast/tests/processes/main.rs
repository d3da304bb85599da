//! Tests of the program as users run it, with real processes, sockets and disks.

mod alter;
mod api;
mod audit;
mod commands;
mod corpus;
mod deployment;
mod durability;
mod faults;
mod file_cases;
mod founding;
#[path = "../../../query/tests/query/generator.rs"]
mod generator;
mod harness;
mod keys;
mod late_switch;
mod live_figures;
mod namespace;
mod one_shot;
mod openapi;
mod own_window;
mod packaging;
mod planning;
mod query_memory;
mod random;
mod schedules;
mod several_machines;
mod shared_keys;
mod spool;
mod sql;
mod staleness;
mod standing;
mod standing_bench;
mod stored_formats;
mod stored_formats_0_6;
mod stored_formats_0_7;
mod upgrade;
