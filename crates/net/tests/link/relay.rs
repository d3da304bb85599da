//! Calls to many boxes through one of each segment.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use tokio::time::{Instant, sleep};
use xorcast_model::{NodeId, SegmentId};
use xorcast_net::Class;

use crate::{OWN, Rig};

#[tokio::test(start_paused = true)]
async fn each_box_gives_its_own_reply_once_though_a_relay_is_dead_and_another_box_is_slow() {
    let rig = Rig::new(3, 20).await;
    for (number, link) in (0..).zip(&rig.links) {
        link.serve(OWN, move |_, _| async move {
            sleep(Duration::from_secs(if number == 45 { 2 } else { 0 })).await;
            Bytes::from(vec![number % 2])
        });
    }
    let (far, bytes) = (Vec::from_iter((20..60).map(NodeId)), || rig.network.traffic(SegmentId(0)).bytes);
    rig.network.pause(NodeId(39));
    let (began, bytes_before) = (Instant::now(), bytes());
    let mut replies = rig.links[0].multicall_by_segment(&far, OWN, Class::Control, vec![0; 1_000].into());
    let mut heard: Vec<_> = replies.by_ref().take(38).collect().await;
    assert!(began.elapsed() < Duration::from_millis(400), "{:?}", began.elapsed());
    assert!(bytes() - bytes_before < 20_000, "{}", bytes() - bytes_before);
    heard.extend(replies.collect::<Vec<_>>().await);
    assert_eq!(heard.len(), 40);
    let expected = far.iter().map(|&node| (node, (node.0 != 39).then(|| Bytes::from(vec![node.0 as u8 % 2]))));
    assert_eq!(BTreeMap::from_iter(heard.into_iter().map(|(node, it)| (node, it.ok()))), expected.collect());
}
