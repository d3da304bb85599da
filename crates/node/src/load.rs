//! A load's files are *staged* on any boxes: stored, but not listed. One entry of the log then lists them all.

use std::collections::BTreeMap;
use std::io::Write as _;
use std::time::Duration;

use futures::future::try_join_all;
use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use tokio::time::sleep;
use xorcast_catalog::{self as catalog, Applied, Intake, Refusal, Route, Source, input};
use xorcast_ingest::{Delivery, Digests, TimedFile};
use xorcast_model::engine::TableInfo;
use xorcast_model::writes::{Cells, Refusals};
use xorcast_model::{Blob, Digest, NodeId, Window, cbor};
use xorcast_net::Class;

use crate::feeds::check_source_name;
use crate::push::{Listed, Pushed, check_file_name};
use crate::services::STAGED;
use crate::{Error, Node, Result, api};

const DEFAULT_SOURCE: &str = "@load";
const STAGED_FOR: Duration = Duration::from_secs(3600);
/// On one box, counted as a load's are.
const STAGED_PARTS_MAX: usize = 2 * input::LOAD_PARTS_MAX;
/// Of rows as [`Node::read_cells`] gives them.
const FILE_BYTES_MAX: usize = 16 << 20;
const SHORT_STATEMENT_PIECES: usize = 64;

/// By the key of each file's upload.
#[derive(Default)]
pub(crate) struct Stage(Mutex<BTreeMap<String, Staged>>);

struct Staged {
    table: TableInfo,
    entries: Vec<catalog::Delivery>,
    /// Keeps its objects from the sweep.
    _hold: xorcast_vault::Hold,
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

fn source_of(name: Option<&str>) -> Result<Source> {
    let name = name.unwrap_or(DEFAULT_SOURCE);
    Ok(Source::named(check_source_name(&format!("@{}", name.strip_prefix('@').unwrap_or(name)))?))
}

/// A loaded file is its bytes and the folders such as `day=2027-01-05` directly above it, which are part of its rows.
/// Those that the table does not read count too, so a file stays the same one when the table gains a column.
pub(crate) fn identity(name: &str, bytes: Digest) -> Digest {
    let folders = Vec::from_iter(name.rsplit('/').skip(1).take_while(|folder| folder.contains('='))).join("/");
    if folders.is_empty() { bytes } else { Digest::of(&[&bytes.0[..], folders.as_bytes()].concat()) }
}

impl Node {
    /// Stores a file's rows in the windows of their times, however old or far ahead. They count once a load names `key`.
    pub async fn stage(
        &self,
        table: &str,
        source: Option<&str>,
        key: &str,
        pushed: Pushed,
    ) -> Result<api::Acknowledged> {
        self.stage_without(0, table, source, key, pushed).await
    }

    /// `refused_rows` were left out before the file was made.
    async fn stage_without(
        &self,
        refused_rows: u64,
        table: &str,
        source: Option<&str>,
        key: &str,
        pushed: Pushed,
    ) -> Result<api::Acknowledged> {
        let (ingester, delivery) = (&self.ingester(), &pushed.delivery);
        check_file_name(&delivery.name)?;
        let (position, table) = ingester.position_and_table(table).await?;
        let table = &self.windowed(table).await?;
        let (check_is_unchanged, own) = (&delivery.watch(), ingester.digests_of(delivery).await?);
        let [sha256, blake3] = [own.sha256, own.blake3].map(|it| identity(&delivery.name, it));
        let digests = Digests { sha256, blake3, ..own };
        let ingester = &ingester.for_bytes(table, &source_of(source)?, digests).await?;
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
        let (notes, _hold) = (pushed.examine(ingester, table, None).await?, self.vault.hold_puts());
        let (mut pass, _, _turn) = file.store_in_turn(&Delivery { content: Some(sha256), ..delivery.clone() }).await?;
        // Folders that give its rows nothing must not hide that it is a copy.
        let content = pass.tally.unpacked.unwrap_or(own.sha256);
        let content = if notes.has_folder_values { identity(&file.name, content) } else { content };
        pass.tally.unpacked = Some(content).filter(|&it| it != sha256);
        pass.tally.refused_rows = refused_rows;
        if let Some(flaw) = pass.tally.flaw(&file.name) {
            return Err(Error::invalid(flaw));
        } else if pass.tally.rows.len() > input::LOAD_PARTS_MAX {
            return Err(Refusal::from(input::too_large()).into());
        }
        let (rows, set_aside_rows) = (pass.tally.good_rows(), pass.tally.set_aside_rows());
        let entries = file.prepare(&file.name, digests, &notes, pass).await?;
        self.keep_staged(key, Staged { table: table.clone(), entries, _hold })?;
        Ok(Listed { rows, set_aside_rows, delivered: Default::default() }.acknowledge(file.name.clone(), notes))
    }

    fn keep_staged(&self, key: &str, new: Staged) -> Result<()> {
        let mut staged = self.stage.0.lock();
        let entries = staged.values().chain([&new]).flat_map(|it| &it.entries);
        if entries.map(|it| it.parts.len().max(1)).sum::<usize>() > STAGED_PARTS_MAX {
            return Err(Error::unavailable("this box has too many files that wait for their load"));
        }
        staged.insert(key.to_owned(), new);
        let (stage, key) = (self.stage.clone(), key.to_owned());
        self.spawn_for_request(async move {
            sleep(STAGED_FOR).await;
            stage.0.lock().remove(&key);
        });
        Ok(())
    }

    /// Makes all these files count at once. Gives whether any of them is new.
    pub async fn load_input(&self, who: &str, request: api::Load) -> Result<bool> {
        let (table, grid) = (self.table(&request.table).await?.name, self.link.grid());
        let mut keys = BTreeMap::<NodeId, Vec<String>>::new();
        for api::StagedFile { node, key } in request.files {
            let id = grid.find(&node).ok_or_else(|| Error::invalid(format!("there is no box {node:?}")))?;
            keys.entry(id).or_default().push(key);
        }
        let ask_all = |is_committed| {
            let request = |keys: &Vec<String>| Request { table: table.clone(), keys: keys.clone(), is_committed };
            try_join_all(Vec::from_iter(keys.iter().map(|(&id, keys)| self.ask_for_staged(id, request(keys)))))
        };
        let load = Intake::Load { files: ask_all(false).await?.concat(), by: self.stamp(who) };
        let applied = self.ingester().take_in(&table, load).await?;
        let unconfirmed = |error| Error::unavailable(format!("the load counts, but may not be safe yet: {error}"));
        ask_all(true).await.map_err(unconfirmed)?;
        Ok(matches!(applied, Applied::Delivered(delivered) if delivered.is_new))
    }

    async fn ask_for_staged(&self, id: NodeId, request: Request) -> Result<Vec<catalog::Delivery>> {
        if id == self.link.id() {
            return self.hand_out(request).await;
        }
        let failed = |why: String| Error::unavailable(format!("{}: {why}", self.link.grid().name(id)));
        let call = self.link.call(id, STAGED, Class::Control, cbor::encode(&request));
        let mut health = self.link.health();
        let reply = tokio::select! { biased;
            reply = call => reply.map_err(|error| failed(error.to_string()))?,
            _ = async { health.wait_for(|_| !self.link.is_up(id)).await.map(drop) } => return Err(failed("it is down".into())),
        };
        cbor::decode_compressed::<Reply>(&reply).map_err(|error| failed(error.to_string()))?.map_err(failed)
    }

    async fn hand_out(&self, Request { table, keys, is_committed }: Request) -> Result<Vec<catalog::Delivery>> {
        let (ingester, mut all) = (self.ingester(), Vec::new());
        for key in keys {
            let own = self
                .stage
                .0
                .lock()
                .get(&key)
                .filter(|it| it.table.name == table)
                .map(|it| (it.table.clone(), it.entries.clone()));
            let gone =
                || Error::unavailable(format!("the file {key} is not staged, perhaps after a restart: load it again"));
            let (info, mut entries) = own.ok_or_else(gone)?;
            if is_committed {
                // This lists nothing new. It is how any file's keepers are asked, and a lost copy is replaced.
                for entry in entries {
                    ingester.list(&info, entry).await?;
                }
                self.stage.0.lock().remove(&key);
                continue;
            }
            let files = entries.iter_mut().flat_map(|it| &mut it.parts);
            self.vault.secure_input(files.flat_map(|(_, file)| &mut file.objects).collect()).await?;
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

    /// Keeps a piece of a statement's cells until the last has come.
    pub async fn keep_cells(&self, cells: Vec<u8>, is_last: bool) -> Result<Blob> {
        let scratch = self.scratch.clone();
        Ok(self.cpu.decoding(move || if is_last { scratch.keep(cells) } else { scratch.spill(&cells) }).await?)
    }

    /// The good rows are kept for [`Self::load_rows`].
    pub async fn read_cells(&self, table: &TableInfo, cells: Cells) -> Result<(Vec<Blob>, Refusals)> {
        let (engine, definition, scratch) = (self.engine.clone(), table.definition.clone(), self.scratch.clone());
        // A long statement is one piece of work, which must hold up neither a schedule nor fresh readings.
        let cpu =
            if cells.pieces.len() > SHORT_STATEMENT_PIECES { self.cpu.in_background() } else { self.cpu.for_intake() };
        let read = move || {
            let mut rows = Vec::new();
            let mut keep = |piece| Ok(scratch.keep(piece).map(|it| rows.push(it))?);
            let bad = engine.read_cells(&definition, &cells, &mut keep)?;
            Ok((rows, bad))
        };
        cpu.heavy(read).await
    }

    /// One load, through this box. The same rows count once for a `request_id`, and each time without one.
    pub async fn load_rows(
        &self,
        who: &str,
        table: &str,
        source: &str,
        request_id: Option<String>,
        rows: Vec<Blob>,
        mut refused_rows: u64,
    ) -> Result<()> {
        let (table, node) = (self.windowed_table(table).await?, self.link.grid().name(self.link.id()));
        let (mut files, mut rest) = (Vec::new(), &rows[..]);
        while !rest.is_empty() {
            let sums = rest.iter().scan(0, |sum, it| Some(std::mem::replace(sum, *sum + it.len())));
            let writes;
            (writes, rest) = rest.split_at(sums.take_while(|&before| before < FILE_BYTES_MAX).count());
            let (engine, definition, writes) = (self.engine.clone(), table.definition.clone(), writes.to_vec());
            let mut file = tempfile::NamedTempFile::new_in(self.scratch.folder())?;
            let join = move || {
                let (writes, mut content) =
                    (writes.iter().map(Blob::read_all).collect::<std::io::Result<Vec<_>>>()?, Vec::new());
                engine.join_writes(&definition, &writes, &mut |piece| {
                    content.extend(Digest::of(&piece).0);
                    Ok(file.write_all(&piece)?)
                })?;
                Result::Ok((file.into_temp_path(), Digest::of(&content)))
            };
            let (path, content) = self.cpu.for_intake().heavy(join).await?;
            let key = Digest::of(format!("{:?}", (&node, self.best_unix_ms(), &path)).as_bytes()).to_string();
            let content = Some(Digest::of(&cbor::encode(&(request_id.as_ref().unwrap_or(&key), files.len(), content))));
            let name = format!("{}-{}.rows", Window { start_unix_s: self.best_unix_ms() / 1000 }, files.len() + 1);
            let pushed = Delivery { name, path: path.to_path_buf(), content }.into();
            self.stage_without(std::mem::take(&mut refused_rows), &table.name, Some(source), &key, pushed).await?;
            files.push(api::StagedFile { node: node.clone(), key });
        }
        self.load_input(who, api::Load { table: table.name, files }).await.map(drop)
    }
}
