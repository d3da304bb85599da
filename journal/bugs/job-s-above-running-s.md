# A job got fewer copies than its s asked for

**Found by.** An independent tester (a model).

**How it showed.** While s was being lowered from 3 to 1, a box that had not restarted accepted jobs with s = 3. They committed on fewer than 4 boxes.

**Cause.** Boxes stored outputs by their own s.

**Fix.** Before the commit, the leader makes up the copies that the job's s asks for.

**Test.** `an_output_gets_the_copies_of_its_jobs_s_where_the_boxes_s_is_lower` in `crates/vault/tests/vault/confirm.rs`.

**Cost.** Nothing measurable.
