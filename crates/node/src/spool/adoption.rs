//! Switches the log from 0.2.0's rule for lost spools to the present one.
//!
//! Voters must apply each entry alike, whatever their version and however often they replay it. So the switch is an
//! entry too. A voter of 0.2.0 stops at it, so during an upgrade the leader holds it back.

use std::collections::BTreeSet;
use std::future::ready;
use std::time::Duration;

use futures::StreamExt;
use tokio::time::{sleep, timeout};
use xorcast_catalog::{Command, Leadership};
use xorcast_model::{NodeId, wire};
use xorcast_net::Class;

use crate::Node;
use crate::services::KNOWS_DOUBTS;

const INTERVAL: Duration = Duration::from_millis(500);
const ANSWER_WAIT_MAX: Duration = Duration::from_millis(500);

pub(super) async fn run(node: Node) {
    node.link.serve(KNOWS_DOUBTS, |_, _| ready(wire::encode(&())));
    node.catalog.while_leading(|lead| adopt(&node, lead)).await;
}

async fn adopt(node: &Node, lead: Leadership) {
    let mut upgraded = BTreeSet::from([node.link.id()]);
    while !lead.state(|state| state.keeps_doubts()) {
        let asked: Vec<_> = lead.voters().into_iter().filter(|it| !upgraded.contains(it)).collect();
        let answers = node.link.multicall(&asked, KNOWS_DOUBTS, Class::Control, wire::encode(&()));
        let noted = answers.for_each(|(voter, answer)| {
            upgraded.extend(answer.is_ok().then_some(voter));
            ready(())
        });
        _ = timeout(ANSWER_WAIT_MAX, noted).await;
        if is_safe(&lead.voters(), &upgraded, |voter| node.link.is_up(voter))
            && let Err(error) = lead.propose(Command::AdoptDoubts).await
        {
            tracing::debug!(%error, "the new rule will be proposed again");
        }
        sleep(INTERVAL).await;
    }
    // Or the duty would begin again at once.
    lead.lost().await;
}

/// Some voters are always down, so it cannot wait for them all.
fn is_safe(voters: &[NodeId], upgraded: &BTreeSet<NodeId>, is_up: impl Fn(NodeId) -> bool) -> bool {
    let others: Vec<_> = voters.iter().copied().filter(|it| !upgraded.contains(it)).collect();
    others.len() * 2 < voters.len() && !others.into_iter().any(is_up)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_waits_for_a_majority_and_for_every_voter_that_is_up() {
        let voters = Vec::from_iter((0..5).map(NodeId));
        let is_safe = |upgraded, up| is_safe(&voters, &(0..upgraded).map(NodeId).collect(), |it| it.0 < up);
        assert_eq!([is_safe(5, 5), is_safe(3, 3), is_safe(4, 5), is_safe(2, 2)], [true, true, false, false]);
    }
}
