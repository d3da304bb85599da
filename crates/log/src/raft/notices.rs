//! Openraft tells each voter of each commit in an append without entries, and sends nothing more until that is answered.
//! Every later append tells of the commit too. So such a notice waits for one, and never holds one up.

use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use openraft::raft::AppendEntriesRequest;
use tokio::time::sleep;

use super::Types;

type Append = AppendEntriesRequest<Types>;

/// The answers, in order. The first request goes at once, since it may be a heartbeat or a probe.
pub fn send_merged<T, F: Future<Output = T>>(
    requests: impl Stream<Item = Append> + Unpin,
    hold: Duration,
    send: impl Fn(Append) -> F + Copy,
) -> impl Stream<Item = T> {
    stream::unfold((requests.fuse(), true), move |(mut requests, is_first)| async move {
        let mut request = requests.next().await?;
        while request.entries.is_empty() && !is_first {
            let notice = async {
                sleep(hold).await;
                send(request).await
            };
            request = tokio::select! { biased;
                answer = notice => return Some((answer, (requests, false))),
                Some(next) = requests.next() => next,
            };
        }
        Some((send(request).await, (requests, false)))
    })
}

#[cfg(test)]
mod tests {
    use futures::channel::mpsc;
    use openraft::EntryPayload;
    use tokio::time::Instant;
    use xorcast_model::NodeId;

    use super::*;
    use crate::raft::{Entry, LeaderId, LogId, Vote};

    #[tokio::test(start_paused = true)]
    async fn a_notice_holds_up_no_entry_and_the_last_is_sent() {
        let (ms, began, (sender, requests)) = (Duration::from_millis, Instant::now(), mpsc::unbounded());
        let log_id = LogId::new(LeaderId { term: 1, node_id: NodeId(0) }, 1);
        let append = |entries| Append {
            vote: Vote::new_committed(1, NodeId(0)),
            prev_log_id: None,
            leader_commit: None,
            entries: vec![Entry { log_id, payload: EntryPayload::Blank }; entries],
        };
        let feed = async move {
            for (at_ms, entries) in [(0, 0), (100, 0), (110, 1), (200, 0), (320, 2), (400, 0)] {
                tokio::time::sleep_until(began + ms(at_ms)).await;
                sender.unbounded_send(append(entries)).unwrap();
            }
        };
        let send = |request: Append| async move {
            sleep(ms(60)).await;
            (request.entries.len(), began.elapsed())
        };
        let ((), answers) = tokio::join!(feed, send_merged(requests, ms(100), send).collect::<Vec<_>>());
        assert_eq!(answers, [(0, ms(60)), (1, ms(170)), (2, ms(380)), (0, ms(560))]);
    }
}
