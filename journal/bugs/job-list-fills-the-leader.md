# A list of jobs filled the leader

**Found by.** An independent tester (a model).

**How it showed.** Each of 96 jobs cost it 3 MB.

**Cause.** The list had every part of every output, each with its own copy of its object.

**Fix.** The leader joins each output's parts by object, one job at a time.

**Test.** `a_list_of_jobs_has_each_object_of_an_output_once` in `crates/book/tests`.

**Cost.** None.
