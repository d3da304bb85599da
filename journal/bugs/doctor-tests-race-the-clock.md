# Three tests of `doctor` raced with the clock

**Found by.** A full run of the checks on a loaded machine.

**How it showed.** `a_collector_that_was_down_sends_no_receipt_and_the_window_waits_for_an_operator` failed once. With 40 copies on two cores, all failed.

**Cause.** The test's own. Its windows lasted 10 s, and its collector sends nothing for the present. Once a whole window had passed, `doctor` rightly named that
newer gap, and not the one that the test had made. Two other tests read the same line.

**Fix.** Their windows last ten minutes. What they assert is unchanged.

**Test.** The 40 copies then passed.

**Cost.** None.
