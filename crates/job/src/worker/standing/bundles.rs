//! Results stay in their cells. After each order the delegate bundles them, and every member keeps a copy, with the input that
//! they are of. So an old bundle is as right as a new one, and only leaves more to do. A lost one is reduced again.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::time::sleep;
use xorcast_model::engine::Slots;
use xorcast_model::{Digest, NodeId, SegmentId, wire};
use xorcast_net::{Class, Link};
use xxhash_rust::xxh3::xxh3_64;

use super::state::Standing;
use crate::attempts::{Attempt, Race};
use crate::contents::Contents;
use crate::protocol::*;
use crate::worker::Shared;

/// Of one that a round makes, before compression. Each round multicasts it whole.
const ROUND_BUNDLE_BYTES_MAX: usize = 4 << 20;
/// Of all that a box keeps, apart from the newest.
const KEPT_BYTES_MAX: usize = 12 << 20;
const SAMPLE_BYTES_WANTED: usize = 600;
/// A round's sample only spares the job some time, so it has no larger chunk.
const ROUND_SAMPLE_BYTES_MAX: usize = 2 << 10;
const FETCH_PATIENCE: Duration = Duration::from_millis(200);
/// For each plan and crew. A job that takes a segment back in finds its results in an older one.
const VERSIONS_MAX: usize = 3;

/// Newest first.
#[derive(Default)]
pub struct Bundles(Mutex<VecDeque<(BundleId, KeepBundle)>>);

impl Bundles {
    pub fn keep(&self, new: KeepBundle) {
        let (id, mut kept, mut versions, mut bytes) = (BundleId::of(&new.content), self.0.lock(), 1, 0);
        kept.retain(|(known, it)| {
            let is_rival = (it.charter, it.plan, it.crew) == (new.charter, new.plan, new.crew);
            if is_rival && (versions == VERSIONS_MAX || (*known, &it.input) == (id, &new.input)) {
                return false;
            }
            (versions, bytes) = (versions + usize::from(is_rival), bytes + it.content.len());
            bytes <= KEPT_BYTES_MAX
        });
        kept.push_front((id, new));
    }

    fn of_crew<T>(&self, charter: CharterId, crew: u16, pick: impl FnMut(&KeepBundle) -> Option<T>) -> Vec<T> {
        self.0
            .lock()
            .iter()
            .map(|it| &it.1)
            .filter(|it| (it.charter, it.crew) == (charter, crew))
            .filter_map(pick)
            .collect()
    }

    /// The one whose input differs from this in the fewest segments. A whole reduce uses no results, so any plan's will do.
    pub fn nearest(&self, task: &Task, crew: u16, input: &Input) -> Option<KeepBundle> {
        let differences = |it: &KeepBundle| {
            it.input.keys().merge(input.keys()).dedup().filter(|&s| it.input.get(s) != input.get(s)).count()
        };
        self.of_crew(task.charter, crew, |it| {
            (it.plan == task.plan || task.reduce == Reduce::Whole).then(|| it.clone())
        })
        .into_iter()
        .min_by_key(differences)
    }

    /// The boxes that had the crew's rows last.
    pub fn owners(&self, charter: CharterId, crew: u16) -> Vec<NodeId> {
        self.of_crew(charter, crew, |it| Some(it.shares.iter().map(|it| it.owner).collect()))
            .into_iter()
            .next()
            .unwrap_or_default()
    }

    pub fn latest_input(&self, charter: CharterId, crew: u16) -> Option<Input> {
        self.of_crew(charter, crew, |it| Some(it.input.clone())).into_iter().next()
    }

    /// Those of this segment that the crew has taken in.
    pub fn inputs(&self, charter: CharterId, crew: u16, segment: SegmentId) -> Vec<Contents> {
        self.of_crew(charter, crew, |it| it.input.get(&segment).copied())
    }

    /// For each plan and crew.
    pub fn newest(&self, charter: CharterId) -> Vec<KeepBundle> {
        let kept = self.0.lock();
        kept.iter()
            .map(|it| &it.1)
            .filter(|it| it.charter == charter)
            .unique_by(|it| (it.plan, it.crew))
            .cloned()
            .collect()
    }

    pub fn content(&self, id: BundleId) -> Outcome<Bytes> {
        let content = self.0.lock().iter().find(|it| it.0 == id).map(|it| it.1.content.clone());
        content.ok_or_else(|| Failure::of_box("the box lacks its cell's results"))
    }

    pub fn retain(&self, is_live: impl Fn(&Digest) -> bool) {
        self.0.lock().retain(|(_, it)| is_live(&it.charter));
    }
}

/// Asks the first of the holders, and others if it cannot. For a small bundle, also if it straggles.
pub async fn fetch(link: &Link, id: BundleId, holders: Vec<NodeId>, is_small: bool) -> Option<Bytes> {
    let ask = async |Attempt { node, .. }| {
        let content = call(link, node, Class::Output, &FetchBundle(id)).await?;
        if BundleId::of(&content) == id { Ok(content) } else { Err(Failure::of_box("a bundle fails its digest")) }
    };
    let race = Race::in_turn(link, vec![holders.into()], is_small);
    let finish = race.run_pinging_after(|| sleep(FETCH_PATIENCE), |attempt, _| ask(attempt)).await;
    Some(finish.ok()?.done.pop()??.1)
}

/// Whether this box has all the results that the task asks for.
pub fn are_current(worker: &Shared, task: &Task, crew: u16, input: &Input) -> bool {
    let is_current = |it: KeepBundle| it.input == *input && it.shares.iter().all(|share| share.stale == 0);
    task.reduce != Reduce::Whole && worker.caches.bundles.nearest(task, crew, input).is_some_and(is_current)
}

/// Puts the owners' results in the place of those in `base`. Without any, `base` is current.
pub async fn bundle(
    worker: &Shared,
    standing: &Standing,
    task: &Task,
    (crew, input): (u16, &Input),
    base: Option<KeepBundle>,
    updates: Option<Vec<Option<(NodeId, Updated)>>>,
) -> Outcome<Reduced> {
    let (shares, is_round, is_new) = (standing.crew(crew)?.shares.clone(), task.is_round, updates.is_some());
    let join = move || {
        let mut before: Bundle =
            base.as_ref().map(|it| wire::decode_compressed(&it.content)).transpose()?.unwrap_or_default();
        let unchanged = |it: &ShareLabel| {
            let output = ShareOutput::BySlot { reduced: Vec::new(), stale: 0 };
            Some((it.owner, Updated { output, bytes: it.bytes, traffic: TaskTraffic::default() }))
        };
        let updates = updates.unwrap_or_else(|| base.iter().flat_map(|it| &it.shares).map(unchanged).collect());
        let (mut answer, mut bundle, mut labels) = (Reduced::default(), Bundle::new(), Vec::new());
        for (share, update) in shares.iter().zip(updates) {
            let mut label = ShareLabel { owner: share.owner, bytes: 0, stale: Slots::MAX };
            let output = update.map(|(owner, Updated { output, bytes, traffic })| {
                (label.owner, label.bytes, answer.traffic) = (owner, bytes, answer.traffic + traffic);
                output
            });
            answer.fates.push(match output {
                Some(ShareOutput::BySlot { reduced, stale }) => {
                    let mut results = before.remove(&share.ranges[0].first).unwrap_or_default();
                    let reduced = u64::from(replace_slots(&mut results, reduced));
                    answer.results_reduced += reduced;
                    answer.results_reused += results.len() as u64 - reduced;
                    bundle.insert(share.ranges[0].first, results);
                    label.stale = stale;
                    if stale == 0 { Fate::Bundled } else { Fate::Unfinished }
                }
                Some(ShareOutput::Whole(output)) => {
                    answer.results_reduced += 1;
                    Fate::Whole(output)
                }
                Some(ShareOutput::TooLarge) => Fate::TooLarge,
                Some(ShareOutput::Unknown) => Fate::Unfinished,
                None => Fate::Failed,
            });
            answer.bytes.push(label.bytes);
            labels.push(label);
        }
        if is_round && bundle.values().map(bytes_of_slots).sum::<usize>() > ROUND_BUNDLE_BYTES_MAX {
            bundle.clear();
            answer.fates.fill(Fate::TooLarge);
            labels.iter_mut().for_each(|label| label.stale = Slots::MAX);
        }
        let content = base.filter(|_| !is_new).map_or_else(|| wire::encode_compressed(&bundle), |it| it.content);
        answer.bundle = Some(summarize(&bundle, &content, if is_round { ROUND_SAMPLE_BYTES_MAX } else { usize::MAX }));
        answer.content = Some(content);
        Outcome::Ok((answer, labels))
    };
    let (answer, shares) = standing.planner.env.cpu.brief(join).await?;
    if let Some(content) = answer.content.clone().filter(|_| is_new && task.reduce != Reduce::Whole) {
        let request = KeepBundle { charter: standing.id, plan: task.plan, crew, input: input.clone(), shares, content };
        let (link, mut others) = (&worker.env.link, worker.neighbours()?);
        others.retain(|&it| it != link.id());
        worker.see_out(multicall(link, &others, Class::Output, &request));
        worker.caches.bundles.keep(request);
    }
    Ok(answer)
}

pub fn summarize(bundle: &Bundle, content: &Bytes, sampled_bytes_max: usize) -> BundleSummary {
    let chunks = bundle.values().flat_map(BTreeMap::values).flatten();
    BundleSummary {
        id: BundleId::of(content),
        bytes: bundle.values().map(bytes_of_slots).sum::<usize>() as u64,
        conflicting_rows: chunks.clone().map(|chunk| chunk.conflicting_rows).sum(),
        sample: sample(
            chunks.filter(|it| it.content.len() <= sampled_bytes_max).map(|chunk| chunk.content.clone()).collect(),
        ),
    }
}

fn sample(mut chunks: Vec<Bytes>) -> Vec<Bytes> {
    chunks.retain(|chunk| !chunk.is_empty());
    chunks.sort_by_cached_key(|chunk| xxh3_64(chunk));
    let mut bytes = 0;
    let is_wanted = |chunk: &Bytes| {
        bytes += chunk.len();
        bytes - chunk.len() < SAMPLE_BYTES_WANTED
    };
    chunks.into_iter().take_while(is_wanted).collect()
}

/// Only for as long as this box has the standing stage, or nothing would free it.
pub fn receive(worker: &Shared, request: KeepBundle) -> Outcome<()> {
    worker.standings.get(request.charter).map(|_| worker.caches.bundles.keep(request))
}

impl Shared {
    /// Keeps results that no crew has made, so that writers can pull them.
    pub fn keep_results(&self, charter: CharterId, job: Digest, bundle: &Bundle) -> BundleSummary {
        let (content, (input, shares)) = (wire::encode_compressed(bundle), Default::default());
        let summary = summarize(bundle, &content, usize::MAX);
        self.caches.bundles.keep(KeepBundle { charter, plan: job, crew: u16::MAX, input, shares, content });
        summary
    }
}
