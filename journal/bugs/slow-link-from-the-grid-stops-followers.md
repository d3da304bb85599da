# A result that took over a minute to download stopped its follower

**Found by.** An independent tester (a model), in 0.8.0.

**How it showed.** 1.3 MB over 128 kbit/s began again every 60 s, and no later window was copied.

**Cause.** The limit covered the whole answer.

**Fix.** The client's limits are for an answer's start, and then for 20 s without a byte. That also holds for lists, queries and live results.
The wait for `/ready` before a download grows from 1 s, for a handshake over a long round trip.

**Test.** `xorcast/src/client/mod.rs`: `an_answer_takes_any_time_for_as_long_as_it_moves`.

**Cost.** If a box is paused in the middle of a long list, the next is asked after 20 s, where it was asked at once.
