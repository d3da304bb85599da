//! Alertmanager's API, version 2. It ends an alert that is not repeated, so ours end only in ten years, or when told to.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use chrono::{DateTime, TimeDelta, Utc};
use reqwest::header::{CONTENT_TYPE, DATE};
use reqwest::{Certificate, Client, RequestBuilder, redirect};
use serde::Deserialize;
use serde_json::json;
use url::Url;
use xorcast_model::SegmentId;

use super::{ANSWER_WAIT_MAX, HELD_BYTES_MAX, Held, aside};
use crate::receiver::label_name;
use crate::{Notice, Receiver, Subject, Topic};

const SOURCE: &str = "xorcast";
const STALE_NAME: &str = "XorcastAlertStale";
const LIFE: TimeDelta = TimeDelta::days(3_650);
const ALERTS_PER_POST: usize = 500;

type Texts = BTreeMap<String, String>;

#[derive(Deserialize)]
struct Alert {
    labels: Texts,
    #[serde(default)]
    annotations: Texts,
}

#[derive(Deserialize)]
struct Status {
    uptime: String,
}

pub(super) async fn visit<F>(receiver: &Receiver, url: &Url, advise: impl FnOnce(Held) -> F) -> Result<()>
where
    F: Future<Output = Result<Vec<Notice>>>,
{
    let client = Client::builder().redirect(redirect::Policy::none()).no_proxy();
    let mut client = client.connect_timeout(ANSWER_WAIT_MAX).read_timeout(ANSWER_WAIT_MAX);
    for certificate in Certificate::from_pem_bundle(receiver.authority.as_deref().unwrap_or_default().as_bytes())? {
        client = client.add_root_certificate(certificate);
    }
    let (client, base) = (client.build()?, url.as_str().trim_end_matches('/'));
    let (alerts, filter) = (format!("{base}/api/v2/alerts"), format!("source=\"{SOURCE}\""));
    let (listed, _) = ask(client.get(&alerts).query(&[("filter", filter)])).await?;
    // Afterwards, so that a list which a restart has emptied is known for that.
    let (status, now) = ask(client.get(format!("{base}/api/v2/status"))).await?;
    let life = serde_json::from_slice::<Status>(&status).context("it is not Alertmanager")?.uptime;
    let labels = receiver.labels.clone();
    let firing = aside(move || {
        let alerts = serde_json::from_slice::<Vec<Alert>>(&listed);
        alerts.map(|all| Vec::from_iter(all.into_iter().filter_map(|it| read(it, &labels))))
    });
    let held = Held { life: Some(life), notices: firing.await?.context("it is not Alertmanager")? };
    for notices in advise(held).await?.chunks(ALERTS_PER_POST) {
        let body = serde_json::to_vec(&Vec::from_iter(notices.iter().map(|it| write(it, &receiver.labels, now))))?;
        ask(client.post(&alerts).header(CONTENT_TYPE, "application/json").body(body)).await?;
    }
    Ok(())
}

/// Also gives the time by Alertmanager's own clock. It would ignore an end that lay in its future.
async fn ask(request: RequestBuilder) -> Result<(Vec<u8>, DateTime<Utc>)> {
    let (mut response, mut body) = (request.send().await.map_err(reqwest::Error::without_url)?, Vec::new());
    ensure!(response.status().is_success(), "it answered {}", response.status());
    let date = response.headers().get(DATE).and_then(|it| DateTime::parse_from_rfc2822(it.to_str().ok()?).ok());
    while let Some(piece) = response.chunk().await.map_err(reqwest::Error::without_url)? {
        body.extend(piece);
        ensure!(body.len() <= HELD_BYTES_MAX, "its answer has over {} MiB", HELD_BYTES_MAX >> 20);
    }
    Ok((body, date.map_or_else(Utc::now, |it| it.to_utc())))
}

fn labels_of(Topic { alert, subject }: &Topic, since: &str, further: &Texts) -> Texts {
    let (name, own) = match subject {
        Subject::Key(key) => (&alert[..], ("key", key.clone())),
        Subject::Stale(island) => (STALE_NAME, ("island", island.map(|it| it.0.to_string()).unwrap_or_default())),
    };
    let labels = [("alertname", name), ("source", SOURCE), ("schedule", alert), ("since", since), (own.0, &own.1)];
    // It drops a label that is empty.
    let labels = labels.into_iter().filter(|it| !it.1.is_empty()).map(|(name, value)| (name.into(), value.into()));
    labels.chain(further.clone()).collect()
}

fn write(notice: &Notice, further: &Texts, now: DateTime<Utc>) -> serde_json::Value {
    let Notice { topic, is_firing, since, version, figures, unknown } = notice;
    let mut annotations = Texts::from_iter(figures.iter().map(|(column, cell)| (label_name(column), cell.clone())));
    annotations.extend([
        ("xorcast_window".into(), version.window.to_string()),
        ("xorcast_version".into(), version.to_string()),
    ]);
    annotations.extend(unknown.clone().map(|reason| ("xorcast_unknown".into(), reason)));
    json!({
        "labels": labels_of(topic, since, further),
        "annotations": annotations,
        "startsAt": now,
        "endsAt": if *is_firing { now + LIFE } else { now },
    })
}

/// `None` if it is another grid's.
fn read(Alert { labels, annotations: mut figures }: Alert, further: &Texts) -> Option<Notice> {
    let (alert, since) = (labels.get("schedule")?.clone(), labels.get("since")?.clone());
    let subject = match *labels.get("alertname")? == alert {
        true => Subject::Key(labels.get("key").cloned().unwrap_or_default()),
        false => Subject::Stale(labels.get("island").and_then(|it| it.parse().ok()).map(SegmentId)),
    };
    let (topic, version) = (Topic { alert, subject }, figures.remove("xorcast_version")?.parse().ok()?);
    let unknown = figures.remove("xorcast_unknown");
    (labels == labels_of(&topic, &since, further)).then_some(Notice {
        topic,
        is_firing: true,
        since,
        version,
        figures,
        unknown,
    })
}
