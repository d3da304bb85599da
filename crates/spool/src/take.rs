//! Takes one claimed file: has its rows stored and listed, and then removes it or sets it aside.

use std::collections::BTreeSet;

use xorcast_catalog::{Intake, Label, Position, Refusal, Rejection, Rule, Source, input};
use xorcast_ingest::{Digests, Error, Ingester, Lane, Pass, Result, Tally, TimedFile};
use xorcast_model::engine::{EngineError, FileNotes, TableInfo};
use xorcast_model::{CheckedPath, Digest, Window};

use crate::disk::{FileKind, is_passing};
use crate::folder::Entry;

/// A file that cannot be read is shown in this many windows at most.
const SUSPECT_WINDOWS_MAX: usize = 96;

pub(crate) enum Taken {
    Done,
    Listed(FileNotes),
    /// It is still there, and must be taken in the other lane.
    IsHistory,
}

pub(crate) struct Taker {
    pub ingester: Ingester,
    pub table: TableInfo,
    /// The log had come this far before anything was stored.
    pub position: Position,
    pub entry: Entry,
    /// The entry's. All reads of one try must agree.
    pub content: CheckedPath,
    pub now_unix_s: i64,
    /// For how long every try has failed.
    pub failing_for: std::time::Duration,
}

impl Taker {
    /// The file is gone from its folder if it is taken. Trying again lists nothing twice.
    pub async fn take_file(&self, lane: Lane) -> Result<Taken> {
        let outcome = self.take_or_refuse(lane).await;
        let Some(first) = outcome.as_ref().err().and_then(Error::first_reading) else { return outcome };
        let ingester = self
            .ingester
            .reading_as(first, &self.table, self.position, self.content.clone(), Label::bare(&self.name()))
            .await?;
        Self { ingester, table: self.table.clone(), entry: self.entry.clone(), content: self.content.clone(), ..*self }
            .take_or_refuse(lane)
            .await
    }

    async fn take_or_refuse(&self, lane: Lane) -> Result<Taken> {
        match self.try_file(lane).await {
            // The same bytes would meet this again, and hold up the receipts behind them for ever.
            Err(Error::Invalid(why)) => {
                let digests = self.digests().await.ok();
                self.refuse(digests, format!("{}: {why}", self.name()), BTreeSet::new()).await.map(|()| Taken::Done)
            }
            outcome => outcome,
        }
    }

    async fn try_file(&self, lane: Lane) -> Result<Taken> {
        // A link could make the box read, and copy into the grid, a file that the collector may not.
        if self.entry.status.kind != FileKind::File {
            self.refuse(None, format!("{}: not a regular file", self.name()), BTreeSet::new()).await?;
            return Ok(Taken::Done);
        }
        let _turn = self.ingester.admit(lane).await;
        let _hold = self.ingester.vault.hold_puts();
        let check = || self.check_unchanged();
        let file = self.timed_file(&check);
        // A power cut could otherwise bring back a part of a file that has been listed, and that would count as another.
        let sync = self.entry.folder.disk.sync_file(&self.entry.path());
        let (stored, synced) = futures::join!(file.store(lane, self.digests()), sync);
        let Some((pass, digests)) = stored? else { return Ok(Taken::IsHistory) };
        if let (Ok(digests), true) = (&digests, pass.outcome.is_err() || pass.tally.set_aside_rows() > 0) {
            self.ingester.check_is_unread(&self.table, &file.source, *digests, None).await?;
        }
        match (&pass.outcome, digests.map(|it| Digests { unpacked: pass.tally.unpacked, ..it })) {
            (_, Err(error)) if is_passing(&error, self.failing_for) => Err(error.into()),
            (_, Err(error)) => self.refuse(None, format!("{}: {error}", self.name()), BTreeSet::new()).await,
            (Err(error @ EngineError::Local(_)), _) => Err(Error::unavailable(error)),
            (Err(error), Ok(it)) => {
                self.refuse(Some(it), error.to_string(), pass.tally.rows.into_keys().collect()).await
            }
            (Ok(()), Ok(digests)) => {
                synced?;
                let windows = pass.tally.rows.keys().copied().collect();
                match self.deliver(&file, digests, pass).await {
                    // Some of these windows may have its rows by now.
                    Err(Error::Invalid(why)) => {
                        self.refuse(Some(digests), format!("{}: {why}", self.name()), windows).await
                    }
                    outcome => return outcome,
                }
            }
        }?;
        Ok(Taken::Done)
    }

    pub fn timed_file<'a>(&'a self, check_is_unchanged: &'a (dyn Fn() -> Result<()> + Sync)) -> TimedFile<'a> {
        TimedFile {
            ingester: &self.ingester,
            table: &self.table,
            position: self.position,
            source: self.source(),
            route: xorcast_catalog::Route::Spooled,
            pushed_for: None,
            path: self.content.clone(),
            name: Label::bare(&self.name()),
            now_unix_s: self.now_unix_s,
            check_is_unchanged,
        }
    }

    /// All its sound rows have been listed before. Nothing that this reading finds may put them in doubt.
    fn is_repeat(&self) -> bool {
        self.ingester.first_reading().is_some_and(|first| first.windows.is_some())
    }

    /// To where its file lies once it is claimed.
    pub fn follow(&mut self, claimed: Entry) {
        (self.content, self.entry) = (claimed.path().into(), claimed);
    }

    pub fn name(&self) -> String {
        self.entry.name.to_string_lossy().into_owned()
    }

    pub async fn digests(&self) -> std::io::Result<Digests> {
        let (disk, path) = (self.entry.folder.disk.clone(), self.content.clone());
        self.ingester.cpu.heavy(move || Digests::of(disk.open(&path)?)).await
    }

    /// A writer that opened the file just before the claim can still change it.
    pub fn check_unchanged(&self) -> Result<()> {
        let changed = || Error::unavailable(format!("{} changed while it was read", self.name()));
        self.entry.is_unchanged().then_some(()).ok_or_else(changed)
    }

    pub fn remove(&self) -> Result<()> {
        self.check_unchanged()?;
        if Label::parse(&self.name()).is_some() {
            self.entry.folder.forget_reason(&self.name());
        }
        Ok(self.entry.folder.disk.remove(&self.entry.path())?)
    }

    async fn deliver(&self, file: &TimedFile<'_>, digests: Digests, mut pass: Pass) -> Result<Taken> {
        let notes = self.ingester.examine(&self.table, file.path.clone(), file.name.clone()).await?;
        let label = Label::new(&self.name(), digests.sha256);
        // Other options may read all of it, so such a file is kept whole.
        let bad_values = pass.tally.bad_values();
        if bad_values.is_none() {
            self.set_strays_aside(&label, &mut pass.tally).await?;
        }
        if let Some(flaw) = pass.tally.flaw(&file.name).filter(|_| pass.tally.rows.is_empty() && !self.is_repeat()) {
            self.reject(digests.sha256, digests.unpacked, &label.of_strays(), flaw, BTreeSet::new()).await?;
            return self.remove().map(|()| Taken::Listed(notes));
        }
        match file.list(&label.to_string(), digests, &notes, pass).await {
            Err(Error::Refused(why @ Refusal::Input(input::Refusal::Withdrawn))) => {
                self.set_aside(label, why.to_string()).await.map(|()| Taken::Done)
            }
            Err(Error::Refused(Refusal::Input(input::Refusal::Invalid(why))))
                if self.ingester.first_reading().is_some() =>
            {
                self.set_aside(label, why).await.map(|()| Taken::Done)
            }
            Err(error) => Err(error),
            Ok(_) => match bad_values {
                Some(reason) => self.set_aside(label, reason).await,
                None => self.remove(),
            }
            .map(|()| Taken::Listed(notes)),
        }
    }

    async fn set_strays_aside(&self, label: &Label, tally: &mut Tally) -> Result<()> {
        let Some(reason) = tally.about_strays(&self.name()) else { return Ok(()) };
        let (folder, label, strays) = (self.entry.folder.clone(), label.of_strays(), std::mem::take(&mut tally.strays));
        tracing::warn!(table = self.table.name, file = %label, reason, "set rows aside");
        Ok(self.ingester.cpu.brief(move || folder.set_aside(&label, &strays, &reason)).await?)
    }

    /// Tells the log, and then sets the file aside. `windows` are where its rows belong, as far as can be told.
    pub async fn refuse(&self, digests: Option<Digests>, reason: String, windows: BTreeSet<Window>) -> Result<()> {
        self.content.check()?;
        let sha256 = digests.map_or_else(|| self.stand_in_digest(), |it| it.sha256);
        let label = Label::new(&self.name(), sha256);
        if self.is_repeat() {
            let advice = "The rows of its first copy still count, so withdraw that before you send a mended file";
            return self.set_aside(label, format!("{reason}. {advice}")).await;
        }
        self.reject(sha256, digests.and_then(|it| it.unpacked), &label, reason.clone(), windows).await?;
        self.set_aside(label, reason).await
    }

    /// Names a file whose content cannot be read. It differs from file to file, so no refused file overwrites another.
    pub fn stand_in_digest(&self) -> Digest {
        Digest::of(format!("{:?}", (&self.entry.name, self.entry.status)).as_bytes())
    }

    pub async fn set_aside(&self, label: Label, reason: String) -> Result<()> {
        tracing::warn!(table = self.table.name, file = %label, reason, "set a file aside");
        let entry = self.entry.clone();
        Ok(self.ingester.cpu.brief(move || entry.refuse(&label, &reason)).await?)
    }

    async fn reject(
        &self,
        sha256: Digest,
        unpacked: Option<Digest>,
        label: &Label,
        reason: String,
        windows: BTreeSet<Window>,
    ) -> Result<()> {
        // The box may have missed a change of the table, and the file may fit its new definition.
        let table = self.ingester.table(&self.table.name).await?;
        if table.created_at > self.position || self.ingester.table_info(table.definition).await? != self.table {
            return Err(Refusal::Swept.into());
        }
        let mut windows: BTreeSet<_> = windows.into_iter().rev().take(SUSPECT_WINDOWS_MAX).collect();
        if windows.is_empty() {
            // The last file of a window is written just after its close.
            let window_s = self.table.window_s;
            windows.insert(Window::containing(self.now_unix_s - i64::from(window_s / 30), window_s));
        }
        let rejection = Rejection {
            name: label.to_string(),
            reason,
            windows,
            unpacked: unpacked.filter(|_| self.ingester.catalog.rules().has(Rule::KnownResends)),
        };
        self.ingester
            .take_in(
                &self.table.name,
                Intake::Reject { source: self.source(), via: self.ingester.link.id(), sha256, rejection },
            )
            .await
            .map(drop)
    }

    pub fn source(&self) -> Source {
        Source::new(self.ingester.link.id(), &self.entry.folder.source)
    }
}
