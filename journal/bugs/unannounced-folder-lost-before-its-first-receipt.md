# An unannounced folder was lost with its files, and its window was final without them

**Found by.** An independent tester (a model).

**How it showed.** The grid had seen the files and left them alone. The folder was made anew, its receipt named only later files, and the result had 11 kW of 1,011.

**Cause.** A folder's ID was noted only once it was a source, and one that vanished was forgotten.

**Fix.** The log keeps the ID of an undecided folder that has files, with that of the table's folder. If either changes, it stays undecided even while it is absent, and its receipts for earlier windows need `declare-lost`.

**Test.** `a_folder_that_is_lost_with_its_files_before_its_first_receipt_needs_an_operators_word` in `crates/input/tests/rules/lost_spools.rs`.

**Cost.** One more `stat` of each such folder in each scan. An archive on a box that is re-imaged needs `stop-feeding`. A folder that is removed from an unchanged table's folder is still taken to be an archive that was moved away.
