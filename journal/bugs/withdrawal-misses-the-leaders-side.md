# A token that was withdrawn on the side without the leader went on working on the other

**Found by.** Reading.

**How it showed.** The operator's push needs most boxes, and not most voters. After the split had healed, the leader's side took the token for up to a minute.

**Cause.** Boxes that regained the leader compared rosters with it, but only the asker could gain by that. The rest was left to one random question in 30 s.

**Fix.** A box that is asked with a higher serial number fetches that roster. One that has had to fetch a roster shows its number to its neighbours and the leader, and the leader to two boxes of each segment.

**Test.** `a_withdrawal_that_all_voters_have_missed_reaches_them_within_seconds` in `crates/xorcast/tests/processes/deployment/returns.rs`.

**Cost.** One short multicall from each box that missed a push.

**Left.** The token works until some box of the other side has found the leader, and for a few round trips more. Nobody can know of the withdrawal sooner.
