# The export of a job without tables could not be run

**Found by.** An independent tester (a model).

**How it showed.** `audit export` printed a command that `reference` refused.

**Cause.** `--schema` and `--input` were required.

**Fix.** They may be left out.

**Test.** `audit::the_export_of_a_job_without_tables_can_be_run`.

**Cost.** Nothing measurable.
