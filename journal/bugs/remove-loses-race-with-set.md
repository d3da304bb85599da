# A request that lost a race was confirmed, and did nothing

**Found by.** An independent tester (a model).

**How it showed.** `schedule remove` beside a `schedule set`: both exited with 0, and the old schedule stayed, in 8 of 60 rounds.

**Cause.** The log answered `Unchanged` both when a change was so already and when it had been [overtaken](stale-request-lands-late.md). Only
`schedule set` looked again.

**Fix.** An overtaken change is refused as such. The box answers 503, and the command asks again. That covers lookup loads, retention, cancelling and
every word on a source too.

**Test.** `crates/catalog/tests/state/overtaken.rs`: `a_stale_copy_of_a_request_undoes_nothing_that_followed_its_repeat`, which got `Unchanged`
before.

**Cost.** Of two identical HTTP requests at once, one may have to be repeated.
