//! One source: its meters, a broker that may be down, and a sender that retries with other batches through other boxes.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use xorcast_model::writes::WriteFormat;
use xorcast_model::{NodeId, Window};
use xorcast_node::stream::{Ack, Request};
use xorcast_toy::{Row, timed_file};

use super::{TABLE, WINDOW_S, is_harsh, is_varied};
use crate::engine::SILENCE_S;
use crate::world::World;

pub const DOWN_S_MAX: i64 = 50;

pub struct Sender<'a> {
    world: &'a World<'a>,
    number: u32,
    pub ack: Ack,
    /// How many `ALTER`s that change values have been answered.
    pub alters: Cell<u64>,
    lateness_s: i64,
    node: Cell<NodeId>,
    /// It writes to any box each time, as behind a load balancer.
    roams: bool,
    /// How far each meter's rows are ahead of the time when they are made.
    leads_s: Vec<i64>,
    /// Each row is made at the end of an interval this long. With 0, one is made each second.
    interval_s: i64,
    /// It has sent rows to these.
    boxes: RefCell<BTreeSet<NodeId>>,
    /// What the meters say then is gone for good.
    deaf_unix_s: Range<i64>,
    /// Then it waits at the broker.
    down_unix_s: Range<i64>,
    /// In the order of their making. A row's value is its time.
    readings: RefCell<Vec<Reading>>,
}

struct Reading {
    row: Row,
    is_heard: bool,
    /// Its meter is slow by more than the lateness.
    is_late: bool,
    /// [`Sender::alters`] when it was first sent.
    alters: Option<u64>,
    /// The answers that it got: from which box and when, if only that box had it.
    answers: Vec<Option<(NodeId, Instant)>>,
}

impl<'a> Sender<'a> {
    pub fn new(world: &'a World<'a>, number: u32, lateness_s: u32, interval_s: i64) -> Self {
        let outage = |share, lengths_s: &[i64]| {
            let from_unix_s = world.unix_ms() / 1000 + 10 + world.random(|rng| rand::Rng::random_range(rng, 0..100));
            from_unix_s..from_unix_s + if world.chance(share) { world.pick(lengths_s) } else { 0 }
        };
        let deaf_unix_s = outage(0.15, &[i64::from(SILENCE_S), 12, 30]);
        let slow_s =
            if deaf_unix_s.is_empty() || is_varied(world) { world.pick(&[0, i64::from(lateness_s)]) } else { 0 };
        let mut sender = Self {
            world,
            number,
            ack: world.pick(&[Ack::Grid, Ack::Box]),
            alters: Cell::new(0),
            lateness_s: lateness_s.into(),
            node: Cell::new(world.any_box()),
            roams: world.chance(0.2),
            leads_s: vec![0, 0, -slow_s, world.pick(&[0, 45, 3_600])],
            interval_s,
            boxes: RefCell::default(),
            deaf_unix_s,
            down_unix_s: outage(0.4, &[3, 20, DOWN_S_MAX]),
            readings: RefCell::default(),
        };
        if is_varied(world) && world.chance(0.7) {
            sender.leads_s.extend([0; 45].into_iter().chain([-slow_s, world.pick(&[45, 70]), 70]));
            if is_harsh(world) {
                sender.leads_s.extend([-45, -70, world.pick(&[-8, -70, -3_600])]);
            }
        }
        let Self { ack, roams, leads_s, deaf_unix_s, down_unix_s, .. } = &sender;
        world.history.note(format_args!(
            "@{number}: {ack:?}, roams: {roams}, {leads_s:?}, deaf {deaf_unix_s:?}, down {down_unix_s:?}"
        ));
        sender
    }

    pub async fn run(&self) {
        let world = self.world;
        let (mut made_unix_s, mut next) = (world.unix_ms() / 1000 - 1, 0);
        let (pause_ms, patience) = (world.pick(&[300, 1_000, 4_000]), Duration::from_secs(world.pick(&[2, 10])));
        loop {
            let now_unix_s = world.unix_ms() / 1000;
            (made_unix_s + 1..=now_unix_s).for_each(|unix_s| self.make(unix_s));
            made_unix_s = now_unix_s;
            // The sender is killed, and starts again from what it had noted as sent.
            if world.chance(0.02) {
                next -= next.min(world.pick(&[3, 40]));
            }
            let end = self.readings.borrow().len().min(next + world.pick(&[8, 50, 1_000]) * self.leads_s.len() / 4);
            if end > next && !self.down_unix_s.contains(&now_unix_s) {
                let is_answered = self.write(next..end, patience).await;
                world.history.count(format!("writes that were answered: {is_answered}"));
                next = if is_answered { end } else { next };
                if self.roams || (!is_answered && world.chance(0.6)) {
                    self.node.set(world.any_box());
                }
            }
            let is_behind = next + 2 * self.leads_s.len() <= self.readings.borrow().len();
            sleep(Duration::from_millis(if is_behind { 100 } else { pause_ms })).await;
        }
    }

    fn make(&self, unix_s: i64) {
        if unix_s % self.interval_s.max(1) != 0 {
            return;
        }
        for (meter, &lead_s) in (self.number * self.leads_s.len() as u32..).zip(&self.leads_s) {
            let (row, is_heard) =
                ((meter, (unix_s + lead_s - self.interval_s) as u64), !self.deaf_unix_s.contains(&unix_s));
            // A fast meter's lost rows leave a gap in that meter alone, which no box can see.
            if is_heard || lead_s == 0 {
                let is_late = -lead_s > self.lateness_s;
                self.readings.borrow_mut().push(Reading { row, is_heard, is_late, alters: None, answers: Vec::new() });
            }
        }
    }

    async fn write(&self, places: Range<usize>, patience: Duration) -> bool {
        let timed = |it: &Reading| it.is_heard.then_some((it.row, Some(it.row.1 as i64)));
        let body = timed_file(&Vec::from_iter(self.readings.borrow()[places.clone()].iter().filter_map(timed))).into();
        let (request, node) = (Request { source: self.source(), ack: self.ack, body }, self.node.get());
        let began = Instant::now();
        for reading in &mut self.readings.borrow_mut()[places.clone()] {
            reading.alters.get_or_insert(self.alters.get());
        }
        self.boxes.borrow_mut().insert(node);
        let answer =
            self.world.ask(node, patience, async |it| it.streams().write(TABLE, WriteFormat::File, request).await);
        let is_answered = matches!(answer.await, Some(Ok(_)));
        for reading in self.readings.borrow_mut()[places].iter_mut().filter(|it| is_answered && it.is_heard) {
            reading.answers.push((self.ack == Ack::Box).then_some((node, began)));
        }
        is_answered
    }

    pub fn node(&self) -> NodeId {
        self.node.get()
    }

    pub fn may_have_rows_on(&self, node: NodeId) -> bool {
        self.ack == Ack::Box && self.boxes.borrow().contains(&node)
    }

    pub fn source(&self) -> String {
        format!("@{}", self.number)
    }

    pub fn has_written(&self) -> bool {
        self.readings.borrow().iter().any(|it| !it.answers.is_empty())
    }

    pub fn lead_s(&self) -> i64 {
        self.leads_s.iter().copied().fold(0, i64::max)
    }

    pub fn has_gap_near(&self, window: Window, lateness_s: u32) -> bool {
        let due_unix_s = window.start_unix_s + i64::from(WINDOW_S + lateness_s);
        let pace_s = self.interval_s.max(1);
        let near = window.start_unix_s - pace_s..=due_unix_s + self.interval_s;
        self.deaf_unix_s.clone().any(|it| it % pace_s == 0 && near.contains(&it))
    }

    pub fn made_rows(&self, window: Window) -> Vec<Row> {
        self.rows(window, |it| Some(it.row))
    }

    pub fn timely_rows(&self, window: Window) -> Vec<Row> {
        self.rows(window, |it| (!it.is_late).then_some(it.row))
    }

    /// Those that got a success, but for the ones that only a lost disk had. Each comes with the `ALTER` that it must have been
    /// read by. A box that answers by itself may be cut off, and then goes by the last definition that it knew.
    pub fn safe_rows(&self, window: Window) -> Vec<(Row, u64)> {
        let lost = &self.world.faults.borrow().disk_last_lost;
        let is_safe = |answer: &Option<(NodeId, Instant)>| answer.is_none_or(|(node, at)| lost.get(&node) < Some(&at));
        let alters = |it: &Reading| it.alters.filter(|_| self.ack == Ack::Grid).unwrap_or(0);
        self.rows(window, |it| it.answers.iter().any(is_safe).then(|| (it.row, alters(it))))
    }

    fn rows<T>(&self, window: Window, select: impl Fn(&Reading) -> Option<T>) -> Vec<T> {
        let is_within = |it: &&Reading| Window::containing(it.row.1 as i64, WINDOW_S) == window;
        self.readings.borrow().iter().filter(is_within).filter_map(select).collect()
    }
}
