# A write-off made final results provisional in `results.NAME`

**Found by** an independent tester (a model).

**How it showed.** Queries of whole results were refused for good, and `doctor` said nothing.

**Cause.** A result was outdated whenever its windows' digest differed, also if they had only lost rows.

**Fix.** Under cluster version 2, a final result is not outdated by fewer rows alone. A restore also keeps the write-offs of results.

**Test.** `a_write_off_outdates_no_final_result_but_later_rows_do`. The naive model allows it only if the result has read all that is left.

**Since.** It also holds [if only some of the files come again](returned-files-outdate-a-whole-result.md).
