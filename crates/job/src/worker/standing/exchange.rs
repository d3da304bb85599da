//! How a segment learns which layers the others have. A few members ask for all, and multicast the answers. Where the rows
//! are few they come along, so they cross once for each pair of segments, and any member can stand in for any owner.
//!
//! An owner that lacks anything asks for it itself. So nothing here has to succeed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{OptionFuture, pending, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use xorcast_model::motion::{self, Motion};
use xorcast_model::{JobError, NodeId, SegmentId};
use xorcast_net::{Class, Link};

use super::layers::{Layering, Layerings, OwnLayer};
use super::parcels::Parcel;
use super::rows;
use super::state::Standing;
use crate::attempts::{Assignment, Attempt, Race, Tolerance, ask_segment, delegation};
use crate::contents::{Contents, difference};
use crate::lag::{until_rest_lag, until_segments_lag};
use crate::protocol::*;
use crate::worker::Shared;
use crate::worker::imports::until_most_have;

/// Rows that come along take their new segment's air twice. That pays where an owner's own pull would bring less than this.
const BYTES_PER_SHARE_MAX: u64 = 2 << 10;
/// After the close they come along if that takes no longer. Of all the owners' pulls, some would meet a faulty box.
const CLOSING_AIRTIME_MAX: Duration = Duration::from_millis(300);
/// Whatever was expected. It is also the limit where each owner would have to ask every box.
const DELIVERY_BYTES_MAX: u64 = 512 << 10;
const SEGMENTS_PER_IMPORTER: usize = 8;
/// Each multicast is answered by every member, so an answer waits this long for others to go with it.
const BATCH_TIME_MAX: Duration = Duration::from_millis(150);
const TOLERANCE: Tolerance = Tolerance { factor: 3.0, grace: Duration::from_secs(1) };
const PING_DELAY_MIN: Duration = Duration::from_millis(50);
/// A box that lacks what its neighbours may have holds the question so long. Then another is asked.
const HOLD: Duration = Duration::from_millis(250);
/// For a segment to cut its layer. Every segment asks every other, so to ask often would keep a late one down.
const CUT_HOLD: Duration = Duration::from_secs(5);
/// Before a box is pinged, unless a result waits.
pub const PATIENCE: Duration = Duration::from_secs(1);
/// As much goes out as comes in, and what comes in is multicast.
const AIRTIME_PER_BYTE: u32 = 3;

/// The layers of this segment's input, if they are announced soon, or within the `patience`. A round's ends with the window.
async fn announced(
    standing: &Standing,
    segment: SegmentId,
    wanted: Option<Contents>,
    (patience, is_round): (Duration, bool),
) -> Option<(Contents, Layering)> {
    let find = |known: &Layerings| {
        let whole = wanted.or_else(|| known.last.get(&segment).copied())?;
        known.own_layering(segment, whole).and(known.get(segment, whole)).map(|layers| (whole, layers))
    };
    let mut known = standing.layerings.subscribe();
    let is_settled = |it: &Layerings| is_round && it.finality != Finality::Open || find(it).is_some();
    _ = motion::bounded(timeout(patience, async { drop(known.wait_for(is_settled).await) })).await;
    find(&*timeout(HOLD, known.wait_for(|it| find(it).is_some())).await.ok()?.ok()?)
}

pub async fn answer(worker: Arc<Shared>, request: Ask) -> Outcome<Option<Delivery>> {
    let Ask { charter, wanted, known, crew, is_round } = request;
    let patience = CUT_HOLD.mul_f64(worker.env.link.slowness());
    let charter_wait = HOLD + patience * u32::from(is_round);
    let Ok(standing) = worker.standings.get_within(charter, charter_wait).await else {
        return Ok(None);
    };
    let segment = worker.segment()?;
    let Some((whole, layering)) = announced(&standing, segment, wanted, (patience, is_round)).await else {
        return Ok(None);
    };
    let before = standing.layerings.borrow().get(segment, known);
    let (removed, added) = difference(before.as_deref().unwrap_or_default(), &layering);
    let (base, names) = match before.is_some() && removed.is_empty() {
        true => (known, added.clone()),
        false => (Contents::default(), layering.to_vec()),
    };
    let added = Vec::from_iter(added.into_iter().dedup().filter_map(|name| standing.layerings.borrow().own(name)));
    let bytes = bytes_of_one_delivery(&added, worker.env.link.grid().nodes_on(segment).count());
    let crew = crew
        .map(|crew| standing.crew(crew))
        .transpose()?
        .filter(|crew| rows_come_along(&worker.env.link, &standing, crew, bytes));
    // A neighbour has the files that this box still waits for.
    let is_awaited = |layer: &&Arc<OwnLayer>| {
        standing.hearing.borrow().is_awaited_until(layer.name).is_some_and(|it| it > Instant::now() + HOLD)
    };
    for layer in Vec::from_iter(added.iter().filter(|_| crew.is_some()).filter(is_awaited)) {
        if timeout(HOLD, worker.heard(&standing, layer)).await.is_err() {
            return Ok(None);
        }
    }
    let cut =
        crew.iter().flat_map(|crew| added.iter().map(|layer| rows::for_crew(&worker, &standing, layer, &crew.shares)));
    let mut rows = try_join_all(Vec::from_iter(cut)).await?;
    if rows.iter().flatten().map(Bytes::len).sum::<usize>() as u64 > DELIVERY_BYTES_MAX {
        rows.clear();
    }
    let delivered = |name| {
        let rows = added.iter().position(|it| it.name == name).and_then(|it| rows.get(it).cloned());
        Delivered { name, slots: standing.layerings.borrow().slots(name), rows }
    };
    Ok(Some(Delivery {
        segment,
        whole,
        is_last: wanted.is_none(),
        base,
        layers: names.into_iter().map(delivered).collect(),
    }))
}

/// Of one file from each box. A late round has many, and must not turn into a pull by every owner from every segment.
fn bytes_of_one_delivery(layers: &[Arc<OwnLayer>], boxes: usize) -> u64 {
    let (bytes, objects) = layers.iter().fold((0, 0), |sum, it| (sum.0 + it.bytes, sum.1 + it.objects.len()));
    bytes * boxes as u64 / objects.max(boxes).max(1) as u64
}

/// Of so much of another segment's input, about this much is for the crew.
fn expected_bytes(standing: &Standing, crew: &Crew, input_bytes: u64) -> u64 {
    let others = standing.charter.input_bytes.saturating_sub(crew.input_bytes).max(1);
    (input_bytes as f64 * crew.foreign_bytes as f64 / others as f64) as u64
}

pub fn rows_come_along(link: &Link, standing: &Standing, crew: &Crew, input_bytes: u64) -> bool {
    let bytes = expected_bytes(standing, crew, input_bytes);
    let from_all = bytes * (standing.charter.crews.len() as u64).saturating_sub(1);
    let is_quicker =
        standing.hearing.borrow().has_closed() && link.airtime(Some(crew.segment), from_all) <= CLOSING_AIRTIME_MAX;
    let worth_it = BYTES_PER_SHARE_MAX * crew.shares.len() as u64;
    bytes <= if standing.charter.maps_once || is_quicker { DELIVERY_BYTES_MAX } else { worth_it }
}

/// The layers of a segment's input. If this box has missed them, it asks.
pub async fn layering(worker: &Shared, standing: &Standing, segment: SegmentId, wanted: Contents) -> Outcome<Layering> {
    let known = || standing.layerings.borrow().get(segment, wanted);
    if let Some(layering) = known() {
        return Ok(layering);
    }
    if segment == worker.segment()?
        && let Some((_, layering)) = announced(standing, segment, Some(wanted), (Duration::ZERO, false)).await
    {
        return Ok(layering);
    }
    let ask =
        Ask { charter: standing.id, wanted: Some(wanted), known: Contents::default(), crew: None, is_round: false };
    let link = &worker.env.link;
    let lags = |node| until_overtaken(link, node, ask, sleep(HOLD), Duration::ZERO).boxed();
    let (_, delivery) = ask_segment(link, segment, &ask, lags, |it| it).await?;
    keep(worker, standing, None, vec![delivery]).await?;
    known().ok_or_else(|| Failure::of_box("a segment's layers do not add up to its input"))
}

/// Resolves once a box that holds the question lags behind its own segment. While that has not cut, no other box would do
/// better, and pings would only delay it. So a neighbour is asked when it has, with no rows.
async fn until_overtaken(link: &Link, node: NodeId, ask: Ask, is_due: impl Future, airtime: Duration) {
    is_due.await;
    let (grid, began) = (link.grid(), Instant::now());
    let mut others = Vec::from_iter(grid.segment_of(node).into_iter().flat_map(|it| grid.nodes_on(it)));
    others.retain(|&it| it != node);
    others.sort_by_cached_key(|&it| (link.is_avoided(it), it < node));
    let is_cut = async {
        for other in others {
            if let Ok(Some(_)) = call(link, other, Class::Control, &Ask { crew: None, ..ask }).await {
                break;
            }
        }
    };
    until_rest_lag(began, is_cut, Duration::ZERO).await;
    // It may have missed the news.
    drop(timeout(began.elapsed() + airtime + PATIENCE, link.straggles(node)).await);
}

/// What this box has been delivered of the segment, if that is what is wanted.
fn has(known: &Layerings, crew: u16, (segment, wanted): (SegmentId, Option<Contents>)) -> Option<Contents> {
    let wanted = wanted.or_else(|| known.last.get(&segment).copied());
    wanted.filter(|wanted| known.delivered.get(&(crew, segment)) == Some(wanted))
}

/// Has the other segments' layers brought, and gives the input to reduce. A round goes on without those that lag, and takes
/// what it had of them. Theirs keep coming, for the next.
pub async fn take_in(
    worker: &Arc<Shared>,
    standing: &Arc<Standing>,
    &task: &Task,
    crew: u16,
    input: &Input,
) -> Outcome<Brought> {
    let (own, wanted) = (worker.segment()?, Vec::from_iter(input.iter().map(|(&segment, &it)| (segment, Some(it)))));
    if !task.outlasts_its_order() {
        return Ok(Brought { input: input.clone(), ..import(worker, standing, &task, crew, wanted).await? });
    }
    let is_lacking = |known: &Layerings, it| has(known, crew, it).is_none() && it.0 != own;
    let lacking = |known: &Layerings| wanted.iter().filter(|&&it| is_lacking(known, it)).count();
    let (mut known, half) = (standing.layerings.subscribe(), lacking(&standing.layerings.borrow()).div_ceil(2));
    let (importer, kept, all) = (worker.clone(), standing.clone(), wanted.clone());
    let importing = Motion::default().carry(async move { import(&importer, &kept, &task, crew, all).await });
    let brought = tokio::select! { biased;
        brought = standing.planner.detach(importing) => brought,
        () = until_segments_lag(&worker.env.link, known.wait_for(|it| lacking(it) <= half).map(drop)) => None,
    };
    let (brought, known) = (brought.transpose()?.unwrap_or_default(), standing.layerings.borrow());
    let taken = |(&segment, &whole): (&SegmentId, &Contents)| {
        let had = brought.input.get(&segment).or(known.delivered.get(&(crew, segment))).copied();
        Some((segment, if segment == own { whole } else { had? }))
    };
    Ok(Brought { input: input.iter().filter_map(taken).collect(), bytes: brought.bytes })
}

/// The delegate's part. A segment always goes to the same member, which then asks it once for any number of orders.
pub async fn import(
    worker: &Shared,
    standing: &Standing,
    task: &Task,
    crew: u16,
    mut wanted: Vec<(SegmentId, Option<Contents>)>,
) -> Outcome<Brought> {
    let (link, own, shares) = (&worker.env.link, worker.segment()?, standing.crew(crew)?);
    let (is_urgent, is_round) = (task.is_urgent, task.outlasts_its_order());
    let own_bytes = {
        let known = standing.layerings.borrow();
        wanted.retain(|&it| it.0 != own && has(&known, crew, it).is_none());
        known.latest(own).1.last().and_then(|&name| known.own(name)).map_or(0, |it| it.bytes)
    };
    let bytes = expected_bytes(standing, shares, own_bytes * wanted.len() as u64);
    let airtime = link.airtime(Some(own), if rows_come_along(link, standing, shares, own_bytes) { bytes } else { 0 });
    // The last boxes are the delegates, and the first are the likeliest to be voters.
    let mut members = Vec::from_iter(link.grid().nodes_on(own));
    members.rotate_right(1);
    members.reverse();
    let importers = standing.charter.crews.len().div_ceil(SEGMENTS_PER_IMPORTER).min(members.len());
    let mut parts = BTreeMap::<_, Vec<_>>::new();
    wanted.into_iter().for_each(|it| parts.entry(members[usize::from(it.0.0) % importers]).or_default().push(it));
    let Assignment { neighbours, .. } = delegation(link, &members);
    let assignments =
        parts.keys().map(|&owner| Assignment { owner, neighbours: neighbours.clone(), bytes: 0 }).collect();
    let parts = Vec::from_iter(parts.into_values());
    // A segment that is late with its order or its last files makes no importer late.
    let tolerance = (!is_round && parts.iter().flatten().all(|it| it.1.is_some())).then_some(TOLERANCE);
    let pings = is_urgent && !standing.hearing.borrow().is_late();
    let race = Race { link, assignments, has_stand_ins: true, tolerance, pings, is_input_alike: true };
    let ask = |Attempt { work, node }, _: &_| {
        let (charter, wanted, airtime) = (standing.id, parts[work].clone(), airtime * AIRTIME_PER_BYTE);
        let request = Bring { charter, crew, wanted, airtime, is_urgent, is_round };
        async move { call(link, node, Class::Control, &request).await }
    };
    let all = Vec::from_iter(race.run(ask).await?.done.into_iter().flatten().map(|(_, brought)| brought));
    Ok(Brought { bytes: all.iter().map(|it| it.bytes).sum(), input: all.into_iter().flat_map(|it| it.input).collect() })
}

pub async fn bring(worker: Arc<Shared>, delegate: NodeId, request: Bring) -> Outcome<Brought> {
    let standing = worker.standing(request.charter, delegate).await?;
    standing.planner.motions.imports.carry(fetch_and_deliver(&worker, &standing, request)).await
}

async fn fetch_and_deliver(worker: &Shared, standing: &Standing, request: Bring) -> Outcome<Brought> {
    let (Bring { charter, crew, mut wanted, airtime, is_urgent, is_round }, link) = (request, &worker.env.link);
    // Rounds would queue up behind a segment that lags.
    wanted.retain(|it| !is_round || !standing.asking.is_taken(&(crew, it.0)));
    let (left, due_at) =
        (watch::Sender::new(wanted.len()), Instant::now() + airtime + PATIENCE * u32::from(!is_urgent));
    // Pings would delay the rows until their senders seemed late. So those get their time first.
    let is_due = |may_be_held: bool| {
        let (mut left, half) = (left.subscribe(), wanted.len() / 2);
        async move {
            // A round has time, and a second answer would only add to the load that makes the first one late.
            OptionFuture::from(is_round.then(pending::<()>)).await;
            sleep(HOLD * u32::from(may_be_held) + PING_DELAY_MIN).await;
            drop(timeout_at(due_at, left.wait_for(|&left| is_urgent && left <= half).map(drop)).await);
        }
    };
    // Orders wait for each other's fetches however long those take, or a busy segment would get the same rows several times.
    // So one for a last layer that is not cut yet must make way for an order that names its input.
    let is_named = wanted.iter().any(|it| it.1.is_some());
    let named_before = standing.named_brings.fetch_add(is_named.into(), Relaxed);
    let is_pinned = || standing.layerings.borrow().finality == Finality::Pinned;
    let must_make_way = || !is_named && (is_pinned() || standing.named_brings.load(Relaxed) != named_before);
    let accept = |reply: Option<Delivery>| (reply.is_some() || is_round || must_make_way()).then_some(reply);
    let fetch = async |&(segment, wanted): &(SegmentId, Option<Contents>)| {
        let turn = standing.asking.take((crew, segment)).await;
        let known = standing.layerings.borrow().delivered.get(&(crew, segment)).copied().unwrap_or_default();
        let (ask, had) = (
            Ask { charter, wanted, known, crew: Some(crew), is_round },
            has(&standing.layerings.borrow(), crew, (segment, wanted)),
        );
        let lags = |node| until_overtaken(link, node, ask, is_due(wanted.is_none()), airtime).boxed();
        let answer = match had {
            Some(whole) => Ok((whole, None)),
            None => ask_segment(link, segment, &ask, lags, accept).await.and_then(|(_, it)| {
                it.map(|it| (it.whole, Some(it)))
                    .ok_or_else(|| Failure::of_box("the segment has not cut that layer yet"))
            }),
        };
        left.send_modify(|left| *left -= 1);
        (turn, segment, answer)
    };
    let (mut fetches, mut brought) = (FuturesUnordered::from_iter(wanted.iter().map(fetch)), Brought::default());
    while let Some(first) = fetches.next().await {
        let mut batch = vec![first];
        batch.extend(fetches.by_ref().take_until(sleep(BATCH_TIME_MAX)).collect::<Vec<_>>().await);
        let (mut turns, mut deliveries) = (Vec::new(), Vec::new());
        for (turn, segment, answer) in batch {
            turns.push(turn);
            match answer {
                Ok((whole, delivery)) => {
                    brought.input.insert(segment, whole);
                    deliveries.extend(delivery);
                }
                Err(failure @ Failure::Job(JobError::Query(_))) => return Err(failure),
                Err(_) => {}
            }
        }
        let rows = deliveries.iter().flat_map(|it| &it.layers).flat_map(|it| it.rows.iter().flatten());
        brought.bytes += rows.map(|it| it.len() as u64).sum::<u64>();
        if !deliveries.is_empty() {
            let receivers = worker.neighbours()?;
            let replies =
                multicall(link, &receivers, Class::Plain, &Deliveries { charter, crew: Some(crew), deliveries });
            worker.see_out(until_most_have(link, replies, receivers.len()).await);
        }
    }
    Ok(brought)
}

pub async fn receive(worker: Arc<Shared>, importer: NodeId, message: Deliveries) -> Outcome<()> {
    let standing = worker.standing(message.charter, importer).await?;
    keep(&worker, &standing, message.crew, message.deliveries).await
}

async fn keep(worker: &Shared, standing: &Standing, crew: Option<u16>, deliveries: Vec<Delivery>) -> Outcome<()> {
    let (caches, scratch, charter) = (worker.caches.clone(), worker.env.resources.scratch.for_job(), standing.id);
    let shelve = move || {
        for Delivered { name, rows, .. } in deliveries.iter().flat_map(|it| &it.layers) {
            if let Some((crew, rows)) = crew.zip(rows.as_ref()) {
                caches.parcels.put((charter, crew, *name, None), Parcel::new(rows, &scratch)?);
            }
        }
        Outcome::Ok(deliveries)
    };
    let deliveries = worker.env.cpu.brief(shelve).await?;
    standing.learn(|known| {
        for Delivery { segment, whole, is_last, base, layers } in deliveries {
            known.last.extend(is_last.then_some((segment, whole)));
            known.delivered.extend(crew.map(|crew| ((crew, segment), whole)));
            let Some(base) = known.get(segment, base).map(|base| known.with_slots(&base)) else { continue };
            known.add(segment, base.into_iter().chain(layers.iter().map(|it| (it.name, it.slots))));
        }
    });
    Ok(())
}
