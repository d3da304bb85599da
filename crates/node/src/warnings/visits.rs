//! Keeps each receiver up to date. Each has a loop of its own, so none waits for another.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};
use xorcast_catalog::RECEIVERS;
use xorcast_model::Digest;
use xorcast_warn::{Advice, Held, Plan, Receiver, Scope, Sender};

use super::changes::open_receivers;
use super::courier::Courier;
use super::keeper::Learnt;
use super::watch::{Basis, LOOK_INTERVAL, Watch};
use crate::{Node, api};

/// A receiver may have restarted, or an island have spoken.
pub(super) const CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// And up to as long again, since two boxes that take themselves for the leader end each other's visits to a broker.
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(super) async fn run(node: &Node, basis: Basis<'_>, watch: &Watch) {
    loop {
        let setting = basis.setting(node, RECEIVERS);
        let receivers = open_receivers(setting.as_ref().map(|it| &it.value[..]));
        let unvisited = |(name, it): (&String, &Receiver)| {
            (name.clone(), api::Receiver { name: name.clone(), url: it.address(), reached_unix_ms: None, error: None })
        };
        *watch.receivers.lock() = receivers.iter().map(unvisited).collect();
        watch.lives.lock().clear();
        let visits = receivers.iter().map(|(name, it)| keep_visiting(node, basis, watch, name, it));
        let visits = join_all(Vec::from_iter(visits));
        let change = async {
            while basis.setting(node, RECEIVERS) == setting {
                sleep(LOOK_INTERVAL).await;
            }
        };
        tokio::select! { biased;
            () = change => {}
            _ = async { (visits.await, std::future::pending::<()>().await) } => {}
        }
    }
}

async fn keep_visiting(node: &Node, basis: Basis<'_>, watch: &Watch, name: &str, receiver: &Receiver) {
    let sender = Arc::new(Mutex::new(Sender::new(receiver.identity())));
    let (mut courier, mut news, mut check_at) = (Courier::new(node, receiver), watch.view.subscribe(), Instant::now());
    let speaker = (!watch.is_leaders).then(|| node.link.id());
    let tell = |change: &dyn Fn(&mut api::Receiver)| watch.receivers.lock().get_mut(name).into_iter().for_each(change);
    loop {
        let Some(view) = news.wait_for(Option::is_some).await.ok().and_then(|it| it.clone()) else { return };
        let (own, is_check_due) = (sender.clone(), Instant::now() >= check_at);
        let (scope, has_all) = node.cpu.brief(move || own.lock().plan(&view, is_check_due)).await;
        tell(&|it| it.reached_unix_ms = has_all.then(|| node.best_unix_ms()).or(it.reached_unix_ms));
        let Some(scope) = scope else {
            _ = timeout_at(check_at, news.changed()).await;
            continue;
        };
        let (own, read) = (sender.clone(), scope.clone());
        let advise = move |held: Held| async move {
            if let Basis::Log(lead) = basis {
                lead.confirm().await.ok()?;
            }
            watch.lives.lock().extend(held.life.clone().map(|it| (name.to_owned(), it)));
            let view = watch.view.borrow().clone()?;
            let Advice { notices, told, strays } = node.cpu.brief(move || own.lock().advise(&read, held, &view)).await;
            if !told.warnings.is_empty() || !strays.levels.is_empty() {
                watch.learnt.lock().insert(name.to_owned(), Learnt { told, strays });
            }
            Some(notices)
        };
        let reads_all = scope == Scope::All;
        let failure = courier.visit(Plan { scope, speaker }, advise).await.err();
        sender.lock().finish(failure.is_none());
        if reads_all {
            check_at = Instant::now() + CHECK_INTERVAL;
            // It may only hold too much. The next visit reads a part.
            if failure.is_some() {
                continue;
            }
        }
        let error = failure.clone().or_else(|| sender.lock().lack());
        tell(&|status| {
            if let Some(error) = error.as_ref().filter(|_| status.error.is_none()) {
                tracing::warn!(receiver = name, error, "warnings cannot be sent, and will be tried again");
            }
            status.error.clone_from(&error);
        });
        if failure.is_some() {
            let chance = Digest::of(&(node.best_unix_ms() + i64::from(node.link.id().0)).to_le_bytes()).0[0];
            tokio::join!(sleep(RETRY_DELAY.mul_f64(1.0 + f64::from(chance) / 256.0)), courier.replace());
        }
    }
}
