//! The vault on the in-memory network and disk.

mod abridged;
mod bundles;
mod cluster;
mod confirm;
mod fetch;
mod lean;
mod medium;
mod outputs;
mod put;
mod survival;
mod upkeep;
