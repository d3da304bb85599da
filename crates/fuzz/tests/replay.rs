//! Keeps the targets working between runs of the fuzzer, and what it found mended.

use std::fs;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use xorcast_fuzz::{TARGETS, Target};

#[test]
fn seeds_and_damaged_seeds_pass() {
    std::thread::scope(|scope| TARGETS.iter().for_each(|target| _ = scope.spawn(|| check_around_seeds(target))));
}

fn check_around_seeds(target: &Target) {
    let (seeds, mut random) = ((target.seeds)(), SmallRng::seed_from_u64(1));
    seeds.iter().for_each(|seed| target.check(seed));
    // Each of these inputs runs a cluster for a whole window.
    let count = if target.name == "rounds" { 100 } else { 1_000 };
    for mut input in seeds.iter().cycle().take(count).cloned() {
        for _ in 0..3 {
            let at = random.random_range(0..input.len());
            input[at] = random.random::<u8>() >> random.random_range(0..8);
        }
        target.check(&input);
    }
}

/// Each is named after its target, and then after what it showed.
#[test]
fn findings_pass() {
    for entry in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/findings")).unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        println!("{name}");
        Target::named(name.split('-').next().unwrap()).check(&fs::read(entry.path()).unwrap());
    }
}
