//! A load's files are *staged* on any boxes: stored, but not listed. One entry of the log then lists them all.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::try_join_all;
use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use xorcast_catalog::{self as catalog, Applied, Intake, Refusal, Route, Rule, Source, input};
use xorcast_ingest::{Delivery, Digests, TimedFile};
use xorcast_model::engine::TableInfo;
use xorcast_model::{Digest, NodeId, cbor};
use xorcast_net::Class;
use xorcast_vault::Far;

use crate::feeds::{check_source_name, parse_window};
use crate::push::{Listed, Pushed, check_file_name};
use crate::services::STAGED;
use crate::{Error, ErrorKind, Node, Result, api};

const DEFAULT_SOURCE: &str = "@load";
const STAGED_FOR: Duration = Duration::from_secs(3600);
/// On one box, counted as a load's are.
const STAGED_PARTS_MAX: usize = 2 * input::LOAD_PARTS_MAX;

/// By the key of each file's upload, and the name of its token.
#[derive(Default)]
pub(crate) struct Stage(Mutex<BTreeMap<(String, String), Staged>>);

struct Staged {
    since: Instant,
    table: TableInfo,
    entries: Vec<catalog::Delivery>,
    /// Keeps its objects from the sweep.
    _hold: xorcast_vault::Hold,
}

fn parts_of(entries: &[catalog::Delivery]) -> usize {
    entries.iter().map(|it| it.parts.len().max(1)).sum()
}

#[derive(Encode, Decode)]
struct Request {
    #[n(0)]
    table: String,
    #[n(1)]
    keys: Vec<String>,
    /// The log lists them now. Have their keepers confirm them, and forget them.
    #[n(2)]
    is_committed: bool,
    /// A box of release 0.6.0 gives neither this nor the next.
    #[n(3)]
    who: Option<String>,
    /// The log will never list them, so forget them.
    #[n(4)]
    is_refused: Option<bool>,
}

/// What is staged.
#[derive(Clone, Copy)]
pub(crate) enum Kind {
    File,
    /// Its values are as a query gives them.
    Output,
    /// It was made of a request's rows, of which these were left out.
    OfRequest {
        refused_rows: u64,
    },
}

pub struct LoadError {
    pub error: Error,
    /// It came after the log was asked to list the files.
    pub may_have_counted: bool,
}

impl LoadError {
    fn unknown(outcome: &str, cause: impl std::fmt::Display) -> Self {
        Self { error: Error::unavailable(format!("the load {outcome}: {cause}")), may_have_counted: true }
    }
}

impl<E: Into<Error>> From<E> for LoadError {
    fn from(error: E) -> Self {
        Self { error: error.into(), may_have_counted: false }
    }
}

type Reply = std::result::Result<Vec<catalog::Delivery>, String>;

pub(crate) fn serve(node: &Node) {
    let own = node.clone();
    node.link.serve(STAGED, move |_, request| {
        let node = own.clone();
        async move {
            let reply = async { node.hand_out(cbor::decode(&request).map_err(Error::unavailable)?).await };
            cbor::encode_compressed::<Reply>(&reply.await.map_err(|error| error.message))
        }
    });
}

pub(crate) fn source_of(name: Option<&str>) -> Result<Source> {
    let name = name.unwrap_or(DEFAULT_SOURCE);
    Ok(Source::named(check_source_name(&format!("@{}", name.strip_prefix('@').unwrap_or(name)))?))
}

/// A loaded file is its bytes and the folders such as `day=2027-01-05` directly above it, which are part of its rows.
/// Those that the table does not read count too, so a file stays the same one when the table gains a column.
pub(crate) fn identity(name: &str, bytes: Digest) -> Digest {
    let folders = Vec::from_iter(name.rsplit('/').skip(1).take_while(|folder| folder.contains('='))).join("/");
    if folders.is_empty() { bytes } else { Digest::of(&[&bytes.0[..], folders.as_bytes()].concat()) }
}

/// The same, by only those folders that have these keys, in whatever order they stand.
pub(crate) fn content_under(name: &str, keys: &[String], bytes: Digest) -> Digest {
    let folder = |key: &String| name.rsplit('/').skip(1).find(|it| it.split_once('=').is_some_and(|it| it.0 == key));
    let folders = BTreeSet::from_iter(keys.iter().filter_map(folder));
    identity(&String::from_iter(folders.into_iter().flat_map(|it| [it, "/"])), bytes)
}

impl Node {
    /// Stores a file's rows in the windows of their times, however old or far ahead. They count once a load names `key`.
    pub async fn stage(
        &self,
        who: &str,
        table: &str,
        source: Option<&str>,
        key: &str,
        pushed: Pushed,
    ) -> Result<api::Acknowledged> {
        self.stage_file(Kind::File, who, table, source, key, pushed).await
    }

    pub(crate) async fn stage_file(
        &self,
        kind: Kind,
        who: &str,
        table: &str,
        source: Option<&str>,
        key: &str,
        pushed: Pushed,
    ) -> Result<api::Acknowledged> {
        let (ingester, delivery) = (&self.ingester(), &pushed.delivery);
        check_file_name(&delivery.name)?;
        let (position, table) = ingester.position_and_table(table).await?;
        let table = &self.windowed(table).await?;
        let (ingester, refused_rows) = match kind {
            Kind::File => (ingester.clone(), None),
            Kind::Output => (ingester.for_outputs(table).await?, None),
            Kind::OfRequest { refused_rows } => (ingester.clone(), Some(refused_rows)),
        };
        let (check_is_unchanged, own) = (&delivery.watch(), ingester.digests_of(delivery).await?);
        let [sha256, blake3] = [own.sha256, own.blake3].map(|it| identity(&delivery.name, it));
        let digests = Digests { sha256, blake3, ..own };
        let ingester = &ingester.for_bytes(table, position, &source_of(source)?, digests, delivery).await?;
        let file = TimedFile {
            ingester,
            table,
            position,
            source: source_of(source)?,
            route: Route::Loaded,
            pushed_for: None,
            path: delivery.path.clone(),
            name: delivery.name.clone(),
            now_unix_s: self.grid_unix_ms().await? / 1000,
            check_is_unchanged,
        };
        let (mut notes, hold) = (pushed.examine(ingester, table, None).await?, self.vault.hold_puts());
        let (mut pass, _, _turn) = file.store_in_turn(&Delivery { content: Some(sha256), ..delivery.clone() }).await?;
        // Folders that give its rows nothing must not hide that it is a copy.
        let (keys, bytes) = (&notes.folder_keys, pass.tally.unpacked.unwrap_or(own.sha256));
        let mut contents =
            Vec::from_iter((0..=keys.len()).map(|count| content_under(&file.name, &keys[..count], bytes)));
        pass.tally.unpacked = contents.pop().filter(|&it| it != sha256);
        pass.tally.former_contents = Some(contents).filter(|it| !it.is_empty());
        pass.tally.refused_rows = refused_rows.unwrap_or(0);
        // A statement has only columns that its table had, so a repeat gains none.
        notes.has_optional_column &= refused_rows.is_none();
        // Each transaction counts, unless its request ID says that it is a repeat.
        pass.tally.row_digest.take_if(|_| refused_rows.is_some());
        if let Some(flaw) = pass.tally.flaw(&file.name) {
            return Err(Error::invalid(flaw));
        } else if pass.tally.rows.len() > input::LOAD_PARTS_MAX {
            return Err(Refusal::from(input::too_large()).into());
        }
        let (rows, set_aside_rows) = (pass.tally.good_rows(), pass.tally.set_aside_rows());
        let entries = file.prepare(&file.name, digests, &notes, pass).await?;
        self.keep_staged(
            (key.into(), who.into()),
            Staged { since: Instant::now(), table: table.clone(), entries, _hold: hold.resting() },
        );
        Ok(Listed { rows, set_aside_rows, delivered: Default::default() }.acknowledge(file.name.clone(), notes))
    }

    /// Nothing tells of a load that its client has given up. So the token that holds most makes room, with its oldest files.
    fn keep_staged(&self, key: (String, String), new: Staged) {
        let (mut staged, since) = (self.stage.0.lock(), new.since);
        loop {
            let mut held = BTreeMap::<&String, usize>::new();
            staged.iter().for_each(|((_, who), it)| *held.entry(who).or_default() += parts_of(&it.entries));
            let is_full = held.values().sum::<usize>() + parts_of(&new.entries) > STAGED_PARTS_MAX;
            let first = staged.iter().filter(|_| is_full).max_by_key(|((_, who), it)| (held[who], Reverse(it.since)));
            let Some(first) = first.map(|(key, _)| key.clone()) else { break };
            staged.remove(&first);
        }
        staged.insert(key.clone(), new);
        let stage = self.stage.clone();
        self.spawn_for_request(async move {
            sleep(STAGED_FOR).await;
            let mut staged = stage.0.lock();
            if staged.get(&key).is_some_and(|it| it.since == since) {
                staged.remove(&key);
            }
        });
    }

    /// Makes all these files count at once. Gives whether any of them is new.
    pub async fn load_input(&self, who: &str, request: api::Load) -> std::result::Result<bool, LoadError> {
        let (table, grid) = (self.table(&request.table).await?.name, self.link.grid());
        if !request.replaces.is_empty() && !self.catalog.rules().has(Rule::LoadDebts) {
            let why = "to say which file a load replaces, run `cluster upgrade --finalize` first";
            return Err(Error::new(ErrorKind::NotNow, why).into());
        }
        let mut keys = BTreeMap::<NodeId, BTreeSet<String>>::new();
        for api::StagedFile { node, key } in request.files {
            let id = grid.find(&node).ok_or_else(|| Error::invalid(format!("there is no box {node:?}")))?;
            keys.entry(id).or_default().insert(key);
        }
        let ask = |(&id, keys): (&NodeId, &BTreeSet<String>), is_committed, is_refused| {
            let (table, keys, who) = (table.clone(), keys.iter().cloned().collect(), Some(who.to_owned()));
            self.ask_for_staged(id, Request { table, keys, is_committed, who, is_refused })
        };
        let ask_all = |is_committed, is_refused| {
            try_join_all(Vec::from_iter(keys.iter().map(|it| ask(it, is_committed, is_refused))))
        };
        let load = Intake::Load { files: ask_all(false, None).await?.concat(), by: self.stamp(who) };
        let load = match request.replaces {
            replaced if replaced.is_empty() => load,
            replaced => Intake::Replacement { load: Box::new(load), replaced },
        };
        let verdict = self.ingester().take_in(&table, load).await;
        if verdict.as_ref().is_err_and(|it| !matches!(it, xorcast_ingest::Error::Unavailable(_))) {
            _ = ask_all(false, Some(true)).await;
        }
        let applied = verdict.map_err(|error| match Error::from(error.without_rereading()) {
            error if error.kind == ErrorKind::Unavailable => LoadError::unknown("may have counted", error),
            error => error.into(),
        })?;
        ask_all(true, None).await.map_err(|error| LoadError::unknown("counts, but may not be safe yet", error))?;
        Ok(matches!(applied, Applied::Delivered(delivered) if delivered.is_new))
    }

    /// Says that no rows are missing in this time.
    pub async fn vouch_for_span(&self, who: &str, api::LoadSpan { table, from, to }: api::LoadSpan) -> Result<()> {
        let (seen, table) = (self.catalog.position(self.deadline()).await?, self.table(&table).await?.name);
        if !self.catalog.rules().has(Rule::LoadSpans) {
            return Err(Error::new(ErrorKind::NotNow, "to vouch for a time, run `cluster upgrade --finalize` first"));
        }
        let intake = Intake::VouchForSpan { span: parse_window(&from)?..parse_window(&to)?, by: self.stamp(who) };
        self.propose(catalog::Command::from(input::Command::Intake { table, intake }).as_of(seen)).await.map(drop)
    }

    /// The times that no load vouches for, newest first.
    pub async fn gaps_of_loads(&self, table: &str) -> Result<Vec<api::LoadSpan>> {
        let table = self.table(table).await?.name;
        if !self.catalog.rules().has(Rule::LoadSpans) {
            return Ok(Vec::new());
        }
        let gaps = self.catalog.gaps_of_loads(table.clone(), self.deadline()).await?.into_iter();
        Ok(gaps
            .map(|it| api::LoadSpan { table: table.clone(), from: it.start.to_string(), to: it.end.to_string() })
            .collect())
    }

    async fn ask_for_staged(&self, id: NodeId, request: Request) -> Result<Vec<catalog::Delivery>> {
        if id == self.link.id() {
            return self.hand_out(request).await;
        }
        let failed = |why: String| Error::unavailable(format!("{}: {why}", self.link.grid().name(id)));
        let call = self.link.unless_hung(self.link.call(id, STAGED, Class::Control, cbor::encode(&request)));
        let mut health = self.link.health();
        let reply = tokio::select! { biased;
            reply = call => reply.ok_or_else(|| failed("it hangs".into()))?.map_err(|error| failed(error.to_string()))?,
            _ = async { health.wait_for(|_| !self.link.is_up(id)).await.map(drop) } => return Err(failed("it is down".into())),
        };
        cbor::decode_compressed::<Reply>(&reply).map_err(|error| failed(error.to_string()))?.map_err(failed)
    }

    async fn hand_out(
        &self,
        Request { table, keys, is_committed, who, is_refused }: Request,
    ) -> Result<Vec<catalog::Delivery>> {
        let (ingester, mut all) = (self.ingester(), Vec::new());
        for key in BTreeSet::from_iter(keys) {
            let first = (key.clone(), who.clone().unwrap_or_default());
            if is_refused == Some(true) {
                let entries = self.stage.0.lock().remove(&first).into_iter().flat_map(|it| it.entries);
                ingester.forget_stored(entries.flat_map(|it| it.parts).flat_map(|it| it.1.objects).map(|it| it.id));
                continue;
            }
            let is_meant = |(own, holder): &(String, String)| *own == key && who.as_ref().is_none_or(|it| it == holder);
            let own = (self.stage.0.lock().range(first..).next())
                .filter(|(own, it)| is_meant(own) && it.table.name == table)
                .map(|(own, it)| (own.clone(), it.table.clone(), it.entries.clone()));
            let gone = || {
                Error::unavailable(format!(
                    "the file {key} is not staged, as after a restart or if too many wait: load it again, or fewer at a time"
                ))
            };
            let (key, info, mut entries) = own.ok_or_else(gone)?;
            if is_committed {
                // This lists nothing new. It is how any file's keepers are asked, and a lost copy is replaced.
                for entry in entries {
                    ingester.list(&info, entry).await?;
                }
                self.stage.0.lock().remove(&key);
                continue;
            }
            let files = entries.iter_mut().flat_map(|it| &mut it.parts);
            self.vault
                .secure_input(files.flat_map(|(_, file)| &mut file.objects).collect(), Far::of_rows(&info))
                .await?;
            self.stage.0.lock().entry(key).and_modify(|it| it.entries.clone_from(&entries));
            all.append(&mut entries);
        }
        Ok(all)
    }

    pub async fn windowed_table(&self, name: &str) -> Result<TableInfo> {
        self.windowed(self.table(name).await?).await
    }

    async fn windowed(&self, table: catalog::Table) -> Result<TableInfo> {
        match table.is_lookup {
            true => Err(Error::invalid(format!("{:?} is a lookup table: load it with `xorcast ingest`", table.name))),
            false => self.table_info(table.definition).await,
        }
    }
}
