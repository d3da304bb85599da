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

/// No other segment has rows, so the leader has no late work.
#[test]
fn live_figures_behind_a_lossy_uplink_have_a_streams_unlisted_rows() {
    let losses = [0.0, 0.5, 0.6, 0.7, 0.75, 0.8, 0.85, 0.88, 0.9, 0.92, 0.95, 1.0];
    assert_eq!(Vec::from_iter(losses.into_iter().filter(|&it| !has_live_figures(it))), [0.0; 0]);
}

/// Both segments have rows of the open window, so the leader's rounds are late, and it sets the lossy one apart. Gives by how
/// many seconds the newest row lags at worst that the holder's figures have had.
fn live_lag_s(loss: f64) -> i64 {
    let mut worst_s = 0;
    play_on(Grid::uniform(4, 3), "", async |story| {
        let (name, sql) = ("load".to_owned(), format!("sort {TABLE}"));
        let schedule = api::SetSchedule { name: name.clone(), sql, ..Default::default() };
        story.ask(async |it| it.set_schedule(WHO, schedule.clone()).await).await;
        let question = Question { schedule: name, window: Some(Window { start_unix_s: FIRST_UNIX_S + 3_600 }) };
        let (now_s, newest_s) = (|| story.0.unix_ms() / 1000 - FIRST_UNIX_S, std::cell::Cell::new(0));
        let write = async {
            loop {
                _ = story.try_write(HOLDER, Ack::Box, [now_s()]).await;
                let body = timed_file(&[((9, 0), Some(FIRST_UNIX_S + now_s()))]).into();
                let request = Request { source: "@south".into(), ack: Ack::Grid, body };
                _ = story.node(OTHER).streams().write(TABLE, WriteFormat::File, request).await;
                wait(2).await;
            }
        };
        let watch = async {
            loop {
                if let Ok(figures) = story.node(HOLDER).live.figures(question.clone(), None, Duration::ZERO).await {
                    let text = String::from_utf8(zstd::decode_all(&figures.compressed[..]).unwrap()).unwrap();
                    let seconds = text.lines().filter_map(xorcast_toy::parse_line).map(|it| it.0.1 as i64);
                    newest_s.set(seconds.fold(newest_s.get(), i64::max));
                }
                wait(1).await;
            }
        };
        let judge = async {
            wait(70).await;
            story.0.network.set_uplink_loss(SegmentId(1), loss);
            wait(120).await;
            for _ in 0..300 {
                worst_s = worst_s.max(now_s() - newest_s.get());
                wait(1).await;
            }
        };
        tokio::select! { biased; () = judge => {}, _ = futures::future::join(write, watch) => {} }
    });
    worst_s
}

#[test]
fn live_figures_of_a_segment_that_is_set_apart_have_a_streams_unlisted_rows() {
    let lags_s = [0.75, 0.8, 0.85, 0.9].map(live_lag_s);
    // A box cuts its rows each minute.
    assert!(lags_s.iter().all(|&it| it < 120), "{lags_s:?}");
}
