//! Judges every alert's newest result, keeps the board, and visits the receivers. The leader does, and so does the first
//! box of an island. Each alert and each receiver has a loop of its own, so none waits for another.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use xorcast_catalog::{Command, Leadership, RECEIVERS, RankedSchedule, SCHEDULER, Setting, WARNINGS};
use xorcast_model::{Digest, Moment, SegmentId, Window};
use xorcast_warn::{Board, Place, Receiver, Receivers, Sender, Sentry, Told, View};

use super::changes::open_receivers;
use super::courier::{Courier, Errands};
use super::options::terms_of;
use super::{committed, live};
use crate::{Node, api};

const LOOK_INTERVAL: Duration = Duration::from_millis(500);
/// A receiver may have restarted, or an island have spoken.
const VISIT_INTERVAL: Duration = Duration::from_secs(10);
/// And up to as long again, since two boxes that visit a broker at once end each other's visits.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A box that has just taken over calls nothing stale before it could have caught up.
const SETTLING: Duration = Duration::from_secs(10);

/// By alert.
type Sentries = BTreeMap<String, Sentry>;

#[derive(Default)]
pub(crate) struct Watches {
    /// This box's, as an island's first box and as leader.
    own: [Mutex<Weak<Watch>>; 2],
    pub(super) errands: Errands,
}

#[derive(Default)]
struct Watch {
    /// `None` while the board is not known.
    view: watch::Sender<Option<View>>,
    receivers: Mutex<BTreeMap<String, api::Receiver>>,
    /// By receiver, until the board has taken it in.
    told: Mutex<BTreeMap<String, Told>>,
}

#[derive(Clone, Copy)]
enum Basis<'a> {
    Log(&'a Leadership),
    Island(SegmentId),
}

/// What the log says, at one moment.
#[derive(PartialEq)]
struct Orders {
    schedules: Vec<RankedSchedule>,
    board: Option<Setting>,
    receivers: Receivers,
}

/// One alert's place among the sentries.
pub(super) struct Post<'a> {
    pub of: &'a RankedSchedule,
    pub all: &'a [RankedSchedule],
    sentries: &'a watch::Sender<Sentries>,
}

impl Post<'_> {
    pub fn tell(&self, news: impl FnOnce(&mut Sentry)) {
        self.sentries
            .send_modify(|all| all.get_mut(&self.of.name).into_iter().zip([news]).for_each(|(it, news)| news(it)));
    }
}

impl Watches {
    pub(super) fn report(&self) -> Option<(View, Vec<api::Receiver>)> {
        let watch = self.own.iter().find_map(|it| it.lock().upgrade())?;
        Some((watch.view.borrow().clone()?, watch.receivers.lock().values().cloned().collect()))
    }
}

pub(super) async fn run(node: Node) {
    let (node, live) = (&node, &node.live);
    // A stranded leader leaves it to its island, which has the readings that the log cannot get.
    let as_leader = async |lead: Leadership| loop {
        tokio::select! { biased;
            () = live.until_stranded(true) => {}
            () = keep_watch(node, Basis::Log(&lead)) => {}
        }
        live.until_stranded(false).await;
    };
    let on_islands = async {
        loop {
            live.until_coordinates_island(true).await;
            let segment = node.link.grid().segment_of(node.link.id()).unwrap_or_default();
            tokio::select! { biased;
                () = live.until_coordinates_island(false) => {}
                () = keep_watch(node, Basis::Island(segment)) => {}
            }
        }
    };
    tokio::join!(biased; node.catalog.while_leading(as_leader), on_islands);
}

async fn keep_watch(node: &Node, basis: Basis<'_>) {
    let watch = Arc::new(Watch::default());
    *node.watches.own[usize::from(matches!(basis, Basis::Log(_)))].lock() = Arc::downgrade(&watch);
    tokio::join!(biased; judge(node, basis, &watch), send(node, basis, &watch));
}

impl Basis<'_> {
    fn orders(self, node: &Node) -> Orders {
        let (schedules, [board, receivers]) = match self {
            Self::Log(lead) => {
                lead.state(|it| (it.ranked_schedules(), [WARNINGS, RECEIVERS].map(|name| it.setting(name))))
            }
            Self::Island(_) => {
                let briefing = node.live.briefing();
                (briefing.all_schedules(), [WARNINGS, RECEIVERS].map(|name| briefing.settings.get(name).cloned()))
            }
        };
        Orders { schedules, board, receivers: open_receivers(receivers.as_ref().map(|it| &it.value[..])) }
    }

    fn place(self, node: &Node) -> Place {
        let dark = || node.dark_segments().into_iter().map(SegmentId);
        match self {
            Self::Log(_) => Place::Leader(dark().chain(node.lookout.poor_segments()).collect()),
            Self::Island(segment) => Place::Island(segment),
        }
    }

    /// The last window whose result the alert has, or is not owed.
    fn presumed(self, node: &Node, RankedSchedule { name, schedule, .. }: &RankedSchedule) -> Option<Window> {
        let closed = |unix_ms| Moment::new(unix_ms, schedule.window_s).closed;
        let first =
            closed(schedule.alert.as_ref()?.defined_unix_ms.max(schedule.from.start_unix_s.saturating_mul(1000)));
        Some(first).max(match self {
            Self::Log(lead) => lead.state(|state| committed::newest(state, name)).map(|it| it.0),
            Self::Island(_) => node.live.log_heard_unix_ms().map(closed),
        })
    }
}

/// The alerts' loops begin again whenever a schedule changes.
async fn judge(node: &Node, basis: Basis<'_>, watch: &Watch) {
    let (mut keeper, sentries) = (Keeper::default(), watch::Sender::new(Sentries::new()));
    let settled_at = Instant::now() + SETTLING.mul_f64(node.link.slowness());
    loop {
        let all = &basis.orders(node).schedules;
        let sentry = |it: &RankedSchedule| {
            let (terms, kept) = (terms_of(&it.schedule)?, sentries.borrow().get(&it.name).cloned());
            let new = || Some(Sentry::new(terms.clone(), basis.presumed(node, it)?));
            Some((it.name.clone(), kept.filter(|kept| kept.terms == terms).or_else(new)?))
        };
        sentries.send_replace(all.iter().filter_map(sentry).collect());
        let follow = async |of| match basis {
            Basis::Log(lead) => committed::follow(node, lead.clone(), Post { of, all, sentries: &sentries }).await,
            Basis::Island(_) => live::follow(node, Post { of, all, sentries: &sentries }).await,
        };
        let follows = join_all(Vec::from_iter(all.iter().filter(|it| it.schedule.alert.is_some()).map(follow)));
        let keep = async {
            let mut news = sentries.subscribe();
            while let Some(orders) = Some(basis.orders(node)).filter(|it| it.schedules == *all) {
                let sentries = news.borrow_and_update().clone();
                keeper.renew(node, basis, watch, orders.board, sentries, Instant::now() >= settled_at).await;
                _ = timeout(LOOK_INTERVAL, news.changed()).await;
            }
        };
        tokio::select! { biased;
            () = keep => {}
            _ = async { (follows.await, std::future::pending::<()>().await) } => {}
        }
    }
}

/// Keeps the board. The log has each change before any receiver hears of it.
#[derive(Default)]
struct Keeper {
    board: Board,
    /// That of the setting which the board came from, or went into.
    version: u64,
    /// What the board has taken in, with each alert's overdue window.
    seen: Option<(Sentries, Vec<Option<Window>>)>,
}

impl Keeper {
    async fn renew(
        &mut self,
        node: &Node,
        basis: Basis<'_>,
        watch: &Watch,
        stored: Option<Setting>,
        mut sentries: Sentries,
        has_settled: bool,
    ) {
        let (version, sealed) = stored.map_or((0, None), |it| (it.version, Some(it.value)));
        if version != self.version {
            *self = Self { board: Board::open(sealed.as_deref()), version, seen: None };
        }
        sentries.values_mut().for_each(|it| it.is_excused = !has_settled);
        let (unix_ms, place) = (node.best_unix_ms(), basis.place(node));
        let overdue = Vec::from_iter(sentries.values().map(|it| it.overdue(unix_ms)));
        let seen = Some((sentries.clone(), overdue));
        let told = std::mem::take(&mut *watch.told.lock());
        if self.seen == seen && told.is_empty() {
            // No news, but the next visit goes by it.
            watch.view.send_if_modified(|view| {
                view.iter_mut().for_each(|view| (view.unix_ms, view.place) = (unix_ms, place.clone()));
                false
            });
            return;
        }
        let (before, alerts) = (self.board.clone(), sentries.clone());
        let island = if let Basis::Island(segment) = basis { Some(segment) } else { None };
        let follow = move || {
            let mut board = before.clone();
            told.values().for_each(|it| board.note(it));
            board.follow(&alerts, island, unix_ms);
            ((board != before).then(|| board.seal()), board)
        };
        let (sealed, board) = if sentries.is_empty() && version == 0 { follow() } else { node.cpu.brief(follow).await };
        if let (Some(value), Basis::Log(lead)) = (sealed, basis) {
            let set = Command::SetSetting {
                name: WARNINGS.into(),
                replaces_version: version,
                value,
                by: node.stamp(SCHEDULER),
            };
            match lead.propose(set).await {
                Ok(_) => self.version += 1,
                Err(error) => return tracing::warn!(%error, "the log has not taken a change of the warnings"),
            }
        }
        (self.board, self.seen) = (board.clone(), seen);
        watch.view.send_replace(Some(View { board, sentries, place, unix_ms }));
    }
}

async fn send(node: &Node, basis: Basis<'_>, watch: &Watch) {
    loop {
        let receivers = basis.orders(node).receivers;
        let unvisited = |(name, it): (&String, &Receiver)| {
            (name.clone(), api::Receiver { name: name.clone(), url: it.address(), reached_unix_ms: None, error: None })
        };
        *watch.receivers.lock() = receivers.iter().map(unvisited).collect();
        let visits =
            join_all(Vec::from_iter(receivers.iter().map(|(name, it)| keep_visiting(node, basis, watch, name, it))));
        let change = async {
            while basis.orders(node).receivers == receivers {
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
    let (mut sender, mut courier, mut news) = (Sender::default(), Courier::new(node, receiver), watch.view.subscribe());
    _ = news.wait_for(Option::is_some).await.map(drop);
    loop {
        let (own, views) = (&mut sender, &mut news);
        let advise = move |held| async move {
            if let Basis::Log(lead) = basis {
                lead.confirm().await.ok()?;
            }
            let view = views.borrow_and_update().clone()?;
            own.advise(held, view).await
        };
        let (error, unix_ms) = (courier.visit(advise).await.err(), node.best_unix_ms());
        let told = sender.finish(error.is_none()).filter(|it| !it.warnings.is_empty());
        watch.told.lock().extend(told.map(|it| (name.to_owned(), it)));
        if let Some(status) = watch.receivers.lock().get_mut(name) {
            if let Some(error) = error.as_ref().filter(|_| status.error.is_none()) {
                tracing::warn!(receiver = name, error, "warnings cannot be sent, and will be tried again");
            }
            status.reached_unix_ms = error.is_none().then_some(unix_ms).or(status.reached_unix_ms);
            status.error.clone_from(&error);
        }
        if error.is_some() {
            let chance = Digest::of(&(unix_ms + i64::from(node.link.id().0)).to_le_bytes()).0[0];
            tokio::join!(sleep(RETRY_DELAY.mul_f64(1.0 + f64::from(chance) / 256.0)), courier.replace());
        } else {
            _ = timeout(VISIT_INTERVAL, news.changed()).await;
        }
    }
}
