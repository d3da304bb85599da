//! Takes a stream's parcels to the grid by the way that every file takes, and speaks for the stream to the log.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{sleep, timeout_at};
use xorcast_catalog::input::{self, Hold, Mark, Skips, Spans, Word};
use xorcast_catalog::{Applied, Intake, Label, Refusal, Route, Rule};
use xorcast_ingest::{Delivery, Digests, Error, Result, TimedFile};
use xorcast_model::engine::FileNotes;
use xorcast_model::{Digest, NodeId, Window, cbor};

use crate::custody::DiskCheck;
use crate::journal::Record;
use crate::outbox::Parcel;
use crate::stream::{Event, Stream};
use crate::tables::Known;

const RETRY_DELAY_MIN: Duration = Duration::from_millis(100);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(3);

impl Stream {
    /// Nothing is given up, not even a write that was refused for taking too long: a later word would vouch without it.
    pub async fn carry(&self) -> Infallible {
        let mut listed = Vec::new();
        loop {
            let (mut parcel, mut delay, mut salt) = (self.outbox.next().await, RETRY_DELAY_MIN, None);
            let outcome = loop {
                self.until_not_adrift().await;
                match self.deliver(&parcel, salt).await {
                    Ok(outcome) => break outcome,
                    // A sender has written the rows of a withdrawn file again. That makes another file.
                    Err(Error::Refused(Refusal::Input(input::Refusal::Withdrawn))) => {
                        salt = Some(self.shared.next_mark())
                    }
                    Err(Error::Refused(Refusal::Swept | Refusal::NoTable(_)))
                        if self.shared.tables.refresh(&self.table).await.is_ok() =>
                    {
                        // The first such refusal is routine: something has expired since the last.
                        if std::mem::replace(&mut delay, RETRY_DELAY_MAX) == RETRY_DELAY_MIN {
                            continue;
                        }
                    }
                    Err(error) if self.outbox.note_trouble(&error) => {
                        tracing::warn!(table = self.table, source = self.source.name, %error, "a stream will try again");
                    }
                    Err(_) => {}
                }
                sleep(delay).await;
                delay = RETRY_DELAY_MAX.min(delay * 2);
            };
            listed.extend(parcel.pages.clone());
            parcel.answer(&outcome);
            self.remove_pages(&mut listed).await;
            self.outbox.done();
        }
    }

    /// Never returns if the stream's table is gone.
    async fn own_table(&self) -> Result<Arc<Known>> {
        let own = self.known.borrow().table.created_at;
        match self.shared.tables.latest(&self.table).await {
            Ok(known) if known.table.created_at == own => Ok(known),
            Ok(_) | Err(Error::Refused(Refusal::NoTable(_))) => {
                _ = self.events.send(Event::FoundDropped(own));
                std::future::pending().await
            }
            Err(error) => Err(error),
        }
    }

    /// Gives the answer for its senders. `salt` tells its file from another with the same bytes.
    async fn deliver(&self, parcel: &Parcel, salt: Option<Mark>) -> Result<Result<()>> {
        let known = &*self.own_table().await?;
        let hold = if parcel.pages.is_empty() { Hold::Writes } else { Hold::Rows };
        let mut word = Word { spans: parcel.spans.clone(), ..self.word(known, hold, parcel.through_unix_ms).await? };
        let mut records = parcel.records.clone();
        for page in &parcel.pages {
            let contents = self.shared.journal.read(page).await?;
            word.has_lost_rows |= contents.has_lost_rows;
            records.extend(contents.records);
        }
        records.iter().for_each(|record| word.spans.join(&record.spans, word.patience.silence_ms()));
        let (skips, refused_rows) = self.skips(known, parcel, &records);
        word.skips = skips.map(Box::new);
        let writes = Vec::from_iter(records.into_iter().filter(|it| it.row_count > 0).map(|it| it.rows));
        let uncounted_rows = if writes.is_empty() { refused_rows } else { 0 };
        let has_lost_rows = word.has_lost_rows;
        // On an island, rows pass the mark of a loss, and they must not vouch for its windows.
        word.has_lost_rows |= !parcel.pages.is_empty() && self.has_marked_loss().await;
        let listed = match writes.is_empty() {
            true => Ok(self.say(known, word.clone()).await?),
            false => self.list(known, writes, refused_rows, word.clone(), salt).await,
        };
        let (lagging, outcome) = match listed {
            Ok(lagging) => (lagging, Ok(())),
            Err(Error::Refused(Refusal::Input(input::Refusal::Withdrawn))) if self.was_listed(parcel).await => {
                (self.say(known, word).await?, Ok(()))
            }
            Err(error @ Error::Invalid(_)) if self.shared.tables.refresh(&self.table).await?.info == known.info => {
                tracing::error!(table = self.table, source = self.source.name, %error, "set a stream's rows aside");
                for page in &parcel.pages {
                    self.shared.journal.set_aside(page).await?;
                }
                (self.say(known, Word { spans: Spans::default(), has_lost_rows: true, ..word }).await?, Err(error))
            }
            Err(error) => return Err(error),
        };
        if has_lost_rows {
            self.note_loss_is_heard().await;
        }
        self.uncounted_rows.store(uncounted_rows, Ordering::Relaxed);
        self.lagging.send_replace((lagging, parcel.through_unix_ms));
        Ok(outcome)
    }

    /// Also gives the refused rows that no word can tell of, and that count with a file.
    fn skips(&self, known: &Known, parcel: &Parcel, records: &[Record]) -> (Option<Skips>, u64) {
        let is_heard = self.shared.ingester.catalog.rules().has(Rule::SkippedRows);
        let (mut counts, mut other_rows) = (parcel.skips.clone(), self.uncounted_rows.load(Ordering::Relaxed));
        for record in records {
            match record.skips.as_ref().filter(|_| is_heard) {
                Some(own) => counts.join(own),
                None => other_rows += record.refused_rows,
            }
        }
        let skips = Skips { counts, bad_rows_ppm: known.info.intake.bad_rows_ppm };
        (Some(skips).filter(|it| is_heard && !it.counts.0.is_empty()), other_rows)
    }

    /// Whether it has only pages that a crash has brought back.
    async fn was_listed(&self, parcel: &Parcel) -> bool {
        let serial = |marks: &input::Marks| marks.last().map(|it| it.serial);
        let listed = self.head.lock().await.as_ref().and_then(|it| serial(&it.marks));
        parcel.records.is_empty() && parcel.pages.iter().all(|it| serial(&it.marks) <= listed)
    }

    /// Gives the boxes that lag.
    async fn list(
        &self,
        known: &Known,
        writes: Vec<Bytes>,
        refused_rows: u64,
        word: Word,
        salt: Option<Mark>,
    ) -> Result<Vec<NodeId>> {
        let ingester = &self.shared.ingester;
        // Which windows are plausible must not depend on a wild clock.
        ingester.host.grid_unix_ms().await?;
        let first_unix_ms = word.spans.iter().next().map_or(word.now_unix_ms, |(first, _)| first);
        let delivery = self.join(known, writes, first_unix_ms).await?;
        let (file, _hold) = (self.timed_file(known, &delivery), ingester.vault.hold_puts());
        // Its turn ends here, so that a box's many small streams do not queue for the log behind each other.
        let (mut pass, digests, _) = file.store_in_turn(&delivery).await?;
        (pass.word, pass.tally.refused_rows) = (Some(word), refused_rows);
        let salted = |digest: Digest| salt.map_or(digest, |salt| Digest::of(&cbor::encode(&(digest, salt))));
        let digests = Digests { sha256: salted(digests.sha256), blake3: salted(digests.blake3), ..digests };
        pass.tally.unpacked = pass.tally.unpacked.map(salted);
        let label = Label::new(&file.name, digests.sha256).to_string();
        Ok(file.list(&label, digests, &FileNotes::default(), pass).await?.lagging)
    }

    /// The file is named after a time.
    pub async fn join(&self, known: &Known, writes: Vec<Bytes>, unix_ms: i64) -> Result<Delivery> {
        crate::check_takes_writes(&known.info)?;
        let ingester = &self.shared.ingester;
        let (engine, definition, scratch) =
            (ingester.engine.clone(), known.info.definition.clone(), ingester.scratch.clone());
        let join = move || {
            let (mut file, content) = (scratch.new_file()?, engine.digest_of_writes(&writes)?);
            engine.join_writes(&definition, &mut writes.into_iter().map(Ok), &mut |piece| Ok(file.write(&piece)?))?;
            Result::Ok((file.finish()?, content))
        };
        let ((path, content), name) =
            (ingester.cpu.heavy(join).await?, format!("{}.rows", Window { start_unix_s: unix_ms.div_euclid(1000) }));
        Ok(Delivery { name, path, content: Some(content) })
    }

    pub fn timed_file<'a>(&'a self, known: &'a Known, delivery: &Delivery) -> TimedFile<'a> {
        TimedFile {
            ingester: &self.shared.ingester,
            table: &known.info,
            position: known.position,
            source: self.source.clone(),
            route: Route::Spooled,
            pushed_for: None,
            path: delivery.path.clone(),
            name: delivery.name.clone(),
            now_unix_s: self.shared.ingester.host.unix_ms() / 1000,
            check_is_unchanged: &|| Ok(()),
        }
    }

    /// After a start, it waits until the witnesses have been asked once.
    pub async fn disk_check(&self) -> Result<DiskCheck> {
        let asked =
            async { self.disk.subscribe().wait_for(|it| *it != DiskCheck::Unasked).await.ok().as_deref().cloned() };
        timeout_at(self.shared.ingester.catalog.deadline(), asked).await.ok().flatten().ok_or_else(crate::no_log)
    }

    pub async fn word(&self, known: &Known, hold: Hold, through_unix_ms: i64) -> Result<Word> {
        let (has_lost_rows, through_unix_ms) = match self.disk_check().await? {
            DiskCheck::Waiting(_) => (false, i64::MIN),
            check => (check == DiskCheck::Lacking, through_unix_ms),
        };
        // A box that has just started knows only its own clock.
        self.shared.ingester.host.grid_unix_ms().await?;
        self.said_unix_ms.fetch_max(through_unix_ms, Ordering::Relaxed);
        Ok(Word { through_unix_ms, has_lost_rows, ..self.unchecked_word(known, hold) })
    }

    /// It says nothing of the disk, or of how far the box has come.
    pub fn unchecked_word(&self, known: &Known, hold: Hold) -> Word {
        Word {
            patience: known.info.intake.patience,
            hold,
            run: self.shared.run,
            marks: self.marks.lock().clone(),
            spans: Spans::default(),
            through_unix_ms: i64::MIN,
            has_lost_rows: false,
            lead_ms: self.lead_ms.load(Ordering::Relaxed),
            census: *self.census.lock(),
            skips: None,
            now_unix_ms: self.shared.ingester.host.unix_ms(),
        }
    }

    /// A word without rows. Gives the boxes that lag.
    pub async fn say(&self, known: &Known, word: Word) -> Result<Vec<NodeId>> {
        let (ingester, source, seen) = (&self.shared.ingester, self.source.clone(), known.position);
        match ingester.take_in(&self.table, Intake::Stream { source, via: ingester.link.id(), word, seen }).await? {
            Applied::Delivered(delivered) => Ok(delivered.lagging),
            _ => Ok(Vec::new()),
        }
    }
}
