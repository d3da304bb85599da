//! Which keys lack readings in the earlier results that a schedule looks back on.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_model::Window;

/// A week of 12,000 feeders' quarter hours fits, in 50 MB.
const COUNTS_MAX: usize = 10_000_000;
/// Shares go by hundredths of a percent, rounded up.
const WHOLE: u16 = 10_000;

/// The counts of one schedule's results. Each is read once, unless it may change.
#[derive(Default)]
pub struct Ledger {
    /// Each with its place in a page.
    keys: BTreeMap<String, usize>,
    /// By the result's name.
    pages: BTreeMap<String, Page>,
}

struct Page {
    counts: Vec<u32>,
    /// If the result says what was due.
    shares: Option<Vec<u16>>,
}

/// One result that is read.
pub struct Look {
    pub result: String,
    pub window: Window,
    /// Late rows may add to an island's own results.
    pub may_change: bool,
    /// If not, it only shows how many readings are usual.
    pub is_used: bool,
}

fn share_of(count: u64, due: u64) -> u16 {
    match u128::from(due) {
        _ if count == 0 => WHOLE,
        0 => 0,
        due => (due.saturating_sub(count.into()) * u128::from(WHOLE)).div_ceil(due) as u16,
    }
}

impl Ledger {
    /// Forgets all other results, and gives the places of the looks whose results it lacks.
    pub fn turn_to(&mut self, looks: &[Look]) -> Vec<usize> {
        let wanted = BTreeSet::from_iter(looks.iter().filter(|it| !it.may_change).map(|it| &it.result));
        self.pages.retain(|result, _| wanted.contains(result));
        let fullest = self.pages.values().map(|page| page.counts.iter().filter(|&&it| it > 0).count()).max();
        // Keys that have gone keep their places until then.
        if self.keys.len() > 2 * fullest.unwrap_or(0) {
            *self = Self::default();
        }
        (0..looks.len()).filter(|&place| !self.pages.contains_key(&looks[place].result)).collect()
    }

    /// Each key comes with its count, and with what was due if the result says so.
    pub fn enter<'a>(
        &mut self,
        result: String,
        rows: impl IntoIterator<Item = (&'a str, u64, Option<u64>)>,
    ) -> Result<(), String> {
        let mut page = Page { counts: vec![0; self.keys.len()], shares: None };
        for (key, count, due) in rows {
            let next = self.keys.len();
            let place = self.keys.get(key).copied().unwrap_or_else(|| *self.keys.entry(key.to_owned()).or_insert(next));
            page.counts.resize(self.keys.len(), 0);
            page.counts[place] = u32::try_from(count).unwrap_or(u32::MAX);
            if let Some(due) = due {
                let shares = page.shares.get_or_insert_default();
                shares.resize(self.keys.len(), WHOLE);
                shares[place] = share_of(count, due);
            }
        }
        if (self.pages.len() + 1) * self.keys.len() > COUNTS_MAX {
            return Err(format!("its keys times its windows are over {COUNTS_MAX}"));
        }
        self.pages.insert(result, page);
        Ok(())
    }

    /// By key, its newest short result and the share that this lacks.
    ///
    /// `looks` are in order of time, and all have been entered. Unless a result says what was due, that is the key's highest
    /// count in any of them: a later meter's load is missing from the history too. From `accepted_from` on, earlier counts
    /// say nothing.
    pub fn shortfalls(
        &self,
        looks: &[Look],
        accepted_from: Option<Window>,
        missing_max: f64,
    ) -> BTreeMap<String, (String, f64)> {
        let pages = || looks.iter().filter_map(|look| Some((look, self.pages.get(&look.result)?)));
        let mut highest = [vec![0; self.keys.len()], vec![0; self.keys.len()]];
        let is_accepted = |look: &Look| usize::from(Some(look.window) >= accepted_from);
        for (look, page) in pages() {
            for highest in &mut highest[..=is_accepted(look)] {
                highest.iter_mut().zip(&page.counts).for_each(|(most, &count)| *most = count.max(*most));
            }
        }
        let mut used = vec![None; self.keys.len()];
        for (look, Page { counts, shares }) in pages().filter(|it| it.0.is_used) {
            for (place, &usual) in highest[is_accepted(look)].iter().enumerate() {
                let share = match shares {
                    Some(shares) => shares.get(place).copied().unwrap_or(WHOLE),
                    None => share_of(counts.get(place).copied().unwrap_or(0).into(), usual.into()),
                };
                let share = f64::from(share) / f64::from(WHOLE);
                if share > missing_max {
                    used[place] = Some((&look.result, share));
                }
            }
        }
        let named = |(key, &place): (&String, &usize)| used[place].map(|it| (key.clone(), (it.0.clone(), it.1)));
        self.keys.iter().filter_map(named).collect()
    }
}
