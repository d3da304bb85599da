//! Judges that are apart, and clocks that are wrong.

use xorcast_model::SegmentId;
use xorcast_warn::{Board, Finding, Place, Sender};

use crate::harness::*;

#[test]
fn the_grid_and_an_island_each_speak_of_their_own_keys() {
    use Load::*;
    for is_broker in [false, true] {
        let (mut receiver, away) = (Receiver { is_broker, ..Receiver::default() }, SegmentId(2));
        let (mut grid, mut of_grid) = (Judge::new(&Board::default(), 0, without(away)), Sender::default());
        grid.look(1, Some(finding(1, 1, [Over, Fine, Over])));
        receiver.visit(&grid, &mut of_grid);
        let (mut island, mut of_island) = (Judge::new(&grid.0.board, 1, island_of(away)), Sender::default());
        let mut both = |closed, on_grid: Option<Loads>, on_island: Option<Loads>| {
            grid.look(closed, on_grid.map(|it| finding(closed, 1, it)));
            island.look(closed, on_island.map(|it| finding(closed, 0, it)));
            for _ in 0..2 {
                receiver.visit(&island, &mut of_island);
                receiver.visit(&grid, &mut of_grid);
            }
            let topics = KEYS.map(topic).into_iter().chain([stale(None), stale(Some(away))]);
            Vec::from_iter(topics.map(|it| (receiver.firing(&it), receiver.raised.get(&it).copied().unwrap_or(0))))
        };
        let none = (0, 0);
        assert_eq!(
            both(2, Some([Absent, Absent, Over]), Some([Over, Over, Absent])),
            [(1, 1), (1, 1), (1, 1), none, none]
        );
        assert_eq!(
            both(3, Some([Absent, Short, Fine]), Some([Fine, Short, Absent])),
            [(0, 1), (1, 1), (0, 1), none, none]
        );
        both(4, Some([Absent, Absent, Fine]), None);
        assert_eq!(both(5, Some([Absent, Absent, Fine]), None), [(0, 1), (1, 1), (0, 1), none, (1, 1)]);

        grid.0.place = Place::default();
        grid.look(6, Some(finding(6, 1, [Fine, Over, Fine])));
        receiver.visit(&grid, &mut of_grid);
        assert_eq!(
            Vec::from_iter(receiver.held.values().filter(|it| it.is_firing).map(|it| &it.topic)),
            [&topic(KEYS[1])]
        );
        assert_eq!(receiver.raised[&topic(KEYS[1])], 1);
    }
}

#[test]
fn what_an_island_has_cleared_is_raised_again_only_by_newer_readings() {
    use Load::*;
    for (is_broker, changes_leader) in [(false, false), (false, true), (true, true)] {
        let (mut receiver, away) = (Receiver { is_broker, ..Receiver::default() }, SegmentId(2));
        let (mut grid, mut of_grid) = (Judge::new(&Board::default(), 0, without(away)), Sender::default());
        grid.look(1, Some(finding(1, 1, [Over; 3])));
        receiver.visit(&grid, &mut of_grid);
        let told = receiver.advice(&grid, &mut of_grid).told;
        grid.0.board.note(&told);
        let mut island = Judge::new(&grid.0.board, 1, island_of(away));
        island.look(3, Some(finding(3, 0, [Fine, Absent, Absent])));
        receiver.visit(&island, &mut Sender::default());
        if changes_leader {
            (grid, of_grid) = (Judge::new(&grid.0.board, 1, without(away)), Sender::default());
        }
        // Its backlog comes, and then its history alone says that it is over.
        for (closed, finding, firing) in
            [(3, finding(2, 1, [Over; 3]), 0), (4, from_history(4), 0), (5, finding(5, 1, [Over; 3]), 1)]
        {
            grid.look(closed, Some(finding));
            receiver.visit(&grid, &mut of_grid);
            assert_eq!(KEYS.map(|key| receiver.firing(&topic(key))), [firing, 1, 1], "window {closed}");
        }
    }
}

#[test]
fn an_island_and_the_grid_that_raise_a_key_at_once_leave_one_warning() {
    let island = judge_at(island_of(SegmentId(2)), 1, [Load::Over; 3]);
    for (revision, raised) in [(1, 1), (2, 2)] {
        let (mut grid, mut receiver) = (judge_at(without(SegmentId(2)), 0, [Load::Fine; 3]), Receiver::default());
        grid.look(1, Some(finding(1, revision, [Load::Over; 3])));
        let both = [&island, &grid].map(|it| receiver.advice(it, &mut Sender::default()).notices);
        receiver.take(&both.concat());
        receiver.visit(&grid, &mut Sender::default());
        assert_eq!((receiver.firing(&topic(KEYS[0])), receiver.raised[&topic(KEYS[0])]), (1, raised));
    }
}

#[test]
fn an_island_refills_a_receiver_with_what_it_holds_from_the_log() {
    let grid = judge_at(Place::default(), 1, [Load::Over; 3]);
    let mut island = Judge::new(&grid.0.board, 1, island_of(SegmentId(2)));
    island.look(2, Some(finding(2, 0, [Load::Short, Load::Absent, Load::Fine])));
    for is_broker in [false, true] {
        let mut receiver = Receiver { is_broker, ..Receiver::default() };
        receiver.visit(&island, &mut Sender::default());
        assert_eq!(KEYS.map(|key| receiver.firing(&topic(key))), [1, 1, 0]);
    }
}

#[test]
fn a_board_that_is_handed_in_brings_its_warnings_and_its_all_clears_once() {
    use Load::*;
    let mut grid = judge_at(without(SegmentId(2)), 1, [Over, Fine, Over]);
    let mut island = Judge::new(&grid.0.board, 1, island_of(SegmentId(2)));
    island.look(2, Some(finding(2, 0, [Fine, Over, Absent])));
    let kept = island.0.board.beyond(&grid.0.board);
    assert!(grid.0.board.merge(kept.clone()));
    grid.look(3, Some(finding(3, 1, [Short; 3])));
    assert_eq!(keys_on(&grid.0.board), [false, true, true]);
    // A box that was down brings it again.
    grid.look(4, Some(finding(4, 1, [Over, Fine, Short])));
    grid.look(5, Some(finding(5, 1, [Short; 3])));
    let before = grid.0.board.clone();
    grid.0.board.merge(kept);
    assert_eq!((keys_on(&before), &before), ([true, false, true], &grid.0.board));
}

#[test]
fn an_island_that_is_stale_says_so_whatever_an_earlier_box_said_and_one_that_takes_it_in_ends_that() {
    let (own, mut broker) = (SegmentId(2), Receiver { is_broker: true, ..Receiver::default() });
    let mut first = Judge::new(&Board::default(), 0, island_of(own));
    let mut firing = |judge: &Judge| (broker.visit(judge, &mut Sender::default()), broker.firing(&stale(Some(own)))).1;
    first.look(3, None);
    assert_eq!(firing(&first), 1);
    first.look(4, Some(finding(4, 0, [Load::Fine; 3])));
    assert_eq!(firing(&first), 0);
    let mut next = Judge::new(&Board::default(), 0, island_of(own));
    next.look(7, None);
    assert_eq!(firing(&next), 1);

    let mut other = Judge::new(&next.0.board, 0, island_of(SegmentId(0)));
    other.look(8, Some(finding(8, 0, [Load::Fine; 3])));
    assert_eq!(firing(&other), 1);
    other.0.place.away.remove(&own);
    other.look(8, None);
    assert_eq!((firing(&other), other.0.board.warnings().count()), (0, 0));
}

#[test]
fn a_lone_box_and_the_grid_do_not_take_turns_over_its_staleness() {
    for is_broker in [false, true] {
        let (mut receiver, own) = (Receiver { is_broker, ..Receiver::default() }, SegmentId(2));
        let (mut lone, mut of_lone) = (Judge::new(&Board::default(), 0, island_of(own)), Sender::default());
        for index in 3..10 {
            lone.look(index, None);
            receiver.visit(&lone, &mut of_lone);
            receiver.visit(&judge_at(Place::default(), index, [Load::Fine; 3]), &mut Sender::default());
        }
        assert_eq!(receiver.raised[&stale(Some(own))], 1);
    }
}

#[test]
fn no_word_on_a_key_by_a_clock_that_was_ahead_overrules_the_results_to_come() {
    use Load::*;
    let (mut broker, mut grid) =
        (Receiver { is_broker: true, ..Receiver::default() }, judge_at(Place::default(), 1, [Over, Fine, Fine]));
    broker.visit(&grid, &mut Sender::default());
    let mut ahead = Judge::new(&grid.0.board, 1, island_of(SegmentId(2)));
    ahead.look(1_000, Some(finding(1_000, 0, [Fine, Over, Over])));
    broker.visit(&ahead, &mut Sender::default());
    grid.look(2, Some(finding(2, 1, [Short; 3])));
    grid.0.board.merge(ahead.0.board.reckoned(&grid.0.sentries, &grid.0.place, grid.0.unix_ms));
    for (index, loads, firing) in [(3, [Short; 3], [true; 3]), (4, [Over, Fine, Short], [true, false, true])] {
        grid.look(index, Some(finding(index, 1, loads)));
        broker.visit(&grid, &mut Sender::default());
        assert_eq!((keys_on(&grid.0.board), KEYS.map(|key| broker.firing(&topic(key)) == 1)), (firing, firing));
    }
}

#[test]
fn a_box_that_doubts_its_clock_clears_nothing() {
    let grid = judge_at(Place::default(), 1, [Load::Over; 3]);
    let mut island = Judge::new(&grid.0.board, 1, island_of(SegmentId(2)));
    island.0.sentries.get_mut("x").unwrap().clock_doubt = Some("its clock is not confirmed".into());
    island.look(1_000, Some(finding(1_000, 0, [Load::Fine; 3])));
    assert_eq!(keys_on(&island.0.board), [true; 3]);
}

#[test]
fn staleness_by_a_clock_that_was_ahead_ends_with_a_fresh_result() {
    let mut ahead = Judge::new(&Board::default(), 0, island_of(SegmentId(2)));
    ahead.look(1_000, None);
    let (mut grid, mut receiver) = (judge_at(Place::default(), 5, [Load::Fine; 3]), Receiver::default());
    receiver.visit(&ahead, &mut Sender::default());
    grid.0.board.merge(ahead.0.board.reckoned(&grid.0.sentries, &grid.0.place, grid.0.unix_ms));
    grid.look(5, None);
    receiver.visit(&grid, &mut Sender::default());
    assert_eq!((grid.0.board.warnings().count(), receiver.held.len()), (0, 0));
}

#[test]
fn an_island_raises_nothing_for_a_key_of_which_it_has_no_readings() {
    let mut island = Judge::new(&Board::default(), 0, island_of(SegmentId(0)));
    let sight = hearing(&[KEYS[1]]);
    island.look(1, Some(Finding { sight, ..finding(1, 0, [Load::Over; 3]) }));
    assert_eq!(Vec::from_iter(island.0.board.warnings().map(|it| it.0)), [&topic(KEYS[1])]);
}

#[test]
fn an_island_whose_clock_is_not_confirmed_says_so_and_goes_on_raising() {
    let mut island = Judge::new(&Board::default(), 99, island_of(SegmentId(0)));
    island.0.sentries.get_mut("x").unwrap().clock_doubt = Some("its clock".into());
    island.look(1, Some(finding(1, 0, [Load::Over, Load::Fine, Load::Fine])));
    assert_eq!(Vec::from_iter(island.0.board.warnings().map(|it| it.0)), [&stale(Some(SegmentId(0))), &topic(KEYS[0])]);
}

#[test]
fn an_island_clears_a_key_that_the_grid_goes_on_firing_by_its_history_even_if_the_grid_is_quicker() {
    for is_broker in [false, true] {
        let (mut receiver, away) = (Receiver { is_broker, ..Receiver::default() }, SegmentId(2));
        let (mut grid, mut of_grid) = (judge_at(without(away), 1, [Load::Over; 3]), Sender::default());
        receiver.visit(&grid, &mut of_grid);
        let mut island = Judge::new(&grid.0.board, 1, island_of(away));
        for index in 2..4 {
            grid.look(index, Some(from_history(index)));
            receiver.visit(&grid, &mut of_grid);
            island.look(index, Some(finding(index, 0, [Load::Fine, Load::Short, Load::Absent])));
            receiver.visit(&island, &mut Sender::default());
            assert_eq!(KEYS.map(|key| receiver.firing(&topic(key))), [0, 1, 1]);
        }
        assert_eq!(receiver.raised[&topic(KEYS[0])], 1);
    }
}

#[test]
fn a_warning_that_has_outlived_an_islands_all_clear_is_told_once_to_an_empty_receiver_during_a_cut() {
    for is_broker in [false, true] {
        let (mut receiver, away) = (Receiver { is_broker, ..Receiver::default() }, SegmentId(2));
        let (mut grid, mut of_grid) = (judge_at(without(away), 1, [Load::Over; 3]), Sender::default());
        let mut island = Judge::new(&grid.0.board, 1, island_of(away));
        island.look(3, Some(finding(3, 0, [Load::Fine, Load::Short, Load::Absent])));
        grid.look(4, Some(from_history(4)));
        assert!(grid.0.board.merge(island.0.board));
        grid.0.place = without(SegmentId(3));
        let written = [(); 3].map(|()| receiver.visit(&grid, &mut of_grid));
        assert_eq!((written, receiver.firing(&topic(KEYS[0]))), ([3, 0, 0], 1));
    }
}

#[test]
fn a_cut_keeps_no_reason_from_the_receiver() {
    let (mut grid, mut receiver) = (judge_at(Place::default(), 1, [Load::Over; 3]), Receiver::default());
    grid.look(2, Some(from_history(2)));
    receiver.visit(&grid, &mut Sender::default());
    grid.0.place = without(SegmentId(2));
    grid.look(3, Some(finding(3, 1, [Load::Short; 3])));
    receiver.visit(&grid, &mut Sender::default());
    assert_eq!(receiver.held.values().filter(|it| it.unknown.is_some()).count(), 3);
}

#[test]
fn a_new_leader_knows_which_keys_fired_without_the_segment_that_is_out_of_reach() {
    use Load::*;
    let (away, mut grid) = (SegmentId(2), judge_at(Place::default(), 1, [Over; 3]));
    grid.look(2, Some(finding_during(&[away], 2, 1, [Short, Over, Over])));
    let mut next = Judge::new(&grid.0.board, 2, without(away));
    next.look(3, Some(finding_during(&[away, SegmentId(3)], 3, 1, [NearlyWhole; 3])));
    assert_eq!(keys_on(&next.0.board), [true; 3]);
    next.look(4, Some(finding_during(&[away], 4, 1, [NearlyWhole, NearlyWhole, Short])));
    assert_eq!(keys_on(&next.0.board), [true, false, true]);
}

/// It lacks as much as before the cut, since as many meters have come back as the other side has.
#[test]
fn a_key_whose_loss_by_a_cut_is_made_up_for_ends_no_warning_of_the_other_side() {
    let (away, key) = (SegmentId(2), topic(KEYS[0]));
    let sides = [(without(away), 1), (island_of(away), 0)];
    for case in 0..16 {
        let [is_broker, is_swapped, is_first, has_other] = [1, 2, 4, 8].map(|it| case & it != 0);
        let [(own, revision), (other, others_revision)] = [is_swapped, !is_swapped].map(|it| &sides[usize::from(it)]);
        let mut receiver = Receiver { is_broker, ..Receiver::default() };
        let [mut own, mut other] = [own, other].map(|it| Judge::new(&Board::default(), 0, it.clone()));
        for index in 1..6 {
            let load = if index == 1 { Load::Over } else { Load::NearlyWhole };
            own.look(index, Some(finding_during(&[away], index, *revision, [load; 3])));
            let mut firing = finding(index, *others_revision, [Load::Over; 3]);
            firing.version.gathered_unix_ms *= 1_000;
            other.look(index, Some(firing));
            for is_own in [is_first, !is_first].into_iter().filter(|&it| it || has_other) {
                receiver.visit(if is_own { &own } else { &other }, &mut Sender::default());
                assert_eq!(receiver.firing(&key), usize::from(has_other || index < 3), "{case} at {index}");
            }
        }
        assert_eq!((receiver.raised[&key], keys_on(&own.0.board)[0]), (1, false));
        own.0.board.merge(other.0.board);
        assert!(keys_on(&own.0.board)[0]);
    }
}

#[test]
fn known_issue_an_alertmanager_that_restarts_during_a_cut_gets_a_warning_that_the_island_had_cleared() {
    let (mut receiver, away, key) = (Receiver::default(), SegmentId(2), topic(KEYS[0]));
    let (mut grid, mut of_grid) = (judge_at(without(away), 1, [Load::Over; 3]), Sender::default());
    receiver.visit(&grid, &mut of_grid);
    let mut island = Judge::new(&grid.0.board, 1, island_of(away));
    island.look(2, Some(finding(2, 0, [Load::Fine; 3])));
    grid.look(2, Some(finding(2, 1, [Load::Short; 3])));
    receiver.visit(&island, &mut Sender::default());
    assert_eq!(receiver.firing(&key), 0);
    (receiver.life, receiver.held) = (receiver.life + 1, [].into());
    receiver.visit(&grid, &mut of_grid);
    assert_eq!(receiver.firing(&key), 1);
}

#[test]
fn known_issue_an_island_within_a_segment_and_the_grid_take_turns_over_a_warning() {
    let (mut receiver, key) = (Receiver::default(), topic(KEYS[0]));
    let (mut grid, mut of_grid) = (judge_at(Place::default(), 1, [Load::Over; 3]), Sender::default());
    receiver.visit(&grid, &mut of_grid);
    let mut island = Judge::new(&grid.0.board, 1, island_of(SegmentId(2)));
    island.look(3, Some(finding(3, 0, [Load::Fine; 3])));
    grid.look(3, Some(finding(3, 1, [Load::Short; 3])));
    for _ in 0..2 {
        receiver.visit(&island, &mut Sender::default());
        receiver.visit(&grid, &mut of_grid);
    }
    assert_eq!((receiver.firing(&key), receiver.raised[&key]), (1, 3));
}

#[test]
fn known_issue_a_warning_that_is_ended_by_hand_at_alertmanager_during_a_cut_comes_back_only_after_it() {
    let (mut receiver, key) = (Receiver::default(), topic(KEYS[0]));
    let (mut grid, mut sender) = (judge_at(without(SegmentId(2)), 1, [Load::Over; 3]), Sender::default());
    receiver.visit(&grid, &mut sender);
    receiver.held.clear();
    for (index, place, firing) in [(2, without(SegmentId(2)), 0), (3, Place::default(), 1)] {
        grid.0.place = place;
        grid.look(index, Some(finding(index, 1, [Load::Short; 3])));
        receiver.visit(&grid, &mut sender);
        assert_eq!(receiver.firing(&key), firing);
    }
}
