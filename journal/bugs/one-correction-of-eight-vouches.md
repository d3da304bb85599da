# A count of rows decided whether a withdrawn load had been replaced

**Found by.** An independent tester (a model): `one-correction-of-eight-vouches` and `mended-times-leave-midnight-void`.

**How it showed.** A withdrawn day of eight meters was final with its one correction. A file whose rows had all fallen on midnight left that window waiting, whatever was loaded.

**Cause.** A window stood again once it had over a tenth of the withdrawn file's rows.

**Fix.** The debt is recorded. Only a file of the same name and span, `load --from --to`, or an operator's word pays it. See [the decision](../stated-spans.md).

**Test.** `loads::no_number_of_other_rows_pays_for_a_withdrawn_file` of `input`, and its neighbour.

**Cost.** A mended file under another name needs `--from` and `--to`. So do the scripts `mended-times-leave-midnight-void`, `right-file-first-is-taken-for-corrections` and `feed-stays-void-after-mended-load`.
