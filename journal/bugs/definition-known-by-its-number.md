# After a forced recovery, a definition got another's number

**Found by.** The naive model, in seeds 17415 and 61562 of 100,000.

**How it showed.** A result was `outdated` though its files had come again, unchanged. By hand, the opposite was found too: a result from before a column was added passed for current.

**Cause.** A file with an optional column is other input under each definition, and its digest had the count of alterations. A recovery recalls only
the last of the lost ones, so the count fell from 2 to 1.

**Fix.** The digest has a hash of the definition's text, which means the same in every history. Recalling the count too would still give one number
to a lost alteration and to the next one that is made.

**Test.** `a_file_is_the_same_input_only_under_the_same_definition_however_many_alterations_were_lost` in `crates/input/tests/rules/recovery.rs`. Both verdicts were wrong before.
