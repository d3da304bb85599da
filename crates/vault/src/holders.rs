//! Asks cells which of their members still have an object's copies. Only a job's speed rests on the answers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, future};
use itertools::Itertools;
use tokio::time::{Instant, timeout_at};
use xorcast_coding::Mask;
use xorcast_model::{NodeId, Object, ObjectId, wire};
use xorcast_net::{Class, Link};

use crate::asking::ask_about;
use crate::keeper::{reply, serve_typed};
use crate::plan::{may_be_lean, with_one_holder};
use crate::shelf::Shelf;
use crate::{LACKING_COPIES, Vault};

/// To fetch fewer bytes again, for each of their holders, costs no more than to ask.
const UNASKED_BYTES_MAX: u64 = 256 << 10;
/// A longer question must not hold up heartbeats and the log.
const URGENT_OBJECTS_MAX: usize = 4096;
const WAIT_MAX: Duration = Duration::from_secs(10);
/// Once half of a cell has answered, the rest have as long again, and this.
const GRACE: Duration = Duration::from_millis(30);

pub fn serve(link: &Link, shelf: &Arc<Shelf>) {
    let shelf = shelf.clone();
    serve_typed(link, LACKING_COPIES, move |ids: Vec<[u8; 8]>| {
        let is_lacking = |id| shelf.lacks_copies(ObjectId(u64::from_le_bytes(id)));
        future::ready(Vec::from_iter(ids.into_iter().positions(is_lacking)))
    });
}

impl Vault {
    /// Each object as a job should map it, with the members of its cell that have lost their copies.
    ///
    /// If most have, each chunk is left to the box that has it on flash, as if r were 1.
    pub async fn as_held(&self, objects: Vec<Object>) -> Vec<(Object, Mask)> {
        let mut by_cell = BTreeMap::<_, Vec<_>>::new();
        for object in objects.iter().filter(|object| may_be_lean(&object.placement)) {
            by_cell.entry(&object.placement.cell.members).or_default().push(object);
        }
        by_cell.retain(|_, objects| objects.iter().map(|object| object.bytes).sum::<u64>() > UNASKED_BYTES_MAX);
        let ask = async |(members, objects): (&Vec<NodeId>, Vec<&Object>)| {
            self.ask_cell(members, objects.iter().map(|object| object.id).sorted().dedup().collect()).await
        };
        let asks: Vec<_> = by_cell.into_iter().map(ask).collect();
        let answers: BTreeMap<_, _> = future::join_all(asks).await.into_iter().flatten().collect();
        let as_held = |object: Object| match answers.get(&object.id) {
            Some(&(lacking, answered)) if lacking.count_ones() * 2 > answered => {
                (Object { placement: with_one_holder(&object.placement), ..object }, 0)
            }
            answer => (object, answer.map_or(0, |&(lacking, _)| lacking)),
        };
        objects.into_iter().map(as_held).collect()
    }

    /// For each object, the members that lack its copies, and how many answered.
    async fn ask_cell(&self, members: &[NodeId], ids: Vec<ObjectId>) -> Vec<(ObjectId, (Mask, u32))> {
        let link = &self.0.link;
        let request = wire::encode(&Vec::from_iter(ids.iter().map(|id| id.0.to_le_bytes())));
        let class = if ids.len() <= URGENT_OBJECTS_MAX { Class::Control } else { Class::Repair };
        let asked = Vec::from_iter(members.iter().copied().filter(|&node| link.is_up(node)));
        let (mut calls, began) =
            (ask_about(link, ids.len() * asked.len(), &asked, LACKING_COPIES, class, request), Instant::now());
        let (mut lacking, mut answered, mut deadline) = (vec![0; ids.len()], 0, began + WAIT_MAX);
        while let Ok(Some((node, answer))) = timeout_at(deadline, calls.next()).await {
            let member = members.iter().position(|&it| it == node);
            let Some((member, objects)) = member.zip(reply::<Vec<usize>>(answer).ok()) else { continue };
            objects.into_iter().filter(|&object| object < ids.len()).for_each(|object| lacking[object] |= 1 << member);
            answered += 1;
            if answered as usize * 2 >= asked.len() {
                deadline = deadline.min(Instant::now() + began.elapsed() + GRACE);
            }
        }
        ids.into_iter().zip(lacking).map(|(id, lacking)| (id, (lacking, answered))).collect()
    }
}
