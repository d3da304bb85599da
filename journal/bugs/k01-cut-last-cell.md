# A pushed file that was cut inside its last cell was taken

**Found by.** An independent tester (a model).

**How it showed.** `98765` was cut to `9`, and the sum was final.

**Cause.** A last line needs no end in CSV, and cells of varying width give no sign of a cut.

**Fix.** `ingest` refuses plain CSV whose last line has no end and whose last cell is read and not closed by a quote, unless a receipt names its bytes
or the table trusts such lines. `run` and `reference` read finished files as before.

**Test.** `crates/xorcast/tests/processes/spool/pushed.rs`: `a_last_line_without_an_end_is_taken_only_if_a_receipt_names_the_file`.

**Cost.** Such a file is parsed twice. Scripts that push one must end its last line.
