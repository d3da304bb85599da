//! The rules for input, one case at a time.

mod calendar;
mod commands;
mod content;
mod debts;
mod doubts;
mod expiry;
mod feeders;
mod folders;
mod late_rows;
mod loads;
mod lookups;
mod lost_spools;
mod older_loads;
mod readings;
mod receipts;
mod recovery;
mod repeats;
mod room;
mod set_aside_rows;
mod sources;
mod streams;
mod tombstones;
mod withdrawals;
