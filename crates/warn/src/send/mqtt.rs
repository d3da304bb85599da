//! One retained message for each key. All leaders use one client ID, so the broker ends a deposed one's visit as soon as the
//! next begins. Each island has an ID of its own, since senders that cannot know of each other must not end each other's visits.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use chrono::Utc;
use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};
use rumqttc::{
    AsyncClient, Event, EventLoop, MqttOptions, Outgoing, Packet, QoS, SubscribeFilter, SubscribeReasonCode, Transport,
};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use url::Url;
use xorcast_model::{Digest, NodeId, SegmentId};

use super::{ANSWER_WAIT_MAX, HELD_BYTES_MAX, Plan, READ_TIME_MAX, within};
use crate::receiver::{decoded, prefix};
use crate::{Figures, Held, Notice, Receiver, Scope, Subject, Topic};

const NOT_IN_TOPICS: &AsciiSet = &CONTROLS.add(b'/').add(b'+').add(b'#').add(b'%');
const PACKET_BYTES_MAX: usize = 4 << 20;
/// Each comes back, beside its acknowledgement.
const MESSAGES_AT_ONCE: u16 = 250;
/// After so long a silence, the end of a replay is taken to have been dropped.
const LULL: Duration = Duration::from_secs(2);
const KEEP_ALIVE: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
struct Message {
    schedule: String,
    /// None in the warning that the alert is stale.
    key: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    island: Option<u16>,
    firing: bool,
    since: String,
    window: String,
    figures: Figures,
    unknown: Option<String>,
    version: String,
}

pub(super) async fn visit<F>(receiver: &Receiver, url: &Url, plan: &Plan, advise: impl FnOnce(Held) -> F) -> Result<()>
where
    F: Future<Output = Result<Vec<Notice>>>,
{
    let prefix = prefix(url);
    let (client, mut events) = AsyncClient::new(options(receiver, url, &prefix, plan.speaker), MESSAGES_AT_ONCE.into());
    events.network_options.set_tcp_nodelay(true);
    let held = within(READ_TIME_MAX, read_retained(&client, &mut events, &prefix, &plan.scope)).await?;
    // A broker does not say so if it drops part of a long replay.
    let mut notices = advise(Held { life: None, notices: held, is_partial: true }).await?;
    // Only a topic's last word counts.
    notices.reverse();
    notices.dedup_by(|earlier, later| earlier.topic == later.topic);
    for notices in notices.rchunks(MESSAGES_AT_ONCE.into()) {
        for notice in notices.iter().rev() {
            client.publish(topic_of(&prefix, &notice.topic), QoS::AtLeastOnce, true, write(notice)?).await?;
        }
        for _ in notices {
            while !matches!(next(&mut events).await?, Event::Incoming(Packet::PubAck(_))) {}
        }
    }
    client.disconnect().await?;
    while !matches!(next(&mut events).await, Err(_) | Ok(Event::Outgoing(Outgoing::Disconnect))) {}
    Ok(())
}

/// It ends with the heartbeat, which comes back after all that is retained.
async fn read_retained(
    client: &AsyncClient,
    events: &mut EventLoop,
    prefix: &str,
    scope: &Scope,
) -> Result<Vec<Notice>> {
    while !matches!(next(events).await?, Event::Incoming(Packet::ConnAck(_))) {}
    let filters = match scope {
        Scope::All => vec![format!("{prefix}/#")],
        Scope::Topics(topics) => {
            [prefix.to_owned()].into_iter().chain(topics.iter().map(|it| topic_of(prefix, it))).collect()
        }
    };
    client.subscribe_many(filters.into_iter().map(|it| SubscribeFilter::new(it, QoS::AtMostOnce))).await?;
    let heartbeat = serde_json::to_vec(&serde_json::json!({"time": Utc::now()}))?;
    let (mut held, mut bytes, hint) = (Vec::new(), 0, || format!("it must let this user read and write {prefix}/#"));
    loop {
        let event = match *scope == Scope::All && bytes > 0 {
            true => {
                let mut event = std::pin::pin!(next(events));
                match timeout(LULL, event.as_mut()).await {
                    Ok(event) => event,
                    Err(_) => {
                        client.publish(prefix, QoS::AtMostOnce, false, heartbeat.clone()).await?;
                        event.await
                    }
                }
            }
            false => next(events).await,
        };
        match event.with_context(hint)? {
            Event::Incoming(Packet::SubAck(answer)) => {
                // Any other topic that is refused shows when it is read back.
                ensure!(answer.return_codes.first() != Some(&SubscribeReasonCode::Failure), hint());
                client.publish(prefix, QoS::AtMostOnce, false, heartbeat.clone()).await?;
            }
            Event::Incoming(Packet::Publish(it)) if it.payload == heartbeat => return Ok(held),
            Event::Incoming(Packet::Publish(it)) if it.retain => {
                bytes += it.payload.len();
                ensure!(bytes <= HELD_BYTES_MAX, "it retains over {} MiB under {prefix}", HELD_BYTES_MAX >> 20);
                held.extend(read(&it.payload).filter(|notice| topic_of(prefix, &notice.topic) == it.topic));
            }
            _ => {}
        }
    }
}

pub(super) fn default_port(receiver: &Receiver) -> u16 {
    if receiver.authority.is_some() { 8883 } else { 1883 }
}

fn options(receiver: &Receiver, url: &Url, prefix: &str, speaker: Option<NodeId>) -> MqttOptions {
    let whose = speaker.map_or(prefix.to_owned(), |it| format!("{prefix}#{}", it.0));
    let id = format!("xorcast{}", &Digest::of(whose.as_bytes()).to_string()[..16]);
    let port = url.port().unwrap_or(default_port(receiver));
    let mut options = MqttOptions::new(id, url.host_str().unwrap_or_default(), port);
    options
        .set_max_packet_size(PACKET_BYTES_MAX, PACKET_BYTES_MAX)
        .set_keep_alive(KEEP_ALIVE)
        .set_inflight(MESSAGES_AT_ONCE);
    if !url.username().is_empty() {
        options.set_credentials(decoded(url.username()), decoded(url.password().unwrap_or_default()));
    }
    if let Some(authority) = &receiver.authority {
        options.set_transport(Transport::tls(authority.clone().into_bytes(), None, None));
    }
    options
}

async fn next(events: &mut EventLoop) -> Result<Event> {
    match timeout(ANSWER_WAIT_MAX, events.poll()).await {
        Ok(Ok(event)) => Ok(event),
        // Its text has its cause already.
        Ok(Err(error)) => bail!("{error}"),
        Err(_) => bail!("it has not answered in {} s", ANSWER_WAIT_MAX.as_secs()),
    }
}

fn topic_of(prefix: &str, Topic { alert, subject }: &Topic) -> String {
    match subject {
        Subject::Key(key) => format!("{prefix}/{alert}/key/{}", utf8_percent_encode(key, NOT_IN_TOPICS)),
        Subject::Stale(None) => format!("{prefix}/{alert}/stale"),
        Subject::Stale(Some(island)) => format!("{prefix}/{alert}/stale/{}", island.0),
    }
}

fn write(notice: &Notice) -> serde_json::Result<Vec<u8>> {
    let Notice { topic: Topic { alert: schedule, subject }, is_firing: firing, since, version, figures, unknown } =
        notice.clone();
    let (key, island) = match subject {
        Subject::Key(key) => (Some(key), None),
        Subject::Stale(island) => (None, island.map(|it| it.0)),
    };
    let (window, version) = (version.window.to_string(), version.to_string());
    serde_json::to_vec(&Message { schedule, key, island, firing, since, window, figures, unknown, version })
}

fn read(payload: &[u8]) -> Option<Notice> {
    let Message { schedule: alert, key, island, firing: is_firing, since, figures, unknown, version, .. } =
        serde_json::from_slice(payload).ok()?;
    let topic = Topic { alert, subject: key.map_or(Subject::Stale(island.map(SegmentId)), Subject::Key) };
    Some(Notice { topic, is_firing, since, version: version.parse().ok()?, figures, unknown })
}

#[test]
fn only_leaders_share_a_client_id() {
    let receiver =
        Receiver { url: "mqtt://broker/site".into(), authority: None, labels: Default::default(), set_unix_ms: None };
    let id = |speaker| options(&receiver, &receiver.parsed().unwrap(), "site", speaker).client_id();
    let ids = [None, None, Some(NodeId(0)), Some(NodeId(1))].map(id);
    assert_eq!(std::collections::BTreeSet::from(ids).len(), 3);
}
