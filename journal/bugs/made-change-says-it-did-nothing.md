# A command said that it did nothing, though its change was made

**Found by.** An independent tester (a model), with most voters running only 15 ms in every 0.6 to 0.85 s.

**How it showed.** `schedule set` exited with 4 and "another request of this kind came in between". The schedule was set, once. Two benchmarks on crowded machines ended with the same words, and were not traced.

**Cause.** The request took over 20 s, after which the client drops a copy. Its other copies had been overtaken by that one, and their refusal was printed.

**Not mended,** and it has no test. A change's copy should not be dropped before the client gives up, and the message should say that the change may have been made.
