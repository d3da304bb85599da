# Objects with late rows were never repaired

**Found by.** An independent tester (a model).

**How it showed.** Three spooled files had late rows for 90 windows. Four of eight boxes were drained or destroyed, each when nothing was exposed. No
repair ran, `doctor` said `ok copies`, and a job could not read its input. Also found as `late-rows-exposed-unseen`.

**Cause.** The survey judged a shared object by one window's excerpt, whose few chunks may keep all their whole copies while others have none.

**Fix.** Surveys and confirmations judge the whole object.

**Test.** `a_shared_object_is_surveyed_whole_and_not_by_its_excerpt` in `crates/node/tests/node/upkeep.rs`.

**Cost.** In a small cell, a survey looks at all of a shared object's chunks.
