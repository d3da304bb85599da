# CSV by MQTT skipped the checks of files

**Found by.** An independent tester (a model).

**How it showed.** A stray quote lost 19 of 20 rows, the last of three equal names won, and padding stayed in IDs.

**Cause.** The collector had a CSV reader of its own.

**Fix.** It reads the message with the reader of files, every column as text, and hands the box every name.

**Test.** `crates/table/tests/routes.rs`: `a_message_of_csv_has_the_checks_of_a_file`.

**Cost.** None.
