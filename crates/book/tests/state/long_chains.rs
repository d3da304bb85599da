//! The work that a change of input makes, where many results read many others. It is counted, and not timed.

use xorcast_book::*;
use xorcast_input::Rules;
use xorcast_model::*;

use crate::commands::*;
use crate::roll_ups::{RESULTS, load, ranked, run, run_as, set, withdraw};

const CHAIN: [&str; 3] = ["load", "forecast", "overload"];

/// A forecast that looks back over so many windows of `load`, and an alert on it. Each has a result for every window.
fn history(windows: i64, lookback: i64) -> State {
    let forecast = set("forecast", &[RESULTS], nth(0), 900, lookback as u32 * 900);
    let mut state = after([load(nth(0)), forecast, set("overload", &["results.forecast"], nth(0), 900, 0)]);
    for index in 0..windows {
        apply(&mut state, vouched(nth(index), index as u64));
        CHAIN.iter().for_each(|name| _ = run(&mut state, name, nth(index)));
    }
    state
}

/// One file with a row of each window.
fn correction(windows: i64) -> Command {
    let parts = (0..windows).map(|index| (nth(index), File { objects: Vec::new(), ..file(0, 1 << 20) }));
    intake(Intake::Deliver(delivery("late", parts.collect())))
}

/// Of this entry, and of each that goes on with its reviews.
fn efforts(state: &mut State, command: Command) -> Vec<usize> {
    let (mut next, mut efforts) = (Some(command), Vec::new());
    while let Some(command) = next {
        efforts.push(effort_of(|| state.apply(command).unwrap()).1);
        next = state.has_unreviewed_results().then_some(Command::Review);
    }
    efforts
}

/// What the feed last said of each window.
fn told(state: &State, name: &str) -> std::collections::BTreeMap<Window, Option<Standing>> {
    let page = |after| state.changes(name, after, usize::MAX).unwrap().filter(|it| !it.changes.is_empty());
    let pages = std::iter::successors(page(Cursor::default()), |it| page(it.cursor));
    pages.flat_map(|it| it.changes).map(|it| (it.window, it.standing)).collect()
}

#[test]
fn twice_the_history_makes_a_correction_at_most_twice_the_work() {
    let cost = |windows, lookback| {
        let mut state = history(windows, lookback);
        let efforts = efforts(&mut state, correction(windows));
        for name in CHAIN {
            let standings = Vec::from_iter(told(&state, name).into_values());
            assert_eq!(standings, vec![Some(Standing::Outdated); windows as usize], "{name}");
        }
        (*efforts.iter().max().unwrap(), efforts.iter().sum::<usize>())
    };
    // Both take several entries, each of which begins without findings.
    let [(_, short), (_, long)] = [cost(1_200, 20), cost(2_400, 20)];
    assert!(long * 10 <= short * 23, "in all, {short} and {long}");
    let [(short, _), (long, _)] = [cost(300, 300), cost(600, 600)];
    assert!(long * 10 <= short * 23, "for one entry with twice the lookback too, {short} and {long}");
}

/// Version 3 has no allowance, and a voter of this release may have to replay such an entry.
#[test]
fn an_entry_of_version_3_unpacks_a_result_once_for_all_its_readers() {
    let mut state = history(300, 300);
    state.set_rules(Rules::V3);
    let [effort] = efforts(&mut state, correction(300))[..] else { panic!("a review was put off") };
    let pairs = 300 * 300 / 2;
    assert!(effort < 5 * pairs, "{effort}");
}

#[test]
fn reviews_that_were_put_off_tell_what_they_would_have_told_at_once() {
    let (mut late, mut at_once) = (history(400, 400), history(400, 400));
    at_once.set_rules(Rules::V3);
    for state in [&mut late, &mut at_once] {
        apply(state, [correction(400), Command::Review, withdraw(nth(100), 100)]);
        run(state, "load", nth(200));
    }
    assert!(late.has_unreviewed_results());
    assert!(late.result("overload", nth(399)).is_some_and(|it| late.since_pin(&it).is_void), "readers know at once");
    let mut late: State = cbor::decode(&cbor::encode(&late)).unwrap();
    efforts(&mut late, Command::Review);
    assert_eq!(CHAIN.map(|it| told(&late, it)), CHAIN.map(|it| told(&at_once, it)));
    assert_eq!(told(&late, "overload")[&nth(399)], Some(Standing::Void));
}

#[test]
fn no_entry_tells_of_all_results_that_are_unconfirmed_or_confirmed() {
    let most = |windows| {
        let mut state = history(windows, 20);
        state.begin_epoch(1);
        let confirm = Command::Restore(RestoreStep::Confirm(Confirmation::All, Default::default()));
        let each = [(Command::Review, Standing::Outdated), (confirm, Standing::Current)].map(|(command, standing)| {
            let efforts = efforts(&mut state, command);
            for name in CHAIN {
                assert_eq!(Vec::from_iter(told(&state, name).into_values()), vec![Some(standing); windows as usize]);
            }
            efforts.into_iter().max().unwrap()
        });
        each[0].max(each[1])
    };
    let [short, long] = [2_000, 4_000].map(most);
    assert!(long * 10 <= short * 13, "{short} and {long}");
}

/// The windows of `load` that are outdated after a recovery has gone back to `state`, and an operator has confirmed blindly.
fn outdated_after_recovery(mut state: State, words: impl IntoIterator<Item = OutdatedResults>) -> usize {
    for caution in words.into_iter().map(Caution::from) {
        let recall = RecoveryChange::Recall { key: Digest::of(&cbor::encode(&caution)), caution };
        apply(&mut state, [recall.handed_in(1, Rules::default())]);
    }
    efforts(&mut state, Command::Restore(RestoreStep::Confirm(Confirmation::All, Default::default())));
    let is_outdated = |&it: &Window| state.since_pin(&state.result("load", it).unwrap()).is_outdated;
    state.windows_run("load").filter(is_outdated).count()
}

#[test]
fn a_recovery_keeps_any_number_of_results_outdated_and_goes_by_the_last_word_on_each() {
    const WINDOWS: i64 = 4_100;
    let state = history(WINDOWS, 0);
    let mut lost = state.clone();
    efforts(&mut lost, correction(WINDOWS));
    let (first, mut noted) = (lost.news_of_outdated_results("load", &Default::default()), OutdatedResults::default());
    assert_eq!(outdated_after_recovery(state.clone(), first.clone()), WINDOWS as usize);

    first.iter().for_each(|it| _ = noted.take_in(it.clone()));
    run(&mut lost, "load", nth(7));
    let second = lost.news_of_outdated_results("load", &noted);
    assert_eq!(second.len(), 1, "only its page is sent again");
    for words in [[first.clone(), second.clone()], [second, first]] {
        assert_eq!(outdated_after_recovery(state.clone(), words.concat()), WINDOWS as usize - 1);
    }
}

#[test]
fn known_issue_boxes_hear_only_later_of_some_results_that_one_file_outdates_by_the_thousand() {
    const WINDOWS: i64 = 2_000;
    let state = history(WINDOWS, 0);
    let mut lost = state.clone();
    apply(&mut lost, [correction(WINDOWS)]);
    let pages = lost.pages_reached_by(&correction(WINDOWS)).into_iter();
    let outdated = outdated_after_recovery(state, pages.filter_map(|it| lost.page_of_outdated_results(it, None)));
    assert!((1..WINDOWS as usize).contains(&outdated), "{outdated}");
}

#[test]
fn a_ladder_of_schedules_is_walked_by_its_rungs_and_not_by_its_paths() {
    let cost = |rungs: usize, rules| {
        let mut state = after([load(nth(0))].into_iter().chain(vouched(nth(1), 1)));
        state.set_rules(rules);
        let names = Vec::from_iter(["load".to_owned()].into_iter().chain((1..rungs).map(|it| format!("s{it}"))));
        let tables = Vec::from_iter(names.iter().map(|it| format!("results.{it}")));
        for at in 1..rungs {
            let below = Vec::from_iter(tables[at.saturating_sub(4)..at].iter().map(|it| &**it));
            apply(&mut state, [set(&names[at], &below, nth(0), 900, 900)]);
        }
        names.iter().for_each(|name| _ = run(&mut state, name, nth(1)));
        let top = names.last().unwrap();
        let ((), effort) = effort_of(|| {
            apply(&mut state, [push(nth(1), file(0, 2))]);
            state.next_baselines(top);
        });
        assert_eq!(told(&state, top)[&nth(1)], Some(Standing::Outdated));
        effort
    };
    for rules in [Rules::V3, Rules::default()] {
        let [short, long] = [8, 16].map(|rungs| cost(rungs, rules));
        assert!(long * 10 <= short * 25, "{short} and {long}");
    }
}

#[test]
fn a_batch_compares_the_results_that_its_jobs_share_once() {
    const WINDOWS: i64 = 400;
    let mut state = after([load(nth(0)), set("forecast", &[RESULTS], nth(0), 900, WINDOWS as u32 * 900)]);
    // Without receipts they stay provisional, and never settle.
    for index in 0..WINDOWS {
        apply(&mut state, [push(nth(index), file(0, index as u64))]);
        run(&mut state, "load", nth(index));
    }
    let (of, windows) = (ranked(&state, "forecast"), Vec::from_iter((WINDOWS - 20..WINDOWS).map(nth)));
    let finished = |&window: &Window| {
        let submission = Submission {
            windows: [window].into(),
            range: of.range(window),
            tables: of.schedule.tables.clone(),
            results: of.reach.results.clone(),
            schedule: Some(of.name.clone()),
            provisional: true,
            ..submission(&scheduled_id(&of.name, window, 1))
        };
        let read = state.pin_digest(&submission).unwrap();
        Finished { submission, read, output_bytes: 1, conflicting_rows: 0, yardstick: None }
    };
    let (jobs, members) = (windows.iter().map(finished).collect(), windows.iter().map(|&it| (it, 1)).collect());
    let volume = Volume { id: 0, schedule: of.name.clone(), members, weight: 0, objects: vec![object(1 << 20)] };
    let (batch, to_make) = effort_of(|| state.batch(state.position(), volume, jobs, 0));
    let to_apply = efforts(&mut state, Command::CommitBatch(batch))[0];
    assert_eq!(state.windows_run("forecast").count(), 20);
    let (_, of_one) = effort_of(|| state.job(&scheduled_id("forecast", windows[0], 1)));
    assert!(to_make.max(to_apply) < 5 * of_one, "{to_make} and {to_apply}, where one comparison takes {of_one}");
}

#[test]
fn what_a_job_leaves_for_ever_does_not_grow_with_its_lookback() {
    const LOOKBACK: i64 = 1_200;
    const JOBS: i64 = 200;
    let mut history = after([load(nth(0)), set("forecast", &[RESULTS], nth(0), 900, LOOKBACK as u32 * 900)]);
    for index in (0..LOOKBACK + JOBS).filter(|it| it % 97 != 0) {
        // Some windows have two revisions, and some only a provisional one.
        let chance = Digest::of(&index.to_le_bytes()).to_string().as_bytes()[0];
        if chance <= b'1' {
            apply(&mut history, [push(nth(index), file(0, index as u64))]);
            run_as(&mut history, "load", nth(index), scheduled_id("load", nth(index), 1));
        }
        if chance != b'0' {
            apply(&mut history, vouched(nth(index), index as u64));
            run_as(&mut history, "load", nth(index), scheduled_id("load", nth(index), 1 + u32::from(chance == b'1')));
        }
    }
    let [(old_bytes, old_pins), (bytes, pins)] = [Rules::V3, Rules::default()].map(|rules| {
        let mut state = history.clone();
        state.set_rules(rules);
        let before = cbor::encode(&state).len();
        let ids = Vec::from_iter((LOOKBACK..LOOKBACK + JOBS).map(|it| run(&mut state, "forecast", nth(it)).id));
        let snapshot = cbor::encode(&state);
        let state: State = cbor::decode(&snapshot).unwrap();
        let pins = ids.iter().map(|id| state.job(id).unwrap().pin).map(|it| (it.results, it.gaps.results));
        ((snapshot.len() - before) / JOBS as usize, Vec::from_iter(pins))
    });
    assert!(pins == old_pins && !pins[0].1[RESULTS].provisional.is_empty() && !pins[0].1[RESULTS].missing.is_empty());
    assert!(bytes < 320 && old_bytes > 1_000, "{bytes} bytes for each job, and {old_bytes} by the old rules");
}
