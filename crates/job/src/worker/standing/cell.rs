//! A delegate carries out an order for its segment. It keeps nothing that another member lacks, so any member can take over.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{OptionFuture, try_join};
use tokio::time::timeout;
use xorcast_model::engine::Slots;
use xorcast_model::{Digest, NodeId, Shuffle, wire};
use xorcast_net::Class;

use super::layers::{OwnLayer, cut};
use super::owners::{owners, reduce};
use super::state::{LaterOrders, Standing};
use super::{bundles, exchange, rows};
use crate::attempts::delegation;
use crate::contents::Contents;
use crate::coordinator::as_held;
use crate::protocol::*;
use crate::worker::imports::until_most_have;
use crate::worker::{Shared, delegate};

/// A few files from each box are too new to have lost their copies, and to ask takes a call to every member.
const FRESH_OBJECTS_PER_MEMBER: usize = 2;
/// With more for each member, one that is left out of a wave would cost seconds of air.
const SMALL_WAVE_BYTES_MAX: u64 = 3 << 20;
/// Each segment passes a new charter on to so many. It names every key, and would take one segment's air for seconds.
const FOLLOWERS: usize = 3;
/// What is being reduced ahead of the pin leaves the job only a difference. But it may need a segment that the job does without.
const AHEAD_WAIT_MAX: Duration = Duration::from_millis(500);

pub async fn serve(worker: Arc<Shared>, coordinator: NodeId, order: Order) -> Outcome<Answer> {
    let informants = delegation(&worker.env.link, &worker.neighbours()?).neighbours;
    let keepers = if order.briefing.is_first { Vec::new() } else { informants.clone() };
    let standing = match worker.standing_from(order.task.charter, keepers).await {
        Ok(standing) => standing,
        Err(_) => {
            worker
                .standing_from(
                    order.task.charter,
                    forerunner(&worker, &order).into_iter().chain([coordinator]).collect(),
                )
                .await?
        }
    };
    let (planner, task) = (standing.planner.clone(), order.task);
    let later = standing.note_order(&order);
    // The other segments drop the charter too, and would never answer.
    let answer = match task.outlasts_its_order() {
        true => {
            let round = async move {
                tokio::select! { biased;
                    answer = carry_out(worker, standing, order, informants, &later) => answer,
                    () = later.until_one_overrides() => Ok(Answer::Done(Box::default())),
                }
            };
            planner.detach(planner.motions.orders.carry(round)).await
        }
        false => {
            let job = planner.motions.orders.carry(carry_out(worker, standing, order, informants, &later));
            planner.stop.run_until_cancelled(job).await
        }
    };
    answer.unwrap_or_else(|| Err(Failure::of_box("the stage's charter has been given up")))
}

/// The delegate that passes a new charter on to this one. The first few have it from the coordinator.
fn forerunner(worker: &Shared, order: &Order) -> Option<NodeId> {
    let (link, own) = (&worker.env.link, worker.segment().ok().filter(|_| order.briefing.is_first)?);
    let place = (order.input.keys().position(|&it| it == own)? / FOLLOWERS).checked_sub(1)?;
    let boxes = Vec::from_iter(link.grid().nodes_on(*order.input.keys().nth(place)?));
    (!boxes.is_empty()).then(|| delegation(link, &boxes).owner)
}

async fn carry_out(
    worker: Arc<Shared>,
    standing: Arc<Standing>,
    order: Order,
    informants: Vec<NodeId>,
    later: &LaterOrders,
) -> Outcome<Answer> {
    let Order { task, input, crew, listing, terms, briefing } = &order;
    let (link, own, neighbours) = (&worker.env.link, worker.segment()?, worker.neighbours()?);
    worker.heed(&standing, briefing)?;
    let note = |step| tracing::debug!(node = %link.id(), segment = own.0, task.is_round, terms.is_ahead, step, "order");
    note("has come");
    let (mut announce, mut done, mut unshuffled) = (Announce::of(&standing, briefing), Done::default(), Vec::new());
    announce.finality = match terms.is_ahead {
        true => Finality::Delivered,
        false if task.is_round || briefing.borrower.is_some() || standing.hearing.borrow().is_open() => Finality::Open,
        false => Finality::Pinned,
    };
    if !terms.is_ahead && briefing.borrower.is_none() {
        let segments = announce.segments.insert(input.keys().copied().collect());
        standing.hearing.send_modify(|it| it.expect_segments(segments.clone()));
    }
    if let Some((listing, &whole)) = listing.as_ref().zip(input.get(&own)) {
        let knows = |whole| standing.layerings.borrow().own_layering(own, whole).is_some();
        if !knows(whole) && !knows(listing.base) {
            worker.recall_from(standing.id, informants).await?;
        }
        let Some(layers) = layers_of(&worker, &standing, listing, whole, &mut announce, &mut done).await? else {
            return Ok(Answer::ListAll);
        };
        if let Some(crew) =
            crew.filter(|&crew| standing.crew(crew).is_ok_and(|it| it.segment == own) && !terms.is_ahead)
        {
            unshuffled = need_waves(&worker, &standing, crew, layers, terms).await;
        }
    }
    let others = Vec::from_iter(neighbours.into_iter().filter(|&it| it != link.id()));
    let class = if announce.charter.is_some() { Class::Plain } else { Class::Control };
    let others = if terms.is_ahead && announce.layering.is_none() { Vec::new() } else { others };
    let mut replies = multicall(link, &others, class, &announce);
    if briefing.is_first || briefing.borrower.is_some() || !unshuffled.is_empty() {
        replies = until_most_have(link, replies, others.len()).await;
    }
    worker.see_out(replies);

    note("is cut");
    let Some(crew) = *crew else { return Ok(Answer::Done(Box::new(done))) };
    if terms.is_ahead {
        return work_ahead(&worker, &standing, task, crew).await.map(|()| Answer::Done(Box::new(done)));
    }
    // A box that has no part in a wave would pull all its rows.
    let task = &Task { is_urgent: task.is_urgent && unshuffled.is_empty(), ..*task };
    let _turn = OptionFuture::from(task.outlasts_its_order().then(|| standing.rounds.take(crew))).await;
    // Of the rounds that have waited, the newest does the work of all.
    if task.outlasts_its_order() && later.have_a_round() {
        return Ok(Answer::Done(Box::new(done)));
    }
    let mut brought = Brought { input: input.clone(), bytes: 0 };
    if !bundles::are_current(&worker, task, crew, input) {
        let shuffling = shuffle(&worker, &standing, task, crew, unshuffled, terms.shuffle);
        (done.load, brought) = try_join(shuffling, exchange::take_in(&worker, &standing, task, crew, input)).await?;
    }
    note("has its rows");
    drop(timeout(AHEAD_WAIT_MAX, standing.ahead.take(crew)).await);
    let question = question(task, crew, &brought.input);
    let reducing = || reduce(&worker, &standing, task, crew, &brought.input);
    done.crew = standing.reduces.to(question).get_or_try_init(reducing).await?.clone();
    standing.reduces.forget(question);
    note("is reduced");
    if brought.input != *input {
        done.crew.fates.iter_mut().filter(|it| matches!(it, Fate::Bundled)).for_each(|it| *it = Fate::Unfinished);
    }
    done.crew.traffic.pulled_across += brought.bytes;
    done.crew.content.take_if(|content| content.len() as u64 > terms.returned_bytes_max);
    Ok(Answer::Done(Box::new(done)))
}

/// Takes in what each segment says is its last layer, and reduces. If the job pins just that, it finds the answer here.
async fn work_ahead(worker: &Arc<Shared>, standing: &Standing, task: &Task, crew: u16) -> Outcome<()> {
    let (own, segments) = (worker.segment()?, standing.hearing.borrow().segments().to_vec());
    // What no round has taken in and nobody has overheard is left to the job's coded waves.
    if worker.caches.bundles.latest_input(standing.id, crew).is_none() {
        let whole = standing.layerings.borrow().latest(own).0;
        let layers = standing.layerings.borrow().own_layering(own, whole);
        for layer in layers.unwrap_or_default() {
            let Some(_) = worker.overheard(standing, &layer).await else { return Ok(()) };
        }
    }
    let wanted = segments.iter().map(|&it| (it, None)).collect();
    let brought = exchange::import(worker, standing, &Task { is_urgent: true, ..*task }, crew, wanted).await?;
    let (last, finality) = { (standing.layerings.borrow().last.clone(), standing.layerings.borrow().finality) };
    let last_of = |segment| Some((segment, *brought.input.get(&segment).or(last.get(&segment))?));
    let input = segments.into_iter().map(last_of).collect::<Option<Input>>();
    let Some(input) = input.filter(|it| it.contains_key(&own) && finality != Finality::Pinned) else {
        return Ok(());
    };
    let reducing = async || {
        let _turn = standing.ahead.take(crew).await;
        let mut reduced = reduce(worker, standing, task, crew, &input).await?;
        reduced.traffic.pulled_across += brought.bytes;
        Outcome::Ok(reduced)
    };
    standing.reduces.to(question(task, crew, &input)).get_or_try_init(reducing).await.map(drop)
}

fn question(task: &Task, crew: u16, input: &Input) -> Digest {
    Digest::of(&wire::encode(&(task.question(), crew, input)))
}

/// The layers of the segment's input, unless the listing's base is unknown. It cuts new ones from objects that are in none.
async fn layers_of(
    worker: &Arc<Shared>,
    standing: &Standing,
    listing: &Listing,
    whole: Contents,
    announce: &mut Announce,
    done: &mut Done,
) -> Outcome<Option<Vec<Arc<OwnLayer>>>> {
    let (_turn, own) = (standing.cutting.lock().await, worker.segment()?);
    if announce.finality == Finality::Delivered && standing.layerings.borrow().finality != Finality::Open {
        return Ok(Some(Vec::new()));
    }
    let mut entries: Manifest = wire::decode_compressed(&listing.added)?;
    let is_listed_whole = listing.base == Contents::default() && !entries.is_empty();
    let known = standing.layerings.borrow().own_layering(own, whole).filter(|_| !is_listed_whole);
    known.iter().for_each(|_| entries.clear());
    let Some(mut layers) = known.or_else(|| standing.layerings.borrow().own_layering(own, listing.base)) else {
        return Ok(None);
    };
    let (mut new, found) = (Vec::new(), standing.layerings.borrow().take_known(own, &mut entries));
    for (layer, moved) in found {
        let Some(entries) = moved else {
            layers.push(layer);
            continue;
        };
        // Its objects may now lie in several cells. It keeps its name only if they do not.
        for entries in cut(entries) {
            let layer = worker.make_layer(standing, &entries)?;
            new.push(layer.clone());
            layers.push(layer);
        }
    }
    done.reused_bytes = layers.iter().map(|it| it.bytes).sum();
    if entries.len() > FRESH_OBJECTS_PER_MEMBER * worker.neighbours()?.len() {
        entries = as_held(&worker.env, &entries).await;
    }
    for entries in cut(entries) {
        let layer = worker.make_layer(standing, &entries)?;
        if let Some(output) = worker.overheard(standing, &layer).await {
            standing.learn(|known| known.narrow(layer.name, output.slots()));
        }
        new.push(layer.clone());
        layers.push(layer);
    }
    let names = Vec::from_iter(layers.iter().map(|it| it.name));
    if names.iter().copied().sum::<Contents>() != whole {
        return Ok(None);
    }
    let layering = standing.layerings.borrow().with_slots(&names);
    (announce.new_layers, announce.layering) = (new.iter().map(|it| it.sent.clone()).collect(), Some(layering.clone()));
    new.extend(layers.into_iter().filter(|it| standing.layerings.borrow().own(it.name).is_none()));
    worker.adopt_layering(standing, new, layering, announce.finality)?;
    Ok(standing.layerings.borrow().own_layering(own, whole))
}

/// Those that the owners have neither taken in nor overheard.
async fn need_waves(
    worker: &Shared,
    standing: &Standing,
    crew: u16,
    layers: Vec<Arc<OwnLayer>>,
    terms: &Terms,
) -> Vec<Arc<OwnLayer>> {
    let Ok(own) = worker.segment() else { return Vec::new() };
    let inputs = worker.caches.bundles.inputs(standing.id, crew, own);
    let taken = BTreeSet::from_iter(
        inputs.into_iter().filter_map(|it| standing.layerings.borrow().get(own, it)).flat_map(|it| it.to_vec()),
    );
    let mut needing = Vec::new();
    for layer in layers.into_iter().filter(|it| !taken.contains(&it.name) && !standing.charter.maps_once) {
        let is_overheard =
            (terms.may_overhear || layer.is_sparse) && worker.overheard(standing, &layer).await.is_some();
        needing.extend((!is_overheard && !standing.layerings.borrow().has_had_wave(layer.name)).then_some(layer));
    }
    needing
}

/// Brings the owners their own segment's rows, with one wave for each layer. If that fails, they pull them.
async fn shuffle(
    worker: &Arc<Shared>,
    standing: &Arc<Standing>,
    task: &Task,
    crew: u16,
    layers: Vec<Arc<OwnLayer>>,
    shuffle: Shuffle,
) -> Outcome<Load> {
    let (link, owners, mut load) = (&worker.env.link, owners(worker, standing, task, crew)?, Load::default());
    for layer in layers {
        // An earlier round may have seen to it meanwhile.
        if standing.layerings.borrow().has_had_wave(layer.name) {
            continue;
        }
        let stage = worker.layer_stage(&layer).await?;
        let Some((cell, outline)) = (0..).zip(&stage.spec.cells).find(|it| it.1.input_bytes > 0) else { continue };
        let is_large = layer.bytes > SMALL_WAVE_BYTES_MAX * outline.cell.members.len() as u64;
        let invited = outline.members_where(|node| if is_large { link.is_up(node) } else { link.keeps_pace(node) });
        if invited == 0 {
            continue;
        }
        let (shares, mut tasks) = (standing.crew(crew)?, BTreeMap::new());
        for (number, (share, &owner)) in (0..).zip(shares.shares.iter().zip(&owners)) {
            let (bytes, member) = (rows::bytes_for_share(shares, number, layer.bytes), outline.member(owner));
            if let Some(member) = member.filter(|&it| invited >> it & 1 == 1 && bytes <= SCHEDULED_TASK_BYTES_MAX) {
                tasks.entry(member).or_insert(TaskOrder {
                    member,
                    ranges: share.ranges.clone(),
                    bytes,
                    is_scheduled: true,
                });
            }
        }
        let usable = (0..stage.spec.cells.len() as u16).map(|it| if it == cell { invited } else { 0 }).collect();
        let (named, tasks) = (StageRef::new(stage.key, link.id()), tasks.into_values().collect());
        let id = WaveId { attempt: worker.registry.next_attempt(link, stage.key), number: 0 };
        let order = WaveOrder { stage: named, id, cell, shuffle, usable, maps_once: false, is_first: true, tasks };
        let summary = delegate::begin_wave(worker.clone(), BeginWave(order)).await;
        drop(
            delegate::end_wave(worker.clone(), EndWave { stage: named, wave: id, cell, invited, senders: invited })
                .await,
        );
        load = load + summary.map(|summary| summary.load).unwrap_or_default();
        if standing.charter.standing.has_slots && standing.layerings.borrow().slots(layer.name) == Slots::MAX {
            // To pull no rows shows which slots it has, and a stand-in can then do without it.
            let (asker, asked, no_share) =
                (worker.clone(), standing.clone(), Share { owner: link.id(), ranges: Vec::new(), bytes: 0 });
            standing.planner.spawn(async move { rows::for_crew(&asker, &asked, &layer, &[no_share]).await });
        }
    }
    Ok(load)
}
