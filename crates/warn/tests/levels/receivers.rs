//! Receivers that drop words, are too full to be read, or are replaced.

use std::collections::BTreeMap;

use xorcast_model::SegmentId;
use xorcast_warn::{Advice, Place, Scope, Sender};

use crate::harness::*;

#[test]
fn a_receiver_that_drops_what_it_acknowledges_is_not_up_to_date() {
    for is_broker in [false, true] {
        let mut receiver = Receiver { is_broker, drops: Some(topic(KEYS[0])), ..Receiver::default() };
        let (mut judge, mut sender) = (judge_at(Place::default(), 1, [Load::Over; 3]), Sender::default());
        for (index, load, firing) in [(2, Load::Over, 1), (3, Load::Fine, 0)] {
            judge.look(index, Some(finding(index, 1, [load; 3])));
            receiver.drops = Some(topic(KEYS[0]));
            receiver.visit(&judge, &mut sender);
            assert_eq!(KEYS.map(|key| receiver.firing(&topic(key))), [1 - firing, firing, firing]);
            assert!(sender.lack().unwrap().contains("\"a\" of x") && !sender.plan(&judge.0, false).1);
            receiver.drops = None;
            // One check writes it, and the next finds it.
            assert_eq!([(); 2].map(|()| receiver.visit(&judge, &mut sender)), [1, 0]);
            assert_eq!((receiver.firing(&topic(KEYS[0])), sender.lack()), (firing, None));
            assert!(sender.plan(&judge.0, false).1);
        }
    }
}

#[test]
fn a_receiver_that_holds_too_much_to_be_read_is_told_all_the_same() {
    let (judge, mut sender) = (judge_at(Place::default(), 1, [Load::Over; 3]), Sender::default());
    assert_eq!(sender.plan(&judge.0, true).0, Some(Scope::All));
    sender.finish(false);
    let scope = sender.plan(&judge.0, true).0.unwrap();
    assert_eq!(scope, Scope::Topics(KEYS.map(topic).into()));
    assert_eq!(sender.advise(&scope, Receiver::default().read(&scope), &judge.0).notices.len(), 3);
}

#[test]
fn what_one_receiver_has_had_says_nothing_of_another_at_its_address() {
    let (mut judge, mut day) = (judge_at(Place::default(), 1, [Load::Over; 3]), Receiver::default());
    let (url, labels) = ("http://room".to_owned(), BTreeMap::new());
    let first = xorcast_warn::Receiver { url, authority: None, labels, set_unix_ms: Some(1) };
    let mut sender = Sender::new(first.identity());
    day.visit(&judge, &mut sender);
    judge.0.board.note(&day.advice(&judge, &mut sender).told);
    let (mut night, mut restored) = (first.clone(), first.clone());
    night.labels.insert("team".into(), "night".into());
    restored.set_unix_ms = Some(2);
    let told = [first, night, restored].map(|it| Receiver::default().visit(&judge, &mut Sender::new(it.identity())));
    assert_eq!(told, [0, 3, 3]);
}

#[test]
fn an_all_clear_that_the_board_has_shed_reaches_a_broker_that_cannot_be_read_whole() {
    let (mut judge, mut sender) = (judge_at(Place::default(), 1, [Load::Over; 3]), Sender::default());
    let mut broker = Receiver { is_broker: true, ..Receiver::default() };
    broker.visit(&judge, &mut sender);
    judge.look(2, Some(finding(2, 1, [Load::Fine; 3])));
    judge.0.board.levels.clear();
    broker.visit(&judge, &mut sender);
    assert_eq!(KEYS.map(|key| broker.firing(&topic(key))), [0; 3]);
}

#[test]
fn a_close_out_during_a_cut_leaves_what_only_an_island_has() {
    let (mut receiver, away) = (Receiver::default(), SegmentId(2));
    let grid = judge_at(without(away), 1, [Load::Over, Load::Absent, Load::Fine]);
    receiver.visit(&grid, &mut Sender::default());
    receiver.visit(&judge_at(island_of(away), 1, [Load::Absent, Load::Over, Load::Absent]), &mut Sender::default());
    for (has_islands, left) in [(true, [0, 1, 0]), (false, [0; 3])] {
        receiver.take(&receiver.read(&Scope::All).farewell(&grid.0.board, has_islands));
        assert_eq!(KEYS.map(|key| receiver.firing(&topic(key))), left);
    }
}

#[test]
fn what_a_lost_history_told_a_receiver_is_overruled_or_taken_up() {
    use Load::*;
    let mut broker = Receiver { is_broker: true, ..Receiver::default() };
    let mut lost = judge_at(Place::default(), 1, [Over; 3]);
    broker.visit(&lost, &mut Sender::default());
    lost.look(2, Some(finding(2, 1, [Fine, Over, Short])));
    broker.visit(&lost, &mut Sender::default());
    // The alert had been set anew.
    broker.held.values_mut().for_each(|it| it.version.defined_unix_ms += 1);
    let (restored, mut sender) = (judge_at(Place::default(), 3, [Over, Fine, Short]), Sender::default());
    let scope = Scope::Topics(KEYS.map(topic).into());
    let Advice { notices, strays, .. } = sender.advise(&scope, broker.read(&scope), &restored.0);
    broker.take(&notices);
    assert_eq!(KEYS.map(|key| broker.firing(&topic(key))), [1, 0, 1]);
    assert_eq!(keys_on(&strays), [false, false, true]);
}

#[test]
fn a_warning_at_a_receiver_is_taken_up_by_an_alert_that_was_set_again_after_a_restore() {
    let mut receiver = Receiver::default();
    receiver.visit(&judge_at(Place::default(), 2, [Load::Over; 3]), &mut Sender::default());
    receiver.held.values_mut().for_each(|it| it.version.defined_unix_ms -= 1);
    let mut restored = judge_at(Place::default(), 3, [Load::Absent, Load::Fine, Load::Short]);
    let strays = receiver.advice(&restored, &mut Sender::default()).strays;
    restored.0.board.merge(strays);
    restored.look(3, None);
    assert_eq!(keys_on(&restored.0.board), [true, false, true]);
}

#[test]
fn a_warning_that_an_island_raised_is_taken_up_from_a_receiver_unless_a_segment_is_away() {
    let (mut receiver, away) = (Receiver::default(), SegmentId(2));
    receiver.visit(&judge_at(island_of(away), 2, [Load::Over; 3]), &mut Sender::default());
    for (place, is_taken) in [(without(away), false), (Place::default(), true)] {
        let strays = receiver.advice(&judge_at(place, 3, [Load::Short; 3]), &mut Sender::default()).strays;
        assert_eq!(keys_on(&strays), [is_taken; 3]);
    }
}

#[test]
fn a_farewell_that_comes_after_its_heirs_first_visit_loses_no_warning_even_during_a_cut() {
    for place in [Place::default(), without(SegmentId(2))] {
        let (mut judge, mut receiver) = (judge_at(place, 1, [Load::Over; 3]), Receiver::default());
        receiver.visit(&judge, &mut Sender::new("former".into()));
        judge.look(2, Some(finding(2, 1, [Load::Short; 3])));
        let (farewell, mut heir) = (receiver.read(&Scope::All).farewell(&judge.0.board, false), Sender::default());
        receiver.visit(&judge, &mut heir);
        judge.0.board.note(&receiver.advice(&judge, &mut heir).told);
        receiver.take(&farewell);
        receiver.visit(&judge, &mut heir);
        assert_eq!(KEYS.map(|key| receiver.firing(&topic(key))), [1; 3]);
    }
}

#[test]
fn a_list_from_before_a_restart_loses_no_warning_even_during_a_cut() {
    let (judge, mut sender) = (judge_at(without(SegmentId(2)), 1, [Load::Over; 3]), Sender::default());
    let mut receiver = Receiver::default();
    receiver.visit(&judge, &mut sender);
    receiver.life += 1;
    receiver.visit(&judge, &mut sender);
    receiver.held.clear();
    receiver.visit(&judge, &mut sender);
    assert_eq!(KEYS.map(|key| receiver.firing(&topic(key))), [1; 3]);
}

#[test]
fn a_warning_that_has_gone_is_sent_again_once_every_island_can_have_handed_in_its_all_clears() {
    let (mut judge, mut sender) = (judge_at(Place::default(), 1, [Load::Over; 3]), Sender::default());
    let mut receiver = Receiver::default();
    receiver.visit(&judge, &mut sender);
    let mut after = |index, place, is_reached: bool| {
        judge.0.place = place;
        judge.look(index, Some(finding(index, 1, [Load::Short; 3])));
        receiver.held.clear();
        match is_reached {
            true => _ = receiver.visit(&judge, &mut sender),
            false => _ = sender.plan(&judge.0, true),
        }
        receiver.firing(&topic(KEYS[0]))
    };
    assert_eq!(after(3, Place::default(), true), 1, "there was no island");
    after(5, without(SegmentId(2)), false);
    assert_eq!(after(5, Place::default(), true), 0, "the cut has just ended");
    assert_eq!(after(7, Place::default(), true), 1);
}

#[test]
fn a_warning_from_before_its_receiver_was_set_again_is_not_repeated_in_a_later_cut() {
    let (mut judge, mut receiver) = (judge_at(Place::default(), 1, [Load::Over; 3]), Receiver::default());
    receiver.visit(&judge, &mut Sender::new("former".into()));
    let mut heir = Sender::default();
    for (index, place) in [(2, Place::default()), (4, Place::default()), (5, without(SegmentId(2)))] {
        judge.0.place = place;
        judge.look(index, Some(finding(index, 1, [Load::Short; 3])));
        receiver.visit(&judge, &mut heir);
    }
    receiver.held.clear();
    receiver.visit(&judge, &mut heir);
    assert_eq!(receiver.firing(&topic(KEYS[0])), 0, "the island has cleared it");
}
