//! What every box remembers of the log: its identity, a recent committed entry, and the IDs of recent jobs.
//!
//! A witness moves on only to a history that contains its entry, or after it has handed in the results that a forced
//! recovery gave up. So its one entry stands for all that it has ever seen.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use xorcast_model::{NodeId, wire};
use xorcast_net::Class;
use xorcast_store::Disk;

use crate::context::Context;
use crate::message::{Finding, NoAnswer, Request};
use crate::raft::{LeaderId, LogId, record};
use crate::{LogIdentity, held_results};

/// Records are appended, so a note costs one sync of one page.
const FILE: &str = "catalog/witness";
/// 0.3.0 and earlier kept the last change of the voters here, which is a committed entry too.
const EARLIER_FILE: &str = "catalog/joined";
const RECORDS_MAX: usize = 4_000;
/// They cover the moment between a job's commit and its holders' hearing of it.
const JOB_IDS_MAX: usize = 1_000;
const NOTES_WAITING_MAX: usize = 256;
const RESULTS_PER_CALL_MAX: usize = 32;
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const OPTIONAL_WAIT_MAX: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(500);

/// A stored format: add variants at the end.
#[derive(Serialize, Deserialize)]
enum Record {
    Identity(LogIdentity),
    Entry(LogId),
    JobStarted(String),
}

#[derive(Default)]
struct Notes {
    identity: Option<LogIdentity>,
    entry: Option<LogId>,
    job_ids: VecDeque<String>,
    /// How many records the file has, if it ends in a sound one.
    records: Option<usize>,
    /// The file was missing or damaged, so the box may hold results from after `entry`.
    is_incomplete: bool,
}

impl Notes {
    async fn load(disk: &dyn Disk, identity: LogIdentity) -> io::Result<Self> {
        let (mut notes, mut bytes) = (Self::default(), record::read_or_empty(disk, FILE).await?);
        let mut records = 0;
        while let Some(content) = record::take(&mut bytes)? {
            notes.apply(record::decode(&content)?);
            records += 1;
        }
        notes.records = Some(records).filter(|&records| records > 0 && bytes.is_empty());
        notes.is_incomplete = notes.records.is_none();
        if notes.entry.is_none()
            && let Some(content) = record::take(&mut record::read_or_empty(disk, EARLIER_FILE).await?)?
        {
            notes.entry = record::decode(&content)?;
        }
        check_identity(notes.identity, identity).map(|()| notes)
    }

    fn apply(&mut self, record: Record) {
        match record {
            Record::Identity(identity) => self.identity = Some(identity),
            Record::Entry(entry) => self.entry = self.entry.max(Some(entry)),
            Record::JobStarted(id) => {
                self.job_ids.push_back(id);
                if self.job_ids.len() > JOB_IDS_MAX {
                    self.job_ids.pop_front();
                }
            }
        }
    }

    async fn add(&mut self, context: &Context, new: Vec<Record>) -> io::Result<()> {
        // After a write that fails or is dropped, the file may end in half a record.
        let count = match self.records.take().filter(|&records| records < RECORDS_MAX) {
            Some(records) => {
                context.disk.append(FILE, encode(&new)).await?;
                context.disk.sync(FILE).await?;
                records
            }
            None => {
                let head = [Record::Identity(context.config.identity)].into_iter().chain(self.entry.map(Record::Entry));
                let old: Vec<_> = head.chain(self.job_ids.iter().cloned().map(Record::JobStarted)).collect();
                context.disk.put(FILE, encode(old.iter().chain(&new))).await?;
                old.len()
            }
        };
        self.records = Some(count + new.len());
        new.into_iter().for_each(|record| self.apply(record));
        Ok(())
    }
}

fn encode<'a>(records: impl IntoIterator<Item = &'a Record>) -> Bytes {
    records.into_iter().flat_map(|record| record::frame(wire::encode(record))).collect()
}

pub fn check_identity(stored: Option<LogIdentity>, own: LogIdentity) -> io::Result<()> {
    stored.filter(|stored| *stored != own).map_or(Ok(()), |stored| {
        Err(io::Error::new(io::ErrorKind::InvalidData, format!(
            "this data folder belongs to the cluster whose log is {stored}, and this box to {own}: give the box its own \
             folder, or an empty one"
        )))
    })
}

/// Fails if the disk is another cluster's. A box must not start on it, since it would sweep away all that is there.
pub async fn check_data_folder(disk: &dyn Disk, identity: LogIdentity) -> io::Result<()> {
    Notes::load(disk, identity).await.map(drop)
}

pub struct Witness {
    /// Held from asking a leader about the entry until the next one is written.
    notes: tokio::sync::Mutex<Option<Notes>>,
    /// The entry, for those who cannot wait for the disk.
    entry: Mutex<Option<LogId>>,
    /// The latest entry that waits for its turn, so that one sync serves all that do.
    latest_asked: Mutex<Option<LogId>>,
    places: Semaphore,
}

impl Default for Witness {
    fn default() -> Self {
        let (notes, entry, latest_asked) = Default::default();
        Self { notes, entry, latest_asked, places: Semaphore::new(NOTES_WAITING_MAX) }
    }
}

impl Witness {
    pub async fn load(&self, context: &Context) -> io::Result<()> {
        let mut notes = self.notes.lock().await;
        if notes.is_none() {
            *self.entry.lock() = notes.insert(Notes::load(&*context.disk, context.config.identity).await?).entry;
        }
        Ok(())
    }

    pub fn entry(&self) -> Option<LogId> {
        *self.entry.lock()
    }

    /// Returns once the disk has this committed entry or a later one of its history, and the ID of a job that starts.
    pub async fn note(&self, context: &Context, entry: LogId, job: Option<String>) -> Result<(), NoAnswer> {
        self.latest_asked.lock().take_if(|latest| *latest < entry);
        self.latest_asked.lock().get_or_insert(entry);
        let _place = self.places.try_acquire().map_err(|_| NoAnswer::TimedOut)?;
        let mut notes = self.notes.lock().await;
        let notes = notes.as_mut().ok_or(NoAnswer::NotVoting)?;
        match ask_about(context, entry.leader_id, notes.entry).await? {
            Finding::Contained if !notes.is_incomplete => {}
            Finding::Contained | Finding::GivenUp => hand_in(context, entry.leader_id.node_id, notes).await?,
            Finding::Lacking => return Err(NoAnswer::Disputed),
        }
        notes.is_incomplete = false;
        let latest = self.latest_asked.lock().filter(|latest| latest.leader_id == entry.leader_id);
        let newer = (Some(entry) > notes.entry).then(|| Record::Entry(entry.max(latest.unwrap_or(entry))));
        let started = job.filter(|id| !notes.job_ids.contains(id)).map(Record::JobStarted);
        let new: Vec<_> = newer.into_iter().chain(started).collect();
        if !new.is_empty() {
            notes.add(context, new).await?;
            *self.entry.lock() = notes.entry;
        }
        Ok(())
    }

    /// Goes to each new leader at once, so that a box that returns is heard before the log goes much further.
    pub async fn meet_leaders(&self, context: &Context) -> ! {
        let (mut leaders, mut met) = (context.last_leader.subscribe(), None);
        loop {
            let entry = leaders.borrow_and_update().as_ref().map(|info| info.applied);
            if let Some(entry) = entry.filter(|entry| Some(entry.leader_id) != met) {
                match self.note(context, entry, None).await {
                    Ok(()) | Err(NoAnswer::Disputed | NoAnswer::NotLeader) => met = Some(entry.leader_id),
                    Err(_) => {
                        sleep(context.pace.stretch(RETRY)).await;
                        continue;
                    }
                }
            }
            _ = leaders.changed().await;
        }
    }
}

/// Returns once a box that does not vote has noted this committed entry, so that the voters cannot forget it unnoticed.
/// That is this box if it can be, or else a neighbour. One more is asked whenever one fails or is late.
///
/// If none answers, it goes on without one, unless the entry `is_input`, and those boxes are more than s and
/// more than the quarter that a start may leave unheard.
pub async fn secure(context: &Context, entry: LogId, is_input: bool) {
    let (me, s) = (context.link.id(), usize::from(context.config.s));
    loop {
        let (grid, info) = (context.link.grid(), context.last_leader.borrow().clone());
        // Only a leader can vouch for its own entries, and a later leader's stand for this one.
        let entry = info.as_ref().map(|info| info.applied).filter(|it| it.leader_id > entry.leader_id).unwrap_or(entry);
        let mut others =
            Vec::from_iter(grid.nodes().filter(|it| info.as_ref().is_none_or(|info| !info.voters.contains(it))));
        let is_optional = !is_input || others.len() <= s.max(grid.members.len() / 4);
        others.retain(|&node| context.link.is_up(node));
        others.sort_by_key(|&node| (grid.segment_of(node) != grid.segment_of(me), node < me, node));
        let (request, mut asked) = (Request::Witness { entry, job: None }, FuturesUnordered::new());
        let limit = context.pace.stretch(if is_optional { OPTIONAL_WAIT_MAX } else { CALL_TIMEOUT });
        let mut others = others.into_iter().take(s + 1);
        loop {
            asked.extend(others.next().map(|node| context.call_within::<()>(limit, node, Class::Control, &request)));
            match timeout(context.pace.heartbeat, asked.next()).await {
                Ok(Some(Ok(()))) => return,
                Ok(None) if is_optional => return,
                Ok(None) => break,
                Ok(Some(Err(_))) | Err(_) => {}
            }
        }
        sleep(context.pace.heartbeat).await;
    }
}

/// What a leader makes of a committed entry. It halts if it lacks it.
pub async fn ask_about(context: &Context, leader: LeaderId, entry: Option<LogId>) -> Result<Finding, NoAnswer> {
    match entry.filter(|entry| entry.leader_id != leader) {
        Some(entry) => {
            context
                .call_within(
                    context.pace.stretch(CALL_TIMEOUT),
                    leader.node_id,
                    Class::Control,
                    &Request::Testify { leader, entry },
                )
                .await
        }
        None => Ok(Finding::Contained),
    }
}

async fn hand_in(context: &Context, leader: NodeId, notes: &Notes) -> Result<(), NoAnswer> {
    let restore = async |committed, started| {
        context
            .call_within(
                context.pace.stretch(CALL_TIMEOUT),
                leader,
                Class::Control,
                &Request::Restore { committed, started },
            )
            .await
    };
    for names in held_results::names(&*context.disk).await?.into_iter().collect_vec().chunks(RESULTS_PER_CALL_MAX) {
        let mut committed = Vec::new();
        for name in names {
            committed.extend(held_results::read(&*context.disk, name).await?);
        }
        restore(committed, Vec::new()).await?;
    }
    if notes.job_ids.is_empty() { Ok(()) } else { restore(Vec::new(), notes.job_ids.iter().cloned().collect()).await }
}
