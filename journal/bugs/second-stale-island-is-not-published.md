# An island's stale warning was not sent, or not ended

**Found by.** An independent tester (a model).

**How it showed.** Under a new first box, a second one left `"firing": false` at the broker. After two islands merged, the second's stayed until the log was back (`merged-island-stays-stale-at-receivers`).

**Cause.** Its version was that of the first overdue window, and an island could clear only its own.

**Fix.** The version moves on with the time. A fresh result clears those of all segments in reach.

**Test.** `an_island_that_is_stale_says_so_whatever_an_earlier_box_said_and_one_that_takes_it_in_ends_that`.

**Cost.** A stale alert writes the board once in each window. A dismissed stale warning comes back if the alert stays stale.
