# A command said that it did nothing, though its change was made

**Found by.** An independent tester (a model), with most voters running only 15 ms in every 0.6 to 0.85 s.

**How it showed.** `schedule set` exited with 4 and "another request of this kind came in between". The schedule was set, once. Two benchmarks on crowded machines ended with the same words, and were not traced.

**Cause.** The request took over 20 s, after which the client drops a copy. Its other copies had been overtaken by that one, and their refusal was printed.

**Fix.** No copy of a change is dropped before the client gives up. Each refusal for being overtaken renews its patience, up to 120 s. If it does give up, it says that the change may have been made.

**Test.** `a_change_waits_for_the_slow_copy_that_has_overtaken_the_others`, and the next, in `crates/xorcast/src/client/mod.rs`.

**Cost.** Sixteen boxes that take a change and never answer now use up the client's tries, where it went on to others after 20 s.
