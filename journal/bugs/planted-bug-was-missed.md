# The simulator missed two planted bugs, and three no longer applied

**Found by.** Running all 70 planted bugs.

**How it showed.** `service-receipt-excused`, in which `declare-lost` excuses a file that a receipt left out, had been missed in its last run. None of 1,200 seeds caught `service-own-clock-expires`.

**Cause.** The first needs a fragment beside a receipt, in a window that is otherwise whole. Even then the simulated operator tried that command only once in five, and otherwise withdrew the fragment.
The second needs a leader's clock that jumps ahead after input was dated, and when no window waits for that input any more. Clocks jumped only while windows were still open.

**Fix.** The operator always tries first. Some runs end by putting the leader's clock three days ahead. Three patches of standing jobs were refitted, and every patch that a sweep catches has a new seed.

**Test.** 9 of the first 200 service seeds catch the first, and 5 of the first 60 the second. The other 68 were caught too. All but the ten of the naive model were in one build, in which a variable switched each on.
No seed that caught one of those fails without it. `log-terms-not-skipped` took 994 seeds, and no other of the simulator over 104.

**Cost.** After each try, the checker no longer demands of that source and window the files that its receipts name. There were 66 tries in those 200 seeds.
