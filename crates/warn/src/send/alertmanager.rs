//! Alertmanager's API, version 2. It ends an alert that is not repeated, so ours have an end in the far future until told otherwise.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use chrono::{DateTime, Utc};
use reqwest::header::CONTENT_TYPE;
use reqwest::{Certificate, Client, RequestBuilder, redirect};
use serde::Deserialize;
use serde_json::json;
use url::Url;
use xorcast_model::SegmentId;

use super::{ANSWER_WAIT_MAX, HELD_BYTES_MAX, READ_TIME_MAX, within};
use crate::receiver::label_name;
use crate::{Figures, Held, Notice, Receiver, Scope, Subject, Topic};

const SOURCE: &str = "xorcast";
const STALE_NAME: &str = "XorcastAlertStale";
const NEVER: &str = "2200-01-01T00:00:00Z";
const ALERTS_PER_POST: usize = 500;
/// Proxies refuse an address of over 8 KiB, and a sign takes three bytes there.
const PATTERN_BYTES_MAX: usize = 2_000;
const WINDOW: &str = "xorcast_window";
const VERSION: &str = "xorcast_version";
const UNKNOWN: &str = "xorcast_unknown";
/// Begins a name in Prometheus's escaping.
const ESCAPED: &str = "U__";

type Texts = BTreeMap<String, String>;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Alert {
    labels: Texts,
    #[serde(default)]
    annotations: Texts,
    updated_at: Option<String>,
}

#[derive(Deserialize)]
struct Status {
    uptime: String,
}

pub(super) async fn visit<F>(
    receiver: &Receiver,
    url: &Url,
    scope: &Scope,
    advise: impl FnOnce(Held) -> F,
) -> Result<()>
where
    F: Future<Output = Result<Vec<Notice>>>,
{
    let client = Client::builder().redirect(redirect::Policy::none()).no_proxy();
    let mut client = client.connect_timeout(ANSWER_WAIT_MAX).read_timeout(ANSWER_WAIT_MAX);
    for certificate in Certificate::from_pem_bundle(receiver.authority.as_deref().unwrap_or_default().as_bytes())? {
        client = client.add_root_certificate(certificate);
    }
    let (client, base) = (client.build()?, url.as_str().trim_end_matches('/'));
    let alerts = format!("{base}/api/v2/alerts");
    // By topic and `since`, each with the time of its last change.
    let mut firing = BTreeMap::new();
    let read_life = async || {
        let status = ask(client.get(format!("{base}/api/v2/status"))).await?;
        serde_json::from_slice::<Status>(&status).map(|it| it.uptime).context("it is not Alertmanager")
    };
    let read_all = async {
        let life = read_life().await?;
        for filters in filters_of(scope, &receiver.labels) {
            let query = Vec::from_iter(filters.into_iter().map(|it| ("filter", it)));
            let (listed, labels) = (ask(client.get(&alerts).query(&query)).await?, receiver.labels.clone());
            // The box has one thread for the log and the link, and a receiver may hold megabytes.
            let own = tokio::task::spawn_blocking(move || {
                let own = |mut it: Alert| Some((it.updated_at.take(), read(it, &labels)?));
                serde_json::from_slice::<Vec<Alert>>(&listed).map(|all| Vec::from_iter(all.into_iter().filter_map(own)))
            });
            let own = own.await?.context("it is not Alertmanager")?;
            firing.extend(own.into_iter().map(|(time, it)| ((it.topic.clone(), it.since.clone()), (it, time))));
        }
        // What a restart has emptied would otherwise pass for ended, in this visit or the next.
        ensure!(read_life().await? == life, "it has restarted while it was read");
        Ok(life)
    };
    let life = Some(within(READ_TIME_MAX, read_all).await?);
    let notices = firing.values().map(|it| it.0.clone()).collect();
    let alert = |it: &Notice| {
        let updated_at = firing.get(&(it.topic.clone(), it.since.clone())).and_then(|it| it.1.as_deref());
        write(it, &receiver.labels, updated_at)
    };
    for notices in advise(Held { life, notices, is_partial: *scope != Scope::All }).await?.chunks(ALERTS_PER_POST) {
        let body = serde_json::to_vec(&Vec::from_iter(notices.iter().map(alert)))?;
        ask(client.post(&alerts).header(CONTENT_TYPE, "application/json").body(body)).await?;
    }
    Ok(())
}

async fn ask(request: RequestBuilder) -> Result<Vec<u8>> {
    let (mut response, mut body) = (request.send().await.map_err(reqwest::Error::without_url)?, Vec::new());
    ensure!(response.status().is_success(), "it answered {}", response.status());
    while let Some(piece) = response.chunk().await.map_err(reqwest::Error::without_url)? {
        body.extend(piece);
        ensure!(body.len() <= HELD_BYTES_MAX, "its answer has over {} MiB", HELD_BYTES_MAX >> 20);
    }
    Ok(body)
}

/// Those of each request. They may let more through, and so need none of the escapes that differ between its releases.
fn filters_of(scope: &Scope, further: &Texts) -> Vec<Vec<String>> {
    let pattern = |text: &str| text.replace(|it: char| !it.is_ascii_alphanumeric(), ".");
    let filter = |name: &str, pattern: &str| format!("{name}=~\"(?s:{pattern})\"");
    let own = further.iter().map(|(name, value)| filter(name, &pattern(value)));
    let own = Vec::from_iter(own.chain([format!("source=\"{SOURCE}\"")]));
    let Scope::Topics(topics) = scope else { return vec![own] };
    let key = |it: &Topic| if let Subject::Key(key) = &it.subject { pattern(key) } else { String::new() };
    let mut parts = Vec::<(&str, String)>::new();
    for (alert, key) in BTreeSet::from_iter(topics.iter().map(|it| (&it.alert[..], key(it)))) {
        match parts.last_mut().filter(|it| it.0 == alert && it.1.len() < PATTERN_BYTES_MAX) {
            Some((_, keys)) => *keys += &format!("|{key}"),
            None => parts.push((alert, key)),
        }
    }
    // A visit without topics still shows whether it lets this box ask.
    parts.extend(parts.is_empty().then(Default::default));
    let filters = |(alert, keys): (_, String)| [filter("schedule", &pattern(alert)), filter("key", &keys)];
    parts.into_iter().map(|part| own.iter().cloned().chain(filters(part)).collect()).collect()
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

/// It ignores an end that lies in its future. So a warning ends at its last change there, which is past whatever other clocks say.
fn write(notice: &Notice, further: &Texts, updated_at: Option<&str>) -> serde_json::Value {
    let Notice { topic, is_firing, since, version, figures, unknown } = notice;
    let mut annotations = annotations_of(figures);
    annotations.extend([(WINDOW.into(), version.window.to_string()), (VERSION.into(), version.to_string())]);
    annotations.extend(unknown.clone().map(|reason| (UNKNOWN.into(), reason)));
    let past = updated_at.map_or(json!(DateTime::UNIX_EPOCH), |it| json!(it));
    let (start, end) = if *is_firing { (json!(Utc::now()), json!(NEVER)) } else { (past.clone(), past) };
    json!({"labels": labels_of(topic, since, further), "annotations": annotations, "startsAt": start, "endsAt": end})
}

/// Columns that would share a name are escaped as Prometheus does it, so that no figure is lost.
fn annotations_of(figures: &Figures) -> Texts {
    let mut users = BTreeMap::from([WINDOW, VERSION, UNKNOWN].map(|it| (it.to_owned(), 1)));
    figures.keys().for_each(|column| *users.entry(label_name(column)).or_default() += 1);
    let name = |column: &str| {
        let plain = label_name(column);
        let is_own = users[&plain] == 1 || (plain == column && ![WINDOW, VERSION, UNKNOWN].contains(&column));
        let escape = |it: char| match it {
            '_' => "__".to_owned(),
            _ if it.is_ascii_alphanumeric() => it.to_string(),
            _ => format!("_{:x}_", u32::from(it)),
        };
        if is_own && !plain.starts_with(ESCAPED) {
            plain
        } else {
            ESCAPED.to_owned() + &String::from_iter(column.chars().map(escape))
        }
    };
    figures.iter().map(|(column, cell)| (name(column), cell.clone())).collect()
}

/// `None` if it is another grid's.
fn read(Alert { labels, annotations: mut figures, .. }: Alert, further: &Texts) -> Option<Notice> {
    let (alert, since) = (labels.get("schedule")?.clone(), labels.get("since")?.clone());
    let subject = match *labels.get("alertname")? == alert {
        true => Subject::Key(labels.get("key").cloned().unwrap_or_default()),
        false => Subject::Stale(labels.get("island").and_then(|it| it.parse().ok()).map(SegmentId)),
    };
    let (topic, version) = (Topic { alert, subject }, figures.remove(VERSION)?.parse().ok()?);
    let (unknown, _) = (figures.remove(UNKNOWN), figures.remove(WINDOW));
    (labels == labels_of(&topic, &since, further)).then_some(Notice {
        topic,
        is_firing: true,
        since,
        version,
        figures,
        unknown,
    })
}

#[test]
fn no_figure_takes_the_place_of_another() {
    let columns = ["kw", "peak kw", "a - b", "a / b", "a___b", "ισχύς", "όριον", UNKNOWN, "U__a_20__2d__20_b"];
    let annotations = annotations_of(&columns.map(|it| (it.to_owned(), it.to_owned())).into());
    assert_eq!(annotations.len(), columns.len());
    assert!(annotations.keys().all(|it| label_name(it) == *it && it != UNKNOWN));
    let named = ["kw", "peak_kw", "a___b", "U__a_20__2d__20_b"].map(|it| &annotations[it][..]);
    assert_eq!(named, ["kw", "peak kw", "a___b", "a - b"]);
}

#[tokio::test]
async fn a_list_from_before_a_restart_is_not_taken_for_the_new_lifes() {
    use std::io::{BufRead, BufReader, Write};

    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    // It restarts once, just after it has given its first list.
    std::thread::spawn(move || {
        let mut life = "old";
        for mut stream in listener.incoming().flatten() {
            let head = BufReader::new(&stream).lines().map_while(Result::ok).take_while(|it| !it.is_empty());
            let is_list = String::from_iter(head).contains("/alerts");
            let body = if is_list { json!([]) } else { json!({"uptime": life}) };
            life = if is_list { "new" } else { life };
            write!(stream, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{body}").unwrap();
        }
    });
    let (receiver, mut lives) = (Receiver { url, authority: None, labels: [].into(), set_unix_ms: None }, Vec::new());
    for _ in 0..2 {
        let advise = |held: Held| {
            lives.extend(held.life);
            async { Ok(Vec::new()) }
        };
        _ = visit(&receiver, &receiver.url.parse().unwrap(), &Scope::All, advise).await;
    }
    assert_eq!(lives, ["new"]);
}
