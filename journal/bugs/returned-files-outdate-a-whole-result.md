# A final result was outdated when only some of its written-off files came again

**Found by.** Reading. The naive model had excused it.

**How it showed.** The result had every row, and was served as outdated with `later_rows`.

**Cause.** Any listing after a write-off was taken for a new one.

**Fix.** The log notes which listings came back. A result is current if its digest is that of its windows and of the files that are still gone (`input/src/returns.rs`).

**Test.** `lost_input::a_final_result_stays_current_while_its_written_off_files_return_one_by_one` of `book`. The naive model now checks it, and showed two more cases: a refill, and a later twin.
