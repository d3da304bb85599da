//! When a window becomes final.

use futures::FutureExt;

use super::*;

#[test]
fn rows_that_end_a_long_interval_do_not_close_their_own_window() {
    play_on(Grid::uniform(1, 7), " interval 1800", async |story| {
        for second in [-3_600, -1_800, 0] {
            story.write(HOLDER, Ack::Box, [second]).await;
        }
        wait(70).await;
        assert_eq!(story.first_window().await, (1, false));
        story.write(HOLDER, Ack::Box, [1_800]).await;
        wait(5).await;
        assert_eq!(story.first_window().await, (1, true));
    });
}

#[test]
fn a_dead_box_that_held_no_rows_is_waited_for_ten_seconds_by_the_clock() {
    play(async |story| {
        story.write(HOLDER, Ack::Grid, 0..899).await;
        story.strike(Fault::Crash, &[HOLDER]);
        story.write(OTHER, Ack::Grid, 899..=900).await;
        assert_eq!(story.first_window().await, (900, false));
        wait(12).await;
        assert_eq!(story.first_window().await, (900, true));
    });
}

#[test]
fn a_write_has_no_more_windows_than_a_load() {
    play(async |story| {
        story.ask(async |it| it.create_table(WHO, format!("fine 1{STREAM}0")).await).await;
        let rows = Vec::from_iter((0..=40_000).map(|it| ((0, 0), Some(FIRST_UNIX_S - it))));
        let request = Request { source: SOURCE.into(), ack: Ack::Box, body: timed_file(&rows).into() };
        let answer = story.node(HOLDER).streams().write("fine", WriteFormat::File, request).await;
        assert!(matches!(answer, Err(Error::TooLarge(_))), "{answer:?}");
    });
}

#[test]
fn a_box_does_not_speak_for_messages_that_still_lie_in_its_spool() {
    play(async |story| {
        let spool = tempfile::tempdir().unwrap();
        let message = spool.path().join(format!(".streams/{TABLE}/{SOURCE}/1.json"));
        std::fs::create_dir_all(message.with_file_name("")).unwrap();
        std::fs::write(&message, "").unwrap();
        story.node(HOLDER).streams().set_spool(spool.path());
        story.hold_rows().await;
        story.write(OTHER, Ack::Box, 13..=900).await;
        wait(30).await;
        assert!(!story.first_window().await.1);
        std::fs::remove_file(message).unwrap();
        wait(5).await;
        assert_eq!(story.first_window().await, (900, true));
    });
}

#[test]
fn a_collectors_folder_that_cannot_be_read_holds_windows_back() {
    play(async |story| {
        // No mode keeps root out, but a path of over 4,096 bytes fails the look too.
        let root = tempfile::tempdir().unwrap();
        let depth = (4_000 - root.path().as_os_str().len()) / 100;
        let spool = root.path().join(format!("{}/", "d".repeat(99)).repeat(depth));
        std::fs::create_dir_all(root.path().join(format!("{TABLE}/{}", "s".repeat(200)))).unwrap();
        std::fs::create_dir_all(spool.join(".streams")).unwrap();
        std::fs::rename(root.path().join(TABLE), spool.join(".streams").join(TABLE)).unwrap();
        let watch = tokio::spawn(story.node(HOLDER).streams().clone().watch_inbox(spool.clone()));
        story.node(HOLDER).streams().set_spool(&spool);
        wait(30).await;
        story.write(OTHER, Ack::Grid, 0..=900).await;
        assert_eq!(story.first_window().await, (900, false));
        watch.abort();
    });
}

/// The holder restarts on an island, with these files in its collector's folder. Gives those that stay there, and the first
/// window once the island has ended.
async fn collect_on_an_island(story: &Story<'_>, files: [(&str, String); 2]) -> (Vec<String>, (usize, bool)) {
    let (spool, island) = (tempfile::tempdir().unwrap(), [HOLDER, NodeId(4)]);
    let folder = spool.path().join(format!(".streams/{TABLE}/{SOURCE}"));
    story.write(HOLDER, Ack::Box, 0..10).await;
    wait(70).await;
    story.strike(Fault::Partition, &island);
    story.strike(Fault::Crash, &[HOLDER]);
    story.relieve(Fault::Crash, &[HOLDER]).await;
    std::fs::create_dir_all(&folder).unwrap();
    files.iter().for_each(|(name, text)| std::fs::write(folder.join(name), text).unwrap());
    story.node(HOLDER).streams().set_spool(spool.path());
    let watch = tokio::spawn(story.node(HOLDER).streams().clone().watch_inbox(spool.path().into()));
    wait(60).await;
    let staying = || Vec::from_iter(files.iter().map(|it| it.0.to_owned()).filter(|it| folder.join(it).exists()));
    let stayed = staying();
    story.relieve(Fault::Partition, &island).await;
    wait(70).await;
    assert_eq!(staying(), [""; 0]);
    watch.abort();
    (stayed, story.first_window().await)
}

fn collected(seconds: impl IntoIterator<Item = i64>) -> String {
    let rows =
        seconds.into_iter().flat_map(|it| [0, 1].map(|meter| ((meter, it.max(0) as u64), Some(FIRST_UNIX_S + it))));
    String::from_utf8(timed_file(&Vec::from_iter(rows)).into()).unwrap()
}

#[test]
fn on_an_island_a_collectors_rows_pass_the_mark_of_a_loss_and_vouch_for_nothing() {
    play(async |story| {
        let files = [("1.lost", "missed".into()), ("2.json", collected(10..=900))];
        assert_eq!(collect_on_an_island(story, files).await, (vec!["1.lost".into()], (900, false)));
    });
}

#[test]
fn on_an_island_a_collectors_rows_pass_one_whose_date_cannot_be_judged() {
    play(async |story| {
        // Files with one ending would share a write.
        let files = [("1.jsonl", collected([10, -FIRST_UNIX_S])), ("2.json", collected(11..=900))];
        let (stayed, (rows, _)) = collect_on_an_island(story, files).await;
        assert_eq!((stayed, rows), (vec!["1.jsonl".into()], 900));
    });
}

#[test]
fn a_box_that_restarts_on_an_island_does_not_take_a_few_meters_for_the_whole_source() {
    play(async |story| {
        let write_all = async |seconds: std::ops::Range<i64>| {
            let rows = seconds.flat_map(|it| (0..30).map(move |meter| ((meter, it as u64), Some(FIRST_UNIX_S + it))));
            let request =
                Request { source: SOURCE.into(), ack: Ack::Box, body: timed_file(&Vec::from_iter(rows)).into() };
            story.node(HOLDER).streams().write(TABLE, WriteFormat::File, request).await.unwrap();
            wait(70).await;
        };
        write_all(0..10).await;
        story.strike(Fault::Partition, &[HOLDER, NodeId(4)]);
        story.strike(Fault::Crash, &[HOLDER]);
        story.relieve(Fault::Crash, &[HOLDER]).await;
        story.write(HOLDER, Ack::Box, 10..=900).await;
        story.relieve(Fault::Partition, &[HOLDER, NodeId(4)]).await;
        wait(70).await;
        assert!(!story.first_window().await.1);
        write_all(10..901).await;
        assert_eq!(story.first_window().await, (15 * 900, true));
    });
}

#[test]
fn rows_whose_listing_is_answered_late_are_stored_once() {
    play(async |story| {
        let (grid, until) = (story.0.network.grid(), tokio::time::Instant::now() + Duration::from_secs(25));
        for node in grid.nodes() {
            story.0.network.intercept(node, |_, handler| {
                std::sync::Arc::new(move |from, request| {
                    let is_listing = from == HOLDER && request.windows(5).any(|it| it == b".rows");
                    let delay = until.saturating_duration_since(tokio::time::Instant::now()) * u32::from(is_listing);
                    handler(from, request).then(move |reply| sleep(delay).map(|()| reply)).boxed()
                })
            });
        }
        assert!(story.try_write(HOLDER, Ack::Grid, 0..10).await.is_err(), "the listing is late");
        wait(60).await;
        let packs = grid.nodes().flat_map(|node| story.node(node).vault.packs());
        assert_eq!(BTreeSet::from_iter(packs.map(|it| it.id)).len(), 1);
        assert_eq!(story.first_window().await, (10, false));
    });
}
