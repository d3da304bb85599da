//! Times what befalls a leader on the simulated network: `elections PART [SEEDS]`, where the part is `strike`, `large`,
//! `uplink`, `port`, `flood` or `crowd`.

#[path = "../tests/cluster/harness.rs"]
#[expect(dead_code)]
mod harness;
#[path = "../tests/cluster/strikes.rs"]
mod strikes;

use std::time::Duration;

use strikes::*;

fn site(segments: u16, boxes_per_segment: u16, s: u16, has_field_links: bool) -> Site {
    Site { segments, boxes_per_segment, s, has_field_links }
}

/// Each seed in a runtime of its own.
fn over<T, F: Future<Output = T>>(seeds: u64, run: impl Fn(u64) -> F) -> Vec<T> {
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    (0..seeds).map(|seed| runtime().block_on(run(seed))).collect()
}

fn spread(times: impl Iterator<Item = Duration>) -> String {
    let mut times = Vec::from_iter(times.zip(0..));
    times.sort();
    let at = |percent: usize| times[(times.len() - 1) * percent / 100].0.as_secs_f64();
    format!("median {:.2} s, 90% {:.2}, worst {:.2} (seed {})", at(50), at(90), at(100), times[times.len() - 1].1)
}

fn report(what: String, runs: &[Succession]) {
    let (took, leaderless) = (spread(runs.iter().map(|it| it.took)), spread(runs.iter().map(|it| it.leaderless)));
    let repeated = runs.iter().filter(|it| it.terms > 1).count();
    println!("{what}\n  new leader: {took}; none at all: {leaderless}; more than one election: {repeated}");
}

fn main() {
    let mut arguments = std::env::args().skip(1);
    let (part, seeds) = (arguments.next().unwrap_or_default(), arguments.next().map_or(30, |it| it.parse().unwrap()));
    for field in [false, true] {
        match &*part {
            "strike" => {
                for (followers, has_been_busy) in [(0, false), (11, false), (0, true)] {
                    let site = site(25, 2, 12, field);
                    let runs = over(seeds, |seed| strike(site, followers, has_been_busy, seed));
                    report(format!("{site:?}, with {followers} followers, busy before: {has_been_busy}"), &runs);
                }
            }
            "large" => {
                let site = site(80, 25, 12, field);
                report(format!("{site:?}"), &over(seeds, |seed| strike(site, 0, false, seed)));
            }
            "uplink" => {
                let thin = [64_000, 256_000].map(|bits_per_second| Uplink::Carries { bits_per_second });
                for uplink in [0.5, 0.65, 0.8, 0.95].map(Uplink::Loses).into_iter().chain(thin) {
                    let site = site(4, 4, 3, field);
                    report(format!("{site:?}, {uplink:?}"), &over(seeds, |seed| spoil_uplink(site, uplink, seed)));
                }
            }
            "flood" => {
                for site in [site(3, 25, 12, field), site(80, 2, 12, field)] {
                    let runs = over(seeds, |seed| commit_in_flood(site, seed));
                    let lost = runs.iter().filter(|it| it.is_none()).count();
                    let longest = spread(runs.into_iter().map(Option::unwrap_or_default));
                    println!("{site:?}\n  slowest commit: {longest}; lead lost: {lost}");
                }
            }
            "crowd" => {
                for (site, mbit) in [20, 30, 60, 200].map(|mbit| (site(25, 5, 12, field), mbit)) {
                    let changes = over(seeds, |seed| crowd_leader(site, mbit * 1_000_000, 20, seed));
                    println!("{site:?}, {mbit} Mbit/s of calls\n  changes of leader: {changes:?}");
                }
            }
            "port" => {
                for port in [0.5, 0.65, 0.8].map(Uplink::PortLoses) {
                    let site = site(4, 4, 3, field);
                    report(format!("{site:?}, {port:?}"), &over(seeds, |seed| spoil_uplink(site, port, seed)));
                }
            }
            _ => panic!("name a part"),
        }
    }
}
