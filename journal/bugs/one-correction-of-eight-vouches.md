# A count of rows decided whether a withdrawn load had been replaced

**Found by.** An independent tester (a model): `one-correction-of-eight-vouches` and `mended-times-leave-midnight-void`.

**How it showed.** A withdrawn day of eight meters was final with its one correction. A file whose rows had all fallen on midnight left that window waiting, whatever was loaded.

**Cause.** A window stood again once it had over a tenth of the withdrawn file's rows.

**Fix.** The debt is recorded. Only a later file of its source that is its namesake or as large, `load --from --to`, or an operator's word pays it. See [the decision](../stated-spans.md).

**Test.** `loads::no_correction_and_no_other_source_pays_for_a_withdrawn_file` of `input`, and its neighbour.

**Cost.** A smaller file under another name needs `--from` and `--to`, as in the script `right-file-first-is-taken-for-corrections`.

**Open.** Another meter's later file of the same source passes for the replacement. To ask for the name held back ordinary corrections.
