# A meter whose clock had stopped grew one receipt without end

**Found by.** Reading.

**How it showed.** Every file had a row of one old window, so the example collector wrote that window's receipt again, a line longer. After 10,000
files the box would refuse it, once a minute.

**Cause.** Further receipts had no bound.

**Fix.** They stop at 1,000 lines. The present window's receipt names the file, which accounts for its late rows too. It now also names a file that
has only late rows.

**Test.** `tests/examples/collector_check.py`.

**Cost.** Past that bound, late rows are final only after the next close.
