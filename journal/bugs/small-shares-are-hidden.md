# A small share was printed as 0.0%

**Found by.** An independent tester (a model).

**How it showed.** A feeder lacked 0.84% of its readings and most of its load, and `schedule result` said only "0.0% of all rows".

**Cause.** Keys under 1% were not named, and shares were rounded to a tenth of a percent.

**Fix.** Every key with a share above zero is named or counted, and the smallest shares print as "under 0.1%".

**Test.** `crates/xorcast/tests/processes/spool/shares.rs`: `a_key_that_lacks_a_little_is_named`.

**Cost.** Up to ten more lines of output.
