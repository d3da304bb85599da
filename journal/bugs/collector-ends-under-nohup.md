# The example collector ended at logout, even under nohup

**Found by.** An independent tester (a model).

**How it showed.** It ended on SIGHUP with exit code 0, and the box collected nothing.

**Cause.** Its handler replaced an inherited `SIG_IGN`.

**Fix.** A signal that is ignored at the start stays so.

**Test.** `tools/check/service/example_collector.py`: `it_outlasts_a_hang_up_under_nohup`.

**Cost.** Nothing measurable.
