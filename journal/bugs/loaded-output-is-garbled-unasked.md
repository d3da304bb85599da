# A loaded output was garbled without a question

**Found by.** An independent tester (a model), in 0.8.0.

**How it showed.** With `encoding` and `comment`, Mühle became MÃ¼hle, and the row of feeder #7 was dropped.

**Cause.** `load` asked only for two options.

**Fix.** Where a file is spelled as an output and another option could change it, it is read both ways. `load` asks if it reads as an output, and the rows or texts differ.
A number that marks NULL does not count: asking would refuse every meter's file with `-999` and ISO times, and no such table has that reading.

**Test.** `table/tests/guesses.rs`: `a_csv_that_is_spelled_as_an_output_is_noted_if_it_would_move_and_can_keep_its_values`.

**Cost.** Such a file is read up to twice more, unless the load has `--values`.
