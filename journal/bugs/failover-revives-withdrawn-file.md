# A withdrawn file counted if another box sent it before the first had left

**Found by.** An independent tester (a model).

**How it showed.** A file was withdrawn from box A, whose collector then sent its outbox through B. After A was revoked, the final result still had
that file.

**Cause.** A departure looks only for copies of files that are listed.

**Fix.** If a spool takes bytes that were withdrawn from another box, their windows [wait for an operator](../equal-files.md). Refusing them could lose
another collector's rows.

**Test.** `crates/catalog/tests/state/equal_files.rs`: `a_withdrawn_file_that_another_boxs_spool_takes_waits_for_an_operator`.

**Cost.** A file that is withdrawn from the wrong box and put into the right one's spool needs `dismiss --keep-rows`.
