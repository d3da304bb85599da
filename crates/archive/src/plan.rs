//! Decides which outputs and volumes of a schedule become a new volume.
//!
//! A few outputs make a small volume, and a small one is taken along by the next that is as large. So a reader meets few
//! of either, and a row is written again only as often as its volume doubles.

use xorcast_model::Window;

use crate::MEMBERS_MAX;

/// A result is mostly fetched soon after its commit, and is quickest to fetch by itself.
const AGE_MS_MIN: i64 = 20_000;
const OUTPUTS_MIN: usize = 4;
/// So long does one wait for others.
const AGE_MS_MAX: i64 = 86_400_000;
/// A volume is freed when its last member expires, so its first is at most this share of the time kept older.
const KEEP_DIVISOR: u64 = 4;

/// An output that is stored by itself.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Loose {
    pub window: Window,
    pub revision: u32,
    pub bytes: u64,
    pub committed_unix_ms: i64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Stored {
    pub id: u64,
    pub first: Window,
    pub members: usize,
    pub weight: u64,
}

/// What a schedule has that nothing else is working on.
pub struct Stock {
    /// By window.
    pub loose: Vec<Loose>,
    /// Newest first.
    pub volumes: Vec<Stored>,
    pub keep_s: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Task {
    pub loose: Vec<Loose>,
    pub volumes: Vec<u64>,
}

/// No two share anything. An output of more than `weight_max` bytes stays as it is.
pub fn tasks(stock: &Stock, weight_max: u64, now_unix_ms: i64) -> Vec<Task> {
    let age_ms = |it: &Loose| now_unix_ms.saturating_sub(it.committed_unix_ms).saturating_abs();
    let is_near = |a: Window, b: Window| {
        stock.keep_s.is_none_or(|keep_s| a.start_unix_s.abs_diff(b.start_unix_s) <= keep_s / KEEP_DIVISOR)
    };
    let (mut tasks, mut task, mut weight) = (Vec::new(), Task::default(), 0);
    for &loose in stock.loose.iter().filter(|it| age_ms(it) >= AGE_MS_MIN && it.bytes <= weight_max) {
        let is_full = task.loose.len() == MEMBERS_MAX || weight + guessed_weight(loose.bytes) > weight_max;
        if task.loose.first().is_some_and(|first| is_full || !is_near(first.window, loose.window)) {
            tasks.push(std::mem::take(&mut task));
            weight = 0;
        }
        task.loose.push(loose);
        weight += guessed_weight(loose.bytes);
    }
    let is_due = task.loose.len() >= OUTPUTS_MIN || task.loose.iter().any(|it| age_ms(it) >= AGE_MS_MAX);
    if let Some(last) = task.loose.last().filter(|_| is_due || 2 * weight > weight_max).map(|it| it.window) {
        let mut members = task.loose.len();
        for volume in stock.volumes.iter().filter(|it| is_near(it.first, last)) {
            let fits = weight + volume.weight <= weight_max && members + volume.members <= MEMBERS_MAX;
            if fits && 2 * volume.members <= 3 * members {
                task.volumes.push(volume.id);
                (weight, members) = (weight + volume.weight, members + volume.members);
            }
        }
        tasks.push(task);
    }
    tasks
}

/// Before its rows are counted. Whatever does not fit after all is left for the next volume.
fn guessed_weight(bytes: u64) -> u64 {
    bytes + bytes / 3
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays a schedule, and gives how many outputs were written in all, and the most things that a reader ever met.
    fn play(windows: i64, bytes: u64, keep_s: Option<u64>) -> (Stock, usize, usize) {
        let (mut stock, mut written, mut most) = (Stock { loose: Vec::new(), volumes: Vec::new(), keep_s }, 0, 0);
        for index in 0..windows {
            let (window, now_unix_ms) = (Window { start_unix_s: index * 900 }, index * 900_000);
            stock.loose.push(Loose { window, revision: 1, bytes, committed_unix_ms: now_unix_ms });
            for task in tasks(&stock, 64 << 20, now_unix_ms) {
                stock.loose.retain(|it| !task.loose.contains(it));
                let old = Vec::from_iter(stock.volumes.extract_if(.., |it| task.volumes.contains(&it.id)));
                let members = task.loose.len() + old.iter().map(|it| it.members).sum::<usize>();
                let first = old.iter().map(|it| it.first).fold(task.loose[0].window, Window::min);
                let weight = members as u64 * guessed_weight(bytes);
                written += members;
                stock.volumes.insert(0, Stored { id: written as u64, first, members, weight });
            }
            most = most.max(stock.loose.len() + stock.volumes.len());
        }
        (stock, written, most)
    }

    #[test]
    fn a_year_of_small_outputs_makes_few_volumes_and_is_written_a_few_times() {
        let (_, written, most) = play(35_040, 200_000, None);
        assert!(written < 5 * 35_040 && most < 290, "{written} {most}");
    }

    #[test]
    fn large_outputs_are_written_once_and_huge_ones_never() {
        let (stock, written, _) = play(1_000, 16 << 20, None);
        assert!((995..=1_000).contains(&written) && stock.volumes.iter().all(|it| it.weight <= 64 << 20));
        assert_eq!(play(100, 65 << 20, None).1, 0);
    }

    #[test]
    fn a_volume_does_not_outlive_what_is_kept_by_much() {
        let (stock, ..) = play(2_000, 1_000, Some(100 * 900));
        assert!(stock.volumes.iter().all(|it| it.members <= 26) && stock.loose.len() <= OUTPUTS_MIN);
    }
}
