# A burst of large files can take a small box past its memory

**Found by.** Heap profiles of a backlog on 16 boxes of 128 MiB, which still reached 183 to 241 MiB once [its job was spread](backlog-goes-to-one-box.md).

**How it showed.** All boxes took in five files of 3 MB at once, at 1,000 Mbit/s, on a machine that was short of processor time. The peaks came before the job began.
The four fullest had 75 to 110 MiB of other boxes' chunks, as requests and as the copies that `own_pack` makes of them.

**Cause.** The link holds up to 112 MiB of messages on their way in, whatever `memory_mib` is. A request that is being served counts for nothing, so only the senders bound those: four objects each.

**Fix.** None: it is **open**.

**Test.** `known_issue_requests_that_are_being_served_have_no_limit_in_bytes` in `crates/net/tests/link/calls.rs`.

**Tried,** on paper. A keeper that refuses has the object broadcast again, just when the segment is full. The link could count served requests, against a limit that follows `memory_mib`.
But a multicall that one receiver has no room for also crosses the air again, so the senders of a segment would need turns as well.
