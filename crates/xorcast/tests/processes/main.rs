//! Tests of the program as users run it, with real processes, sockets and disks.

mod api;
mod commands;
mod corpus;
mod deployment;
mod faults;
mod harness;
mod one_shot;
mod openapi;
mod several_machines;
mod spool;
