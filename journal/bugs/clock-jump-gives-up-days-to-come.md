# A jump of the clocks gave up days to come

**Found by.** An independent tester (a model).

**How it showed.** All clocks were five days ahead for a minute. For five days results were then final without waiting for any source.

**Cause.** The leader excused every source up to the wrong date, and nothing lowers that.

**Fix.** [A jump starts the count again](../patience.md), and the date must be that of most boxes. Clocks that are all wrong for longer than the option's value still do the harm.

**Test.** The test in `crates/node/src/presence.rs`, which came with the code and so was not seen to fail. The tester's script was.

**Cost.** A call to every box for each window that is given up.
