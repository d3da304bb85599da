# An archive's copies became final beside a collector that was only announced

**Found by.** An independent tester (a model).

**How it showed.** `declare-lost` went through, and the final result had 20 of 10 rows.

**Cause.** A subfolder counted as a collector's only once a receipt had named a file of it.

**Fix.** `start-feeding` makes it one too.

**Test.** `crates/catalog/tests/state/archives.rs`: `a_folder_beside_an_announced_collector_may_be_an_archive`. Without the fix the command succeeded.

**Cost.** Nothing measurable.
