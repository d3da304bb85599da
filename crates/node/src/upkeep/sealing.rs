//! The leader moves the listings of old windows out of the voters' memory, into manifests on their segments.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use xorcast_catalog::{Command, Draft, Leadership, Manifest, Position, Sealed, Sealing, State, input};
use xorcast_vault::Unread;

use super::steward;
use crate::{Error, Node, Result};

/// In the time that a window must be quiet.
const LOOKS: u32 = 120;
/// A block stays for this many after a change, so that a command which has had it brought back finds it.
const QUIET_LOOKS: usize = 6;
/// With so many times the files that voters should hold, windows are sealed though they still get files. Late rows keep
/// a whole day's from being quiet, and each revision would fetch the manifests of all that follow it.
const CROWDED_FACTOR: usize = 10;
/// Disks may fail to read for a while only, so a lost manifest is waited for: this part of the quiet time.
const LOST_DIVISOR: u32 = 4;
/// With more, the voters' memory goes before any command.
const PAUSED_FILES_MAX: usize = 1 << 20;
const DRAFTS_PER_LOOK_MAX: usize = 128;
const SEALED_AT_ONCE_MAX: usize = 4;
/// Keepers may be lost meanwhile, and no survey sees a manifest before the log has it.
const STORED_AGE_MAX: Duration = Duration::from_secs(60);

/// The manifests that no keeper has, and since when surveys have said so.
#[derive(Default)]
pub(super) struct Lost(Mutex<BTreeMap<Position, Instant>>);

impl Lost {
    pub fn set(&self, ids: Vec<Position>) {
        let since = &mut *self.0.lock();
        *since = ids.into_iter().map(|id| (id, since.get(&id).copied().unwrap_or_else(Instant::now))).collect();
    }

    fn take_older_than(&self, age: Duration) -> Vec<Position> {
        self.0.lock().extract_if(.., |_, since| since.elapsed() >= age).map(|(id, _)| id).collect()
    }
}

/// What has become of a manifest that may have been lost.
pub(crate) enum Rescue {
    Readable,
    OutOfReach,
    GivenUp,
}

/// Until it is given up, none of its files can be sent again. This box may still have its bytes.
pub(crate) async fn rescue_or_give_up(
    node: &Node,
    lead: &Leadership,
    manifest: &Manifest,
    accepts_loss: bool,
    who: &str,
) -> Result<Rescue> {
    let Some((_, unread)) = node.vault.unreadable(vec![&manifest.stored.object]).await?.pop_first() else {
        return Ok(Rescue::Readable);
    };
    if lead.manifests.kept(manifest.stored.digest).is_some() {
        lead.unseal(&[manifest.id]).await?;
        return Ok(Rescue::Readable);
    } else if unread == Unread::OutOfReach && !accepts_loss {
        return Ok(Rescue::OutOfReach);
    } else if lead.state(|state| state.input().manifest(manifest.id) != Some(manifest)) {
        return Err(Error::unavailable(format!("{manifest} has just been moved")));
    }
    tracing::error!(%manifest, "a manifest is lost");
    let (files, rows) = manifest.totals().fold((0, 0), |(files, rows), (_, it)| (files + it.files, rows + it.rows));
    // First, so that no change of leader can leave the loss without its line.
    let what = format!("gave up {files} files with {rows} rows, since {manifest} cannot be read");
    lead.propose(Command::Note { what, by: node.stamp(who) }).await?;
    lead.propose(input::Command::Sealing(Sealing::GiveUp(manifest.id)).into()).await?;
    Ok(Rescue::GivenUp)
}

pub(super) async fn run(node: &Node, lead: &Leadership, lost: &Lost) {
    let (config, mut positions) = (&lead.context.config, VecDeque::new());
    loop {
        sleep(config.seal_after / LOOKS).await;
        for id in lost.take_older_than(config.seal_after / LOST_DIVISOR) {
            if let Some(manifest) = lead.state(|state| state.input().manifest(id).cloned()) {
                _ = rescue_or_give_up(node, lead, &manifest, false, "repair").await;
            }
        }
        positions.push_back(lead.state(State::position));
        let Some(quiet_since) = positions.drain(..positions.len().saturating_sub(QUIET_LOOKS)).next() else { continue };
        let before_unix_ms = node.best_unix_ms().saturating_sub(config.seal_after.as_millis() as i64);
        let files_max = config.unsealed_files_max;
        // Or a command would never have all its manifests at once. An operator may have to repeat it.
        let is_awaited = lead.manifests.were_many_unsealed_within(config.seal_after / LOST_DIVISOR);
        if is_awaited && lead.state(|state| state.input().unsealed_files()) < PAUSED_FILES_MAX {
            continue;
        }
        let (outlived, due) = lead.study(move |state| plan(state, files_max, before_unix_ms, quiet_since)).await;
        for id in outlived {
            _ = lead.unseal(&[id]).await;
        }
        let seal = async |(draft, sealed): (Draft, Sealed)| {
            if let Err(error) = seal(node, lead, draft, sealed).await {
                tracing::debug!(%error, "a manifest was not sealed");
            }
        };
        stream::iter(Vec::from_iter(due.into_iter().map(seal))).buffer_unordered(SEALED_AT_ONCE_MAX).count().await;
    }
}

/// What to unseal, and what to seal.
fn plan(
    state: &State,
    files_max: usize,
    before_unix_ms: i64,
    quiet_since: Position,
) -> (Vec<Position>, Vec<(Draft, Sealed)>) {
    let (input, files) = (state.input(), state.input().unsealed_files());
    let (mut excess, before_unix_ms) = match files.saturating_sub(files_max * CROWDED_FACTOR) {
        0 => (files.saturating_sub(files_max), before_unix_ms),
        _ => (files.saturating_sub(files_max), i64::MAX),
    };
    let mut drafts = input.drafts(before_unix_ms, quiet_since, state.position()).take(DRAFTS_PER_LOOK_MAX);
    let mut due = Vec::new();
    while excess > 0
        && let Some(draft) = drafts.next()
    {
        let sealed = input.contents_of(&draft);
        excess = excess.saturating_sub(sealed.file_count());
        due.push((draft, sealed));
    }
    (input.outlived_manifests().map(|it| it.id).take(DRAFTS_PER_LOOK_MAX).collect(), due)
}

async fn seal(node: &Node, lead: &Leadership, draft: Draft, sealed: Sealed) -> Result<()> {
    let (bytes, began) = (sealed.to_bytes(), Instant::now());
    node.catalog.manifests().keep(bytes.clone());
    let stored = steward::store_on(node, draft.segment, &bytes).await?;
    if began.elapsed() > STORED_AGE_MAX.mul_f64(node.link.slowness()) {
        return Err(Error::unavailable("it was stored too long ago"));
    }
    lead.propose(input::Command::Sealing(Sealing::Seal(draft, stored)).into()).await?;
    Ok(())
}
