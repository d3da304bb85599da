//! A member that speaks to its cell for the coordinator. It keeps no state, so any member can lead at any time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt};
use tokio::time::{Instant, timeout, timeout_at};
use xorcast_coding::{CELL_MEMBERS_MAX, Mask, members_of};
use xorcast_model::{JobError, NodeId};
use xorcast_net::Class;

use super::Shared;
use super::wave::schedule;
use crate::batches::{Batches, CellOutline};
use crate::census::Tally;
use crate::protocol::*;

/// Once half of the members have answered, the others get as long again, and this much more.
const ANSWER_GRACE: Duration = Duration::from_millis(200);
/// Giving up on a sender means repairing its share without XOR, and meanwhile the next wave keeps the segment busy.
const SENDING_GRACE: Duration = Duration::from_secs(3);
const CLOSING_TIME_MAX: Duration = Duration::from_secs(5);

pub async fn prepare_cell(worker: Arc<Shared>, PrepareCell(request): PrepareCell) -> Outcome<Prepared> {
    let stage = worker.adopt_stage(request.coordinator, &request.spec)?;
    let outline = stage.outline(request.cell);
    let asked = multicall(&worker.env.link, &outline.nodes(request.usable), request.class(), &request);
    let answers = answers_in_time(outline, request.usable, asked, ANSWER_GRACE, |_| 1).await?;

    let (mut tally, mut prepared) = (Tally::default(), Prepared::default());
    for answer in answers.into_values() {
        tally.add_census(&answer.census);
        prepared.ready |= answer.ready;
        prepared.finished.extend(answer.finished);
    }
    prepared.census = tally.into_census();
    prepared.census.scale(request.usable.count_ones(), prepared.ready.count_ones());
    Ok(prepared)
}

pub async fn run_wave(worker: Arc<Shared>, RunWave { order, is_takeover }: RunWave) -> Outcome<WaveSummary> {
    let (link, stage) = (&worker.env.link, worker.stage(order.stage).await?);
    let (outline, batches) = (stage.outline(order.cell), stage.batches(order.cell));
    let invited = order.usable[usize::from(order.cell)];
    let mut summary = WaveSummary { ready: invited, ..Default::default() };
    let mut shares = [1; CELL_MEMBERS_MAX];

    let mut go = Go { wave: order.id, lengths: None };
    if !is_takeover {
        let opening = multicall(link, &outline.nodes(invited), Class::Control, &order);
        let lengths =
            agree(batches, &order.tasks, answers_in_time(outline, invited, opening, ANSWER_GRACE, |_| 1).await?);
        let schedule = schedule(order.shuffle, &batches.wants(&order.tasks, &lengths));
        shares = std::array::from_fn(|member| schedule.transmission_bytes(member as u8).max(1));
        let (sent_bytes, delivered_bytes) = (schedule.total_bytes() as u64, schedule.delivered_bytes() as u64);
        summary = WaveSummary { ready: lengths.ready, late: invited & !lengths.ready, sent_bytes, delivered_bytes };
        go.lengths = Some(lengths);
    }
    let sending = multicall(link, &outline.nodes(summary.ready), Class::Control, &go);
    let sent = answers_in_time(outline, summary.ready, sending, SENDING_GRACE, |member| shares[usize::from(member)]);
    for (member, has_begun) in sent.await? {
        if !has_begun {
            summary.ready &= !(1 << member);
        }
    }

    let closing = multicall(link, &outline.nodes(invited), Class::Control, &Close(order.id));
    stage.spawn(timeout(CLOSING_TIME_MAX, closing.count()));
    Ok(summary)
}

/// Takes answers until all have come or the rest lag too far behind their peers, given how much `work` each has.
async fn answers_in_time<T>(
    outline: &CellOutline,
    mut awaited: Mask,
    mut replies: impl Stream<Item = (NodeId, Outcome<T>)> + Unpin,
    grace: Duration,
    work: impl Fn(u8) -> usize,
) -> Outcome<BTreeMap<u8, T>> {
    let began = Instant::now();
    let (mut answers, mut deadline) = (BTreeMap::new(), None);
    loop {
        let reply = match deadline {
            Some(deadline) => timeout_at(deadline, replies.next()).await.ok().flatten(),
            None => replies.next().await,
        };
        let Some((node, reply)) = reply else { return Ok(answers) };
        let member = outline.member(node).expect("only members were asked");
        awaited &= !(1 << member);
        match reply {
            Ok(answer) => drop(answers.insert(member, answer)),
            Err(failure @ Failure::Job(JobError::Query(_))) => return Err(failure),
            Err(failure) => tracing::debug!(%node, ?failure, "a member is left out"),
        }
        if deadline.is_none() && answers.len() >= awaited.count_ones() as usize {
            let most_done = answers.keys().map(|&member| work(member)).max().unwrap_or(1);
            let most_left = members_of(awaited).map(&work).max().unwrap_or(1);
            let stretch = (most_left as f64 / most_done as f64).clamp(1.0, 30.0);
            deadline = Some(began + began.elapsed().mul_f64(2.0 * stretch) + grace);
        }
    }
}

/// Puts the members' stream lengths together. A member whose lengths differ from its fellow holders' has other map
/// output, say from another release, and would spoil their packets: it is left out.
fn agree(batches: &Batches, tasks: &[TaskOrder], mut answers: BTreeMap<u8, Vec<u32>>) -> Lengths {
    loop {
        let mut first_word: Vec<Option<(u8, u32)>> = vec![None; tasks.len() * batches.len()];
        let mut disputes = [0; CELL_MEMBERS_MAX];
        for (&member, lengths) in &answers {
            for ((task, batch), &length) in batches.held_streams(tasks, member).zip(lengths) {
                let &mut (other, its_length) =
                    first_word[batches.stream_number(task, batch)].get_or_insert((member, length));
                if its_length != length {
                    disputes[usize::from(member)] += 1;
                    disputes[usize::from(other)] += 1;
                }
            }
        }
        match (0..).zip(disputes).filter(|&(_, count)| count > 0).max_by_key(|&(_, count)| count) {
            Some((odd_one, _)) => drop(answers.remove(&odd_one)),
            None => {
                let streams = first_word.iter().map(|word| word.map_or(0, |(_, length)| length)).collect();
                return Lengths { ready: answers.keys().fold(0, |ready, member| ready | 1 << member), streams };
            }
        }
    }
}
