//! What this box has stored of files on which the log has yet to answer. A late answer repeats the question, and never the
//! work: whoever brings the same file again gets the objects of the first try.
//!
//! The log takes that for a repeat of the first try's command, since it has the same objects and the position from before
//! they were stored. So it refuses them if they may have been swept, and the file is then stored anew.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::pin::{Pin, pin};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{MaybeDone, maybe_done};
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio::time::Instant;
use xorcast_catalog::{Position, was_recovered_between};
use xorcast_model::{Digest, ObjectId, Window, cbor};
use xorcast_vault::Far;

use crate::store::AllRows;
use crate::{Digests, Error, Ingester, Lane, Pass, TimedFile};

/// A sweep may take them after that.
const KEPT_FOR: Duration = Duration::from_secs(15 * 60);
const KEPT_BYTES_MAX: usize = 8 << 20;
/// A file waits twice as long at each try, so that it gets through a queue that is longer than the usual wait.
const DOUBLINGS_MAX: u32 = 3;

/// Stands for all that decides a file's objects but its bytes: the definition, the source, the name and the route.
type FileKey = Digest;

#[derive(Default)]
pub(crate) struct Unlisted {
    /// The oldest first.
    kept: Mutex<VecDeque<Kept>>,
    turns: Mutex<BTreeMap<FileKey, Weak<tokio::sync::Mutex<()>>>>,
}

struct Kept {
    name: PassName,
    content: Digest,
    pass: Pass,
    bytes: usize,
    since: Instant,
    repeats: u32,
}

#[derive(Clone, Copy, PartialEq)]
struct PassName {
    file: FileKey,
    /// Of a long file, the newest window that a later pass stores.
    through: Option<Window>,
}

impl Kept {
    fn has_any(&self, objects: &BTreeSet<ObjectId>) -> bool {
        self.pass.objects.iter().any(|(_, it)| objects.contains(&it.id))
    }
}

impl Unlisted {
    /// Whoever brings a file that is being stored waits for that.
    async fn turn(&self, file: FileKey) -> OwnedMutexGuard<()> {
        let turn = {
            let turns = &mut *self.turns.lock();
            turns.retain(|_, it| it.strong_count() > 0);
            let turn = turns.get(&file).and_then(Weak::upgrade).unwrap_or_default();
            turns.insert(file, Arc::downgrade(&turn));
            turn
        };
        turn.lock_owned().await
    }

    fn keep(&self, name: PassName, digests: Digests, pass: &Pass) {
        let (kept, content, bytes) = (&mut *self.kept.lock(), digests.blake3, pass.bytes());
        kept.retain(|it| (it.name, it.content) != (name, content));
        if pass.outcome.is_ok() && !pass.objects.is_empty() && bytes <= KEPT_BYTES_MAX {
            kept.push_back(Kept { name, content, pass: pass.clone(), bytes, since: Instant::now(), repeats: 0 });
        }
        let mut all_bytes: usize = kept.iter().map(|it| it.bytes).sum();
        while all_bytes > KEPT_BYTES_MAX {
            all_bytes -= kept.pop_front().map_or(all_bytes, |it| it.bytes);
        }
    }

    fn may_have(&self, name: PassName) -> bool {
        let kept = &mut *self.kept.lock();
        kept.retain(|it| it.since.elapsed() < KEPT_FOR);
        kept.iter().any(|it| it.name == name)
    }

    fn repeat(&self, name: PassName, content: Digest) -> Option<Pass> {
        let kept = &mut *self.kept.lock();
        let own = kept.iter_mut().find(|it| (it.name, it.content) == (name, content))?;
        own.repeats = own.repeats.saturating_add(1);
        Some(own.pass.clone())
    }

    /// How many times the usual wait the log has to answer on these objects.
    pub fn patience(&self, objects: &BTreeSet<ObjectId>) -> u32 {
        let repeats = self.kept.lock().iter().filter(|it| it.has_any(objects)).map(|it| it.repeats).max();
        1 << repeats.unwrap_or(0).min(DOUBLINGS_MAX)
    }

    /// With all other passes of their files.
    pub fn forget(&self, objects: &BTreeSet<ObjectId>) {
        let kept = &mut *self.kept.lock();
        let files = BTreeSet::from_iter(kept.iter().filter(|it| it.has_any(objects)).map(|it| it.name.file));
        kept.retain(|it| !files.contains(&it.name.file));
    }
}

/// Which of a file's rows a pass stores, and where.
pub(crate) enum Reading {
    /// All, under one window.
    Whole(Window),
    /// Those of the `wanted` windows, each under its own.
    ByTime { lane: Lane, wanted: RangeInclusive<Window>, is_first: bool },
}

impl TimedFile<'_> {
    /// Makes a pass, unless an earlier try has made it. There are no digests if it was broken off.
    pub(crate) async fn store_once<E>(
        &self,
        reading: Reading,
        position: Position,
        digests: impl Future<Output = Result<Digests, E>>,
    ) -> Result<(Pass, Option<Result<Digests, E>>), Error> {
        let (Self { ingester, table, name: file_name, path, .. }, name) = (self, self.name_of(&reading));
        let (_turn, mut digests) = (ingester.turns.unlisted.turn(name.file).await, pin!(maybe_done(digests)));
        if let Some(pass) = self.stored_before(&reading, position, digests.as_mut()).await {
            (self.check_is_unchanged)()?;
            return Ok((pass, Some(output_of(digests).await)));
        }
        let (pass, digests) = match reading {
            Reading::Whole(window) => {
                let (AllRows { tally, objects, spills }, digests) =
                    Box::pin(ingester.store_all(table, window, file_name, path, output_of(digests))).await?;
                (self.check_is_unchanged)()?;
                (Pass { objects, spills, ..Pass::new(tally, window..=window, position) }, Some(digests))
            }
            Reading::ByTime { lane, wanted, .. } => {
                Box::pin(self.store_pass(lane, wanted, position, output_of(digests))).await?
            }
        };
        let pass = Pass { read_at: ingester.read_at(), ..pass };
        digests.iter().flatten().for_each(|&digests| ingester.turns.unlisted.keep(name, digests, &pass));
        Ok((pass, digests))
    }

    /// What an earlier try has stored, unless its keepers have lost too much of it. Nearly every file is new, so `digests`
    /// are awaited only if one of that name is kept.
    pub(crate) async fn stored_before<E>(
        &self,
        reading: &Reading,
        position: Position,
        mut digests: Pin<&mut MaybeDone<impl Future<Output = Result<Digests, E>>>>,
    ) -> Option<Pass> {
        let (Self { ingester, table, .. }, name) = (self, self.name_of(reading));
        if !ingester.turns.unlisted.may_have(name) {
            return None;
        }
        digests.as_mut().await;
        let content = digests.output_mut()?.as_ref().ok()?.blake3;
        let pass = ingester.turns.unlisted.repeat(name, content)?.if_read_alike_by(ingester)?;
        // Rows that were refused for lying too far ahead may not by now.
        let has_moved = matches!(reading, Reading::ByTime { wanted, .. } if *wanted != pass.wanted);
        let objects = Vec::from_iter(pass.objects.iter().map(|it| &it.1));
        let is_useless = has_moved && pass.tally.flaw(&self.name).is_some()
            || was_recovered_between(pass.stored_after, position)
            || ingester.vault.has_lost_margin(objects, Far::of_rows(table)).await;
        (!is_useless).then_some(pass)
    }

    fn name_of(&self, reading: &Reading) -> PassName {
        let Self { ingester, table, source, route, pushed_for, name, .. } = self;
        let (is_history, through) = match reading {
            Reading::Whole(_) => (None, None),
            Reading::ByTime { lane, wanted, is_first } => {
                (Some(*lane == Lane::History), (!is_first).then(|| *wanted.end()))
            }
        };
        let definitions = (&table.definition, ingester.definition_for(table));
        PassName {
            file: Digest::of(&cbor::encode(&(definitions, source, route, pushed_for, name, is_history))),
            through,
        }
    }
}

impl Ingester {
    /// The log has refused these objects, so their files must be stored anew.
    pub fn forget_stored(&self, objects: impl IntoIterator<Item = ObjectId>) {
        self.turns.unlisted.forget(&objects.into_iter().collect());
    }
}

/// Whether or not they have been awaited before.
async fn output_of<T>(mut future: Pin<&mut MaybeDone<impl Future<Output = T>>>) -> T {
    future.as_mut().await;
    future.take_output().expect("it is taken once")
}
