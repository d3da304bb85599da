//! Draws up a standing stage's charter: it counts the input so far by token, and deals the tokens to segments and boxes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use xorcast_model::engine::TokenRange;
use xorcast_model::{Digest, JobError, NodeId, SegmentId, wire};
use xorcast_net::Link;

use super::Candidate;
use super::led::LedStage;
use super::sources::Sources;
use crate::batches::{Batches, Dealing};
use crate::census::{Tally, is_sparse};
use crate::coordinator::buckets::{self, Bucket, CellCensus};
use crate::coordinator::deal::{self, Waiting};
use crate::coordinator::prepare::{Known, prepare};
use crate::coordinator::stage::reducers;
use crate::coordinator::{Phase, Run, outline};
use crate::protocol::*;

/// Sizes are scaled to this for each share, since most rows have yet to come, and never in one wave.
const NOMINAL_SHARE_BYTES: u64 = 1 << 20;
/// Where each share asks every box of its cell, more of them would cost more than their few rows do.
const BYTES_PER_ASKED_BOX_MIN: u64 = 12 << 10;
const SHARES_MIN: u64 = 4;
/// A segment's keys may have lost their home if it has so many times the part of the input that was counted of it.
const UNDERCOUNT_MAX: f64 = 3.0;
/// Less costs little air, wherever it goes.
const MISSED_BYTES_MIN: u64 = 512 << 10;

/// What a segment has counted.
pub struct Count {
    pub segment: SegmentId,
    pub census: CellCensus,
    pub owners: Vec<NodeId>,
    pub input_bytes: u64,
}

impl Run<'_> {
    /// `None` if no box is ready.
    pub(super) async fn found(
        &mut self,
        stage: &Candidate<'_>,
        key: Digest,
        before: Option<Arc<LedStage>>,
        fresh_starts: u32,
    ) -> Outcome<Option<Arc<LedStage>>> {
        self.timeline.enter(Phase::Map);
        let standing = StandingSpec { key, has_slots: stage.reuse.has_slots, charter: None };
        let counts = self.count(stage, standing).await?;
        let boxes: u64 = counts.iter().map(|it| it.owners.len() as u64).sum();
        if boxes == 0 {
            return Ok(None);
        }
        // A key that is only a time gets other tokens in each window.
        let blocks = counts.iter().flat_map(|it| it.census.census.heavy()).map(|it| it.0).unique().take(3).count();
        if stage.series.is_sample && standing.has_slots && (1..=2).contains(&blocks) {
            return Ok(None);
        }
        if stage.info.bets.even_key != 0 && self.room.has_hot_token(counts.iter().map(|it| &it.census.census), boxes) {
            return Err(Failure::Job(JobError::Query("one value of the key has too many rows".into())));
        }
        let input_bytes = counts.iter().map(|it| it.input_bytes).sum();
        let maps_once =
            stage.info.combines || is_sparse(counts.iter().map(|it| it.census.census.bytes()).sum(), input_bytes);
        let growth = self.room.growth;
        let charter = Charter {
            series: stage.series.name,
            stage: stage.info.id,
            standing,
            generation: before.as_ref().map_or(0, |it| it.standing.charter.generation + 1),
            fresh_starts,
            spec: outline(
                self.env,
                self.work_on(stage.info, stage.sides),
                &Manifest::new(),
                Some(standing),
                Dealing::Whole,
            )
            .spec,
            topics: stage.topics(),
            origins: stage.series.origins,
            input_bytes,
            counted: counts.iter().map(|it| (it.segment, it.input_bytes)).collect(),
            growth,
            maps_once,
            crews: self.env.cpu.brief(move || deal_tokens(counts, standing.has_slots, maps_once, growth)).await,
        };
        let led = LedStage::new(self.worker.adopt_charter(wire::encode_compressed(&charter))?, true);
        if let Some(before) = self.worker.led.insert(led.clone()).filter(|it| it.standing.id != led.standing.id) {
            let Notes { rounds, load, .. } = *before.standing.notes.lock();
            *led.standing.notes.lock() = Notes { rounds, load, ..Default::default() };
            self.worker.spawn(self.worker.tell_all(Release::Ended(before.standing.id)));
        }
        self.has_founded = true;
        Ok(Some(led))
    }

    async fn count(&self, stage: &Candidate<'_>, standing: StandingSpec) -> Outcome<Vec<Count>> {
        let link = &self.env.link;
        let outlined =
            outline(self.env, self.work_on(stage.info, stage.sides), stage.inputs, Some(standing), Dealing::Whole);
        let outlined = self.worker.registry.publish(Arc::new(outlined));
        let prepared =
            prepare(link, StageRef::new(outlined.key(), link.id()), &outlined, true, &Known::default()).await?;
        let mut by_segment = BTreeMap::<_, (Tally, BTreeSet<NodeId>, u64)>::new();
        for (cell, prepared) in outlined.cells.iter().zip(prepared) {
            let Some(segment) = cell.cell.members.iter().find_map(|&node| link.grid().segment_of(node)) else {
                continue;
            };
            let (tally, owners, bytes) = by_segment.entry(segment).or_default();
            tally.add_census(&prepared.census);
            // One that was only late for the count has the whole window to catch up.
            let usable = if prepared.ready == 0 { 0 } else { cell.members_where(|node| link.keeps_pace(node)) };
            owners.extend(cell.nodes(reducers(
                &Batches::of(cell),
                if self.is_round { usable | prepared.ready } else { prepared.ready },
            )));
            *bytes += cell.input_bytes;
        }
        let count = |(segment, (tally, owners, input_bytes)): (_, (Tally, BTreeSet<_>, _))| {
            let census = CellCensus { census: tally.into_census(), reducers: owners.len() as u32 };
            Count { segment, census, owners: owners.into_iter().collect(), input_bytes }
        };
        Ok(by_segment.into_iter().map(count).collect())
    }
}

/// Of the segments that the count has missed. Large ones deliver last, and some may have been away.
pub(super) fn missed_bytes(charter: &Charter, sources: &Sources) -> u64 {
    let growth = sources.bytes() as f64 / charter.input_bytes.max(1) as f64;
    let missed = sources.0.iter().filter_map(|(&segment, entries)| {
        let counted = charter.counted.get(&segment).copied().unwrap_or(0);
        let bytes: u64 = entries.iter().map(|it| it.object.bytes).sum();
        (bytes >= MISSED_BYTES_MIN && bytes as f64 > counted as f64 * growth * UNDERCOUNT_MAX).then_some(bytes)
    });
    missed.sum()
}

/// Whether the input has grown so far that some crew's shares cannot keep its rows, while most of its segment has none.
pub(super) fn is_cramped(link: &Link, charter: &Charter, sources: &Sources, share_bytes_max: u64) -> bool {
    let growth = sources.bytes() / charter.input_bytes.max(1);
    let is_cramped = |crew: &Crew| {
        let boxes = link.grid().nodes_on(crew.segment).count();
        2 * crew.shares.len() <= boxes
            && crew.shares.iter().any(|share| share.bytes.saturating_mul(growth) > share_bytes_max)
    };
    // To deal again for the input that was foreseen would give the same shares.
    growth >= 2 * charter.growth && charter.crews.iter().any(is_cramped)
}

/// The input will grow to `growth` times what was counted. Some segment must have owners.
fn deal_tokens(counts: Vec<Count>, has_slots: bool, maps_once: bool, growth: u64) -> Vec<Crew> {
    let (cells, homes): (Vec<_>, Vec<_>) =
        counts.into_iter().map(|it| (it.census, (it.segment, it.owners, it.input_bytes))).unzip();
    let all = buckets::cut(&cells, &[], None);
    let all = if has_slots { buckets::stripe(all, &cells) } else { all };
    let mut by_cell = vec![Vec::new(); cells.len()];
    all.into_iter().for_each(|bucket| by_cell[usize::from(bucket.cell)].push(bucket));
    let crew =
        |(((segment, owners, input_bytes), buckets), cell): (((_, Vec<NodeId>, _), Vec<Bucket>), &CellCensus)| {
            let bytes: u64 = buckets.iter().map(|it| it.bytes).sum();
            let worth = match maps_once {
                true => (bytes / BYTES_PER_ASKED_BOX_MIN / owners.len().max(1) as u64).max(SHARES_MIN),
                false => bytes.saturating_mul(growth).div_ceil(deal::TASK_BYTES_MIN).max(1),
            };
            let dealt = share_out(&buckets, owners.len().min(worth as usize));
            // The first boxes of a segment are the likeliest to be voters, with other work to do.
            let shares =
                owners.into_iter().rev().zip(dealt).map(|(owner, (ranges, bytes))| Share { owner, ranges, bytes });
            let foreign_bytes = bytes.saturating_sub(bytes_within(cell, &buckets));
            Crew { segment, shares: shares.collect(), input_bytes, foreign_bytes }
        };
    let crews = Vec::from_iter(homes.into_iter().zip(by_cell).zip(&cells).map(crew).filter(|it| !it.shares.is_empty()));
    let ranges = crews.iter().flat_map(|crew| &crew.shares).flat_map(|share| &share.ranges);
    assert!(buckets::is_exact_cover(ranges.copied().collect()), "the shares must have every token exactly once");
    crews
}

/// What the cell itself has of these buckets, which are in order.
fn bytes_within(CellCensus { census, .. }: &CellCensus, buckets: &[Bucket]) -> u64 {
    let has = |token| {
        buckets.get(buckets.partition_point(|it| it.range.last < token)).is_some_and(|it| it.range.first <= token)
    };
    let tokens: u64 = buckets.iter().map(|it| u64::from(it.range.last - it.range.first) + 1).sum();
    let light = (u128::from(census.light_bytes) * u128::from(tokens)) >> u32::BITS;
    census.heavy().filter(|it| has(it.0)).map(|it| it.1).sum::<u64>() + light as u64
}

/// At most so many even shares, each with its ranges and its bytes.
fn share_out(buckets: &[Bucket], shares: usize) -> Vec<(Vec<TokenRange>, u64)> {
    let total = buckets.iter().map(|it| it.bytes).sum::<u64>().max(1);
    let scale = (NOMINAL_SHARE_BYTES * shares as u64) as f64 / total as f64;
    let waiting = |(number, it): (u32, &Bucket)| {
        let bytes = ((it.bytes as f64 * scale) as u64).min(SCHEDULED_TASK_BYTES_MAX / 2);
        Waiting { number, first: it.place(), bytes, rival: None }
    };
    let mut waiting = Vec::from_iter((0..).zip(buckets).map(waiting));
    waiting.sort_by_key(|it| Reverse(it.bytes));
    let mut dealt = if waiting.is_empty() { Vec::new() } else { deal::deal(&waiting, shares, u64::MAX / 4) };
    let taken = BTreeSet::from_iter(dealt.iter().flatten().copied());
    for (turn, left) in waiting.iter().filter(|it| !taken.contains(&it.number)).enumerate() {
        let place = turn % dealt.len();
        dealt[place].push(left.number);
    }
    let share = |numbers: Vec<u32>| {
        let mut ranges = Vec::from_iter(numbers.iter().map(|&it| buckets[it as usize].range));
        TokenRange::tidy(&mut ranges);
        (ranges, numbers.iter().map(|&it| buckets[it as usize].bytes).sum())
    };
    dealt.into_iter().map(share).collect()
}
