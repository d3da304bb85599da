//! What clients were told, and the checks of it against the promises.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use xorcast_model::Window;

use crate::Outcome;
use crate::engine::rows_of;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// An output is the reference run's bytes, on every file acknowledged before the job and none sent after it.
    RightBytes,
    /// What is acknowledged or committed is on enough disks, and is never lost.
    Durable,
    /// Up to s faulty boxes fail nothing and are not waited for. With more, a job ends or the cluster says why not.
    Progress,
    /// A job ID has one query and one result.
    OneResult,
    /// No box answers from an old state.
    Linearizable,
    /// A final result has the rows that the receipts name and no others, and any result says what it lacks.
    Final,
    /// The same bytes count once on a box, under any name and by either route.
    CountsOnce,
    /// Nothing expires early, and a job over an expired window says so.
    Retention,
    /// A window keeps the SQL and the lookup versions of its first result.
    KeepsQuery,
    /// A finished job holds no memory, and a stopped box no task.
    NoLeak,
    NoPanic,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub promise: Promise,
    pub what: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.what)
    }
}

/// Orders events more finely than the clock does.
pub type Moment = u64;

struct FileRecord {
    window: Window,
    sent: Moment,
    acknowledged: Option<Moment>,
}

#[derive(Clone, Default)]
pub struct JobRecord {
    first_sent: Moment,
    /// The query that the cluster took under this ID, and when a client first heard so.
    pub accepted: Option<(String, Window, Moment)>,
    pub committed: Option<Moment>,
    pub output: Option<Vec<u8>>,
}

pub struct History {
    began: Instant,
    moment: Cell<Moment>,
    files: RefCell<BTreeMap<String, FileRecord>>,
    jobs: RefCell<BTreeMap<String, JobRecord>>,
    outcome: RefCell<Outcome>,
    /// Ends the run at its first violation.
    pub broken: CancellationToken,
}

impl History {
    pub fn new() -> Self {
        let (moment, files, jobs, outcome, broken) = Default::default();
        Self { began: Instant::now(), moment, files, jobs, outcome, broken }
    }

    pub fn now(&self) -> Moment {
        self.moment.replace(self.moment.get() + 1)
    }

    pub fn note(&self, event: impl fmt::Display) {
        tracing::info!("{event}");
        let event = format!("{:9.3} {event}", self.began.elapsed().as_secs_f64());
        self.outcome.borrow_mut().events.push(event);
    }

    pub fn count(&self, what: impl Into<String>) {
        *self.outcome.borrow_mut().counts.entry(what.into()).or_default() += 1;
    }

    pub fn has_counted(&self, what: &str) -> bool {
        self.outcome.borrow().counts.contains_key(what)
    }

    pub fn broke(&self, promise: Promise, what: String) {
        self.note(format_args!("BROKEN {promise:?}: {what}"));
        self.outcome.borrow_mut().violation.get_or_insert(Violation { promise, what });
        self.broken.cancel();
    }

    pub fn outcome(&self) -> Outcome {
        Outcome { simulated: self.began.elapsed(), ..self.outcome.take() }
    }

    pub fn jobs(&self) -> BTreeMap<String, JobRecord> {
        self.jobs.borrow().clone()
    }

    pub fn sending_file(&self, name: &str, window: Window) {
        self.files.borrow_mut().insert(name.into(), FileRecord { window, sent: self.now(), acknowledged: None });
    }

    pub fn file_acknowledged(&self, name: &str) {
        self.files.borrow_mut().get_mut(name).expect("it was sent").acknowledged.get_or_insert(self.now());
    }

    fn acknowledged_before(&self, window: Window, moment: Moment) -> BTreeSet<String> {
        let is_in = |file: &FileRecord| file.window == window && file.acknowledged.is_some_and(|at| at < moment);
        self.files.borrow().iter().filter(|(_, file)| is_in(file)).map(|(name, _)| name.clone()).collect()
    }

    pub fn sending_job(&self, id: &str) {
        let record = JobRecord { first_sent: self.now(), ..JobRecord::default() };
        self.jobs.borrow_mut().entry(id.into()).or_insert(record);
    }

    /// A request that began at `asked` was refused because the window is empty.
    pub fn told_empty(&self, window: Window, asked: Moment) {
        if let Some(name) = self.acknowledged_before(window, asked).first() {
            self.broke(Promise::Durable, format!("window {window} is called empty, but {name} was acknowledged"));
        }
    }

    pub fn told_missing(&self, id: &str, asked: Moment) {
        if self.jobs.borrow()[id].accepted.as_ref().is_some_and(|(.., at)| *at < asked) {
            self.broke(Promise::OneResult, format!("job {id} was accepted, and is now unknown"));
        }
    }

    /// A request that began at `asked` was answered with the job.
    pub fn told_job(&self, id: &str, sql: &str, window: Window, is_committed: bool, asked: Moment) {
        let (mut jobs, now) = (self.jobs.borrow_mut(), self.now());
        let job = jobs.get_mut(id).expect("it was sent");
        let (first_sql, ..) = job.accepted.get_or_insert((sql.into(), window, now));
        if first_sql != sql {
            self.broke(Promise::OneResult, format!("job {id} was accepted as {first_sql:?} and as {sql:?}"));
        }
        if is_committed {
            job.committed.get_or_insert(now);
        } else if job.committed.is_some_and(|at| at < asked) {
            self.broke(Promise::OneResult, format!("job {id} had committed, and now has not"));
        }
    }

    /// `pinned` is what the cluster says that it read. The rows come from here, not from the cluster.
    pub fn told_output(&self, id: &str, pinned: &[String], output: Vec<u8>) {
        let mut jobs = self.jobs.borrow_mut();
        let job = jobs.get_mut(id).expect("it was sent");
        let (sql, window, accepted) = job.accepted.clone().expect("it was seen to commit");
        if job.output.as_ref().is_some_and(|first| *first != output) {
            return self.broke(Promise::OneResult, format!("job {id} has given two different outputs"));
        }
        let distinct: BTreeSet<_> = pinned.iter().cloned().collect();
        if let Some(name) = self.acknowledged_before(window, job.first_sent).difference(&distinct).next() {
            return self.broke(Promise::Durable, format!("job {id} lacks {name}, which was acknowledged before it"));
        }
        let was_sent = |name| self.files.borrow().get(name).is_some_and(|it| it.window == window && it.sent < accepted);
        if let Some(name) = distinct.iter().find(|name| !was_sent(*name)) {
            return self.broke(Promise::OneResult, format!("job {id} reads {name}, which came after it was accepted"));
        }
        let rows: Vec<_> = distinct.iter().flat_map(|name| rows_of(name)).collect();
        let verb = sql.split(' ').next().unwrap_or_default();
        if output != xorcast_toy::reference(verb, &rows) {
            return self.broke(Promise::RightBytes, format!("job {id} ({sql}) differs from the reference run"));
        }
        job.output = Some(output);
    }
}
