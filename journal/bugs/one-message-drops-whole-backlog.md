# One bad local time cost a whole backlog of messages

**Found by.** An independent tester (a model).

**How it showed.** A message with a time that the clocks skipped took 800 acknowledged messages to `refused/`. The window was final without them.

**Cause.** Messages share a write, and a time that only other rows can settle refused the whole write, as it does a file.

**Fix.** Such a write is read again with each row standing alone. What is still refused is halved, and what cannot be taken at all holds its windows back.

**Test.** `crates/table/tests/writes.rs`: `a_time_that_would_refuse_a_file_costs_a_write_only_its_row`.

**Cost.** Such a write is read up to three times.
