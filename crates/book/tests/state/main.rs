//! The rules for jobs and results, without Raft.

mod changes;
mod commands;
mod edges_of_results;
mod forecasts;
mod jobs;
mod long_chains;
mod lost_input;
mod new_sources;
mod overtaken;
mod queries;
mod recovery;
mod refills;
mod results;
mod roll_ups;
mod tables;
mod troubles;
mod volumes;
mod yardsticks;
