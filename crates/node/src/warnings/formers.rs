//! Closes out a receiver that was changed or removed. The log keeps it until it has been told, so it may be down meanwhile.

use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use xorcast_catalog::{Leadership, RECEIVERS, SCHEDULER, Setting};
use xorcast_model::cbor;
use xorcast_warn::{Former, Held, Plan, Receiver, Receivers, Scope, TOPICS_PER_VISIT};

use super::changes::{RECEIVERS_MAX, open_receivers};
use super::courier::Courier;
use super::visits::CHECK_INTERVAL;
use super::watch::{Basis, LOOK_INTERVAL, Watch};
use crate::Node;

const SETTING: &str = "former receivers of warnings";
/// One that has not answered for so long is gone.
const PATIENCE_MS: i64 = 7 * 86_400_000;

fn open(value: Option<&[u8]>) -> Vec<Former> {
    value.and_then(|it| cbor::decode(it).ok()).unwrap_or_default()
}

impl Node {
    /// Comes before the change itself. If that fails, the entry waits unused.
    pub(super) async fn note_former(&self, who: &str, name: &str, next: Option<&Receiver>) -> crate::Result<()> {
        let setting = self.catalog.setting(RECEIVERS.into(), self.deadline()).await?;
        let present = open_receivers(setting.as_ref().map(|it| &it.value[..])).remove(name);
        let Some(receiver) = present.filter(|it| next.is_none_or(|next| !next.is_twin_of(it))) else { return Ok(()) };
        let former = Former { name: name.to_owned(), receiver, since_unix_ms: self.best_unix_ms() };
        let add = |value: Option<&[u8]>| {
            let mut all = open(value);
            all.retain(|it| !it.receiver.is_twin_of(&former.receiver));
            all.drain(..all.len().saturating_sub(RECEIVERS_MAX - 1));
            all.push(former.clone());
            Ok(Some(cbor::encode(&all).into()))
        };
        self.change_setting(who, SETTING, add).await
    }
}

/// For as long as this box leads.
pub(super) async fn close_out(node: &Node, lead: &Leadership, watch: &Watch) {
    loop {
        let closer = Closer { node, lead, watch, settings: settings(lead) };
        let [formers, receivers] = closer.settings.each_ref().map(|it| it.as_ref().map(|it| &it.value[..]));
        let (formers, receivers) = (open(formers), open_receivers(receivers));
        let all = join_all(Vec::from_iter(formers.iter().map(|it| closer.close(it, &receivers))));
        let change = async {
            while settings(lead) == closer.settings {
                sleep(LOOK_INTERVAL).await;
            }
        };
        tokio::select! { biased;
            () = change => {}
            _ = async { (all.await, std::future::pending::<()>().await) } => {}
        }
    }
}

fn settings(lead: &Leadership) -> [Option<Setting>; 2] {
    lead.state(|state| [SETTING, RECEIVERS].map(|name| state.setting(name)))
}

struct Closer<'a> {
    node: &'a Node,
    lead: &'a Leadership,
    watch: &'a Watch,
    /// It goes by these.
    settings: [Option<Setting>; 2],
}

impl Closer<'_> {
    async fn close(&self, former: &Former, present: &Receivers) {
        let Self { node, lead, watch, .. } = *self;
        let (mut courier, mut has_told) = (Courier::new(node, &former.receiver), false);
        let mut whole_from = Instant::now();
        // Nothing ends there before its heir has it, nor before it is known whether another receiver leads there too.
        let may_begin = |(name, it): (&String, &Receiver)| {
            let status = watch.receivers.lock().get(name).map(|it| (it.reached_unix_ms.is_some(), it.error.is_some()));
            let (has_all, has_failed) = status.unwrap_or_default();
            let is_known = has_failed || !former.receiver.is_routed_as(it);
            !former.receiver.is_twin_of(it) && (has_all || (*name != former.name && is_known))
        };
        while node.best_unix_ms() < former.since_unix_ms + PATIENCE_MS {
            // The receivers' loops have heard of a change by then.
            sleep(2 * LOOK_INTERVAL).await;
            // An island goes on sending to it until it is back, and then has yet to hand in its warnings.
            if !Basis::Log(lead).place(node).away.is_empty() {
                whole_from = Instant::now() + CHECK_INTERVAL;
            }
            let is_whole = Instant::now() >= whole_from;
            if !present.iter().all(may_begin) || (has_told && !is_whole) {
                continue;
            }
            let alike = present.iter().filter(|it| former.receiver.is_routed_as(it.1));
            let in_use = Vec::from_iter(alike.filter_map(|it| watch.lives.lock().get(it.0).cloned()));
            match self.bid_farewell(&courier, &in_use, is_whole).await {
                Ok(true) if is_whole => break,
                Ok(is_done) => has_told = is_done,
                Err(_) => _ = tokio::join!(sleep(CHECK_INTERVAL), courier.replace()),
            }
        }
        let forget = |value: Option<&[u8]>| {
            Ok(Some(cbor::encode(&Vec::from_iter(open(value).into_iter().filter(|it| it != former))).into()))
        };
        while node.change_setting(SCHEDULER, SETTING, forget).await.is_err() {
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Gives true if there was nothing left to tell. An Alertmanager whose life is `in_use` has only changed its address.
    async fn bid_farewell(&self, courier: &Courier<'_>, in_use: &[String], is_whole: bool) -> Result<bool, String> {
        let Some(view) = self.watch.view.borrow().clone() else { return Ok(false) };
        let board = &view.board;
        let firing = Vec::from_iter(board.warnings().map(|it| it.0.clone()));
        let mut scopes =
            Vec::from_iter(firing.chunks(TOPICS_PER_VISIT).map(|it| Scope::Topics(it.iter().cloned().collect())));
        scopes.push(Scope::All);
        let is_done = &AtomicBool::new(true);
        for scope in scopes {
            let advise = move |held: Held| async move {
                self.lead.confirm().await.ok().filter(|_| settings(self.lead) == self.settings)?;
                let notices = if in_use.iter().any(|it| Some(it) == held.life.as_ref()) {
                    Vec::new()
                } else {
                    held.farewell(board, !is_whole)
                };
                is_done.fetch_and(notices.is_empty(), Ordering::Relaxed);
                Some(notices)
            };
            courier.visit(Plan { scope, speaker: Some(self.node.link.id()) }, advise).await?;
        }
        Ok(is_done.load(Ordering::Relaxed))
    }
}
