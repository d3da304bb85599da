//! One retained message for each key. All boxes use one client ID, so the broker ends a visit as soon as another begins,
//! and no box writes by what it read before another wrote.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use chrono::Utc;
use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};
use rumqttc::{AsyncClient, Event, EventLoop, MqttOptions, Outgoing, Packet, QoS, SubscribeReasonCode, Transport};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use url::Url;
use xorcast_model::{Digest, SegmentId};

use super::{ANSWER_WAIT_MAX, HELD_BYTES_MAX, Held};
use crate::receiver::{decoded, prefix};
use crate::{Figures, Notice, Receiver, Subject, Topic};

const NOT_IN_TOPICS: &AsciiSet = &CONTROLS.add(b'/').add(b'+').add(b'#').add(b'%');
const PACKET_BYTES_MAX: usize = 4 << 20;
/// As many as the library leaves unanswered.
const MESSAGES_AT_ONCE: usize = 100;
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

pub(super) async fn visit<F>(receiver: &Receiver, url: &Url, advise: impl FnOnce(Held) -> F) -> Result<()>
where
    F: Future<Output = Result<Vec<Notice>>>,
{
    let prefix = prefix(url);
    let (client, mut events) = AsyncClient::new(options(receiver, url, &prefix), MESSAGES_AT_ONCE);
    events.network_options.set_tcp_nodelay(true);
    while !matches!(next(&mut events).await?, Event::Incoming(Packet::ConnAck(_))) {}
    client.subscribe(format!("{prefix}/#"), QoS::AtMostOnce).await?;
    let (heartbeat, mut held, mut bytes) =
        (serde_json::to_vec(&serde_json::json!({"time": Utc::now()}))?, Vec::new(), 0);
    loop {
        let hint = || format!("it must let this user read and write {prefix}/#");
        match next(&mut events).await.with_context(hint)? {
            Event::Incoming(Packet::SubAck(answer)) => {
                ensure!(!answer.return_codes.contains(&SubscribeReasonCode::Failure), hint());
                // It comes back after all that is retained.
                client.publish(&prefix, QoS::AtMostOnce, false, heartbeat.clone()).await?;
            }
            Event::Incoming(Packet::Publish(it)) if it.payload == heartbeat => break,
            Event::Incoming(Packet::Publish(it)) if it.retain => {
                bytes += it.payload.len();
                ensure!(bytes <= HELD_BYTES_MAX, "it retains over {} MiB under {prefix}", HELD_BYTES_MAX >> 20);
                held.extend(read(&it.payload).filter(|notice| topic_of(&prefix, &notice.topic) == it.topic));
            }
            _ => {}
        }
    }
    let mut notices = advise(Held { life: None, notices: held }).await?;
    // Only a topic's last word counts.
    notices.reverse();
    notices.dedup_by(|earlier, later| earlier.topic == later.topic);
    for notices in notices.rchunks(MESSAGES_AT_ONCE) {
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

pub(super) fn default_port(receiver: &Receiver) -> u16 {
    if receiver.authority.is_some() { 8883 } else { 1883 }
}

fn options(receiver: &Receiver, url: &Url, prefix: &str) -> MqttOptions {
    let id = format!("xorcast{}", &Digest::of(prefix.as_bytes()).to_string()[..16]);
    let port = url.port().unwrap_or(default_port(receiver));
    let mut options = MqttOptions::new(id, url.host_str().unwrap_or_default(), port);
    options.set_max_packet_size(PACKET_BYTES_MAX, PACKET_BYTES_MAX).set_keep_alive(KEEP_ALIVE);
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
