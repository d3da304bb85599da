# A row whose only reading was a whole number passed for a filler

**Found by.** Reading.

**How it showed.** With `skipped_hour = 'filler'`, a row with 500 Wh and no power factor was dropped without a word.

**Cause.** Beside a fraction, every integer was taken for an ID.

**Fix.** An integer that neither the key nor `series` names must be shown to be an ID: a row within an hour has the same, and the file has readings in its fractions. Otherwise the file is refused, or in a write that row.

**Test.** `crates/table/tests/guesses.rs`: `a_filler_has_no_whole_number_but_those_that_are_shown_to_name_its_meter`.

**Cost.** A file of nothing but such fillers needs `series`. So does one in which a meter has a number that comes only once around that hour, since that is no ID. A whole reading that never changes there still passes for one, and so does any if integers also tell meters apart: `known_issue_a_whole_reading_that_never_changes_passes_for_an_id_in_a_filler`.

**Tried.** Letting the key alone decide refused sound files whose feeder is a number.
