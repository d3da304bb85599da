//! `xorcast collect`: from an MQTT broker to the box's inbox for streams. A message is acknowledged once its rows are synced.

mod message;

use std::cell::Cell;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail};
use clap::ValueEnum;
use rumqttc::{
    AsyncClient, ConnectReturnCode, ConnectionError, Event, EventLoop, MqttOptions, Packet, Publish, QoS,
    SubscribeFilter, SubscribeReasonCode, Transport,
};
use tokio::sync::mpsc;
use xorcast_node::stream::{INBOX_FILE_BYTES_MAX, INBOX_FOLDER, OWN_SOURCE};

use self::message::{Kind, to_lines};
use crate::exit::{bad_file, bad_input};
use crate::files::{WholeFile, name_of};
use crate::host::now_unix_ms;

const PASSWORD_VARIABLE: &str = "XORCAST_MQTT_PASSWORD";
const CLIENT_ID_FILE: &str = ".client-id";
/// MQTT 3 cannot refuse a message. A larger one breaks the connection, again and again.
const MESSAGE_BYTES_MAX: usize = 1 << 20;
/// That wait for a sync, and share one.
const MESSAGES_MAX: usize = 128;
/// An acknowledgement for every number that a message can have, and a subscription. With less room, `keep` could wait
/// for `listen` while that waits for it.
const REQUESTS_MAX: usize = 1 << 16;
const RECONNECT_DELAY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// Such as mqtt://127.0.0.1:1883 or mqtts://user@broker. XORCAST_MQTT_PASSWORD gives the password
    #[arg(long, value_name = "URL")]
    mqtt: String,
    /// It may have wildcards, and be given several times
    #[arg(long, value_name = "T", required = true)]
    topic: Vec<String>,
    #[arg(long, value_name = "T")]
    table: String,
    /// The box's spool
    #[arg(long, value_name = "DIR")]
    spool: PathBuf,
    /// [default: @ and the box's name]
    #[arg(long, value_name = "@NAME")]
    source: Option<String>,
    /// Of the times in line protocol
    #[arg(long, default_value = "ns")]
    precision: Precision,
    /// The broker's certificate authority [default: the system's]
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Precision {
    Ns,
    Us,
    Ms,
    S,
}

/// With the number of the connection that it came on.
type Message = (u64, Publish);

pub async fn collect(args: Args) -> Result<()> {
    let source = args.source.as_ref().map_or(OWN_SOURCE.to_owned(), |it| format!("@{}", it.trim_start_matches('@')));
    if let Some(odd) = [&args.table, &source]
        .into_iter()
        .find(|it| it.contains('/') || it.starts_with('.') || ["", "@"].contains(&it.as_str()))
    {
        return Err(bad_input(format!("{odd:?} is no name for a table or a source")));
    } else if let Some(odd) = args.topic.iter().find(|it| !rumqttc::valid_filter(it)) {
        return Err(bad_input(format!("{odd:?} is no topic")));
    }
    fs::read_dir(&args.spool).map_err(bad_file(&args.spool))?;
    let folder = args.spool.join(INBOX_FOLDER).join(&args.table).join(source);
    fs::create_dir_all(&folder).map_err(bad_file(&folder))?;
    folder.ancestors().skip(1).take(3).try_for_each(|above| File::open(above)?.sync_all())?;
    let lock = File::open(&folder)?;
    lock.try_lock().map_err(|_| bad_file(&folder)("another collector writes here: give this one a --source"))?;

    let (client, events) = AsyncClient::new(options(&args, &folder)?, REQUESTS_MAX);
    let ((sender, messages), connection) = (mpsc::channel(MESSAGES_MAX), Cell::new(0));
    tokio::select! {
        outcome = listen(&args, &client, events, &connection, sender) => outcome,
        outcome = keep(&args, &folder, &client, &connection, messages) => outcome,
    }
}

/// The broker keeps this client's messages while it is away, under an ID that stays with the folder.
fn options(args: &Args, folder: &Path) -> Result<MqttOptions> {
    let id_file = folder.join(CLIENT_ID_FILE);
    if !id_file.exists() {
        WholeFile::create(&id_file)?.finish_with(format!("xorcast{:016x}", rand::random::<u64>()).as_bytes())?;
    }
    let mut url = url::Url::parse(&args.mqtt).map_err(|error| bad_input(format!("--mqtt: {error}")))?;
    if !url.query_pairs().any(|(name, _)| name == "client_id") {
        url.query_pairs_mut().append_pair("client_id", fs::read_to_string(&id_file)?.trim());
    }
    #[allow(deprecated, reason = "it is the provider that the rest of the program uses")]
    let provider = tokio_rustls::rustls::crypto::ring::default_provider();
    _ = provider.install_default();
    let mut options = MqttOptions::try_from(url.clone()).map_err(|error| bad_input(format!("--mqtt: {error}")))?;
    options.set_clean_session(false).set_manual_acks(true).set_max_packet_size(MESSAGE_BYTES_MAX, MESSAGE_BYTES_MAX);
    if let Ok(password) = std::env::var(PASSWORD_VARIABLE) {
        options.set_credentials(url.username(), password);
    }
    if let Some(path) = &args.ca {
        options.set_transport(Transport::tls(fs::read(path).map_err(bad_file(path))?, None, None));
    }
    Ok(options)
}

async fn listen(
    args: &Args,
    client: &AsyncClient,
    mut events: EventLoop,
    connection: &Cell<u64>,
    messages: mpsc::Sender<Message>,
) -> Result<()> {
    let mut trouble = String::new();
    loop {
        match events.poll().await {
            Ok(Event::Incoming(Packet::ConnAck(_))) => {
                let topics = args.topic.iter().map(|it| SubscribeFilter::new(it.clone(), QoS::AtLeastOnce));
                client.try_subscribe_many(topics)?;
            }
            Ok(Event::Incoming(Packet::SubAck(answer))) => {
                if answer.return_codes.iter().any(|&it| it != SubscribeReasonCode::Success(QoS::AtLeastOnce)) {
                    return Err(bad_input("the broker refuses a topic, or would not send its messages again"));
                }
                trouble.clear();
                eprintln!("collecting {} for table {}", args.topic.join(" and "), args.table);
            }
            Ok(Event::Incoming(Packet::Publish(message))) => messages.send((connection.get(), message)).await?,
            Ok(_) => {}
            Err(ConnectionError::ConnectionRefused(code)) if code != ConnectReturnCode::ServiceUnavailable => {
                return Err(bad_input(format!("the broker refuses this client: {code:?}")));
            }
            Err(error) => {
                connection.set(connection.get() + 1);
                if std::mem::replace(&mut trouble, error.to_string()) != trouble {
                    eprintln!("warning: the broker will be tried again: {error}");
                }
                tokio::time::sleep(RECONNECT_DELAY).await;
            }
        }
    }
}

async fn keep(
    args: &Args,
    folder: &Path,
    client: &AsyncClient,
    connection: &Cell<u64>,
    mut messages: mpsc::Receiver<Message>,
) -> Result<()> {
    let serials = fs::read_dir(folder)?.flatten().filter_map(|it| name_of(&it.path()).split('.').next()?.parse().ok());
    let (mut serial, mut batch) = (serials.fold(now_unix_ms() * 1000, i64::max), Vec::new());
    while messages.recv_many(&mut batch, MESSAGES_MAX).await > 0 {
        let mut files = Vec::<(Kind, String)>::new();
        for (kind, lines) in batch.iter().map(|(_, it)| to_lines(&args.table, &it.payload)) {
            for line in if kind == Kind::Json { Vec::from_iter(lines.split_inclusive('\n')) } else { vec![&*lines] } {
                match files
                    .last_mut()
                    .filter(|(own, text)| *own == kind && text.len() + line.len() <= INBOX_FILE_BYTES_MAX)
                {
                    Some((_, text)) => text.push_str(line),
                    None => files.push((kind, line.to_owned())),
                }
            }
        }
        for (kind, text) in files {
            serial += 1;
            let ending =
                if kind == Kind::Json { "json".to_owned() } else { format!("{:?}", args.precision).to_lowercase() };
            let path = folder.join(format!("{serial:020}.{ending}"));
            tokio::task::spawn_blocking(move || WholeFile::create(&path)?.finish_with(text.as_bytes())).await??;
        }
        // On a new connection, a message's number may be another's. The broker sends this one again.
        for (_, message) in batch.drain(..).filter(|&(came_on, _)| came_on == connection.get()) {
            client.ack(&message).await?;
        }
    }
    bail!("the connection to the broker has ended")
}
