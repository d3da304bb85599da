# A year in one file stalled the log

**Found by.** An independent tester (a model).

**How it showed.** Writes waited 10 s, and each restart 49 s.

**Cause.** Each of the file's 137 pieces worked out the effects of all its 35,040 windows several times, and packed and unpacked all its facts.

**Fix.** A change that only adds listings compares the effects of those and their neighbours. A load packs a file at its first and last piece. The outcome is the same, so old entries replay faster too. That alone left 137 further entries, by which the box confirms each piece, so a load now has pieces of 16,384 windows.

**Test.** `a_year_in_one_file_costs_about_as_much_as_in_many` in `crates/input/tests/rules/loads.rs`.

**Cost.** None.
