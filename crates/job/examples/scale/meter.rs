//! Counts the calls of every box, and the air of every segment.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::Instant;
use xorcast_model::NodeId;
use xorcast_net::sim::Network;

#[derive(Default)]
struct Calls {
    /// Made or served. A multicall counts once for each box that it reaches.
    by_box: BTreeMap<NodeId, u64>,
    /// By service, the calls between the leader and another segment, and the bytes of their requests and replies.
    of_leader: BTreeMap<u8, (u64, usize)>,
    /// The same of all calls between segments.
    across: BTreeMap<u8, (u64, usize)>,
}

pub struct Meter {
    network: Network,
    leader: NodeId,
    calls: Arc<Mutex<Calls>>,
}

impl Calls {
    fn add(&mut self, service: u8, is_far: bool, is_leaders: bool, calls: u64, bytes: usize) {
        for (_, sums) in
            [(is_far, &mut self.across), (is_far && is_leaders, &mut self.of_leader)].iter_mut().filter(|it| it.0)
        {
            let sum = sums.entry(service).or_default();
            *sum = (sum.0 + calls, sum.1 + bytes);
        }
    }
}

impl Meter {
    pub fn attach(network: &Network, leader: NodeId) -> Self {
        let (calls, grid) = (Arc::<Mutex<Calls>>::default(), network.grid());
        for node in grid.nodes() {
            network.intercept(node, |service, handler| {
                let (calls, grid) = (calls.clone(), grid.clone());
                Arc::new(move |from, request| {
                    let (is_far, is_leaders) =
                        (grid.segment_of(from) != grid.segment_of(node), [from, node].contains(&leader));
                    calls.lock().add(service.0, is_far, is_leaders, 1, request.len());
                    if from != node {
                        [from, node].into_iter().for_each(|end| *calls.lock().by_box.entry(end).or_default() += 1);
                    }
                    let calls = calls.clone();
                    let count =
                        move |reply: &bytes::Bytes| calls.lock().add(service.0, is_far, is_leaders, 0, reply.len());
                    handler(from, request).inspect(count).boxed()
                })
            });
        }
        println!(
            "| Step | s | Leader's calls | Its segment, kB | Busiest other, kB | Mean control, kB | A box's calls, median | Most |"
        );
        Self { network: network.clone(), leader, calls }
    }

    /// Prints a row for the work. `SERVICES=1` adds what the calls between segments were for.
    pub async fn measure<T>(&self, step: &str, work: impl Future<Output = T>) -> T {
        let grid = self.network.grid();
        let air = || BTreeMap::from_iter(grid.segments().into_iter().map(|it| (it, self.network.traffic(it).bytes)));
        *self.calls.lock() = Calls::default();
        let (before, began) = (air(), Instant::now());
        let control = || grid.segments().into_iter().map(|it| self.network.traffic(it).by_class.control).sum::<u64>();
        let (control_before, outcome) = (control(), work.await);
        let control_kb = (control() - control_before) / 1000 / before.len() as u64;
        let (mut air, mut calls) = (air(), std::mem::take(&mut *self.calls.lock()));
        air.iter_mut().for_each(|(segment, bytes)| *bytes = (*bytes - before[segment]) / 1000);
        let leaders_air = air.remove(&grid.segment_of(self.leader).expect("it is in the grid")).unwrap_or(0);
        let leaders_calls = calls.by_box.remove(&self.leader).unwrap_or(0);
        let mut by_box = Vec::from_iter(grid.nodes().map(|node| calls.by_box.get(&node).copied().unwrap_or(0)));
        by_box.sort_unstable();
        let (seconds, busiest) = (began.elapsed().as_secs_f64(), air.values().max().unwrap_or(&0));
        let (median, most) = (by_box[by_box.len() / 2], by_box[by_box.len() - 1]);
        println!(
            "| {step} | {seconds:.2} | {leaders_calls} | {leaders_air} | {busiest} | {control_kb} | {median} | {most} |"
        );
        if std::env::var_os("SERVICES").is_some() {
            for (name, sums) in [("the leader's", calls.of_leader), ("all", calls.across)] {
                let mut sums =
                    Vec::from_iter(sums.into_iter().map(|(service, (calls, bytes))| (service, calls, bytes / 1000)));
                sums.sort_by_key(|&(_, calls, kb)| Reverse(kb as u64 + calls / 5));
                println!("    {name} (service, calls, kB): {sums:?}");
            }
        }
        outcome
    }
}
