//! Keeps the board. The log has each change before any receiver hears of it. An island's changes go to its boxes instead.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use xorcast_catalog::{Command, SCHEDULER, Setting, WARNINGS};
use xorcast_model::Window;
use xorcast_warn::{Board, Place, Told, View};

use super::watch::{Basis, Sentries, Watch};
use crate::Node;

/// What a visit has shown.
pub(super) struct Learnt {
    pub told: Told,
    pub strays: Board,
}

#[derive(Default)]
pub(super) struct Keeper {
    /// The setting that the board came from, or went into.
    stored: Option<Setting>,
    board: Board,
    seen: Option<Seen>,
}

/// What the board has taken in.
#[derive(PartialEq)]
struct Seen {
    sentries: Sentries,
    /// Of each stale alert, the first window that is overdue and the first that is not.
    overdue: Vec<Option<(Window, Window)>>,
    place: Place,
    /// This box's copy of what the log lacks, on an island.
    kept: Option<Bytes>,
}

impl Keeper {
    pub async fn renew(
        &mut self,
        node: &Node,
        basis: Basis<'_>,
        watch: &Watch,
        stored: Option<Setting>,
        mut sentries: Sentries,
        has_settled: bool,
    ) {
        let is_reset = stored != self.stored;
        sentries.values_mut().for_each(|it| it.is_excused = !has_settled);
        let (unix_ms, place) = (node.best_unix_ms(), basis.place(node));
        let overdue = sentries.values().map(|it| Some((it.overdue(unix_ms)?, it.terms.first_fresh(unix_ms)))).collect();
        let kept = node.watches.kept.sealed().filter(|_| place.island.is_some());
        let seen = Seen { sentries: sentries.clone(), overdue, place: place.clone(), kept: kept.clone() };
        let (learnt, handed) = (std::mem::take(&mut *watch.learnt.lock()), watch.inbox.lock().take());
        if !is_reset && self.seen.as_ref() == Some(&seen) && learnt.is_empty() && handed.is_empty() {
            // No news, but the next visit goes by it.
            watch.view.send_if_modified(|view| {
                view.iter_mut().for_each(|view| Arc::make_mut(view).unix_ms = unix_ms);
                false
            });
            return;
        }
        let is_idle = sentries.is_empty() && stored.is_none() && kept.is_none() && handed.is_empty();
        let (own, logged) = ((!is_reset).then(|| self.board.clone()), stored.clone());
        let follow = move || {
            let logged = || Board::open(logged.as_ref().map(|it| &it.value[..]));
            let open = |sealed: &Bytes| Board::open(Some(sealed)).reckoned(&sentries, &place, unix_ms);
            let before = own.unwrap_or_else(logged);
            let mut board = before.clone().reckoned(&sentries, &place, unix_ms);
            kept.iter().for_each(|it| _ = board.merge(open(it)));
            // A forced recovery may have yet to repeat an alert, whose warnings would end at once.
            let is_ripe = |it: &Board| has_settled || it.warnings().all(|it| sentries.contains_key(&it.0.alert));
            let merge =
                |(digest, sealed)| Some(open(&sealed)).filter(is_ripe).and_then(|it| board.merge(it).then_some(digest));
            let merged = Vec::from_iter(handed.into_iter().filter_map(merge));
            for Learnt { told, strays } in learnt.into_values() {
                board.note(&told);
                board.merge(strays);
            }
            board.follow(&sentries, &place, unix_ms);
            let sealed = (board != before).then(|| match place.island {
                None => board.seal(),
                Some(_) => board.beyond(&logged()).seal(),
            });
            (sealed, merged, board.clone(), View { board, sentries, place, unix_ms })
        };
        let (sealed, merged, board, view) = if is_idle { follow() } else { node.cpu.brief(follow).await };
        let stored = match (sealed, basis) {
            (None, _) => stored,
            (Some(sealed), Basis::Island(_)) => {
                node.watches.kept.merge(node, sealed.into()).await;
                stored
            }
            (Some(value), Basis::Log(lead)) => {
                let (replaces_version, by) = (stored.map_or(0, |it| it.version), node.stamp(SCHEDULER));
                let set = Command::SetSetting { name: WARNINGS.into(), replaces_version, value: value.clone(), by };
                match lead.propose(set).await {
                    Ok(_) => Some(Setting { version: replaces_version + 1, value }),
                    Err(error) => return tracing::warn!(%error, "the log has not taken a change of the warnings"),
                }
            }
        };
        *self = Self { stored, board, seen: Some(seen) };
        watch.inbox.lock().note_merged(merged);
        watch.view.send_replace(Some(Arc::new(view)));
        watch.changes.fetch_add(1, Ordering::Relaxed);
    }
}
