//! Under `cargo fuzz`, this fuzzes the target that `FUZZ_TARGET` names. Otherwise it writes that target's seeds to a folder.

#![allow(unexpected_cfgs, reason = "cargo-fuzz sets `fuzzing`")]
#![cfg_attr(fuzzing, no_main)]

use std::sync::LazyLock;

use xorcast_fuzz::Target;

static TARGET: LazyLock<&Target> = LazyLock::new(|| Target::named(&std::env::var("FUZZ_TARGET").unwrap_or_default()));

#[cfg(fuzzing)]
libfuzzer_sys::fuzz_target!(
    // Its own hook would also stop at the panics of Arrow and Parquet, which the decoders turn into errors.
    init: std::panic::set_hook(Box::new(|panic| {
        if !panic.location().is_some_and(|at| at.file().contains("/arrow-") || at.file().contains("/parquet-")) {
            eprintln!("{panic}");
        }
    })),
    |input: &[u8]| TARGET.check(input)
);

#[cfg(not(fuzzing))]
fn main() -> std::io::Result<()> {
    let corpus = std::path::PathBuf::from(std::env::args().nth(1).expect("name a folder for the seeds"));
    std::fs::create_dir_all(&corpus)?;
    let mut seeds = (TARGET.seeds)().into_iter().enumerate();
    seeds.try_for_each(|(index, seed)| std::fs::write(corpus.join(format!("seed-{index}")), seed))
}
