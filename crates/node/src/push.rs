//! Takes in the files and receipts that clients push through the API.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use xorcast_catalog::{Command, File, NAME_BYTES_MAX, Position, Refusal, Source};
use xorcast_ingest::{Delivery, FILES_AT_ONCE_MAX, Receipt, ReceiptDate, check_start};
use xorcast_model::Window;
use xorcast_model::engine::{FileNotes, TableInfo};
use xorcast_vault::Protection;

use crate::api::{self, Acknowledged};
use crate::{Error, ErrorKind, Node, Result};

const REFUSALS_NAMED_MAX: usize = 10;
/// Clocks that agree may differ by this much.
const RECEIPT_LEAD_S_MAX: i64 = 60;
/// Picks the cell for a lookup table, which has no window of its own.
const LOOKUP_WINDOW: Window = Window { start_unix_s: 0 };

/// A file that a client has handed over.
pub struct Pushed {
    pub delivery: Delivery,
    /// The sender knows that it is not cut short, as by its receipt.
    pub is_whole: bool,
}

impl From<Delivery> for Pushed {
    fn from(delivery: Delivery) -> Self {
        Self { delivery, is_whole: false }
    }
}

impl Node {
    /// Returns once every file would survive the loss of any s boxes. A window's files are taken or refused one by
    /// one. A lookup table's files become its new version together, or not at all.
    pub async fn ingest(
        &self,
        who: &str,
        table: &str,
        window: Option<Window>,
        deliveries: Vec<impl Into<Pushed>>,
    ) -> Result<Vec<Acknowledged>> {
        let deliveries = Vec::from_iter(deliveries.into_iter().map(Into::<Pushed>::into));
        if let Some(odd) =
            deliveries.iter().map(|it| &it.delivery).find(|it| !(1..=NAME_BYTES_MAX).contains(&it.name.len()))
        {
            return Err(Error::invalid(format!("{:?}: a file's name must have 1 to {NAME_BYTES_MAX} bytes", odd.name)));
        }
        let table = &self.table_info(self.table(table).await?.definition).await?;
        if table.is_lookup {
            return self.load_lookup(who, table, deliveries).await;
        }
        let window = window.ok_or_else(|| Error::invalid(format!("files of table {:?} need a window", table.name)))?;
        check_start(window, table.window_s)?;
        let outcomes = stream::iter(deliveries).map(|delivery| self.add_file(table, window, delivery));
        // A bad file holds back no other. A box that is cut off says so once, not after a wait for each file.
        let verdicts = outcomes.buffered(FILES_AT_ONCE_MAX).map(|outcome| match outcome {
            Err(error) if error.kind == ErrorKind::Unavailable => Err(error),
            verdict => Ok(verdict),
        });
        all_or_refusals(verdicts.try_collect().await?)
    }

    /// For the files that were pushed to this box.
    pub async fn push_receipt(&self, request: api::SendReceipt) -> Result<()> {
        let (window, receipt) = (request.window.parse().map_err(Error::invalid)?, Receipt::parse(&request.text)?);
        let table = self.table_info(self.table(&request.table).await?.definition).await?;
        let window = check_start(window, table.window_s)?;
        let now_unix_ms = self.settled_unix_ms().await;
        if window.start_unix_s > now_unix_ms / 1000 + RECEIPT_LEAD_S_MAX {
            let reason =
                format!("window {window} has not begun, so nobody can vouch for it: is the sender's clock right?");
            return Err(Error::new(ErrorKind::NotNow, reason));
        }
        let lead_ms = request.sent_unix_ms.map_or(0, |it| it.saturating_sub(now_unix_ms));
        let (own_date, close_unix_ms) =
            (request.written_unix_ms.or(request.sent_unix_ms), window.close_unix_ms(table.window_s));
        // Only a date can show that a sender knows its window to be open.
        let date = ReceiptDate::new(own_date.unwrap_or(close_unix_ms), lead_ms, now_unix_ms);
        if date.is_premature(close_unix_ms) {
            let lead_s = date.lead_s();
            return Err(Error::invalid(match own_date {
                Some(_) => format!(
                    "the receipt was written before window {window} had closed, by a clock that is {lead_s} s fast. Set \
                     that clock right, send the rows that followed, and write the receipt again"
                ),
                None => format!(
                    "window {window} is open for another {lead_s} s. If the sender's clock is fast, set it right, send the \
                     rows that follow, and write the receipt again. To vouch for an open window, send `sent_unix_ms`"
                ),
            }));
        }
        Ok(self.ingester().send_receipt(&table, Source::INGEST, window, receipt).await?)
    }

    /// Plain CSV has no end mark, so a last line without an end may be what a cut has left.
    async fn examine(&self, table: &TableInfo, window: Option<Window>, file: &Pushed) -> Result<FileNotes> {
        let (ingest, Delivery { name, path, .. }) = (self.ingester(), &file.delivery);
        ingest.check_zone_rules(table).await?;
        let notes = ingest.examine(table, path.clone(), name.clone()).await?;
        let Some(line) = notes.open_last_line.as_ref().filter(|_| !file.is_whole) else { return Ok(notes) };
        if window.is_some() {
            let sha256 = ingest.digests_of(&file.delivery).await?.sha256;
            if self.catalog.is_named(table.name.clone(), self.link.id(), sha256, self.deadline()).await? {
                return Ok(notes);
            }
        }
        let receipt = if window.is_some() { "send it with a receipt that names it, " } else { "" };
        Err(Error::invalid(format!(
            "{name}, {line}: the last line has no end, so its last value may be cut short; if the file is whole, end \
             that line, compress the file, {receipt}or declare trust_last_line = true"
        )))
    }

    /// A file may wait long for its turn, and its table be altered or made anew meanwhile.
    async fn table_now(&self, table: &TableInfo) -> Result<(Position, TableInfo)> {
        let (position, now) = self.ingester().position_and_table(&table.name).await?;
        let now = self.table_info(now.definition).await?;
        if (now.is_lookup, now.window_s) != (table.is_lookup, table.window_s) {
            return Err(table_has_changed());
        }
        Ok((position, now))
    }

    async fn add_file(&self, table: &TableInfo, window: Window, pushed: Pushed) -> Result<Acknowledged> {
        let ingest = self.ingester();
        let _turn = ingest.admit().await;
        let (node, name, delivery) = (self.link.id(), pushed.delivery.name.clone(), pushed.delivery.clone());
        let listed =
            async { Ok(self.catalog.file(table.name.clone(), window, node, name.clone(), self.deadline()).await?) };
        let ((stored_after, ref table), listed) = tokio::try_join!(self.table_now(table), listed)?;
        let check_is_unchanged = delivery.watch();
        let FileNotes { unread_columns, has_optional_column, doubtful_titles, .. } =
            self.examine(table, Some(window), &pushed).await?;
        let _hold = self.vault.hold_puts();
        let (file, digests) = match listed {
            None => ingest.store(table, window, delivery).await?,
            Some(file) => match ingest.digests_of(&delivery).await? {
                digests if digests.blake3 != file.content => {
                    return Err(Refusal::FileDiffers { node, window, name }.into());
                }
                _ if has_optional_column => ingest.store(table, window, delivery).await?,
                digests if self.vault.is_confirmed(&file.objects, Protection::Shards).await => (file, digests),
                _ => ingest.store(table, window, delivery).await?,
            },
        };
        check_is_unchanged()?;
        let rows = file.rows;
        let delivery = xorcast_catalog::Delivery {
            source: Source::new(node, Source::INGEST),
            sha256: digests.sha256,
            blake3: digests.blake3,
            window_s: table.window_s,
            arrived_in: window,
            parts: vec![(window, file)],
            is_complete: true,
            set_aside_rows: 0,
            stored_after,
            replaces: BTreeSet::new(),
        };
        let has_gained_column = has_optional_column
            && ingest.reread_pushed(table, pushed.delivery.path, &delivery, check_is_unchanged).await?;
        let delivered = ingest.list(&table.name, delivery).await?;
        Ok(Acknowledged {
            name,
            rows,
            is_new: delivered.is_new || has_gained_column,
            same_as: delivered.twin,
            unread_columns,
            doubtful_titles,
        })
    }

    async fn load_lookup(&self, who: &str, table: &TableInfo, deliveries: Vec<Pushed>) -> Result<Vec<Acknowledged>> {
        if deliveries.is_empty() {
            return Err(Error::invalid("a lookup table needs a file. To empty it, send one that has only a header"));
        }
        let _hold = self.vault.hold_puts();
        let store = |pushed: Pushed| async move {
            let ingest = self.ingester();
            let _turn = ingest.admit().await;
            let check_is_unchanged = pushed.delivery.watch();
            let notes = self.examine(table, None, &pushed).await?;
            let (file, _) = ingest.store(table, LOOKUP_WINDOW, pushed.delivery).await?;
            check_is_unchanged()?;
            Result::Ok((file, notes))
        };
        let (mut files, notes): (Vec<File>, Vec<FileNotes>) =
            stream::iter(deliveries).map(store).buffered(FILES_AT_ONCE_MAX).try_collect().await?;
        self.restore_lookup(&table.name, &mut files).await?;
        let (seen, now) = self.table_now(table).await?;
        if now != *table {
            return Err(table_has_changed());
        }
        let is_new = self.ingester().list_lookup(&table.name, &mut files, seen, self.stamp(who)).await?;
        let acknowledge = |(index, file): (usize, &File)| {
            let same_as = files[..index].iter().find(|it| it.content == file.content).map(|it| it.name.clone());
            Acknowledged {
                name: file.name.clone(),
                rows: file.rows,
                is_new,
                same_as,
                unread_columns: notes[index].unread_columns.clone(),
                doubtful_titles: notes[index].doubtful_titles.clone(),
            }
        };
        Ok(files.iter().enumerate().map(acknowledge).collect())
    }

    /// If the current version has these files' bytes and its keepers have lost it, their objects take its place.
    async fn restore_lookup(&self, table: &str, files: &mut [File]) -> Result<()> {
        let current = self.catalog.lookup_versions(table.to_owned(), self.deadline()).await?.pop_last();
        let Some((version, loaded)) = current.filter(|(_, loaded)| loaded.has_contents_of(files)) else {
            return Ok(());
        };
        let old: Vec<_> = loaded.files.into_iter().flat_map(|file| file.objects).collect();
        if !self.vault.is_confirmed(&old, Protection::Shards).await {
            let objects = files.iter_mut().flat_map(|file| &mut file.objects).collect();
            self.vault.secure_input(objects).await?;
            self.propose(Command::RestoreLookup { table: table.to_owned(), version, files: files.to_vec() }).await?;
        }
        Ok(())
    }
}

fn table_has_changed() -> Error {
    Error::unavailable("the table was changed while the files were on their way: send them again")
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
