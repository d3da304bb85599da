//! Where live results are asked for. The coordinator works them out only while somebody has asked lately, and they travel
//! only to a box that asks, once.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};
use xorcast_catalog::{NamedFile, RankedSchedule, window_after};
use xorcast_model::{Digest, NodeId, Window, cbor};
use xorcast_net::{Class, Service};

use crate::calls::Request;
use crate::{Figures, Live, first_recent};

/// A reader who asks each minute keeps the figures coming.
const INTEREST_LASTS: Duration = Duration::from_secs(100);
/// Any request waits so long for the first figures, and for a coordinator.
const FIRST_WAIT: Duration = Duration::from_secs(10);
/// Beyond that, for a slow link.
const TRANSFER_WAIT_MAX: Duration = Duration::from_secs(20);
const RETRY_DELAY: Duration = Duration::from_millis(250);
const FORWARDS_MAX: u8 = 2;
/// For the lists of files of past figures, and again for the figures that a box has fetched.
const KEPT_BYTES_MAX: usize = 8 << 20;
const ID_PREFIX: &str = "live-";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Question {
    #[n(0)]
    pub schedule: String,
    /// Otherwise the newest that has rows.
    #[n(1)]
    pub window: Option<Window>,
}

#[derive(Clone, Debug, PartialEq, thiserror::Error, Encode, Decode)]
#[cbor(flat)]
pub enum NoFigures {
    #[error("there is no schedule {0:?} with live results")]
    #[n(0)]
    NoSchedule(#[n(0)] String),
    #[error("{0}")]
    #[n(1)]
    Invalid(#[n(0)] String),
    #[error("{0}")]
    #[n(2)]
    NotNow(#[n(0)] String),
    #[error("no box in reach makes live results just now")]
    #[n(3)]
    NoCoordinator,
}

type Answer = Result<Figures, NoFigures>;
type Files = BTreeMap<String, Vec<NamedFile>>;

#[derive(Clone, Encode, Decode)]
struct Ask {
    #[n(0)]
    question: Question,
    #[n(1)]
    after: Option<String>,
    #[n(2)]
    wait_ms: u64,
    #[n(3)]
    forwards: u8,
    /// How the ID begins of the figures that the asker has, unless it wants only the label.
    #[n(4)]
    has: Option<String>,
}

#[derive(Encode, Decode)]
struct WhichInput(#[n(0)] String);

#[derive(Clone, Encode, Decode)]
struct Compressed(#[cbor(n(0), with = "cbor::shared")] Bytes);

impl Request for Ask {
    const SERVICE: Service = Service(106);
    const CLASS: Class = Class::Plain;
    type Reply = Answer;
}

impl Request for WhichInput {
    const SERVICE: Service = Service(107);
    const CLASS: Class = Class::Plain;
    type Reply = Option<Compressed>;
}

#[derive(Default)]
pub(crate) struct Desk {
    /// `None` unless this box coordinates.
    counter: watch::Sender<Option<Counter>>,
    /// When a reader last asked this box.
    read_at: watch::Sender<Option<Instant>>,
    inputs: Mutex<VecDeque<(String, Compressed)>>,
    /// One fetch at a time, so that many readers of a box cost the air of one.
    fetched: tokio::sync::Mutex<VecDeque<(Instant, Question, Figures)>>,
}

#[derive(Default)]
struct Counter {
    schedules: Vec<RankedSchedule>,
    questions: BTreeMap<Question, Asked>,
}

struct Asked {
    first_at: Instant,
    last_at: Instant,
    answer: Option<Answer>,
}

impl Desk {
    pub async fn until_read(&self) {
        _ = self.read_at.subscribe().wait_for(|at| at.is_some_and(|at| at.elapsed() < INTEREST_LASTS)).await;
    }

    pub fn forget_unused(&self) {
        if let Ok(mut fetched) = self.fetched.try_lock() {
            fetched.retain(|(at, ..)| at.elapsed() < INTEREST_LASTS);
        }
    }
}

/// The coordinator's side. It takes questions until it is dropped.
pub struct Shift(Live);

impl Drop for Shift {
    fn drop(&mut self) {
        self.0.desk.counter.send_replace(None);
    }
}

impl Shift {
    pub fn begin(live: &Live, schedules: Vec<RankedSchedule>) -> Self {
        live.desk.counter.send_replace(Some(Counter { schedules, ..Counter::default() }));
        Self(live.clone())
    }

    pub fn note_schedules(&self, schedules: &[RankedSchedule]) {
        self.0.desk.change(|counter| {
            counter.questions.retain(|question, asked| {
                asked.last_at.elapsed() < INTEREST_LASTS && check(schedules, question, self.0.unix_s()).is_ok()
            });
            (counter.schedules != schedules).then(|| counter.schedules = schedules.to_vec()).is_some()
        });
    }

    pub fn questions(&self, schedule: &str) -> Vec<Question> {
        let counter = self.0.desk.counter.borrow();
        counter.iter().flat_map(|it| it.questions.keys()).filter(|it| it.schedule == schedule).cloned().collect()
    }

    pub fn has_questions(&self) -> bool {
        self.0.desk.counter.borrow().as_ref().is_some_and(|it| !it.questions.is_empty())
    }

    /// Whether a reader of the `open` window has spent half of its wait for the first figures.
    pub fn is_overdue(&self, schedule: &str, open: Window) -> bool {
        self.0.desk.counter.borrow().iter().flat_map(|it| &it.questions).any(|(question, asked)| {
            let is_of_open = question.schedule == schedule && question.window.is_none_or(|it| it == open);
            is_of_open && asked.answer.is_none() && asked.first_at.elapsed() >= FIRST_WAIT / 2
        })
    }

    pub fn answer(&self, question: &Question, answer: Result<Figures, NoFigures>) {
        let gist = |answer: &Answer| answer.as_ref().map(|it| it.label.id.clone()).map_err(NoFigures::clone);
        self.0.desk.change(|counter| {
            let Some(Asked { answer: known, .. }) = counter.questions.get_mut(question) else { return false };
            let new = gist(&answer);
            known.replace(answer).is_none_or(|old| gist(&old) != new)
        });
    }

    /// How the ID begins of the figures for these files. `rest` is all else that they depend on.
    pub async fn name(&self, files: Files, rest: Digest) -> String {
        let list = self.0.cpu.brief(move || cbor::encode_compressed(&files)).await;
        let digest = Digest::of(&[&list[..], &rest.0].concat()).to_string();
        let (id, inputs) =
            (format!("{ID_PREFIX}{}-{}", self.0.link.id().0, &digest[..20]), &mut *self.0.desk.inputs.lock());
        inputs.retain(|it| it.0 != id);
        inputs.push_front((id.clone(), Compressed(list)));
        keep_within_limit(inputs, |(id, list)| id.len() + list.0.len());
        id
    }
}

impl Desk {
    fn change(&self, change: impl FnOnce(&mut Counter) -> bool) {
        self.counter.send_if_modified(|counter| counter.as_mut().is_some_and(change));
    }
}

/// The first always stays.
fn keep_within_limit<T>(kept: &mut VecDeque<T>, bytes_of: impl Fn(&T) -> usize) {
    let mut bytes = 0;
    kept.truncate(kept.iter().take_while(|it| (bytes += bytes_of(it), bytes).1 <= KEPT_BYTES_MAX).count().max(1));
}

pub(crate) fn serve(live: &Live) {
    live.serve(async |live: Live, ask: Ask| {
        if live.desk.counter.borrow().is_none() {
            let next = Some(live.coordinator()).filter(|&it| it != live.link.id() && ask.forwards < FORWARDS_MAX);
            let ask = Ask { forwards: ask.forwards + 1, ..ask };
            return live.call(next.ok_or(NoFigures::NoCoordinator)?, &ask).await.ok_or(NoFigures::NoCoordinator)?;
        }
        let figures = live.wait_at_counter(&ask).await?;
        let is_wanted = ask.has.is_some_and(|id| id != figures.label.id);
        Ok(if is_wanted { figures } else { Figures { compressed: Bytes::new(), ..figures } })
    });
    live.serve(async |live: Live, WhichInput(id)| {
        live.desk.inputs.lock().iter().find(|it| id.starts_with(&it.0)).map(|it| it.1.clone())
    });
}

fn check(
    schedules: &[RankedSchedule],
    Question { schedule: name, window }: &Question,
    now_unix_s: i64,
) -> Result<(), NoFigures> {
    let ranked = schedules.iter().find(|it| it.name == *name).ok_or_else(|| NoFigures::NoSchedule(name.clone()))?;
    if !ranked.reach.is_one_window() {
        return Err(NoFigures::Invalid(format!(
            "schedule {name:?} reads results or several windows, so it has no live results"
        )));
    }
    window.map_or(Ok(()), |window| check_window(ranked, window, now_unix_s))
}

/// Whether the schedule may have a live result for it now.
pub fn check_window(
    RankedSchedule { name, schedule, .. }: &RankedSchedule,
    window: Window,
    now_unix_s: i64,
) -> Result<(), NoFigures> {
    let window_s = schedule.window_s;
    Err(if window != Window::containing(window.start_unix_s, window_s) {
        NoFigures::Invalid(format!("no window of schedule {name:?} starts at {window}"))
    } else if window < first_recent(now_unix_s, window_s) {
        NoFigures::NotNow(format!("window {window} is too old for a live result: ask for its committed one"))
    } else if window > window_after(Window::containing(now_unix_s, window_s), window_s.into()) {
        NoFigures::NotNow(format!("window {window} has not begun"))
    } else {
        return Ok(());
    })
}

impl Live {
    /// The newest figures in reach. With `after` or if there are none, it waits for as long as `wait`.
    pub async fn figures(
        &self,
        question: Question,
        after: Option<String>,
        wait: Duration,
    ) -> Result<Figures, NoFigures> {
        let (began, limit) = (Instant::now(), wait.max(FIRST_WAIT) + TRANSFER_WAIT_MAX.mul_f64(self.link.slowness()));
        loop {
            self.desk.read_at.send_replace(Some(Instant::now()));
            let wait_ms = wait.saturating_sub(began.elapsed()).as_millis() as u64;
            let ask = Ask { question: question.clone(), after: after.clone(), wait_ms, forwards: 0, has: None };
            match timeout_at(began + limit, self.fetch(ask)).await.map_err(|_| NoFigures::NoCoordinator)? {
                Err(NoFigures::NoCoordinator) if began.elapsed() < wait.max(FIRST_WAIT + FIRST_WAIT / 2) => {
                    sleep(RETRY_DELAY).await;
                }
                answer => return answer,
            }
        }
    }

    async fn fetch(&self, ask: Ask) -> Answer {
        let coordinator = self.coordinator();
        // Behind a bad uplink a call can hang for long, and the leader has nothing for a segment that is set apart.
        let call = async |ask: &Ask| {
            let answer = tokio::select! { biased;
                answer = self.call(coordinator, ask) => answer,
                () = self.until(|| self.is_apart() && !self.is_near(coordinator)) => None,
            };
            answer.ok_or(NoFigures::NoCoordinator)?
        };
        let first = call(&ask).await?;
        let mut fetched = self.desk.fetched.lock().await;
        let known = fetched.iter().position(|it| it.1 == ask.question).and_then(|at| fetched.remove(at)).map(|it| it.2);
        let has = known.as_ref().map(|it| it.label.id.clone()).unwrap_or_default();
        let mut figures = match has == first.label.id {
            true => first,
            false => call(&Ask { wait_ms: 0, has: Some(has), ..ask.clone() }).await?,
        };
        if let Some(known) = known.filter(|it| it.label.id == figures.label.id) {
            figures.compressed = known.compressed;
        }
        fetched.push_front((Instant::now(), ask.question, figures.clone()));
        keep_within_limit(&mut fetched, |it| it.2.compressed.len());
        Ok(figures)
    }

    async fn wait_at_counter(&self, Ask { question, after, wait_ms, .. }: &Ask) -> Answer {
        let (began, wait, mut counter) =
            (Instant::now(), Duration::from_millis(*wait_ms), self.desk.counter.subscribe());
        let schedule = &question.schedule;
        loop {
            let mut known = Err(NoFigures::NoCoordinator);
            self.desk.change(|counter| {
                known = check(&counter.schedules, question, self.unix_s()).map(|()| {
                    let new = Asked { first_at: Instant::now(), last_at: Instant::now(), answer: None };
                    let asked = counter.questions.entry(question.clone()).or_insert(new);
                    asked.last_at = Instant::now();
                    asked.answer.clone()
                });
                false
            });
            let known = match known {
                // It may have been set just now.
                Err(NoFigures::NoSchedule(_)) if began.elapsed() < 2 * RETRY_DELAY => {
                    sleep(RETRY_DELAY).await;
                    continue;
                }
                known => known?,
            };
            let (patience, otherwise) = match known {
                Some(Ok(figures)) if Some(&figures.label.id) != after.as_ref() => return Ok(figures),
                Some(Ok(_)) => (wait, NoFigures::NotNow(format!("schedule {schedule:?} has no newer live result yet"))),
                Some(Err(error)) => (wait, error),
                None => {
                    let why = format!("schedule {schedule:?} has no live result yet: it is being worked out");
                    (wait.max(FIRST_WAIT), NoFigures::NotNow(why))
                }
            };
            if timeout_at(began + patience, counter.changed()).await.is_err() {
                return Err(otherwise);
            }
        }
    }

    /// By schedule, for the figures that this box makes while somebody asks for them.
    pub fn ages(&self) -> BTreeMap<String, Duration> {
        let (counter, mut ages) = (self.desk.counter.borrow(), BTreeMap::new());
        for (question, Asked { answer, .. }) in counter.iter().flat_map(|it| &it.questions) {
            let Some(Ok(Figures { label, .. })) = answer else { continue };
            let age = Duration::from_millis(((self.unix_ms)() - label.as_of_unix_ms).max(0) as u64);
            ages.entry(question.schedule.clone()).and_modify(|it| *it = age.min(*it)).or_insert(age);
        }
        ages
    }

    /// By table. The box that made the figures remembers those of the last hours.
    pub async fn input_of(&self, id: &str) -> Result<Files, NoFigures> {
        let maker = id.strip_prefix(ID_PREFIX).and_then(|rest| rest.split_once('-')?.0.parse().ok()).map(NodeId);
        let maker = maker.ok_or_else(|| NoFigures::Invalid(format!("{id:?} is not the ID of a live result")))?;
        let list = self.call(maker, &WhichInput(id.to_owned())).await.flatten();
        let files = self.cpu.brief(move || cbor::decode_compressed(&list?.0).ok()).await;
        files.ok_or_else(|| NoFigures::NotNow(format!("no box in reach remembers the live result {id:?}")))
    }
}
