//! Histories in which files have real rows, whose values and windows depend on the options, the date and the route.
//!
//! They have loads, streams, failovers, write-offs and expiry. No twin follows them. The `ledger` holds the state to three
//! rules, by what clients sent and were told: no acknowledged row changes or vanishes unasked, none counts twice in a final
//! result, and no withdrawn row is in one.

mod grid;
mod ledger;
mod step;

use xorcast_input::Rules;

use crate::Counts;
pub use ledger::Rule;
use step::Step;

#[derive(Debug)]
pub struct Breach {
    pub rule: Rule,
    /// With the shortest history that shows it.
    pub story: String,
}

pub fn play_seed(seed: u64, rules: Rules) -> Result<Counts, Breach> {
    let (has_key, mut history) = step::history(seed);
    let play = |history: &[Step]| {
        let (mut grid, mut ledger) = (grid::Grid::new(rules, has_key), ledger::Ledger::default());
        history.iter().try_for_each(|&step| ledger.follow(&mut grid, step)).map(|()| ledger.counts)
    };
    play(&history).map_err(|(rule, mut what)| {
        for index in (0..history.len()).rev() {
            let step = history.remove(index);
            match play(&history) {
                Err(shorter) if shorter.0 == rule => what = shorter.1,
                _ => history.insert(index, step),
            }
        }
        let steps = String::from_iter(history.iter().map(|step| format!("\n    {step:?}")));
        Breach { rule, story: format!("FAILED seed {seed}, with a key: {has_key}\n  {rule:?}: {what}{steps}") }
    })
}
