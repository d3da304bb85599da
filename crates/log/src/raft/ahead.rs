//! Proposals that their gatherers have sent to every voter. The leader then only names them, so that each crosses its
//! segment once. This is transport alone: a voter stores whole entries, and is sent whatever it lacks.

use std::collections::btree_map::Entry::Vacant;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use minicbor::{Decode, Encode};
use openraft::EntryPayload;
use openraft::raft::AppendEntriesRequest;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::foreign::{self, Coded};
use super::{Entry, LogId, Proposal, Types};

/// A voter that lags by more is sent whole entries.
pub const USEFUL_FOR: Duration = Duration::from_secs(8);
const BYTES_MAX: usize = 4 << 20;

#[derive(Clone, Default)]
pub struct Ahead(watch::Sender<Kept>);

#[derive(Default)]
struct Kept {
    by_id: BTreeMap<u64, (Instant, Proposal)>,
    order: VecDeque<u64>,
    bytes: usize,
}

/// An append in which some of the sender's own entries are only named.
#[derive(Encode, Decode)]
pub struct ShortAppend {
    /// Without its entries.
    #[cbor(n(0), with = "foreign")]
    request: AppendEntriesRequest<Types>,
    #[n(1)]
    entries: Vec<Sent>,
}

#[derive(Encode, Decode)]
#[cbor(flat)]
enum Sent {
    #[n(0)]
    Named(#[n(0)] u64),
    #[n(1)]
    Whole(#[n(0)] Coded<Entry>),
}

impl Ahead {
    pub fn keep(&self, proposal: Proposal, useful_for: Duration) {
        self.0.send_modify(|Kept { by_id, order, bytes }| {
            while let Some(oldest) = order.front()
                && (*bytes > BYTES_MAX || by_id[oldest].0 < Instant::now())
            {
                *bytes -= by_id.remove(oldest).map_or(0, |(_, it)| it.command.len());
                order.pop_front();
            }
            if let Vacant(entry) = by_id.entry(proposal.id) {
                *bytes += proposal.command.len();
                order.push_back(proposal.id);
                entry.insert((Instant::now() + useful_for, proposal));
            }
        });
    }

    /// Of those that it has.
    pub fn bytes_of(&self, ids: &[u64]) -> usize {
        let kept = self.0.borrow();
        ids.iter().filter_map(|id| kept.by_id.get(id)).map(|(_, it)| it.command.len()).sum()
    }

    pub fn can_name(&self, entry: &Entry) -> bool {
        let EntryPayload::Normal(Proposal { id, .. }) = entry.payload else { return false };
        self.0.borrow().by_id.get(&id).is_some_and(|(until, _)| Instant::now() < *until)
    }

    /// `None` if no entry can be named, but for those that the voter has said it `lacks`.
    pub fn shorten(&self, request: &AppendEntriesRequest<Types>, lacks: &[u64]) -> Option<ShortAppend> {
        let name = |entry: &Entry| {
            let EntryPayload::Normal(Proposal { id, .. }) = entry.payload else { return None };
            let is_ahead = self.can_name(entry) && !lacks.contains(&id);
            (is_ahead && entry.log_id.leader_id == request.vote.leader_id).then_some(Sent::Named(id))
        };
        request.entries.iter().find_map(name)?;
        let entries = request.entries.iter().map(|it| name(it).unwrap_or_else(|| Sent::Whole(Coded(it.clone()))));
        Some(ShortAppend {
            request: AppendEntriesRequest { entries: Vec::new(), ..*request },
            entries: entries.collect(),
        })
    }

    /// The whole append, or else the proposals that have not come in time.
    pub async fn complete(&self, short: ShortAppend, wait: Duration) -> Result<AppendEntriesRequest<Types>, Vec<u64>> {
        let ShortAppend { mut request, entries } = short;
        let lacking = |kept: &Kept| {
            let named = entries.iter().filter_map(|it| if let Sent::Named(id) = it { Some(*id) } else { None });
            Vec::from_iter(named.filter(|id| !kept.by_id.contains_key(id)))
        };
        _ = timeout(wait, async { self.0.subscribe().wait_for(|kept| lacking(kept).is_empty()).await.is_ok() }).await;
        let kept = self.0.borrow();
        let first = request.prev_log_id.map_or(0, |it| it.index.saturating_add(1));
        for (place, sent) in (0..).zip(&entries) {
            request.entries.push(match sent {
                Sent::Whole(Coded(entry)) => entry.clone(),
                Sent::Named(id) => Entry {
                    log_id: LogId::new(request.vote.leader_id, first.saturating_add(place)),
                    payload: EntryPayload::Normal(kept.by_id.get(id).ok_or_else(|| lacking(&kept))?.1.clone()),
                },
            });
        }
        Ok(request)
    }
}
