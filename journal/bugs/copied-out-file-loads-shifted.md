# A file from COPY TO moved when it was loaded

**Found by.** An independent tester (a model), in 0.8.0.

**How it showed.** Every reading moved by 75 minutes.

**Cause.** `load` knew only the spelling of `xorcast sql`, whose Z makes `time_zone` harmless.

**Fix.** It knows `COPY`'s spellings too, and asks for `time_zone` if the time has no offset.

**Test.** `table/tests/guesses.rs`: `a_csv_that_is_spelled_as_an_output_is_noted_if_it_would_move_and_can_keep_its_values`.

**Cost.** A meter's file whose times have a space and six places now needs `--values as_in_files`, in a table with such options.
