# A panic while an entry is applied would stop every voter at every start (open)

**Found by.** Reading.

**How it showed.** It has not. No such entry is known, and the fuzzer applies random ones.

**Cause.** Every voter applies the same entries to the same state.

**Fix.** None.

**Test.** None can show it without such an entry. `crates/catalog/tests/state/walks.rs` looks for one in random runs of deliveries, departures and
operators' words, and 3,000 runs found none. The fuzzer's logs now follow the latest rules too: they had all run under the first.

**Cost.** None.

**Tried.** Three ways were weighed, and none built. Catching the panic leaves a half-changed state, from which wrong answers could be given. Copying
the state before each entry takes milliseconds, for thousands of files at each close. Skipping the entry after a restart would let voters differ once
a mended program replays it. Stopping loses nothing, and a mended program goes on.
