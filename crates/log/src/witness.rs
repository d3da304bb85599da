//! What every box remembers of the log: its identity, a recent committed entry, the voters, and the IDs of jobs.
//!
//! A witness moves on only to a history that contains its entry, or after it has handed in the results that a forced
//! recovery gave up. So its one entry stands for all that it has ever seen.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};
use xorcast_model::{Grid, NodeId, cbor, wire};
use xorcast_net::Class;
use xorcast_store::Disk;

use crate::context::Context;
use crate::gather::{self, Errand, Haste};
use crate::message::{Finding, NoAnswer, Request};
use crate::raft::record_file::RecordFile;
use crate::raft::{LeaderId, LogId, foreign, record};
use crate::term::epoch_of;
use crate::{LogIdentity, old_job_ids, spare_witness};

/// Records are appended, so a note costs one sync of one page.
const FILE: &str = "catalog/witness";
/// 0.3.0 and earlier kept the last change of the voters here, which is a committed entry too.
const EARLIER_FILE: &str = "catalog/joined";
const RECORDS_MAX: usize = 4_000;
/// A rewrite moves IDs to [`old_job_ids`], so many to a file.
const IDS_PER_FILE: usize = 1_000;
const NOTES_WAITING_MAX: usize = 256;
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const OPTIONAL_WAIT_MAX: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(500);

/// `Deserialize` reads the records of 0.5.0 and earlier.
#[derive(serde::Deserialize, Encode, Decode)]
#[cbor(flat)]
pub enum Record {
    #[n(0)]
    Identity(#[n(0)] LogIdentity),
    #[n(1)]
    Entry(#[cbor(n(0), with = "foreign")] LogId),
    #[n(2)]
    JobStarted(#[n(0)] String),
    /// The voters about the time of this entry.
    #[n(3)]
    Voters(#[cbor(n(0), with = "foreign")] LogId, #[n(1)] BTreeSet<NodeId>),
}

/// The part of a history for which a box has been a witness.
#[derive(Clone, Copy, Debug)]
pub struct Witnessed {
    /// Its first entry since it got its disk, or since the last forced recovery. It may lack the IDs of earlier jobs.
    pub first: LogId,
    pub last: LogId,
}

struct Notes {
    file: RecordFile,
    identity: Option<LogIdentity>,
    first_entry: Option<LogId>,
    entry: Option<LogId>,
    voters: Option<(LogId, BTreeSet<NodeId>)>,
    job_ids: Vec<String>,
    /// About how many records the file has. `None` if it should be rewritten.
    records: Option<usize>,
    /// The file was missing or damaged, so the box may hold results from after `entry`.
    is_incomplete: bool,
}

impl Notes {
    async fn load(disk: &dyn Disk, identity: LogIdentity) -> io::Result<Self> {
        let mut bytes = record::read_or_empty(disk, FILE).await?;
        let (mut found, file_bytes) = (Vec::new(), bytes.len());
        while let Some(content) = record::take(&mut bytes)? {
            found.push(content.decode()?);
        }
        let records = Some(found.len()).filter(|&records| records > 0 && bytes.is_empty());
        let mut notes = Self {
            file: RecordFile::found(FILE, file_bytes - bytes.len()),
            identity: None,
            first_entry: None,
            entry: None,
            voters: None,
            job_ids: Vec::new(),
            records,
            is_incomplete: records.is_none(),
        };
        found.into_iter().for_each(|record| notes.apply(record));
        if notes.entry.is_none()
            && let Some(record::Content::Postcard(content)) =
                record::take(&mut record::read_or_empty(disk, EARLIER_FILE).await?)?
        {
            notes.entry = wire::decode(&content)?;
        }
        check_identity(notes.identity, identity).map(|()| notes)
    }

    fn apply(&mut self, record: Record) {
        match record {
            Record::Identity(identity) => self.identity = Some(identity),
            Record::Entry(entry) => {
                self.first_entry.take_if(|first| epoch_of(first.leader_id.term) < epoch_of(entry.leader_id.term));
                self.first_entry.get_or_insert(entry);
                self.entry = self.entry.max(Some(entry));
            }
            Record::Voters(entry, voters) => self.voters = Some((entry, voters)),
            Record::JobStarted(id) => self.job_ids.push(id),
        }
    }

    async fn add(&mut self, context: &Context, mut new: Vec<Record>) -> io::Result<()> {
        let identity = Record::Identity(context.config.identity);
        let records = self.records.take().filter(|&records| records < RECORDS_MAX);
        // IDs that find no room there stay here.
        while records.is_none()
            && let Some(oldest) = self.job_ids.get(..IDS_PER_FILE)
            && old_job_ids::keep(&*context.disk, oldest).await.is_ok()
        {
            self.job_ids.drain(..IDS_PER_FILE);
        }
        let whole = records.is_none().then(|| {
            let voters = self.voters.clone().map(|(entry, voters)| Record::Voters(entry, voters));
            let first = self.first_entry.filter(|&first| Some(first) != self.entry);
            let head = first.into_iter().chain(self.entry).map(Record::Entry).chain(voters);
            let old: Vec<_> = head.chain(self.job_ids.iter().cloned().map(Record::JobStarted)).collect();
            encode([&identity].into_iter().chain(&old).chain(&new))
        });
        new.splice(..0, self.identity.is_none().then_some(identity));
        self.file.write(&*context.disk, encode(&new), whole).await?;
        self.records = Some(records.unwrap_or(self.job_ids.len()) + new.len());
        new.into_iter().for_each(|record| self.apply(record));
        Ok(())
    }
}

fn encode<'a>(records: impl IntoIterator<Item = &'a Record>) -> Bytes {
    records.into_iter().flat_map(|record| record::frame(cbor::encode(record))).collect()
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
    /// The entry and the voters, for those who cannot wait for the disk.
    entry: Mutex<Option<LogId>>,
    voters: Mutex<Option<(LogId, BTreeSet<NodeId>)>>,
    /// The latest leader that is known to have had every result that this box holds.
    pub met: watch::Sender<Option<LeaderId>>,
    /// The latest entry that waits for its turn, so that one sync serves all that do.
    latest_asked: Mutex<Option<LogId>>,
    places: Semaphore,
}

impl Default for Witness {
    fn default() -> Self {
        let (notes, entry, voters, met, latest_asked) = Default::default();
        Self { notes, entry, voters, met, latest_asked, places: Semaphore::new(NOTES_WAITING_MAX) }
    }
}

impl Witness {
    pub async fn load(&self, context: &Context) -> io::Result<()> {
        let mut notes = self.notes.lock().await;
        if notes.is_none() {
            self.publish(notes.insert(Notes::load(&*context.disk, context.config.identity).await?));
        }
        Ok(())
    }

    fn publish(&self, notes: &Notes) {
        *self.entry.lock() = notes.entry;
        self.voters.lock().clone_from(&notes.voters);
    }

    pub fn voters(&self) -> Option<(LogId, BTreeSet<NodeId>)> {
        self.voters.lock().clone()
    }

    pub fn entry(&self) -> Option<LogId> {
        *self.entry.lock()
    }

    /// Returns once the disk has this committed entry or a later one of its history, and the ID of a job that starts.
    pub async fn note(&self, context: &Context, entry: LogId, jobs: Vec<String>) -> Result<(), NoAnswer> {
        self.latest_asked.lock().take_if(|latest| *latest < entry);
        self.latest_asked.lock().get_or_insert(entry);
        let _place = self.places.try_acquire().map_err(|_| NoAnswer::TimedOut)?;
        let mut notes = self.notes.lock().await;
        let notes = notes.as_mut().ok_or(NoAnswer::NotVoting)?;
        match ask_about(context, entry.leader_id, notes.entry, Way::Gathered).await? {
            Finding::Contained if !notes.is_incomplete => {}
            Finding::Contained | Finding::GivenUp => {
                raise_leaders_version(context, entry.leader_id).await?;
                let witnessed = notes.entry.map(|last| Witnessed { first: notes.first_entry.unwrap_or(last), last });
                context.application.hand_in(context, entry.leader_id, witnessed, &notes.job_ids).await?
            }
            Finding::Lacking => return Err(NoAnswer::Disputed),
        }
        notes.is_incomplete = false;
        if *self.met.borrow() < Some(entry.leader_id) {
            self.met.send_replace(Some(entry.leader_id));
        }
        let latest = self.latest_asked.lock().filter(|latest| latest.leader_id == entry.leader_id);
        let newer = (Some(entry) > notes.entry).then(|| Record::Entry(entry.max(latest.unwrap_or(entry))));
        let started = jobs.into_iter().filter(|id| !notes.job_ids.contains(id)).map(Record::JobStarted);
        let info = context.last_leader.borrow().clone().filter(|info| info.applied.leader_id == entry.leader_id);
        let voters = info
            .filter(|info| notes.voters.as_ref().is_none_or(|(at, known)| *at < info.applied && *known != info.voters));
        let voters = voters.map(|info| Record::Voters(info.applied, info.voters));
        let new: Vec<_> = newer.into_iter().chain(voters).chain(started).collect();
        if !new.is_empty() {
            notes.add(context, new).await?;
            self.publish(notes);
        }
        Ok(())
    }

    /// Goes to each new leader at once, and whenever it announces other voters, so that a box that returns is heard before the log goes much further.
    pub async fn meet_leaders(&self, context: &Context) -> ! {
        let (mut leaders, mut met) = (context.last_leader.subscribe(), None);
        loop {
            let news =
                leaders.borrow_and_update().clone().map(|info| (info.applied, (info.applied.leader_id, info.voters)));
            if let Some((entry, news)) = news.filter(|(_, news)| Some(news) != met.as_ref()) {
                match self.note(context, entry, Vec::new()).await {
                    Ok(()) | Err(NoAnswer::Disputed | NoAnswer::NotLeader) => met = Some(news),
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
        let voters = info.map(|it| it.voters).unwrap_or_default();
        let spare = grid.members.len() - voters.iter().filter(|it| grid.members.contains_key(it)).count();
        let is_optional = !is_input || !spare_witness::is_required(&grid, context.config.s, spare);
        let others = nearest_first(&grid, me).filter(|&it| !voters.contains(&it) && context.link.is_up(it));
        let (request, mut asked) = (Request::Witness { entry, jobs: Vec::new() }, FuturesUnordered::new());
        let limit = context.pace.stretch(if is_optional { OPTIONAL_WAIT_MAX } else { CALL_TIMEOUT });
        let mut others = Vec::from_iter(others.take(s + 1)).into_iter();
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

/// Every file and receipt comes here, so it goes no further through the grid than it is read.
fn nearest_first(grid: &Grid, me: NodeId) -> impl Iterator<Item = NodeId> {
    let segment = grid.segment_of(me);
    let (before, after): (Vec<_>, Vec<_>) =
        segment.into_iter().flat_map(|it| grid.nodes_on(it)).partition(|&it| it < me);
    let far = grid.members.range(me..).chain(grid.members.range(..me)).filter(move |it| Some(it.1.segment) != segment);
    after.into_iter().chain(before).chain(far.map(|(&node, _)| node))
}

pub enum Way {
    Direct,
    /// For when all boxes ask at once, and no election waits for it.
    Gathered,
}

/// What a leader makes of a committed entry. It halts if it lacks it.
pub async fn ask_about(
    context: &Context,
    leader: LeaderId,
    entry: Option<LogId>,
    way: Way,
) -> Result<Finding, NoAnswer> {
    let Some(entry) = entry.filter(|entry| entry.leader_id != leader) else { return Ok(Finding::Contained) };
    let request = Request::Testify { leader, entry, witness: context.link.id() };
    let ask = async {
        match way {
            Way::Direct => context.call(leader.node_id, Class::Control, &request).await,
            Way::Gathered => {
                let trip = gather::Trip::new(Errand::ask(context, &request, Haste::Prompt));
                gather::send(context, leader.node_id, &trip).await
            }
        }
    };
    timeout(context.pace.stretch(CALL_TIMEOUT), ask).await.unwrap_or(Err(NoAnswer::TimedOut))
}

/// A recovery may have given up the entry that raised it, and must take nothing back by the older rules.
async fn raise_leaders_version(context: &Context, leader: LeaderId) -> Result<(), NoAnswer> {
    let own = context.cluster_version();
    let known = context.last_leader.borrow().as_ref().map(|it| (it.applied.leader_id, it.cluster_version));
    if own == 0 || known.is_some_and(|(id, version)| id == leader && version >= own) {
        return Ok(());
    }
    context.call(leader.node_id, Class::Control, &Request::Upgrade(own)).await
}
