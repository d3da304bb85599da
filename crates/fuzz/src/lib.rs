//! Fuzz targets for every decoder of ours. `docs/internals/simulation.md` says how to run them.
//!
//! A target that needs a crate's private parts stands in that crate's `fuzz.rs`.

mod codec;
mod file;
mod log;
mod lookup;
mod receipt;
#[path = "../../codec/tests/common/mod.rs"]
mod tables;
mod write;
mod xor;

use xorcast_net::{fuzz_emulator, fuzz_protocol};
use xorcast_sim::fuzz::{self as cluster, Subject};

pub struct Target {
    pub name: &'static str,
    run: fn(&[u8]),
    /// Valid inputs, from which a fuzzer starts.
    pub seeds: fn() -> Vec<Vec<u8>>,
    /// For inputs of up to [`INPUT_BYTES_MAX`].
    memory_mib_max: u64,
}

pub const INPUT_BYTES_MAX: usize = 4096;

pub const TARGETS: [Target; 18] = [
    // Each of four boxes may set 112 MiB aside for the messages that are announced to it.
    Target { name: "link", run: |it| _ = fuzz_protocol::run(it), seeds: fuzz_protocol::seeds, memory_mib_max: 512 },
    Target { name: "emulator", run: fuzz_emulator::run, seeds: fuzz_emulator::seeds, memory_mib_max: 1 },
    Target { name: "pack", run: xorcast_vault::fuzz::run, seeds: xorcast_vault::fuzz::seeds, memory_mib_max: 4 },
    // One command may name all 65,536 boxes that a grid can have, and each gets a ledger.
    Target { name: "log", run: xorcast_catalog::fuzz::run, seeds: log::seeds, memory_mib_max: 256 },
    Target { name: "raft", run: |it| _ = cluster::run(Subject::Log, it), seeds: cluster::seeds, memory_mib_max: 64 },
    // A garbled count can make each of six boxes set 12 MiB aside for every task of its waves.
    Target { name: "job", run: |it| _ = cluster::run(Subject::Jobs, it), seeds: cluster::seeds, memory_mib_max: 512 },
    Target {
        name: "rounds",
        run: |it| _ = cluster::run(Subject::Rounds, it),
        seeds: cluster::seeds,
        memory_mib_max: 512,
    },
    Target { name: "notes", run: xorcast_catalog::fuzz::load_files, seeds: log::file_seeds, memory_mib_max: 16 },
    Target { name: "receipt", run: receipt::run, seeds: receipt::seeds, memory_mib_max: 1 },
    Target { name: "lookup", run: lookup::run, seeds: lookup::seeds, memory_mib_max: 64 },
    Target {
        name: "postgres",
        run: xorcast_postgres::fuzz::run,
        seeds: xorcast_postgres::fuzz::seeds,
        memory_mib_max: 256,
    },
    Target { name: "chunk", run: codec::chunk, seeds: codec::chunk_seeds, memory_mib_max: 64 },
    Target { name: "stream", run: codec::stream, seeds: codec::stream_seeds, memory_mib_max: 64 },
    Target { name: "abridged", run: codec::abridged, seeds: codec::abridged_seeds, memory_mib_max: 64 },
    Target { name: "rows", run: codec::rows, seeds: codec::rows_seeds, memory_mib_max: 64 },
    Target { name: "file", run: file::run, seeds: file::seeds, memory_mib_max: 64 },
    Target { name: "write", run: write::run, seeds: write::seeds, memory_mib_max: 64 },
    Target { name: "xor", run: xor::run, seeds: xor::seeds, memory_mib_max: 4 },
];

impl Target {
    pub fn named(name: &str) -> &'static Self {
        let names = TARGETS.map(|target| target.name);
        TARGETS.iter().find(|target| target.name == name).unwrap_or_else(|| panic!("the targets are {names:?}"))
    }

    /// Panics if the decoder does, gives a wrong answer, or takes too much memory.
    pub fn check(&self, input: &[u8]) {
        let bytes = allocation_counter::measure(|| (self.run)(input)).bytes_max;
        assert!(bytes <= self.memory_mib_max << 20, "{} bytes of input took {bytes} of memory", input.len());
    }
}
