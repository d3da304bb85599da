//! Asks keepers whether they have their packs now. The log only lists where packs were put.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout_at};
use xorcast_model::{NodeId, Object, ObjectId, wire};
use xorcast_net::Class;

use crate::keeper::reply;
use crate::{AUDIT, Protection, Vault, margin};

/// Longer than the link takes to see that a paused box is down.
const ANSWER_WAIT: Duration = Duration::from_secs(1);

impl Vault {
    /// Whether every object can be read from keepers that confirm their packs now, and lacks nothing of the margin
    /// that `put` gave it but the boxes that are down. A keeper that is up and does not answer in time counts as lost.
    pub async fn is_confirmed(&self, objects: &[Object], protection: Protection) -> bool {
        let (link, wanted) = (&self.0.link, self.boxes_needed(protection) as i32 - 1);
        let mut listed = BTreeMap::<NodeId, Vec<(ObjectId, u8)>>::new();
        for object in objects {
            for keeper in &object.placement.keepers {
                listed.entry(keeper.node).or_default().push((object.id, keeper.shard));
            }
        }
        let ask = async |(node, packs): (NodeId, Vec<(ObjectId, u8)>)| {
            let ids: Vec<_> = packs.iter().map(|&(id, _)| id).collect();
            let shards: Vec<Option<u8>> =
                reply(link.call(node, AUDIT, Class::Control, wire::encode(&ids)).await).unwrap_or_default();
            let kept = packs.into_iter().zip(shards).filter(|&((_, listed), kept)| kept == Some(listed));
            Vec::from_iter(kept.map(|((id, _), _)| (id, node)))
        };
        let mut answers: FuturesUnordered<_> =
            listed.into_iter().filter(|&(node, _)| link.is_up(node)).map(ask).collect();
        let (mut confirmed, deadline) = (BTreeSet::new(), Instant::now() + ANSWER_WAIT);
        loop {
            let is_safe = |object: &Object| {
                let is_unconfirmed = |node| !confirmed.contains(&(object.id, node));
                margin(object, is_unconfirmed) >= 0
                    && margin(object, |node| is_unconfirmed(node) && link.is_up(node)) >= wanted
            };
            if objects.iter().all(is_safe) {
                return true;
            }
            match timeout_at(deadline, answers.next()).await {
                Ok(Some(kept)) => confirmed.extend(kept),
                _ => return objects.iter().all(is_safe),
            }
        }
    }
}
