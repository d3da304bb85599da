//! `xorcast collect`: from an MQTT broker to the box's inbox for streams. A message is acknowledged once its rows are synced.

mod claim;
mod folder;
mod heard;
mod pulse;
mod session;

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use rumqttc::{
    AsyncClient, ConnectReturnCode, ConnectionError, Event, MqttOptions, Packet, QoS, SubscribeFilter,
    SubscribeReasonCode, Transport,
};
use tokio::net::TcpStream;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::timeout;
use xorcast_node::stream::OWN_SOURCE;

use self::claim::Claim;
use self::folder::{Folder, SESSION_FILE};
use self::heard::{HEARD_FILE, Heard};
use self::pulse::Connection;
use self::session::{Plan, Session};
use crate::exit::{bad_file, bad_input};

const PASSWORD_VARIABLE: &str = "XORCAST_MQTT_PASSWORD";
const CLIENT_ID_FILE: &str = ".client-id";
/// All that the protocol allows. MQTT 3 cannot refuse a message, and one that broke the connection would come again.
const PACKET_BYTES_MAX: usize = 256 << 20;
/// That wait for a sync, and share one.
const MESSAGES_MAX: usize = 128;
const MESSAGES_BYTES_MAX: usize = 16 << 20;
/// An acknowledgement for every number that a message can have, and the subscriptions. With less room, `keep` could
/// wait for `listen` while that waits for it.
const REQUESTS_MAX: usize = 1 << 17;
const RECONNECT_DELAY: Duration = Duration::from_secs(1);
const KNOCK_WAIT: Duration = Duration::from_secs(5);
/// Long, because a try that is given up leaves the session in doubt.
const ANSWER_WAIT: Duration = Duration::from_secs(60);
const BOX_WAIT: Duration = Duration::from_secs(10);
const BOX_POLL: Duration = Duration::from_millis(50);
const UNKNOWN_TO_THE_GRID: &str = "the box has not told the grid of this collector yet. Until it has, results do without \
    these rows, unless the source was announced with `xorcast table start-feeding`";
const MISSED_MESSAGES: &str = "the broker may have dropped messages while this collector was away. The windows that may \
    lack some wait for `xorcast table declare-lost`. To ride out breaks, set the broker up as examples/mosquitto does, and \
    give --broker-keeps-all. It then happens only if the broker has forgotten this collector, has left a try to \
    connect unanswered, or sends with QoS 0";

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
    /// Your word that the broker drops no message of a session that it still has. Without it, the source's windows wait for an
    /// operator after every break in the connection
    // Off because no collector can see what a broker dropped. Turn it on for a broker that is set up as in
    // `examples/mosquitto`: see `journal/proved-streams.md`.
    #[arg(long)]
    broker_keeps_all: bool,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Precision {
    Ns,
    Us,
    Ms,
    S,
}

/// With its share of the queue's bytes.
type Queued = (Packet, OwnedSemaphorePermit);

struct Collector {
    args: Args,
    folder: Arc<Mutex<Folder>>,
    heard: Arc<Mutex<Heard>>,
    claim: Claim,
    /// What has been said of why the broker is out of reach.
    trouble: String,
}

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
    let folder = Folder::open(&args.spool, &args.table, &source, format!("{:?}", args.precision).to_lowercase())?;
    let options = options(&args, &folder)?;
    let claim = Claim::open(&folder, options.client_id(), &client_id(&folder)?)?;
    let path = folder.path_of(HEARD_FILE);
    let heard = Arc::new(Heard::open(path.clone()).map_err(bad_file(&path))?.into());
    let mut collector = Collector { args, folder: Arc::new(folder.into()), heard, claim, trouble: String::new() };
    loop {
        let error = match knock(&options).await {
            Ok(()) => collector.connect(&options).await?,
            Err(error) => error,
        };
        if std::mem::replace(&mut collector.trouble, error.to_string()) != collector.trouble {
            eprintln!("warning: the broker will be tried again: {error}");
        }
        tokio::time::sleep(RECONNECT_DELAY).await;
    }
}

/// The broker keeps this client's messages while it is away, under an ID that stays with the folder.
fn client_id(folder: &Folder) -> Result<String> {
    if let Some(id) = folder.read(CLIENT_ID_FILE)? {
        return Ok(id.trim().into());
    }
    let id = format!("xorcast{:016x}", rand::random::<u64>());
    if folder.read(SESSION_FILE)?.is_none() {
        folder.write(HEARD_FILE, b"")?;
        folder.write(SESSION_FILE, &serde_json::to_vec(&Session::default())?)?;
    }
    folder.write(CLIENT_ID_FILE, id.as_bytes()).map(|()| id)
}

fn options(args: &Args, folder: &Folder) -> Result<MqttOptions> {
    let id = client_id(folder)?;
    let mut url = url::Url::parse(&args.mqtt).map_err(|error| bad_input(format!("--mqtt: {error}")))?;
    if !url.query_pairs().any(|(name, _)| name == "client_id") {
        url.query_pairs_mut().append_pair("client_id", &id);
    }
    // The library panics if it cannot read the system's authorities.
    if let Some(path) = std::env::var_os("SSL_CERT_FILE").filter(|_| !["mqtt", "tcp"].contains(&url.scheme())) {
        fs::read(&path).map_err(|error| bad_input(format!("SSL_CERT_FILE, {}: {error}", path.display())))?;
    }
    #[allow(deprecated, reason = "it is the provider that the rest of the program uses")]
    let provider = tokio_rustls::rustls::crypto::ring::default_provider();
    _ = provider.install_default();
    let mut options = MqttOptions::try_from(url.clone()).map_err(|error| bad_input(format!("--mqtt: {error}")))?;
    options.set_clean_session(false).set_manual_acks(true).set_max_packet_size(PACKET_BYTES_MAX, PACKET_BYTES_MAX);
    let decoded = |text: &str| percent_encoding::percent_decode_str(text).decode_utf8_lossy().into_owned();
    let password = std::env::var(PASSWORD_VARIABLE).ok().or(url.password().map(decoded));
    if password.is_some() || !url.username().is_empty() {
        options.set_credentials(decoded(url.username()), password.unwrap_or_default());
    }
    if let Some(path) = &args.ca {
        options.set_transport(Transport::tls(fs::read(path).map_err(bad_file(path))?, None, None));
    }
    Ok(options)
}

/// The box takes a folder's `beginning` only once the source's windows wait for it.
async fn say_once_taken(beginning: Option<PathBuf>, words: String) {
    let taken = async {
        while beginning.as_ref().is_some_and(|it| it.exists()) {
            tokio::time::sleep(BOX_POLL).await;
        }
    };
    if timeout(BOX_WAIT, taken).await.is_err() {
        eprintln!("warning: {UNKNOWN_TO_THE_GRID}");
    }
    eprintln!("{words}");
}

/// Whether the broker's port takes a connection. The library would not say whether a try that timed out had got that far.
async fn knock(options: &MqttOptions) -> Result<(), ConnectionError> {
    let (host, port) = options.broker_address();
    timeout(KNOCK_WAIT, TcpStream::connect(format!("{host}:{port}")))
        .await
        .map_err(|_| ConnectionError::NetworkTimeout)??;
    Ok(())
}

/// Until the connection ends. Gives why.
async fn listen(mut events: Connection, packets: mpsc::Sender<Queued>) -> Result<ConnectionError> {
    let room = Arc::new(Semaphore::new(MESSAGES_BYTES_MAX));
    loop {
        match events.next().await {
            Ok(Event::Incoming(packet)) => {
                let bytes = if let Packet::Publish(message) = &packet { message.payload.len() } else { 0 };
                let share = room.clone().acquire_many_owned(bytes.min(MESSAGES_BYTES_MAX) as u32).await?;
                packets.send((packet, share)).await?;
                // No second large message is read while the first waits.
                drop(room.acquire().await?);
            }
            Ok(Event::Outgoing(_)) => {}
            Err(error) => return Ok(error),
        }
    }
}

impl Collector {
    /// Until the connection ends. Gives why.
    async fn connect(&mut self, options: &MqttOptions) -> Result<ConnectionError> {
        let was_unanswered = self.on_disk(Folder::note_try).await?;
        // On a new connection a message's number may be another's, so nothing of the last one is kept.
        let ((client, mut events), (sender, packets)) =
            (AsyncClient::new(options.clone(), REQUESTS_MAX), mpsc::channel(MESSAGES_MAX));
        events.network_options.set_connection_timeout(ANSWER_WAIT.as_secs());
        let listening = tokio::spawn(listen(Connection::new(events), sender));
        let (error, ()) = tokio::try_join!(async { listening.await? }, self.keep(&client, packets, was_unanswered))?;
        // These come before a broker makes a session.
        if matches!(error, ConnectionError::Io(_) | ConnectionError::Tls(_) | ConnectionError::ConnectionRefused(_))
            && !was_unanswered
        {
            self.on_disk(Folder::note_answer).await?;
        }
        match error {
            ConnectionError::ConnectionRefused(code) if code != ConnectReturnCode::ServiceUnavailable => {
                Err(bad_input(format!("the broker refuses this client: {code:?}")))
            }
            error => Ok(error),
        }
    }

    /// Serves one connection. A request fails only if that has ended, and the next one then makes up for it.
    async fn keep(
        &mut self,
        client: &AsyncClient,
        mut packets: mpsc::Receiver<Queued>,
        was_unanswered: bool,
    ) -> Result<()> {
        let Some((Packet::ConnAck(answer), _)) = packets.recv().await else { return Ok(()) };
        let (mut plan, mut batch) = (self.begin(client, answer.session_present, was_unanswered).await?, Vec::new());
        while packets.recv_many(&mut batch, MESSAGES_MAX).await > 0 {
            let mut messages = Vec::new();
            for (packet, _) in &batch {
                let is_granted = |code| code == &SubscribeReasonCode::Success(QoS::AtLeastOnce);
                match packet {
                    Packet::SubAck(answer) if answer.return_codes.iter().all(is_granted) => {
                        self.settle(&mut plan).await?
                    }
                    Packet::SubAck(_) => {
                        return Err(bad_input("the broker refuses a topic, or would not send its messages again"));
                    }
                    Packet::Publish(message) => messages.push(message),
                    _ => {}
                }
            }
            if messages.iter().any(|it| it.qos == QoS::AtMostOnce) && plan.doubt_broker() {
                self.note(&plan.noted, false).await?;
            }
            let mut heard = self.heard.clone().lock_owned().await;
            let wanted = messages.iter().filter(|it| plan.wants(&it.topic, it.retain && heard.may_have(&it.topic)));
            let (topics, payloads): (Vec<_>, Vec<_>) = wanted.map(|it| (it.topic.clone(), it.payload.clone())).unzip();
            self.on_disk(move |folder| {
                folder.keep(&payloads)?;
                Ok(heard.add(topics.iter().map(String::as_str))?)
            })
            .await?;
            for message in messages {
                _ = client.ack(message).await;
            }
            batch.clear();
        }
        Ok(())
    }

    async fn begin(&mut self, client: &AsyncClient, is_session_present: bool, was_unanswered: bool) -> Result<Plan> {
        let noted = self.on_disk(|folder| folder.read(SESSION_FILE)).await?;
        let session = noted.and_then(|it| serde_json::from_str(&it).ok()).unwrap_or_else(Session::unknown);
        let (claim, is_new) = (self.claim.clone(), session == Session::default());
        self.on_disk(move |folder| claim.stake(folder, is_session_present, is_new)).await?;
        let report = if is_new { Folder::report_beginning } else { Folder::report_return };
        self.on_disk(report).await?;
        // If the broker had lost the session, that try has made an empty one, which it now calls present.
        let keeps_all = self.args.broker_keeps_all && (!was_unanswered || is_new);
        let plan = session.plan(&self.args.topic, is_session_present, keeps_all);
        if plan.has_lost_messages {
            eprintln!("warning: {MISSED_MESSAGES}");
        }
        // This connection may end at any step. And messages may come before the subscription is granted.
        self.note(&plan.noted, plan.has_lost_messages).await?;
        self.on_disk(Folder::note_answer).await?;
        // A broker that has crashed may have the session as it was before a topic was added.
        let topics = self.args.topic.iter().map(|it| SubscribeFilter::new(it.clone(), QoS::AtLeastOnce));
        _ = client.subscribe_many(topics).await;
        // Last, so that a topic which is only narrowed has no gap.
        for topic in &plan.unsubscribe {
            _ = client.unsubscribe(topic).await;
        }
        Ok(plan)
    }

    /// The broker keeps every topic's messages from now on.
    async fn settle(&mut self, plan: &mut Plan) -> Result<()> {
        plan.noted.clone_from(&plan.session);
        self.note(&plan.noted, plan.has_lost_messages).await?;
        self.trouble.clear();
        let words = format!("collecting {} for table {}", self.args.topic.join(" and "), self.args.table);
        tokio::spawn(say_once_taken(self.on_disk(|folder| folder.beginning()).await?, words));
        Ok(())
    }

    async fn note(&self, session: &Session, has_lost_messages: bool) -> Result<()> {
        let text = serde_json::to_vec(session)?;
        self.on_disk(move |folder| {
            if has_lost_messages {
                folder.report_loss(format!("{MISSED_MESSAGES}\n").as_bytes())?;
            }
            folder.write(SESSION_FILE, &text)
        })
        .await
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Folder) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let mut folder = self.folder.clone().lock_owned().await;
        tokio::task::spawn_blocking(move || work(&mut folder)).await?
    }
}
