# An added column ignored a later `null` marker

**Found by.** Reading.

**How it showed.** A file that was sent again for the column stored -999 as a value.

**Cause.** It was read by its first options alone.

**Fix.** The box reads it both ways (`table/src/repeated_file.rs`). The present options hold if they change no stored value. If they change both stored and added ones, the copy is refused.

**Test.** `spool::resending::an_added_column_is_read_by_later_options_that_change_no_stored_value` of the process tests. `a_copy_that_cannot_be_read_as_the_first_was_...` had asked for the old refusal, and now declares no marker.

**Cost.** Such a file is parsed three more times.
