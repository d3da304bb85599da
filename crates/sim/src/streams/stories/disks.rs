//! A holder's disk loses rows that it has answered for.

use super::*;

impl Story<'_> {
    async fn assert_loss_is_noticed(&self) {
        self.write(HOLDER, Ack::Box, 14..=900).await;
        wait(10).await;
        let (seconds, is_final) = self.first_window().await;
        assert!(seconds < 900 && !is_final, "it has {seconds} s, and is final: {is_final}");
    }

    /// The holder answers for a row, and is then down, on a copy of its disk from before that.
    async fn lose_a_row(&self) {
        let copy = self.0.disks[&HOLDER].snapshot();
        self.write(HOLDER, Ack::Box, [13]).await;
        self.strike(Fault::Crash, &[HOLDER]);
        self.0.disks[&HOLDER].roll_back(&copy);
    }
}

#[test]
fn a_page_that_is_gone_or_damaged_at_its_end_is_noticed_though_a_later_one_is_sound() {
    for is_gone in [true, false] {
        play_alone(async |story| {
            story.hold_rows().await;
            story.strike(Fault::Partition, &[HOLDER]);
            wait(70).await;
            story.write(HOLDER, Ack::Box, [13]).await;
            story.strike(Fault::Crash, &[HOLDER]);
            let disk = &story.0.disks[&HOLDER];
            let page = disk.files().into_iter().find(|it| it.name.starts_with("streams/")).unwrap();
            match is_gone {
                true => disk.mount().remove(&page.name).await.unwrap(),
                false => assert!(disk.corrupt(&page.name, Some(page.bytes as usize - 1))),
            }
            story.relieve(Fault::Partition, &[HOLDER]).await;
            story.relieve(Fault::Crash, &[HOLDER]).await;
            story.assert_loss_is_noticed().await;
        });
    }
}

#[test]
fn a_wiped_disk_is_noticed_though_its_box_starts_with_a_slow_clock() {
    play(async |story| {
        story.hold_rows().await;
        story.strike(Fault::Wipe, &[HOLDER]);
        story.0.wild_clocks_ms.borrow_mut().insert(HOLDER, -86_400_000);
        story.relieve(Fault::Wipe, &[HOLDER]).await;
        story.write(OTHER, Ack::Grid, 13..=900).await;
        wait(30).await;
        let (seconds, is_final) = story.first_window().await;
        assert!(seconds < 900 && !is_final, "it has {seconds} s, and is final: {is_final}");
    });
}

#[test]
fn an_old_disk_is_noticed_after_a_power_cut() {
    play(async |story| {
        story.hold_rows().await;
        story.lose_a_row().await;
        let all = Vec::from_iter(story.0.scenario.grid.nodes());
        story.strike(Fault::Crash, &all);
        story.relieve(Fault::Crash, &all).await;
        story.assert_loss_is_noticed().await;
    });
}

#[test]
fn an_old_disk_is_noticed_though_the_next_boxes_stall_or_the_box_is_alone_on_its_segment() {
    for (grid, stalled) in [(Grid::uniform(1, 9), &[NodeId(4), NodeId(5)][..]), (Grid::uniform(7, 1), &[])] {
        play_on(grid, "", async |story| {
            story.hold_rows().await;
            story.strike(Fault::Cut, stalled);
            story.lose_a_row().await;
            story.relieve(Fault::Crash, &[HOLDER]).await;
            story.relieve(Fault::Cut, stalled).await;
            story.assert_loss_is_noticed().await;
        });
    }
}

#[test]
fn a_restarted_box_waits_for_its_witnesses() {
    for loses_a_row in [true, false] {
        play_on(Grid::uniform(3, 7), "", async |story| {
            let witnesses = [NodeId(4), NodeId(5)];
            story.hold_rows().await;
            if loses_a_row {
                story.lose_a_row().await;
            } else {
                story.write(HOLDER, Ack::Box, [13]).await;
                story.strike(Fault::Crash, &[HOLDER]);
            }
            story.strike(Fault::Cut, &witnesses);
            story.relieve(Fault::Crash, &[HOLDER]).await;
            story.write(HOLDER, Ack::Box, 14..=900).await;
            wait(10).await;
            assert!(!story.first_window().await.1);
            assert!(story.node(HOLDER).streams().errors()[TABLE].contains("n004 or n005"));
            story.relieve(Fault::Cut, &witnesses).await;
            assert_eq!(story.first_window().await, if loses_a_row { (899, false) } else { (900, true) });
        });
    }
}

#[test]
fn rows_for_a_final_window_are_in_the_grid_before_their_answer() {
    for id in [HOLDER, OTHER] {
        play(async |story| {
            story.write(HOLDER, Ack::Box, (0..=900).step_by(2)).await;
            wait(5).await;
            assert_eq!(story.first_window().await, (450, true));
            story.write(id, Ack::Box, [1]).await;
            story.write(id, Ack::Box, [3]).await;
            story.strike(Fault::Wipe, &[id]);
            assert_eq!(story.first_window().await, (452, true));
        });
    }
}

#[test]
fn a_mark_that_a_witness_heard_many_starts_ago_shows_no_loss() {
    play(async |story| {
        story.strike(Fault::Cut, &[NodeId(4)]);
        wait(10).await;
        story.hold_rows().await;
        story.relieve(Fault::Cut, &[NodeId(4)]).await;
        for second in 13..32 {
            story.strike(Fault::Crash, &[HOLDER]);
            story.relieve(Fault::Crash, &[HOLDER]).await;
            story.write(HOLDER, Ack::Box, [second]).await;
        }
        story.write(HOLDER, Ack::Grid, 32..=900).await;
        assert_eq!(story.first_window().await, (900, true));
    });
}

#[test]
fn late_rows_are_listed_before_their_answer_after_the_lateness_was_raised() {
    play(async |story| {
        story.write(HOLDER, Ack::Box, (0..=900).step_by(2)).await;
        wait(5).await;
        story.ask(async |it| it.alter_table(WHO, format!("{TABLE} lateness 600")).await).await;
        wait(5).await;
        story.write(HOLDER, Ack::Box, [1]).await;
        story.strike(Fault::Wipe, &[HOLDER]);
        assert_eq!(story.first_window().await, (451, true));
    });
}

#[test]
fn late_rows_that_a_cut_off_box_answered_are_missed_with_its_disk() {
    for (cut_off, returns) in [(&[HOLDER][..], true), (&[HOLDER, NodeId(4)], true), (&[HOLDER], false)] {
        play_alone(async |story| {
            story.write(HOLDER, Ack::Box, (0..=900).step_by(2)).await;
            wait(5).await;
            story.strike(Fault::Partition, cut_off);
            wait(30).await;
            story.write(HOLDER, Ack::Box, [1]).await;
            story.strike(Fault::Wipe, &[HOLDER]);
            story.relieve(Fault::Partition, cut_off).await;
            if returns {
                story.relieve(Fault::Wipe, &[HOLDER]).await;
            } else {
                let request = || api::StopFeeding { table: TABLE.into(), node: Some(HOLDER.to_string()), source: None };
                story.ask(async |it| it.stop_feeding(WHO, request()).await).await;
            }
            assert_eq!(story.first_window().await, (450, false));
            story.write(OTHER, Ack::Grid, [1]).await;
            story.declare_lost(None).await;
            assert_eq!(story.first_window().await, (451, true));
        });
    }
}

/// If it were put back on an image, every box would have seen just what it would have after a power cut.
#[test]
fn a_box_that_hears_no_other_answers_for_no_rows() {
    for silence_s in [0, 30] {
        play(async |story| {
            story.hold_rows().await;
            story.strike(Fault::Partition, &[HOLDER]);
            wait(silence_s).await;
            let refusal = story.try_write(HOLDER, Ack::Box, [13]).await.unwrap_err();
            assert!(refusal.to_string().contains("lone_writes = 'accept'"), "{refusal}");
            story.relieve(Fault::Partition, &[HOLDER]).await;
            story.write(HOLDER, Ack::Box, 13..=900).await;
            wait(10).await;
            assert_eq!(story.first_window().await, (900, true));
        });
    }
}

/// Every box has then seen just what it would have if the holder had lost power when the image was taken.
#[test]
fn known_issue_with_lone_writes_an_image_of_a_disk_hides_rows_that_no_other_box_heard_of() {
    play_alone(async |story| {
        story.hold_rows().await;
        story.strike(Fault::Partition, &[HOLDER]);
        story.lose_a_row().await;
        story.relieve(Fault::Partition, &[HOLDER]).await;
        story.relieve(Fault::Crash, &[HOLDER]).await;
        story.write(HOLDER, Ack::Box, 14..=900).await;
        wait(10).await;
        assert_eq!(story.first_window().await, (899, true));
    });
}

#[test]
fn a_box_without_witnesses_answers_once_the_log_has_its_rows() {
    play_on(Grid::uniform(15, 1), "", async |story| {
        story.hold_rows().await;
        let witnesses = [4, 5, 6, 7].map(NodeId);
        story.strike(Fault::Cut, &witnesses);
        wait(30).await;
        story.write(HOLDER, Ack::Box, [13]).await;
        story.strike(Fault::Cut, &[HOLDER]);
        story.relieve(Fault::Cut, &witnesses).await;
        assert_eq!(story.first_window().await.0, 14);
    });
}

#[test]
fn an_old_disk_is_noticed_once_its_only_witness_is_back() {
    play(async |story| {
        let island = [HOLDER, NodeId(6)];
        story.hold_rows().await;
        story.strike(Fault::Partition, &island);
        story.lose_a_row().await;
        story.strike(Fault::Crash, &island[1..]);
        story.relieve(Fault::Partition, &island).await;
        story.relieve(Fault::Crash, &[HOLDER]).await;
        story.relieve(Fault::Crash, &island[1..]).await;
        story.assert_loss_is_noticed().await;
    });
}
