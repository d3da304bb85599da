# Corrections vouched for a load that was missing or withdrawn

**Found by.** An independent tester (a model).

**How it showed.** Two corrected rows made the day between them final and empty, if they were loaded twice or their days had expired. One correction kept a withdrawn day final.

**Cause.** Only kept windows showed that another load had been there. A correction's own seams then passed for that load's pace. And any loaded row vouched for its window.

**Fix.** Expired windows count too, and a file that meets another load shows no pace. After a withdrawal, a window waits while it has no more than a tenth of that file's rows. A half held back a right file that was merely smaller.

**Test.** The tests of `input` in `loads.rs` that have `correction` in their names.

**Since.** The estimates have given way to [stated spans](../stated-spans.md).
