//! Airtime is simulated here, so these figures are exact and do not depend on the machine.

use futures::StreamExt;
use futures::future::join_all;
use xorcast_net::{Class, SPRAY_BYTES_MAX};

use super::*;

const BYTES_PER_MS: f64 = 25_000.0;

async fn spray_from(links: &[Link], bytes: usize) {
    let (frames, boxes) = (vec![(0b11, noise(SPRAY_BYTES_MAX)); bytes / links.len() / SPRAY_BYTES_MAX], nodes(0..2));
    join_all(links.iter().map(|link| link.spray(OWN, Class::Coded, 0, &boxes, frames.clone()))).await;
}

fn drops(rig: &Rig) -> u64 {
    rig.network.traffic(SegmentId(0)).queue_drops
}

#[tokio::test(start_paused = true)]
async fn one_sender_or_many_fill_the_segment_and_leave_control_quick() {
    for (senders, loss) in [(1, 0.0), (3, 0.0), (25, 0.0), (25, 0.1)] {
        let rig = Rig::new(1, 25).await;
        rig.lose(loss);
        let control = async {
            sleep_ms(1000).await;
            timed(rig.links[0].call(NodeId(1), ECHO, Class::Control, noise(100))).await.1
        };
        let ((_, ms), control_ms) = tokio::join!(timed(spray_from(&rig.links[..senders], 50_000_000)), control);
        let useful = 50e6 / BYTES_PER_MS / ms as f64;
        assert!(useful > 0.92 && drops(&rig) == 0, "{senders} senders: {useful}, {} drops", drops(&rig));
        assert!(loss > 0.0 || control_ms < 35, "{senders} senders: {control_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_receipt_does_not_wait_for_its_senders_bulk() {
    let rig = Rig::new(1, 25).await;
    let uploads = rig.links[2..].iter().flat_map(|link| [link; 8]);
    let uploads = join_all(uploads.map(|link| link.call(NodeId(1), ECHO, Class::Ingest, noise(300_000))));
    let receipt = async {
        sleep_ms(500).await;
        timed(rig.links[0].call(NodeId(2), ECHO, Class::Ingest, noise(2))).await.1
    };
    let (_, ms) = tokio::join!(uploads, receipt);
    assert!(ms < 100, "{ms} ms");
}

#[tokio::test(start_paused = true)]
async fn pulls_from_many_segments_share_the_airtime_with_sprays() {
    let rig = Rig::new(8, 25).await;
    let sizes = |index: usize| if index.is_multiple_of(100) { 2_000_000 } else { 2000 << (index % 5) };
    let pulls = (0..1000).map(|index| {
        rig.links[index % 25].call(NodeId(25 + index as u16 * 13 % 175), PULL, Class::Plain, pull(sizes(index)))
    });
    let work = async {
        tokio::join!(
            futures::stream::iter(pulls).buffer_unordered(1000).collect::<Vec<_>>(),
            spray_from(&rig.links[..25], 30_000_000)
        )
    };
    let ((replies, ()), ms) = timed(work).await;
    let bytes = 30_000_000 + replies.into_iter().map(|reply| reply.unwrap().len()).sum::<usize>();
    let useful = bytes as f64 / BYTES_PER_MS / ms as f64;
    assert!(useful > 0.9 && drops(&rig) == 0, "{useful}, {} drops", drops(&rig));
}

#[tokio::test(start_paused = true)]
async fn the_boxes_keep_to_their_share_of_a_faster_wire() {
    let rig = Rig::on(Network::with_share(Grid::uniform(3, 10), 1, 1_000_000_000, 50_000_000));
    sleep_ms(2000).await;
    for (index, link) in rig.links[..10].iter().enumerate() {
        tokio::spawn(link.call(NodeId(10 + 2 * index as u16), PULL, Class::Plain, pull(10_000_000)));
        tokio::spawn(link.multicall(&nodes(0..10), DIGEST, Class::Ingest, noise(10_000_000)).count());
    }
    let start = rig.airtime().total();
    for tenths in 1..=50 {
        sleep_ms(100).await;
        let (used, share) = (rig.airtime().total() - start, tenths * 625_000);
        // Beyond the share there is only the first burst, worth 20 ms.
        assert!(used < share + 125_000 && (tenths < 20 || used > share * 9 / 10), "{used} of {share}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_boxes_slow_down_for_a_wire_that_is_slower_than_their_share() {
    for (senders, start) in [(1, 0)].into_iter().chain((0..12).map(|start| (25, start))) {
        let rig = Rig::on(Network::with_share(Grid::uniform(1, 25), 1, 100_000_000, 200_000_000));
        sleep_ms(2000 + 17 * start).await;
        spray_from(&rig.links[25 - senders..], 15_000_000).await;
        let before = drops(&rig);
        let (_, ms) = timed(spray_from(&rig.links[25 - senders..], 50_000_000)).await;
        assert!(drops(&rig) - before < 100 && ms < 4700, "{senders} senders: {ms} ms, {} drops", drops(&rig) - before);
    }
}

/// When each box has sent its spray, in milliseconds.
async fn spray_each(rig: &Rig, spray_of: impl Fn(usize) -> (u32, usize)) -> Vec<u128> {
    let spray = async |(index, link): (usize, &Link)| {
        let (sequence, bytes) = spray_of(index);
        let frames = vec![(0b11, noise(SPRAY_BYTES_MAX)); bytes / SPRAY_BYTES_MAX];
        timed(link.spray(OWN, Class::Coded, sequence, &nodes(0..2), frames)).await.1
    };
    join_all(rig.links[..25].iter().enumerate().map(spray)).await
}

#[tokio::test(start_paused = true)]
async fn the_sprays_of_one_sequence_end_together_though_some_boxes_have_more_to_send() {
    let rig = Rig::new(2, 25).await;
    for puller in &rig.links[25..] {
        tokio::spawn(puller.call(NodeId(puller.id().0 % 3), PULL, Class::Plain, pull(200_000)));
    }
    let ms = spray_each(&rig, |index| (0, if index == 9 { 2_000_000 } else { 1_000_000 })).await;
    let (first, last) = (ms.iter().min().unwrap(), ms.iter().max().unwrap());
    assert!(*last < 1400 && last - first < 150 && drops(&rig) == 0, "{ms:?}");
}

#[tokio::test(start_paused = true)]
async fn an_earlier_spray_goes_ahead_of_later_ones() {
    let rig = Rig::new(1, 25).await;
    let ms = spray_each(&rig, |index| (u32::from(index >= 4), 1_000_000)).await;
    assert!(ms[..4].iter().all(|&ms| ms < 350) && ms.iter().all(|&ms| ms < 1120), "{ms:?}");
}

#[tokio::test(start_paused = true)]
async fn a_box_that_runs_a_tenth_of_the_time_sprays_nearly_as_soon_as_the_others() {
    let rig = Rig::new(1, 25).await;
    let throttle = async {
        loop {
            rig.network.pause(NodeId(7));
            sleep_ms(90).await;
            rig.network.resume(NodeId(7));
            sleep_ms(10).await;
        }
    };
    tokio::select! { biased;
        ms = spray_each(&rig, |_| (0, 1_000_000)) => assert!(ms[7] < 1400 && drops(&rig) == 0, "{ms:?}"),
        () = throttle => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_box_that_wakes_does_not_queue_behind_the_claims_that_it_slept_through() {
    let rig = Rig::new(1, 25).await;
    rig.network.pause(NodeId(24));
    spray_from(&rig.links[..24], 75_000_000).await;
    let waking = async {
        sleep_ms(100).await;
        rig.network.resume(NodeId(24));
    };
    let ((_, ms), ()) = tokio::join!(timed(spray_from(&rig.links[24..], 500_000)), waking);
    assert!(ms < 400, "{ms} ms");
}

#[tokio::test(start_paused = true)]
async fn the_air_stays_full_from_one_spray_to_the_next() {
    let rig = Rig::new(1, 25).await;
    let in_turn = async |link: &Link| {
        for sequence in 0..10 {
            link.spray(OWN, Class::Coded, sequence, &nodes(0..2), vec![(0b11, noise(SPRAY_BYTES_MAX)); 200]).await;
        }
    };
    let (_, ms) = timed(join_all(rig.links.iter().map(in_turn))).await;
    let useful = (25 * 10 * 200 * SPRAY_BYTES_MAX) as f64 / BYTES_PER_MS / ms as f64;
    assert!(useful > 0.92 && drops(&rig) == 0, "{useful}, {} drops", drops(&rig));
}
