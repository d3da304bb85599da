//! Runs whole clusters of the production code on one thread, with a simulated clock, network and disks.
//!
//! A seed fixes everything: the grid, the files, the jobs, the faults and the order of every event. Clients ingest and
//! submit while `nemesis` strikes, and `history` holds what they were told against the promises.

mod amnesia;
mod clients;
mod costs;
mod engine;
pub mod fuzz;
mod hangs;
mod heavy_loss;
mod history;
mod main_job;
mod nemesis;
mod scenario;
mod script;
mod service;
mod storm;
mod streams;
mod world;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Once;
use std::time::Duration;

pub use crate::storm::backlog::scenario as backlog_scenario;
pub use hangs::Organ;
pub use history::{Promise, Violation};
pub use main_job::{Figures, MainJob, run_main_job};
pub use scenario::{Regime, Scenario};
pub use service::Emphasis;
pub use storm::islands::scenario as island_scenario;
pub use storm::overload::scenario as overload_scenario;
pub use storm::scenario as storm_scenario;
pub use streams::scenario as streams_scenario;
use tokio::runtime::{Builder, RngSeed};
use world::World;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Outcome {
    /// The first promise to be broken.
    pub violation: Option<Violation>,
    /// What happened, with simulated times. It ends with the bytes that each segment carried.
    pub events: Vec<String>,
    /// How often each kind of fault and outcome came up.
    pub counts: BTreeMap<String, u64>,
    pub simulated: Duration,
}

thread_local! {
    /// While a run is on this thread. Tokio and the node both catch panics, so a run may well carry on after one.
    static PANICS: RefCell<Option<Vec<String>>> = const { RefCell::new(None) };
}

pub fn run(scenario: &Scenario) -> Outcome {
    // Not drawn, so that the other seeds keep their runs.
    let emphasis = if scenario.seed % 16 == 9 { Emphasis::LongCalm } else { Emphasis::None };
    let (mut outcome, panic) = match scenario.regime {
        _ if scenario.is_service => return run_in_service(scenario, emphasis),
        Regime::Amnesia => simulate(scenario, amnesia::forget_and_recover),
        _ => simulate(scenario, script::windows_and_aftermath),
    };
    outcome.violation = panic.or(outcome.violation);
    outcome
}

pub fn run_in_service(scenario: &Scenario, emphasis: Emphasis) -> Outcome {
    let (outcome, panic) = simulate(scenario, async |world| service::run(world, emphasis).await);
    Outcome { violation: panic.or(outcome.violation), ..outcome }
}

/// Some voters restart, and others die as soon as they may.
pub fn lose_voters_after_a_restart(scenario: &Scenario) -> Outcome {
    let (outcome, panic) = simulate(scenario, script::lose_voters_after_a_restart);
    Outcome { violation: panic.or(outcome.violation), ..outcome }
}

/// All the spools of a scenario in service begin to feed a table at once.
pub fn start_all_spools(scenario: &Scenario, is_table_late: bool) -> Outcome {
    let (outcome, panic) = simulate(scenario, async |world| service::first_start(world, is_table_late).await);
    Outcome { violation: panic.or(outcome.violation), ..outcome }
}

/// A schedule runs while whole segments and their routes are struck.
pub fn run_in_storm(scenario: &Scenario) -> Outcome {
    let (outcome, panic) = simulate(scenario, storm::run);
    Outcome { violation: panic.or(outcome.violation), ..outcome }
}

/// A grid falls apart, and each side must give live results.
pub fn run_on_islands(scenario: &Scenario) -> Outcome {
    let (outcome, panic) = simulate(scenario, storm::islands::run);
    Outcome { violation: panic.or(outcome.violation), ..outcome }
}

/// Senders write to boxes that are struck, and retry through others.
pub fn run_streams(scenario: &Scenario) -> Outcome {
    let (outcome, panic) = simulate(scenario, streams::run);
    Outcome { violation: panic.or(outcome.violation), ..outcome }
}

/// A schedule runs while every box is slow, and queries flood in.
pub fn run_overloaded(scenario: &Scenario) -> Outcome {
    let (outcome, panic) = simulate(scenario, storm::overload::run);
    Outcome { violation: panic.or(outcome.violation), ..outcome }
}

/// The leader and other boxes die just as a window closes.
pub fn run_with_struck_close(scenario: &Scenario) -> Outcome {
    let (outcome, panic) = simulate(scenario, storm::struck_close::run);
    Outcome { violation: panic.or(outcome.violation), ..outcome }
}

/// Every uplink is cut for a moment, around a close.
pub fn run_with_cut_leader(scenario: &Scenario) -> Outcome {
    let (outcome, panic) = simulate(scenario, storm::cut_leader::run);
    Outcome { violation: panic.or(outcome.violation), ..outcome }
}

/// Three segments return from a storm with a backlog.
pub fn run_with_backlog(scenario: &Scenario) -> Outcome {
    run_with_backlog_at(scenario, 0.8)
}

/// The same, where the lossy uplink loses this share of its frames.
pub fn run_with_backlog_at(scenario: &Scenario, loss: f64) -> Outcome {
    let (outcome, panic) = simulate(scenario, async |world| storm::backlog::run(world, loss).await);
    Outcome { violation: panic.or(outcome.violation), ..outcome }
}

/// Live figures are asked for behind an uplink that loses this share of its frames.
pub fn run_behind_lossy_uplink(scenario: &Scenario, loss: f64) -> Outcome {
    let (outcome, panic) = simulate(scenario, async |world| storm::lossy_uplink::run(world, loss).await);
    Outcome { violation: panic.or(outcome.violation), ..outcome }
}

/// The table is made so long after the spools have begun to ask for it.
pub fn make_table_after(scenario: &Scenario, delay: Duration) -> Option<Violation> {
    let (outcome, panic) = simulate(scenario, async |world| service::make_table_after(world, delay).await);
    panic.or(outcome.violation)
}

/// Jobs are timed while many frames are lost, and leaders are struck.
pub fn run_under_heavy_loss(seed: u64) -> Outcome {
    let (outcome, panic) = simulate(&heavy_loss::scenario(seed), heavy_loss::strike_at_random);
    Outcome { violation: panic.or(outcome.violation), ..outcome }
}

/// The same grid, where every leader is cut off after `term`.
pub fn run_with_short_terms(seed: u64, term: Duration, is_lossy: bool) -> Outcome {
    let story = async |world: &World<'_>| heavy_loss::strike_each_leader(world, term, is_lossy).await;
    let (outcome, panic) = simulate(&heavy_loss::scenario(seed), story);
    Outcome { violation: panic.or(outcome.violation), ..outcome }
}

/// Starts the scenario's cluster, and plays `story` on it. Also gives the first panic.
fn simulate(scenario: &Scenario, story: impl AsyncFnOnce(&World<'_>)) -> (Outcome, Option<Violation>) {
    collect_panics();
    let mut builder = Builder::new_current_thread();
    builder.enable_time().start_paused(true).rng_seed(RngSeed::from_bytes(&scenario.seed.to_le_bytes()));
    if scenario.main_job.is_some() {
        costs::charge_for_tasks(&mut builder);
    }
    let runtime = builder.build().expect("a runtime without threads or sockets needs nothing from the system");
    let outcome = catch_unwind(AssertUnwindSafe(|| runtime.block_on(script::play(scenario, story))));
    drop(runtime);
    let panic = PANICS.take().into_iter().flatten().next().map(|what| Violation { promise: Promise::NoPanic, what });
    (outcome.unwrap_or_default(), panic)
}

fn collect_panics() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let print = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            PANICS.with_borrow_mut(|panics| match panics {
                Some(panics) => panics.push(panic.to_string()),
                None => print(panic),
            })
        }));
    });
    PANICS.set(Some(Vec::new()));
}
