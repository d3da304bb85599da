# `table infer` made two feeders one

**Found by.** An independent tester (a model).

**How it showed.** Feeders `1.1` and `1.10` became one number, and so did the serials `12E3` and `12000`, even in Parquet that typed them as text. A region that was `NA` in every row was emptied.

**Cause.** Only leading zeros kept a cell from being a number. A column of nothing but markers counted as neither text nor number.

**Fix.** A column stays text, with a note, if Parquet types it so, if two of its cells spell one number differently, or if one may be hexadecimal. A column of only markers is text if Parquet types it so, and otherwise gets a note.

**Test.** `crates/table/tests/guesses.rs`: `no_inferred_type_makes_two_texts_one`.

**Cost.** Readings that are `1` in one file and `1.0` in another need their type declared. About 8 million distinct numbers are remembered, over all columns.

**Tried.** Taking every column of only markers for text. An unused channel, which R writes as `NA`, then made all readings with a gap text.

**Then.** The draft still had `null = 'NA'` if another column needed it. Now it keeps that column's type and leaves the option out, with a note. Such a cell is refused until someone adds it, which `ALTER` can do too: `a_draft_asks_whether_a_column_of_nothing_but_na_is_text`. A file with an unused channel costs that one edit. Its script is `infer-makes-readings-text`.
