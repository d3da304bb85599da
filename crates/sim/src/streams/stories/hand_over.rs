//! Whatever ends or copies a source first has its held rows handed on.

use super::*;

impl Story<'_> {
    async fn stop_source(&self) {
        let request = || api::StopFeeding { table: TABLE.into(), node: None, source: Some(SOURCE.into()) };
        self.ask(async |it| it.stop_feeding(WHO, request()).await).await;
    }

    async fn is_owed(&self) -> bool {
        self.ask(async |it| it.feeds(TABLE).await).await.iter().any(|it| !it.is_stopped)
    }
}

#[test]
fn a_stopped_source_has_all_its_rows_listed_and_stays_stopped_until_it_writes() {
    play(async |story| {
        story.hold_rows().await;
        story.stop_source().await;
        assert_eq!(story.first_window().await.0, 13);
        wait(120).await;
        assert!(!story.is_owed().await);
        story.write(HOLDER, Ack::Box, [13]).await;
        assert!(story.is_owed().await);
    });
}

#[test]
fn a_backup_has_the_rows_that_were_answered_before_it() {
    play(async |story| {
        story.hold_rows().await;
        story.node(story.0.with_role(xorcast_catalog::Role::Leader)[0]).backup_snapshot(WHO, u32::MAX).await.unwrap();
        assert_eq!(story.first_window().await.0, 13);
    });
}

#[test]
fn a_backup_calls_no_window_whole_if_it_lacks_a_holders_late_rows() {
    for is_holder_away in [false, true] {
        play(async |story| {
            story.write(HOLDER, Ack::Box, 0..=900).await;
            wait(20).await;
            assert!(story.first_window().await.1);
            if is_holder_away {
                story.strike(Fault::Crash, &[HOLDER]);
                wait(20).await;
            }
            let leader = story.node(story.0.with_role(xorcast_catalog::Role::Leader)[0]);
            let copy: xorcast_backup::Snapshot =
                xorcast_backup::open(&leader.backup_snapshot(WHO, u32::MAX).await.unwrap()).unwrap();
            let state: xorcast_catalog::State = xorcast_model::cbor::decode(&copy.state).unwrap();
            let gaps = state.gaps(&[TABLE.into()].into(), &[Window { start_unix_s: FIRST_UNIX_S }].into());
            assert_eq!(gaps.is_empty(), !is_holder_away);
        });
    }
}

#[test]
fn a_withdrawn_batch_counts_when_it_is_sent_again() {
    play(async |story| {
        story.write(HOLDER, Ack::Grid, 0..10).await;
        let window = Window { start_unix_s: FIRST_UNIX_S };
        let (whom, file) = (xorcast_catalog::Whom::new(HOLDER, Some(SOURCE)), format!("{window}.rows"));
        let withdrawal = xorcast_catalog::Intake::Withdraw { whom, window, file, by: Default::default() };
        story.node(OTHER).ingester().take_in(TABLE, withdrawal).await.unwrap();
        story.write(OTHER, Ack::Grid, 0..10).await;
        story.write(OTHER, Ack::Grid, [10]).await;
        assert_eq!(story.first_window().await.0, 11);
    });
}

#[test]
fn a_holder_that_was_away_neither_revives_a_stopped_source_nor_is_forgotten() {
    for goes_on in [false, true] {
        play(async |story| {
            story.hold_rows().await;
            story.strike(Fault::Crash, &[HOLDER]);
            story.stop_source().await;
            if goes_on {
                story.write(OTHER, Ack::Grid, 13..=900).await;
                assert!(!story.first_window().await.1);
            }
            story.relieve(Fault::Crash, &[HOLDER]).await;
            assert_eq!(
                (story.first_window().await.0, story.is_owed().await),
                (if goes_on { 900 } else { 13 }, goes_on)
            );
        });
    }
}

#[test]
fn a_backlog_for_a_window_that_was_declared_lost_is_in_the_grid_before_its_answer() {
    for window in [None, Some(Window { start_unix_s: FIRST_UNIX_S }.to_string())] {
        play(async |story| {
            story.hold_rows().await;
            story.declare_lost(window).await;
            story.write(HOLDER, Ack::Box, 13..20).await;
            story.strike(Fault::Wipe, &[HOLDER]);
            assert_eq!(story.first_window().await, (20, true));
        });
    }
}
