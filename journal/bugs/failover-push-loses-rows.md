# A departure swapped a whole push for the good half of a refused file

**Found by.** An independent tester (a model).

**How it showed.** The result was final with 50 of 100 rows.

**Cause.** The same fix let a push give way to a spool's listing, even one that was incomplete.

**Fix.** A push never gives way to a file that was listed in part. The window then waits for an operator, as for any refused rows.

**Test.** `crates/catalog/tests/state/departed.rs`: `a_whole_copy_does_not_give_way_to_a_file_that_the_departed_box_had_listed_in_part`. Without the
fix the push was gone.

**Cost.** Nothing measurable.
