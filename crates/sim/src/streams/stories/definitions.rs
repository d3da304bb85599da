//! Tables change while a box is away.

use xorcast_live::Question;
use xorcast_model::SegmentId;

use super::*;

#[test]
fn a_box_that_missed_an_alter_reads_later_writes_by_the_new_definition() {
    for ack in [Ack::Grid, Ack::Box] {
        play(async |story| {
            story.write(HOLDER, ack, [0]).await;
            wait(2).await;
            story.strike(Fault::Cut, &[HOLDER]);
            wait(10).await;
            story.ask(async |it| it.alter_table(WHO, format!("{TABLE} shift 100")).await).await;
            story.relieve(Fault::Cut, &[HOLDER]).await;
            story.write(HOLDER, ack, [1]).await;
            wait(70).await;
            assert_eq!(story.read(0).await.0, [(0, 0), (1, 0), (0, 101), (1, 101)].into());
        });
    }
}

#[test]
fn held_rows_of_a_dropped_table_stay_out_of_its_successor() {
    for fault in [Fault::Crash, Fault::Cut] {
        play(async |story| {
            story.hold_rows().await;
            story.strike(fault, &[HOLDER]);
            wait(10).await;
            story.make_table_anew().await;
            story.write(OTHER, Ack::Grid, (0..=900).step_by(2)).await;
            story.relieve(fault, &[HOLDER]).await;
            wait(70).await;
            assert_eq!(story.first_window().await, (450, true));
        });
    }
}

#[test]
fn a_table_that_is_made_again_waits_only_for_a_holder_that_missed_the_drop() {
    for is_cut_off in [false, true] {
        play_alone(async |story| {
            story.hold_rows().await;
            if is_cut_off {
                story.strike(Fault::Partition, &[HOLDER]);
                wait(10).await;
            }
            story.make_table_anew().await;
            story.write(OTHER, Ack::Grid, (0..=900).step_by(2)).await;
            wait(20).await;
            assert_eq!(story.first_window().await, (450, !is_cut_off));
            if is_cut_off {
                story.write(HOLDER, Ack::Box, [51]).await;
                story.relieve(Fault::Partition, &[HOLDER]).await;
                wait(70).await;
                assert_eq!(story.first_window().await, (450, false));
                story.declare_lost(None).await;
                assert_eq!(story.first_window().await, (450, true));
            }
        });
    }
}

#[test]
fn nor_for_one_that_heard_of_it_and_died_later() {
    play(async |story| {
        story.hold_rows().await;
        story.make_table_anew().await;
        wait(10).await;
        story.strike(Fault::Crash, &[HOLDER]);
        wait(10).await;
        story.write(OTHER, Ack::Grid, (0..=900).step_by(2)).await;
        assert_eq!(story.first_window().await, (450, true));
    });
}

#[test]
fn a_row_for_a_new_table_does_not_go_with_the_old_one() {
    play(async |story| {
        story.hold_rows().await;
        story.strike(Fault::Pause, &[HOLDER]);
        story.make_table_anew().await;
        relieve(story.0, Fault::Pause, &[HOLDER]).await;
        story.write(HOLDER, Ack::Box, [50]).await;
        story.write(OTHER, Ack::Grid, [51]).await;
        wait(70).await;
        assert_eq!(story.read(0).await.0, [(0, 50), (1, 50), (0, 51), (1, 51)].into());
    });
}

#[test]
fn a_box_that_restarts_while_it_is_cut_off_goes_on_taking_writes() {
    play_alone(async |story| {
        story.hold_rows().await;
        story.strike(Fault::Partition, &[HOLDER]);
        story.strike(Fault::Crash, &[HOLDER]);
        story.relieve(Fault::Crash, &[HOLDER]).await;
        story.write(HOLDER, Ack::Box, 13..=900).await;
        story.relieve(Fault::Partition, &[HOLDER]).await;
        assert_eq!(story.first_window().await, (900, true));
    });
}

#[test]
fn a_name_in_other_letters_still_means_its_table_after_a_restart_on_an_island() {
    play_alone(async |story| {
        let write = async |table: &str, second: i64| {
            let body = timed_file(&[((0, second as u64), Some(FIRST_UNIX_S + second))]).into();
            let request = Request { source: SOURCE.into(), ack: Ack::Box, body };
            story.node(HOLDER).streams().write(table, WriteFormat::File, request).await.unwrap();
        };
        write("METERS", 0).await;
        story.strike(Fault::Partition, &[HOLDER]);
        story.strike(Fault::Crash, &[HOLDER]);
        story.relieve(Fault::Crash, &[HOLDER]).await;
        write("METERS", 2).await;
        story.relieve(Fault::Partition, &[HOLDER]).await;
        wait(70).await;
        assert_eq!(story.read(0).await.0, [(0, 0), (0, 2)].into());
    });
}

/// Plays `then` while the holder's uplink loses nine tenths, once its segment has been set apart.
fn play_apart(then: impl AsyncFn(&Story<'_>)) {
    play_on(Grid::uniform(4, 3), "", async |story| {
        let schedule = api::SetSchedule { name: "load".into(), sql: format!("sort {TABLE}"), ..Default::default() };
        story.ask(async |it| it.set_schedule(WHO, schedule.clone()).await).await;
        story.hold_rows().await;
        story.0.network.set_uplink_loss(SegmentId(1), 0.9);
        let (live, question) = (story.node(HOLDER).live.clone(), Question { schedule: schedule.name, window: None });
        let read = async {
            loop {
                _ = tokio::join!(live.figures(question.clone(), None, Duration::ZERO), wait(1));
            }
        };
        let once_apart = async {
            let is_apart = async {
                while !live.is_apart() {
                    wait(1).await;
                }
            };
            tokio::time::timeout(Duration::from_secs(120), is_apart).await.expect("it is not set apart");
            then(story).await
        };
        tokio::select! { biased; () = once_apart => {}, () = read => {} }
    });
}

#[test]
fn a_box_that_is_set_apart_during_an_alter_takes_every_write_and_loses_none() {
    play_apart(async |story| {
        story.ask(async |it| it.alter_table(WHO, format!("{TABLE} shift 100")).await).await;
        for second in 13..73 {
            story.write(HOLDER, Ack::Box, [second]).await;
            wait(1).await;
        }
        story.0.network.set_uplink_loss(SegmentId(1), 0.0);
        wait(2).await;
        story.write(HOLDER, Ack::Box, [73]).await;
        wait(130).await;
        let seconds = BTreeSet::from_iter(story.read(0).await.0.into_iter().map(|it| it.1));
        assert!((0..73).all(|it| seconds.contains(&it) != seconds.contains(&(it + 100))), "{seconds:?}");
        assert!(seconds.contains(&173) && !seconds.contains(&73), "{seconds:?}");
    });
}

#[test]
fn what_such_a_box_takes_for_a_dropped_table_keeps_its_successor_provisional_or_is_in_it() {
    let taken = std::cell::Cell::new(0);
    for pause_s in [0, 3, 10, 20] {
        play_apart(async |story| {
            wait(pause_s).await;
            story.ask(async |it| it.remove_schedule(WHO, "load".into()).await).await;
            story.make_table_anew().await;
            // Word of the drop may get through just then.
            let is_taken = story.try_write(HOLDER, Ack::Box, [51]).await.is_ok();
            story.0.network.set_uplink_loss(SegmentId(1), 0.0);
            story.write(OTHER, Ack::Grid, (0..=900).step_by(2)).await;
            wait(130).await;
            let found = story.first_window().await;
            assert!([(450, false), (451, true), (450, !is_taken)].contains(&found), "{pause_s} s: {found:?}");
            taken.update(|it| it + usize::from(is_taken));
        });
    }
    assert!(taken.get() > 0);
}
