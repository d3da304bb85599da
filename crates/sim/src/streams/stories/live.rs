//! Live figures of rows that the log does not have yet.

use xorcast_live::Question;
use xorcast_model::SegmentId;

use super::*;

/// Whether the holder's segment has figures of a row that it took just before its uplink began to lose this share.
fn has_live_figures(loss: f64) -> bool {
    let mut has_figures = false;
    play_on(Grid::uniform(4, 3), "", async |story| {
        let (name, sql) = ("load".to_owned(), format!("sort {TABLE}"));
        let schedule = api::SetSchedule { name: name.clone(), sql, ..Default::default() };
        story.ask(async |it| it.set_schedule(WHO, schedule.clone()).await).await;
        story.write(HOLDER, Ack::Box, [3_599]).await;
        wait(20).await;
        story.write(HOLDER, Ack::Box, [3_620]).await;
        story.0.network.set_uplink_loss(SegmentId(1), loss);
        let question = Question { schedule: name, window: Some(Window { start_unix_s: FIRST_UNIX_S + 3_600 }) };
        has_figures = story.node(HOLDER).live.figures(question, None, Duration::from_secs(80)).await.is_ok();
    });
    has_figures
}

#[test]
fn live_figures_behind_a_lossy_uplink_have_a_streams_unlisted_rows() {
    assert_eq!([0.0, 1.0, 0.85, 0.9, 0.88, 0.92].map(has_live_figures), [true; 6]);
}
