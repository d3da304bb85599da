//! Judges every alert's newest result, keeps the board, and visits the receivers. The leader does, and so does the first
//! box of an island. Each alert and each receiver has a loop of its own, so none waits for another.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use xorcast_catalog::{Leadership, RankedSchedule, Setting, WARNINGS};
use xorcast_model::{Moment, SegmentId, Window};
use xorcast_warn::{Place, Sentry, View};

use super::courier::Errands;
use super::handover::{Inbox, Kept};
use super::keeper::{Keeper, Learnt};
use super::options::terms_of;
use super::report::Reports;
use super::{committed, formers, handover, live, visits};
use crate::{Node, api};

pub(super) const LOOK_INTERVAL: Duration = Duration::from_millis(500);
/// A box that has just taken over calls nothing stale before it could have caught up.
const SETTLING: Duration = Duration::from_secs(10);

/// By alert.
pub(super) type Sentries = BTreeMap<String, Sentry>;

#[derive(Default)]
pub(crate) struct Watches {
    /// This box's, as an island's first box and as leader.
    own: [Mutex<Weak<Watch>>; 2],
    pub(super) errands: Errands,
    pub(super) kept: Kept,
    pub(super) reports: Reports,
}

#[derive(Default)]
pub(super) struct Watch {
    pub is_leaders: bool,
    /// `None` while the board is not known.
    pub view: watch::Sender<Option<Arc<View>>>,
    /// Counts the changes of the view, but for its time and place.
    pub changes: AtomicU64,
    pub receivers: Mutex<BTreeMap<String, api::Receiver>>,
    /// By receiver, when each Alertmanager started.
    pub lives: Mutex<BTreeMap<String, String>>,
    /// By receiver, until the board has taken it in.
    pub learnt: Mutex<BTreeMap<String, Learnt>>,
    pub inbox: Mutex<Inbox>,
}

#[derive(Clone, Copy)]
pub(super) enum Basis<'a> {
    Log(&'a Leadership),
    Island(SegmentId),
}

/// What the log says, at one moment.
struct Orders {
    schedules: Vec<RankedSchedule>,
    board: Option<Setting>,
}

/// One alert's place among the sentries.
pub(super) struct Post<'a> {
    pub of: &'a RankedSchedule,
    pub all: &'a [RankedSchedule],
    sentries: &'a watch::Sender<Sentries>,
}

impl Post<'_> {
    /// Waits for the first judgement.
    pub async fn may_lack_keys(&self) -> bool {
        let answer = |all: &Sentries| all.get(&self.of.name)?.may_lack_keys();
        self.sentries
            .subscribe()
            .wait_for(|all| answer(all).is_some())
            .await
            .is_ok_and(|all| answer(&all) == Some(true))
    }

    pub fn tell(&self, news: impl FnOnce(&mut Sentry)) {
        self.sentries
            .send_modify(|all| all.get_mut(&self.of.name).into_iter().zip([news]).for_each(|(it, news)| news(it)));
    }
}

impl Watches {
    pub(super) fn present(&self) -> Option<Arc<Watch>> {
        self.own.iter().find_map(|it| it.lock().upgrade())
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
    let watch = Arc::new(Watch { is_leaders: matches!(basis, Basis::Log(_)), ..Watch::default() });
    *node.watches.own[usize::from(watch.is_leaders)].lock() = Arc::downgrade(&watch);
    let besides = async {
        match basis {
            Basis::Log(lead) => formers::close_out(node, lead, &watch).await,
            Basis::Island(_) => handover::spread(node).await,
        }
    };
    tokio::join!(biased; judge(node, basis, &watch), visits::run(node, basis, &watch), besides);
}

impl Basis<'_> {
    fn orders(self, node: &Node) -> Orders {
        match self {
            Self::Log(lead) => {
                lead.state(|it| Orders { schedules: it.ranked_schedules(), board: it.setting(WARNINGS) })
            }
            Self::Island(_) => {
                let briefing = node.live.briefing();
                Orders { schedules: briefing.all_schedules(), board: briefing.settings.get(WARNINGS).cloned() }
            }
        }
    }

    pub fn setting(self, node: &Node, name: &str) -> Option<Setting> {
        match self {
            Self::Log(lead) => lead.state(|it| it.setting(name)),
            Self::Island(_) => node.live.briefing().settings.get(name).cloned(),
        }
    }

    pub fn place(self, node: &Node) -> Place {
        match self {
            Self::Log(_) => {
                let dark = node.dark_segments().into_iter().map(SegmentId);
                Place { away: dark.chain(node.lookout.poor_segments()).collect(), ..Place::default() }
            }
            Self::Island(segment) => {
                let grid = node.link.grid();
                let near =
                    BTreeSet::from_iter(node.live.boxes_in_reach().into_iter().filter_map(|it| grid.segment_of(it)));
                let away = grid.segments().into_iter().filter(|it| !near.contains(it)).collect();
                Place { island: Some(segment), away, log_heard_unix_ms: node.live.log_heard_unix_ms().unwrap_or(0) }
            }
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
