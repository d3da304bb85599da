//! Takes in the files that clients push through the API.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use xorcast_catalog::{Delivered, File, FirstReading, NAME_BYTES_MAX, Position, Refusal, Route, Rule, Source, input};
use xorcast_ingest::{Delivery, Digests, FILES_AT_ONCE_MAX, Ingester, Lane, StoredFile, TimedFile, check_start};
use xorcast_model::Window;
use xorcast_model::engine::{FileNotes, TableInfo};
use xorcast_vault::{Far, Protection};

use crate::api::Acknowledged;
use crate::feeds::check_source_name;
use crate::load::content_under;
use crate::{Error, ErrorKind, Node, Result};

const REFUSALS_NAMED_MAX: usize = 10;
/// Picks the cell for a lookup table, which has no window of its own.
const LOOKUP_WINDOW: Window = Window { start_unix_s: 0 };

/// A file that a client has handed over.
pub struct Pushed {
    pub delivery: Delivery,
    /// The sender knows that it is not cut short, as by its receipt.
    pub is_whole: bool,
    /// All its rows go into the window named, even in a table with a key.
    pub is_unsplit: bool,
}

impl From<Delivery> for Pushed {
    fn from(delivery: Delivery) -> Self {
        Self { delivery, is_whole: false, is_unsplit: false }
    }
}

impl Pushed {
    /// Plain CSV has no end mark, so a last line without an end may be what a cut has left.
    pub(crate) async fn examine(
        &self,
        ingest: &Ingester,
        table: &TableInfo,
        source: Option<&Source>,
    ) -> xorcast_ingest::Result<FileNotes> {
        let Delivery { name, path, .. } = &self.delivery;
        ingest.check_zone_rules(table).await?;
        let notes = ingest.examine(table, path.clone(), name.clone()).await?;
        let Some(line) = notes.open_last_line.as_ref().filter(|_| !self.is_whole) else { return Ok(notes) };
        if let Some(source) = source {
            let sha256 = ingest.digests_of(&self.delivery).await?.sha256;
            if ingest.catalog.is_named(table.name.clone(), source.clone(), sha256, ingest.catalog.deadline()).await? {
                return Ok(notes);
            }
        }
        let receipt = if source.is_some() { "send it with a receipt that names it, " } else { "" };
        Err(xorcast_ingest::Error::invalid(format!(
            "{name}, {line}: the last line has no end, so its last value may be cut short; if the file is whole, end \
             that line, compress the file, {receipt}or declare trust_last_line = true"
        )))
    }
}

/// What became of a file's rows.
pub(crate) struct Listed {
    pub rows: u64,
    pub set_aside_rows: u64,
    pub delivered: Delivered,
}

impl Node {
    /// For a sender that names no source.
    pub async fn ingest(
        &self,
        who: &str,
        table: &str,
        window: Option<Window>,
        deliveries: Vec<impl Into<Pushed>>,
    ) -> Result<Vec<Acknowledged>> {
        self.ingest_as(who, table, None, window, deliveries).await
    }

    /// Returns once every file would survive the loss of any s boxes. A window's files are taken or refused one by
    /// one. A lookup table's files become its new version together, or not at all.
    pub async fn ingest_as(
        &self,
        who: &str,
        table: &str,
        source: Option<&str>,
        window: Option<Window>,
        deliveries: Vec<impl Into<Pushed>>,
    ) -> Result<Vec<Acknowledged>> {
        let deliveries = Vec::from_iter(deliveries.into_iter().map(Into::<Pushed>::into));
        deliveries.iter().try_for_each(|it| check_file_name(&it.delivery.name))?;
        let table = &self.table_info(self.table(table).await?.definition).await?;
        if table.is_lookup {
            return self.load_lookup(who, table, deliveries, None).await;
        }
        let window = window.ok_or_else(|| Error::invalid(format!("files of table {:?} need a window", table.name)))?;
        check_start(window, table.window_s)?;
        let source = &self.pushing_source(source)?;
        let outcomes = stream::iter(deliveries).map(|delivery| self.add_file(table, source, window, delivery));
        // A bad file holds back no other. A box that is cut off says so once, not after a wait for each file.
        let verdicts = outcomes.buffered(FILES_AT_ONCE_MAX).map(|outcome| match outcome {
            Err(error) if error.kind == ErrorKind::Unavailable => Err(error),
            verdict => Ok(verdict),
        });
        all_or_refusals(verdicts.try_collect().await?)
    }

    pub(crate) fn pushing_source(&self, name: Option<&str>) -> Result<Source> {
        Ok(Source::new(self.link.id(), check_source_name(name.unwrap_or(Source::INGEST))?))
    }

    /// A file may wait long for its turn, and its table be altered or made anew meanwhile.
    async fn table_now(&self, table: &TableInfo) -> xorcast_ingest::Result<(Position, TableInfo)> {
        let (position, now) = self.ingester().position_and_table(&table.name).await?;
        let now = self.ingester().table_info(now.definition).await?;
        if (now.is_lookup, now.window_s) != (table.is_lookup, table.window_s) {
            return Err(table_has_changed());
        }
        Ok((position, now))
    }

    async fn add_file(
        &self,
        table: &TableInfo,
        source: &Source,
        window: Window,
        pushed: Pushed,
    ) -> Result<Acknowledged> {
        let ingester = self.ingester();
        let mut outcome = self.try_file(None, table, source, window, &pushed).await;
        if let Err(xorcast_ingest::Error::Invalid(_)) = outcome {
            let pushed_as = (!table.has_key || pushed.is_unsplit).then(|| (window, pushed.delivery.name.clone()));
            let digests = ingester.digests_of(&pushed.delivery).await?;
            outcome = ingester.check_is_unread(table, source, digests, pushed_as).await.and(outcome);
        }
        let Some(first) = outcome.as_ref().err().and_then(|error| error.first_reading()) else { return Ok(outcome?) };
        Ok(self.try_file(Some(first), table, source, window, &pushed).await?)
    }

    async fn try_file(
        &self,
        first: Option<FirstReading>,
        table: &TableInfo,
        source: &Source,
        window: Window,
        pushed: &Pushed,
    ) -> xorcast_ingest::Result<Acknowledged> {
        let ingester = &self.ingester();
        let turn = ingester.admit(Lane::Live).await;
        let (delivery, is_split) = (&pushed.delivery, |table: &TableInfo| table.has_key && !pushed.is_unsplit);
        let listed =
            self.catalog.file(table.name.clone(), window, source.clone(), delivery.name.clone(), self.deadline());
        let ((position, ref table), listed) = tokio::try_join!(self.table_now(table), async { Ok(listed.await?) })?;
        let ingester = &match first {
            Some(first) => {
                ingester.reading_as(first, table, position, delivery.path.clone(), delivery.name.clone()).await?
            }
            None => ingester.clone(),
        };
        let file = TimedFile {
            ingester,
            table,
            position,
            source: source.clone(),
            route: Route::PushedByTime,
            pushed_for: Some(window),
            path: delivery.path.clone(),
            name: delivery.name.clone(),
            now_unix_s: if is_split(table) { ingester.host.grid_unix_ms().await? } else { self.best_unix_ms() } / 1000,
            check_is_unchanged: &delivery.watch(),
        };
        let notes = pushed.examine(ingester, table, Some(source)).await?;
        let _hold = self.vault.hold_puts();
        // Before the table had a key, equal bytes under other folders were other files, and so they stay.
        let stays_whole = match listed.as_ref().filter(|_| !notes.folder_keys.is_empty()) {
            Some(listed) => listed.content == ingester.digests_of(delivery).await?.blake3,
            None => false,
        };
        if stays_whole || !is_split(table) {
            match self.add_whole(&file, window, delivery, listed, &notes).await {
                // Its rows are in the windows of their times already, and stay there.
                Err(xorcast_ingest::Error::Refused(Refusal::Input(input::Refusal::NeedsSplit { .. }))) => {}
                listed => return Ok(listed?.acknowledge(file.name, notes)),
            }
        }
        drop(turn);
        let (pass, digests, _turn) = file.store_in_turn(delivery).await?;
        // Its sender is there to hear of it, so nothing need be left in doubt.
        if let Some(flaw) = pass.tally.flaw(&file.name) {
            return Err(xorcast_ingest::Error::invalid(flaw));
        }
        let (rows, set_aside_rows) = (pass.tally.good_rows(), pass.tally.set_aside_rows());
        self.check_folders(&file, digests, &notes).await?;
        let delivered = file.list(&file.name, digests, &notes, pass).await?;
        if !delivered.is_new {
            // The other may have been on its way too.
            self.check_folders(&file, digests, &notes).await?;
        }
        Ok(Listed { rows, set_aside_rows, delivered }.acknowledge(file.name.clone(), notes))
    }

    /// A file that goes by time is its bytes. Under other folders they are other rows, which would be taken for a repeat.
    async fn check_folders(
        &self,
        file: &TimedFile<'_>,
        digests: Digests,
        notes: &FileNotes,
    ) -> xorcast_ingest::Result<()> {
        if notes.folder_keys.is_empty() || !self.catalog.rules().has(Rule::KnownResends) {
            return Ok(());
        }
        let (table, digests) = (file.table.name.clone(), [digests.sha256, digests.blake3]);
        let first = self.catalog.first_reading(table, file.source.clone(), digests, None, self.deadline()).await?;
        let content = |name: &str| content_under(name, &notes.folder_keys, digests[0]);
        match first.filter(|first| content(&first.name) != content(&file.name)) {
            None => Ok(()),
            Some(first) => Err(xorcast_ingest::Error::invalid(format!(
                "{}: it has the same bytes as {}, and a source's receipts could not tell them apart. Use `xorcast load`",
                file.name, first.name
            ))),
        }
    }

    /// `listed` is what the source has pushed under this name before.
    async fn add_whole(
        &self,
        file: &TimedFile<'_>,
        window: Window,
        delivery: &Delivery,
        listed: Option<File>,
        notes: &FileNotes,
    ) -> xorcast_ingest::Result<Listed> {
        let (ingester, node) = (file.ingester, self.link.id());
        let store = || file.store_whole(window, delivery);
        let StoredFile { file: stored, digests, bad_rows: set_aside_rows, stored_after } = match listed {
            None => store().await?,
            Some(listed) => match ingester.digests_of(delivery).await? {
                digests if digests.blake3 != listed.content => {
                    return Err(Refusal::from(input::Refusal::FileDiffers { node, window, name: listed.name }).into());
                }
                _ if notes.has_optional_column || listed.node != node || file.table.intake.bad_rows_ppm > 0 => {
                    store().await?
                }
                digests
                    if self.vault.is_confirmed(&listed.objects, Protection::Shards, Far::of_rows(file.table)).await =>
                {
                    StoredFile { file: listed, digests, bad_rows: 0, stored_after: file.position }
                }
                _ => store().await?,
            },
        };
        (file.check_is_unchanged)()?;
        let rows = stored.rows;
        let delivery = xorcast_catalog::Delivery {
            source: file.source.clone(),
            via: node,
            sha256: digests.sha256,
            blake3: digests.blake3,
            unpacked: digests.unpacked,
            row_digest: digests.row_digest,
            former_contents: None,
            route: Route::Pushed,
            arrived_in: window,
            parts: vec![(window, stored)],
            listed_from: None,
            is_complete: true,
            flaw: None,
            set_aside_rows,
            has_optional_column: notes.has_optional_column,
            read_at: ingester.read_at(),
            stored_after,
            replaces: BTreeSet::new(),
            word: None,
        };
        Ok(Listed { rows, set_aside_rows, delivered: ingester.list(file.table, delivery).await? })
    }

    /// With `as_of`, it is refused if the table has been loaded since.
    pub(crate) async fn load_lookup(
        &self,
        who: &str,
        table: &TableInfo,
        deliveries: Vec<Pushed>,
        as_of: Option<Position>,
    ) -> Result<Vec<Acknowledged>> {
        if deliveries.is_empty() {
            return Err(Error::invalid("a lookup table needs a file. To empty it, send one that has only a header"));
        }
        let _hold = self.vault.hold_puts();
        let sent = Vec::from_iter(deliveries.iter().map(|it| it.delivery.clone()));
        let store = |pushed: Pushed| async move {
            let ingest = self.ingester();
            let _turn = ingest.admit(Lane::Live).await;
            let check_is_unchanged = pushed.delivery.watch();
            let notes = pushed.examine(&ingest, table, None).await?;
            let (file, bad_rows) = ingest.store_lookup(table, LOOKUP_WINDOW, pushed.delivery).await?;
            check_is_unchanged()?;
            Result::Ok((file, (notes, bad_rows)))
        };
        let (mut files, notes): (Vec<File>, Vec<(FileNotes, u64)>) =
            stream::iter(deliveries).map(store).buffered(FILES_AT_ONCE_MAX).try_collect().await?;
        let current = self.catalog.lookup_versions(table.name.clone(), self.deadline()).await?.pop_last();
        let replaced_rows = current.as_ref().map(|(_, loaded)| loaded.files.iter().map(|file| file.rows).sum());
        self.restore_lookup(table, current, &mut files, sent).await?;
        let (seen, now) = self.table_now(table).await?;
        if now != *table {
            return Err(table_has_changed().into());
        }
        let bad_rows = notes.iter().map(|(_, bad_rows)| bad_rows).sum();
        let is_new = self
            .ingester()
            .list_lookup(&table.name, &mut files, bad_rows, as_of.unwrap_or(seen), self.stamp(who))
            .await?;
        let acknowledge = |(index, file): (usize, &File)| {
            let twin = files[..index].iter().find(|it| it.content == file.content).map(|it| it.name.clone());
            let delivered = Delivered { is_new, twin, ..Delivered::default() };
            let listed = Listed { rows: file.rows, set_aside_rows: notes[index].1, delivered };
            let replaced_rows = replaced_rows.filter(|_| is_new && index == 0);
            Acknowledged { replaced_rows, ..listed.acknowledge(file.name.clone(), notes[index].0.clone()) }
        };
        Ok(files.iter().enumerate().map(acknowledge).collect())
    }

    /// If the current version has these files' bytes and its keepers have lost it, they take its place. Windows have pinned it, so
    /// they are read as it was.
    async fn restore_lookup(
        &self,
        table: &TableInfo,
        current: Option<(Position, input::LookupVersion)>,
        files: &mut [File],
        sent: Vec<Delivery>,
    ) -> Result<()> {
        let Some((version, loaded)) = current.filter(|(_, loaded)| loaded.has_contents_of(files)) else {
            return Ok(());
        };
        let old: Vec<_> = loaded.files.iter().flat_map(|file| file.objects.clone()).collect();
        if self.vault.is_confirmed(&old, Protection::Shards, None).await {
            return Ok(());
        }
        let mut reread = Vec::new();
        let files = if files.iter().flat_map(|it| &it.objects).map(|it| it.digest).eq(old.iter().map(|it| it.digest)) {
            files
        } else {
            // A leader of 0.6.0 cannot say, and the load then fails.
            let definition = self.catalog.definition_at(table.name.clone(), version, self.deadline()).await?;
            let then = TableInfo { definition: definition.ok_or_else(table_has_changed)?, ..table.clone() };
            for (delivery, File { name, .. }) in sent.into_iter().zip(loaded.files) {
                let delivery = Delivery { name, ..delivery };
                reread.push(self.ingester().store_lookup(&then, LOOKUP_WINDOW, delivery).await?.0);
            }
            &mut reread
        };
        self.vault.secure_input(files.iter_mut().flat_map(|file| &mut file.objects).collect(), None).await?;
        let restore = input::Command::RestoreLookup { table: table.name.clone(), version, files: files.to_vec() };
        self.propose(restore.into()).await.map(drop)
    }
}

impl Listed {
    pub fn acknowledge(
        self,
        name: String,
        FileNotes { unread_columns, doubtful_titles, .. }: FileNotes,
    ) -> Acknowledged {
        let Self { rows, set_aside_rows, delivered: Delivered { is_new, was_reread, twin: same_as, starts_debt, .. } } =
            self;
        let set_aside_rows = (set_aside_rows > 0).then_some(set_aside_rows);
        Acknowledged {
            name,
            rows,
            is_new: is_new || was_reread,
            same_as,
            unread_columns,
            doubtful_titles,
            set_aside_rows,
            replaced_rows: None,
            kept_rows: None,
            starts_debt,
        }
    }
}

pub(crate) fn check_file_name(name: &str) -> Result<()> {
    let odd = || Error::invalid(format!("{name:?}: a file's name must have 1 to {NAME_BYTES_MAX} bytes"));
    (1..=NAME_BYTES_MAX).contains(&name.len()).then_some(()).ok_or_else(odd)
}

fn table_has_changed() -> xorcast_ingest::Error {
    xorcast_ingest::Error::unavailable("the table was changed while the files were on their way: send them again")
}

/// One error that names every refused file.
fn all_or_refusals(outcomes: Vec<Result<Acknowledged>>) -> Result<Vec<Acknowledged>> {
    let errors: Vec<&Error> = outcomes.iter().filter_map(|outcome| outcome.as_ref().err()).collect();
    if errors.is_empty() || outcomes.len() == 1 {
        return outcomes.into_iter().collect();
    }
    let lines: Vec<_> = errors.iter().take(REFUSALS_NAMED_MAX).map(|error| error.message.as_str()).collect();
    let (refused, all) = (errors.len(), outcomes.len());
    let message = format!("{refused} of {all} files were refused, and the rest acknowledged:\n{}", lines.join("\n"));
    Err(Error::new(errors[0].kind, message))
}
