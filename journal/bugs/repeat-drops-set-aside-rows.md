# A file that came again lost the rows that were to be set aside

**Found by.** The service simulation.

**How it showed.** `xorcast-sim --service`, seeds 91 and 105214. A box lost its spool with a file's set-aside rows. The file came again through another box, which kept none of them.

**Cause.** A fix for repeated files skipped setting rows aside, as the first copy had done that.

**Fix.** They are set aside each time.

**Test.** Those seeds, in `crates/sim/tests/service.rs`.

**Cost.** None.
