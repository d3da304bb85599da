# After a recovery or a restore, a lost file is read by later options (open)

**Found by** an independent tester (a model).

**How it showed.** A file in UTC came before `time_zone` was set. A forced recovery lost the file and took the `ALTER` back. Sent again, its rows moved by an hour, into a final result.

**Cause.** A file's first reading is known only to the log.

**Fix.** None. The runbooks say to send such files under the old options.

**Test.** `known_issue_a_recovery_takes_back_an_alteration_and_not_how_earlier_files_were_read` in `crates/input/tests/rules/recovery.rs`.

**Cost.** None.

**Tried.** Weighed. Keeping the earlier files' digests with the `ALTER` would send millions to every box. Without the `ALTER`, the later files are misread instead. Nothing in a file says on which side of it it was written, so a doubt would have to cover every file until an operator's word.
