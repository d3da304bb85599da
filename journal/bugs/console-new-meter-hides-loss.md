# A feeder lost nearly all of its load, and the console said 0% missing

**Found by.** An independent tester (a model).

**How it showed.** A box with one meter of 5,000 kW was silent, and another box had one more small meter. The load fell from 5,020 to 21, with no
flag.

**Cause.** Shares count readings. The earlier values were fetched, and a fall counted, only if some share was above zero.

**Fix.** Every scheduled result is shown beside an earlier one. A fall of over a tenth in a provisional result, or over half in a final one, is
flagged whatever the share.

**Test.** `tests/console/results.test.js`: "a feeder whose load fell is flagged".

**Cost.** The browser fetches two outputs for each result, where it often fetched one. A true fall is flagged too.
