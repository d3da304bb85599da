//! What schedules do after a forced recovery or a restore has lost changes.

use itertools::Itertools;
use xorcast_catalog::*;
use xorcast_model::*;

use crate::test_log::*;

mod unconfirmed;

pub(super) fn load(version: u8) -> Command {
    let digest = Digest::of(&[version]);
    let cell = Cell { members: vec![NodeId(0)], design: Design::Subsets { r: 1 } };
    let placement = Placement { cell, first_slot: 0, k: 1, shards: 1, keepers: Vec::new() };
    let objects = vec![Object { id: ObjectId(version.into()), digest, chunks: 1, bytes: 1, placement, excerpt: None }];
    let file = File { node: NodeId(0), segment: SegmentId(0), name: "f".into(), content: digest, rows: 1, objects };
    input::Command::LoadLookup {
        table: "names".into(),
        set_aside_rows: None,
        files: vec![file],
        seen: Position::MAX,
        by: Stamp::default(),
    }
    .into()
}

fn recalling(caution: Caution) -> Command {
    Command::Recovery(RecoveryChange::Recall { key: Digest::of(&cbor::encode(&caution)), caution })
}

/// Schedule `s` joins a lookup table. Window 1 has its result, and window 2 no input.
fn joining() -> Log {
    let mut log = Log::new(1, &[]);
    log.create_with("names", Traits { is_lookup: true, ..Traits::default() });
    log.apply(load(1));
    log.set("s", &[LOAD, "names"], 1, 900, 0);
    log.catch_up(NOW_UNIX_MS);
    log
}

impl Log {
    fn confirm(&mut self, what: Confirmation) {
        self.apply(Command::Restore(RestoreStep::Confirm(what, Stamp::default())));
    }

    /// What boxes hand in holds though an operator has confirmed blindly.
    fn recover_and_confirm(&mut self, epoch: u64) {
        self.0.begin_epoch(epoch);
        self.confirm(Confirmation::All);
    }

    fn lose(&mut self, commands: impl IntoIterator<Item = Command>) -> Vec<Command> {
        let handed_in = self.lose_unconfirmed(commands);
        self.confirm(Confirmation::All);
        handed_in
    }

    /// Forces a recovery that loses these commands, and gives what boxes would hand in.
    fn lose_unconfirmed(&mut self, commands: impl IntoIterator<Item = Command>) -> Vec<Command> {
        let mut lost = self.0.clone();
        self.0.begin_epoch(1);
        let recall = |command: Command| {
            lost.apply(command.clone()).unwrap();
            lost.unsealed().unwrap().caution_after(&command).map(recalling)
        };
        commands.into_iter().filter_map(recall).collect()
    }

    /// From a backup at the close of window 1.
    fn restored(self, rules: Rules) -> Self {
        let mut new = Self(State::default());
        new.0.set_rules(rules);
        self.restore_steps().into_iter().for_each(|it| new.apply(it));
        new
    }

    fn restore_steps(&self) -> [Command; 3] {
        let bytes = cbor::encode(&self.0);
        let (key, point, digest, settings) = (1, String::from("p"), Digest::of(&bytes), Default::default());
        let by = Stamp { unix_ms: 9_000_000, ..Stamp::default() };
        [
            RestoreStep::Begin { key, point: point.clone() },
            RestoreStep::Piece { key, index: 0, bytes },
            RestoreStep::Finish { key, point, digest, taken_unix_ms: 1_800_000, settings, by },
        ]
        .map(Command::Restore)
    }

    fn deliver(&mut self, index: i64) {
        self.push(LOAD, index);
        self.vouch(LOAD, index);
        self.catch_up(NOW_UNIX_MS);
    }

    fn trouble_count(&self) -> usize {
        self.0.troubles().len()
    }
}

#[test]
fn no_result_is_final_with_a_lookup_version_that_a_lost_history_replaced() {
    let mut recovered = joining();
    recovered.lose([load(2)]).into_iter().for_each(|it| recovered.apply(it));
    for mut log in [recovered, joining().restored(Rules::V2)] {
        log.deliver(2);
        assert!(log.is_final("s", 1) && log.result("s").is_provisional());
        assert_eq!(Vec::from_iter(log.0.unconfirmed_tables().into_keys()), ["names"]);
        assert_eq!(log.trouble_count(), usize::from(log.0.rules() == Rules::V2));
        log.apply(load(2));
        log.catch_up(NOW_UNIX_MS);
        assert!(log.is_final("s", 2) && log.0.revisions("s", nth(1)).count() == 1);
        assert_eq!(log.result("s").pin.versions["names"], log.0.input().lookup_version("names", None).unwrap().0);
    }
}

#[test]
fn under_version_2_a_restored_lookup_version_is_not_doubted_for_earlier_windows_nor_once_it_is_confirmed() {
    let mut log = joining().restored(Rules::V2);
    log.backfill("s", 1);
    assert!(log.result("s").revision > 1 && !log.result("s").is_provisional());
    log.deliver(2);
    log.confirm(Confirmation::Table("names".into()));
    log.catch_up(NOW_UNIX_MS);
    assert!(log.is_final("s", 2));
}

#[test]
fn a_lost_load_raises_no_doubt_if_it_changed_nothing_or_has_been_overruled() {
    for (lost, since) in [(vec![load(1)], None), (vec![load(2), load(1)], None), (vec![load(2)], Some(load(1)))] {
        let mut log = joining();
        let cautions = log.lose(lost);
        since.into_iter().chain(cautions.into_iter().rev()).for_each(|it| log.apply(it));
        log.deliver(2);
        assert!(log.is_final("s", 2));
    }
}

#[test]
fn a_recovery_takes_back_a_schedules_last_sql_in_any_order_unless_it_has_been_set_since() {
    let set = |tables| setting("s", tables, 1, 900, 0);
    for (order, since, sql) in
        [([0, 1], None, "load"), ([1, 0], None, "load"), ([0, 1], Some(set(&[LOAD, "names"])), "loadnames")]
    {
        let mut log = joining();
        let cautions = log.lose([set(&[OTHER]), set(&[LOAD])]);
        since.into_iter().chain(order.map(|it| cautions[it].clone())).for_each(|it| log.apply(it));
        log.deliver(2);
        assert!(log.is_final("s", 2));
        assert_eq!(log.result("s").sql, sql);
    }
}

#[test]
fn a_backfill_whose_result_was_lost_runs_again_and_the_result_before_it_is_void() {
    for (table, is_id_first) in [("results.s", false), ("results.s", true), (LOAD, false), (LOAD, true)] {
        let mut log = joining();
        log.set("up", &[table, "names"], 1, 900, 0);
        log.catch_up(NOW_UNIX_MS);
        let backfill = ScheduleChange::Backfill { name: "up".into(), windows: [nth(1)].into(), by: Stamp::default() };
        let mut handed_in = log.lose([setting("up", &[table], 1, 900, 0), Command::Schedules(backfill)]);
        let started = vec![format!("{}.2", log.result("up").id)];
        handed_in.push(Command::Recovery(RecoveryChange::Restore { committed: Vec::new(), started }));
        handed_in.rotate_right(is_id_first.into());
        handed_in.into_iter().for_each(|it| log.apply(it));
        if table == LOAD {
            let intake = Intake::Dismiss { keep_rows: false, window: nth(1), by: Stamp::default() };
            log.vouch(LOAD, 1);
            log.apply(input::Command::Intake { table: LOAD.into(), intake });
        }
        assert!(!log.is_final("up", 1), "{table} {is_id_first}");
        log.catch_up(NOW_UNIX_MS);
        assert!(log.is_final("up", 1) && log.result("up").sql == table, "{table} {is_id_first}");
    }
}

#[test]
fn a_recovery_that_loses_a_restore_still_doubts_the_former_grids_ids() {
    let mut log = Log(State::default());
    log.lose(joining().restore_steps()).into_iter().for_each(|it| log.apply(it));
    assert!(log.0.ids_unknown_until().is_some() && log.0.first_revision() >= 9_000);
    assert!(log.0.is_empty(), "it can be restored again");
}

fn removing(name: &str) -> Command {
    Command::Schedules(ScheduleChange::Remove { name: name.into(), by: Stamp::default() })
}

fn creating(name: &str) -> Command {
    let traits = Traits { window_s: 900, ..Traits::default() };
    input::Command::CreateTable { name: name.into(), definition: "".into(), traits, by: Stamp::default() }.into()
}

#[test]
fn a_recovery_gives_the_schedules_of_the_lost_history_in_whatever_order_they_are_handed_in() {
    let set = |name, table| setting(name, &[table], 1, 900, 0);
    for lost in [
        vec![removing("up"), removing("s")],
        vec![set("new", LOAD), set("top", "results.new"), removing("up"), removing("s")],
        vec![set("new", LOAD), set("top", "results.new"), removing("top"), removing("new")],
        vec![removing("up"), removing("s"), set("s", LOAD), set("up", "results.s")],
        vec![removing("up"), set("new", LOAD), set("up", "results.new"), removing("s")],
        vec![set("b", LOAD), set("a", LOAD), removing("never")],
    ] {
        for order in (0..lost.len()).permutations(lost.len()) {
            let mut log = joining();
            log.apply(set("up", "results.s"));
            let mut whole = Log(log.0.clone());
            lost.iter().for_each(|it| whole.apply(it.clone()));
            let cautions = log.lose(lost.clone());
            order.iter().for_each(|&it| log.apply(cautions[it].clone()));
            assert_eq!(log.0.ranked_schedules(), whole.0.ranked_schedules(), "{order:?}");
            log.deliver(2);
            for name in ["s", "up", "new", "top"] {
                let has_result = log.0.result(name, nth(2)).is_some_and(|it| !it.is_provisional());
                assert_eq!(has_result, whole.0.schedules().contains_key(name), "{name} {order:?}");
            }
            assert!(log.is_final("s", 1) && log.trouble_count() == 0, "{:?}", log.0.troubles());
        }
    }
}

#[test]
fn a_lost_schedule_of_a_lost_table_is_named_until_it_is_set_or_removed() {
    for answer in [setting("t", &["new"], 1, 900, 0), removing("t")] {
        let mut log = joining();
        let cautions = log.lose([creating("new"), setting("t", &["new"], 1, 900, 0), removing("s")]);
        // Another table of that name need not be what the schedule was written for.
        [creating("new")].into_iter().chain(cautions).for_each(|it| log.apply(it));
        assert!(log.0.schedules().is_empty());
        assert_eq!(Vec::from_iter(log.0.troubles().into_iter().map(|it| it.schedule)), ["t"]);
        log.apply(answer);
        assert_eq!(log.trouble_count(), 0);
    }
}

#[test]
fn a_roll_up_whose_successor_was_lost_with_the_results_below_is_void_until_those_are_made_again() {
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        for has_schedules in [true, false] {
            let set_both = |log: &mut Log| {
                log.set("s", &[LOAD], 1, 900, 0);
                log.set("up", &["results.s"], 1, 900, 0);
            };
            let (mut lost, mut log) = (Log::new(1, &[]), Log::new(1, &[]));
            set_both(&mut lost);
            if has_schedules {
                set_both(&mut log);
            }
            lost.catch_up(NOW_UNIX_MS);
            let (below, roll_up) = (lost.result("s").id, lost.result("up"));
            let handed_in = [
                (vec![], vec![format!("{below}.2"), below]),
                (vec![], vec![format!("{}.2", roll_up.id)]),
                (vec![roll_up], vec![]),
            ];
            log.recover_and_confirm(1);
            for (committed, started) in order.map(|it| handed_in[it].clone()) {
                log.apply(Command::Recovery(RecoveryChange::Restore { committed, started }));
            }
            log.confirm(Confirmation::All);
            assert!(!log.is_final("up", 1), "{order:?} {has_schedules}");
            let feed = log.0.changes("up", Default::default(), 9).unwrap().unwrap().changes;
            assert_eq!(feed.last().unwrap().standing, Some(Standing::Void), "{order:?} {has_schedules}");

            set_both(&mut log);
            log.push_from(0, LOAD, 1, 7);
            let files = [1_i64, 7].map(|it| (Digest::of(&it.to_le_bytes()), it.to_string())).into();
            let (source, window, via) = (Source::new(NodeId(0), Source::INGEST), nth(1), NodeId(0));
            let receipt = Intake::Receipt { source, window, via, is_pushed: true, seen: Position::MAX, files };
            for intake in [receipt, Intake::Dismiss { keep_rows: false, window, by: Stamp::default() }] {
                log.apply(input::Command::Intake { table: LOAD.into(), intake });
            }
            log.catch_up(NOW_UNIX_MS);
            assert!(log.is_final("up", 1) && log.result("up").revision == 3, "{order:?} {has_schedules}");
        }
    }
}

/// Schedule `s` and its roll-up `up`, after a recovery has lost a late file of window 1. Boxes hand in what is given.
fn without_a_late_file() -> (Log, [Command; 2], Log) {
    let mut log = joining();
    log.set("up", &["results.s"], 1, 900, 0);
    log.catch_up(NOW_UNIX_MS);
    let mut lost = Log(log.0.clone());
    lost.push_from(0, LOAD, 1, 7);
    assert_eq!(lost.0.schedules_judged_since(log.0.position()), ["s", "up"]);
    log.recover_and_confirm(1);
    (log, lost.outdated_results(), lost)
}

impl Log {
    fn outdated_results(&self) -> [Command; 2] {
        let page = self.0.pages_reached_by(&pushing(0, LOAD, 1, 7)).remove(0).1;
        let of = |name: &str| self.0.page_of_outdated_results((name.into(), page.clone()), None).unwrap();
        ["s", "up"].map(|name| recalling(of(name).into()))
    }

    fn withdraw_late_file(&mut self) {
        let (whom, window, by) = (Whom::Box(NodeId(0)), nth(1), Stamp::default());
        let intake = Intake::Withdraw { whom, window, file: "7".into(), by };
        self.apply(input::Command::Intake { table: LOAD.into(), intake });
    }

    #[track_caller]
    fn assert_outdated(&mut self, is_outdated: bool) {
        self.catch_up(NOW_UNIX_MS);
        for name in ["s", "up"] {
            assert_eq!(self.0.since_pin(&self.result(name)).is_outdated, is_outdated, "{name}");
            let feed = self.0.changes(name, Default::default(), 99).unwrap().unwrap().changes;
            assert_eq!(feed.last().unwrap().standing == Some(Standing::Outdated), is_outdated, "{name}");
            assert!(self.is_final(name, 1));
        }
        assert_eq!(self.trouble_count(), usize::from(is_outdated));
    }
}

#[test]
fn a_result_is_outdated_by_a_lost_late_file_until_that_is_back_and_withdrawn_or_a_backfill_goes_without() {
    for (order, is_backfilled) in [[0, 1], [1, 0]].into_iter().cartesian_product([false, true]) {
        let (mut log, handed_in, _) = without_a_late_file();
        order.into_iter().for_each(|it| log.apply(handed_in[it].clone()));
        log.assert_outdated(true);
        if is_backfilled {
            log.backfill("s", 1);
        } else {
            log.push_from(0, LOAD, 1, 7);
            log.withdraw_late_file();
        }
        log.assert_outdated(false);
    }
}

#[test]
fn a_lost_late_file_that_had_been_withdrawn_outdates_nothing() {
    for order in (0..4).permutations(4) {
        let (mut log, earlier, mut lost) = without_a_late_file();
        lost.withdraw_late_file();
        let handed_in = [earlier, lost.outdated_results()].concat();
        order.into_iter().for_each(|it| log.apply(handed_in[it].clone()));
        log.assert_outdated(false);
    }
}

#[test]
fn a_schedule_waits_if_its_lost_sql_reads_a_lost_table() {
    let mut log = joining();
    log.lose([creating("new"), setting("s", &["new"], 1, 900, 0)]).into_iter().for_each(|it| log.apply(it));
    log.deliver(2);
    assert!(log.0.result("s", nth(2)).is_none() && log.trouble_count() == 1);
    log.set("s", &[LOAD, "names"], 1, 900, 0);
    log.catch_up(NOW_UNIX_MS);
    assert!(log.is_final("s", 2) && log.trouble_count() == 0);
}

#[test]
fn after_a_restore_a_join_runs_once_one_table_is_sent_again_and_the_other_given_up() {
    let mut old = Log::new(1, &[]);
    old.set("s", &[LOAD, OTHER], 1, 900, 0);
    old.push(LOAD, 3);
    old.vouch(LOAD, 3);
    let mut log = old.restored(Rules::V3);
    log.confirm(Confirmation::All);
    log.deliver(2);
    let (whom, by) = (Whom::Box(NodeId(0)), Stamp::default());
    let intake = Intake::DeclareLost { whom, window: None, before: nth(4), by };
    log.apply(input::Command::Intake { table: OTHER.into(), intake });
    log.catch_up(NOW_UNIX_MS);
    assert!(log.is_final("s", 2));
    assert!(log.0.result("s", nth(3)).is_none(), "it has only what was sent ahead");
}

#[test]
fn after_a_restore_a_window_that_has_only_its_forecast_gets_no_result_though_its_readings_are_given_up() {
    let mut old = Log::new(1, &[]);
    old.set("s", &[LOAD, OTHER], 1, 900, 0);
    old.push(OTHER, 2);
    old.vouch(OTHER, 2);
    let mut log = old.restored(Rules::V3);
    let (whom, by) = (Whom::Box(NodeId(0)), Stamp::default());
    let intake = Intake::DeclareLost { whom, window: None, before: nth(3), by };
    let give_up = input::Command::Intake { table: LOAD.into(), intake };
    for word in [Command::Restore(RestoreStep::Confirm(Confirmation::All, Stamp::default())), give_up.into()] {
        log.apply(word);
        log.catch_up(NOW_UNIX_MS);
        assert!(log.0.result("s", nth(2)).is_none());
    }
    log.deliver(2);
    assert!(log.is_final("s", 2));
}

#[test]
fn input_is_kept_while_its_window_waits_for_a_lost_lookup_version_or_lost_sql() {
    for lost in [vec![load(2)], vec![creating("new"), setting("s", &["new"], 1, 900, 0)]] {
        let mut log = joining();
        log.lose(lost).into_iter().for_each(|it| log.apply(it));
        log.deliver(2);
        assert_eq!(log.needed()[0], [2]);
        log.apply(load(2));
        log.set("s", &[LOAD, "names"], 1, 900, 0);
        log.catch_up_while_input_expires();
        assert!(log.is_final("s", 2) && log.needed()[0].is_empty());
    }
}

/// After a recovery has lost that the table of schedule `s` was dropped and made again.
fn with_a_replaced_table() -> Log {
    let mut log = joining();
    let (name, id) = (LOAD.into(), log.0.input().table_id(LOAD).unwrap());
    let drop = input::Command::DropTable { name, id, by: Stamp::default() };
    let lost = [removing("s"), drop.into(), creating(LOAD), setting("s", &[LOAD], 1, 900, 0)];
    log.lose(lost).into_iter().rev().for_each(|it| log.apply(it));
    log.deliver(2);
    log
}

#[test]
fn a_schedule_does_not_run_on_a_table_that_a_lost_history_had_replaced() {
    let log = with_a_replaced_table();
    assert!(log.0.result("s", nth(2)).is_none());
    assert_eq!(log.0.troubles()[0].kind, TroubleKind::TableIsLost(LOAD.into()));
}

#[test]
fn the_lost_first_job_of_a_lost_schedule_runs_again_and_puts_no_input_in_doubt() {
    let mut log = joining();
    log.lose([setting("new", &[LOAD], 1, 900, 0)]).into_iter().for_each(|it| log.apply(it));
    let started = vec![format!("new@{}", nth(1))];
    log.apply(Command::Recovery(RecoveryChange::Restore { committed: Vec::new(), started }));
    assert!(!log.0.input().is_lost(LOAD, nth(1)));
    log.catch_up(NOW_UNIX_MS);
    assert!(log.is_final("new", 1) && log.result("new").revision == 2);

    // The next recovery's log has the schedule, so only new input can have started a job.
    let removal = log.lose([removing("new")]).remove(0);
    log.recover_and_confirm(2);
    log.apply(removal);
    let started = vec![format!("new@{}", nth(2))];
    log.apply(Command::Recovery(RecoveryChange::Restore { committed: Vec::new(), started }));
    assert!(log.0.input().is_lost(LOAD, nth(2)));
}
