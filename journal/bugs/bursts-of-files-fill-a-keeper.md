# A burst of large files can take a small box past its memory

**Found by.** Heap profiles of a backlog on 16 boxes of 128 MiB, which still reached 183 to 241 MiB once [its job was spread](backlog-goes-to-one-box.md).

**How it showed.** All boxes took in five files of 3 MB at once, at 1,000 Mbit/s, on a machine that was short of processor time. The peaks came before the job began.
The four fullest had 75 to 110 MiB of other boxes' chunks, as requests and as the copies that `own_pack` makes of them.

**Cause.** The link holds up to 112 MiB of messages on their way in, whatever `memory_mib` is. A request that is being served counts for nothing, so only the senders bound those: four objects each.

**Fix,** in part. A box sends at most a fortieth of its `memory_mib` at once, for each urgency: one full object at 128 MiB, and six at 512. Only senders wait, and for nothing that waits for them.
In five runs each, in turn on an overloaded machine, the largest box had 120, 128, 176, 177 and 193 MiB, against 142, 146, 197, 223 and 226. The tester's script allows 192. With two objects it had 129 and 179.

It stays **open**: a put ends without a keeper that lags, which then gets the next object while it still has the last.

**Cost.** On boxes of 128 MiB, a lone file of 30 MB takes 2.8 s in place of 1.6 at 200 Mbit/s, and 15.9 in place of 15.7 at 20.

**Test.** `a_box_sends_no_more_at_once_than_its_keepers_have_memory_for`, and for the rest `known_issue_requests_that_are_being_served_have_no_limit_in_bytes` in `crates/net/tests/link/calls.rs`.

**Tried,** on paper. A keeper that refuses has the object broadcast again, just when the segment is full. The link could count served requests, against a limit that follows `memory_mib`.
But a multicall that one receiver has no room for also crosses the air again, so the senders of a segment would need turns as well.
Nor would the link's count be enough. A request that is given up leaves the link, but stays in a pool's queue or in a write that goes on.
To hold handlers back while replies are unsent would let one slow reader delay the reads of a job that is due. That needs a queue for each urgency, and was not built.
