//! Results, the boxes that judge them, and receivers.

use std::collections::BTreeMap;

use xorcast_model::{SegmentId, Window};
use xorcast_warn::{
    Advice, Board, Chain, Columns, Counting, Finding, Held, Input, Judgement, Ledger, Link, LinkKind, Notice, Place,
    Read, Record, Scope, Sender, Sentry, Sight, Statement, Statements, Subject, Terms, Topic, Version, View, judge,
};

pub const KEYS: [&str; 3] = ["a", "b,\"", ""];
pub const WINDOW_S: i64 = 60;
pub const STALE_AFTER_S: i64 = 120;

/// What a result has of a key.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Load {
    Over,
    Fine,
    /// It lacks no more than the alert allows.
    NearlyWhole,
    Short,
    /// Nothing says what is due.
    Uncounted,
    /// The alert's condition is NULL.
    Undecided,
    Absent,
    /// It has its readings, and the next schedule dropped it.
    Dropped,
}

pub type Loads = [Load; 3];

pub fn terms() -> Terms {
    let (window_s, stale_after_ms) = (WINDOW_S as u32, STALE_AFTER_S * 1000);
    Terms {
        key: "k".into(),
        when: Some("over".into()),
        missing_max: 0.05,
        window_s,
        stale_after_ms,
        defined_unix_ms: 1,
    }
}

pub fn window(index: i64) -> Window {
    Window { start_unix_s: index * WINDOW_S }
}

pub fn topic(key: &str) -> Topic {
    Topic { alert: "x".into(), subject: Subject::Key(key.into()) }
}

pub fn stale(island: Option<SegmentId>) -> Topic {
    Topic { alert: "x".into(), subject: Subject::Stale(island) }
}

/// By the real rule, for the alert x over a forecast over a count. Revision 0 is live.
pub fn finding(index: i64, revision: u32, loads: Loads) -> Finding {
    finding_during(&[], index, revision, loads)
}

/// Its results could not read these segments. Before that, every key was nearly whole.
pub fn finding_during(unread: &[SegmentId], index: i64, revision: u32, loads: Loads) -> Finding {
    let (mut ledger, mut statements) = (Ledger::default(), BTreeMap::new());
    let mut chain = Chain { top: "x".into(), unread: unread.iter().copied().collect(), ..Chain::default() };
    for (name, source) in [("load", None), ("forecast", Some("load")), ("x", Some("forecast"))] {
        let [count, expected] = ["n", "due"].map(|it| source.is_none().then(|| it.into()));
        let columns = Columns { key: "k".into(), count, expected };
        let mut tally = |loads| ledger.tally(&output(name, index, loads), &columns).unwrap().into();
        let (tally, before_cut) = (tally(loads), vec![tally([Load::NearlyWhole; 3])]);
        let input = source.map_or(Input::Readings, |it| Input::Results(it.into()));
        let link = |it: &str| Link { window: window(index), result: Some(it.into()), kind: LinkKind::Own };
        let reads = [("t".into(), Read { links: Vec::from_iter(source.map(link)), ..Read::of(input.clone()) })].into();
        chain
            .records
            .insert(name.into(), Record { schedule: name.into(), tally, before_cut, reads, ..Record::default() });
        let counting = if source.is_none() { Counting::Stated } else { Counting::Nothing };
        statements
            .insert(name.into(), Statement { counting, inputs: [("t".into(), input)].into(), ..Statement::default() });
    }
    let version = Version { revision, gathered_unix_ms: (revision == 0).into(), ..Version::before(1, window(index)) };
    let finding = Finding::read(version, &output("x", index, loads), &terms()).unwrap();
    let judgement = judge(&terms(), &Statements::new("x".into(), statements), &chain, &ledger, &finding);
    Finding { sight: Sight::Judged(judgement), ..finding }
}

/// A further key is always fine, so that no result is empty.
fn output(schedule: &str, index: i64, loads: Loads) -> Vec<u8> {
    let mut csv = csv::Writer::from_writer(Vec::new());
    csv.write_record(["kw", "k", "n", "due", "over"]).unwrap();
    for (key, load) in KEYS.into_iter().zip(loads).chain([("other", Load::Fine)]) {
        let [count, due, over] = match load {
            Load::Over => ["5000", "10000", "True"],
            Load::NearlyWhole => ["9500", "10000", "False"],
            Load::Short => ["9499", "10000", "False"],
            Load::Uncounted => ["10000", "", "False"],
            Load::Undecided => ["10000", "10000", ""],
            Load::Absent => continue,
            Load::Dropped if schedule == "forecast" => continue,
            Load::Fine | Load::Dropped => ["10000", "10000", "False"],
        };
        csv.write_record([&index.to_string(), key, count, due, over]).unwrap();
    }
    csv.into_inner().unwrap()
}

/// Its results count readings of just these keys.
pub fn hearing(keys: &[&str]) -> Sight {
    Sight::Judged(Judgement { heard: Some(keys.iter().map(|&it| it.into()).collect()), ..Judgement::default() })
}

/// All keys fire, though the first has no readings.
pub fn from_history(index: i64) -> Finding {
    let sight = hearing(&[]);
    Finding { sight, ..finding(index, 1, [Load::Over; 3]) }
}

/// The leader's place.
pub fn without(segment: SegmentId) -> Place {
    Place { away: [segment].into(), ..Place::default() }
}

pub fn island_of(segment: SegmentId) -> Place {
    let away = (0..4).map(SegmentId).filter(|&it| it != segment).collect();
    Place { island: Some(segment), away, log_heard_unix_ms: 0 }
}

/// The leader, or an island's first box.
#[derive(Clone)]
pub struct Judge(pub View);

impl Judge {
    pub fn new(board: &Board, presumed: i64, place: Place) -> Self {
        let sentries = [("x".into(), Sentry::new(terms(), window(presumed)))].into();
        Self(View { board: Board::open(Some(&board.clone().seal())), sentries, place, unix_ms: 0 })
    }

    /// Just after that window's close. A finding comes first without what is behind it.
    pub fn look(&mut self, closed: i64, finding: Option<Finding>) {
        let View { board, sentries, place, unix_ms } = &mut self.0;
        *unix_ms = window(closed).close_unix_ms(WINDOW_S as u32) + 1;
        for finding in finding.into_iter().flat_map(|it| [Finding { sight: Sight::Pending, ..it.clone() }, it]) {
            sentries.get_mut("x").unwrap().see(finding);
            board.follow(sentries, place, *unix_ms);
        }
        board.follow(sentries, place, *unix_ms);
    }
}

/// Either takes the last word. Alertmanager knows a warning by its `since` too, and forgets those that have ended.
#[derive(Default)]
pub struct Receiver {
    pub is_broker: bool,
    pub life: u32,
    /// It acknowledges words on this, and keeps none.
    pub drops: Option<Topic>,
    pub held: BTreeMap<(Topic, String), Notice>,
    pub raised: BTreeMap<Topic, usize>,
}

impl Receiver {
    /// A broker drops all but the start of its replay.
    pub fn read(&self, scope: &Scope) -> Held {
        let all = self.held.values().cloned();
        let notices = match scope {
            Scope::All => all.take(if self.is_broker { 1 } else { usize::MAX }).collect(),
            Scope::Topics(topics) => all.filter(|it| topics.contains(&it.topic)).collect(),
        };
        let life = (!self.is_broker).then(|| self.life.to_string());
        Held { life, notices, is_partial: self.is_broker || *scope != Scope::All }
    }

    pub fn advice(&self, Judge(view): &Judge, sender: &mut Sender) -> Advice {
        sender.advise(&Scope::All, self.read(&Scope::All), view)
    }

    pub fn take(&mut self, notices: &[Notice]) {
        for notice in notices.iter().filter(|it| Some(&it.topic) != self.drops.as_ref()) {
            let place = (notice.topic.clone(), if self.is_broker { String::new() } else { notice.since.clone() });
            let was_firing = self.held.insert(place, notice.clone()).is_some_and(|it| it.is_firing);
            *self.raised.entry(notice.topic.clone()).or_default() += usize::from(notice.is_firing && !was_firing);
            self.held.retain(|_, it| it.is_firing || self.is_broker);
        }
    }

    /// A check, and all the visits that it leads to. Gives how many words they wrote.
    pub fn visit(&mut self, Judge(view): &Judge, sender: &mut Sender) -> usize {
        let (mut written, mut is_check_due) = (0, true);
        for _ in 0..10 {
            let (Some(scope), _) = sender.plan(view, is_check_due) else { return written };
            let notices = sender.advise(&scope, self.read(&scope), view).notices;
            self.take(&notices);
            sender.finish(true);
            (written, is_check_due) = (written + notices.len(), is_check_due && scope != Scope::All);
        }
        panic!("it never comes to rest")
    }

    pub fn firing(&self, topic: &Topic) -> usize {
        self.held.values().filter(|it| it.is_firing && it.topic == *topic).count()
    }
}

/// It has judged one window.
pub fn judge_at(place: Place, index: i64, loads: Loads) -> Judge {
    let mut judge = Judge::new(&Board::default(), 0, place.clone());
    judge.look(index, Some(finding(index, place.island.is_none().into(), loads)));
    judge
}

pub fn keys_on(board: &Board) -> [bool; 3] {
    KEYS.map(|key| board.warning(&topic(key)).is_some())
}
