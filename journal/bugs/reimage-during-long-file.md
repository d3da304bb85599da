# A file was acknowledged without its packs

**Found by.** An independent tester (a model).

**How it showed.** Four boxes were re-imaged one by one while a large file was being stored. It was acknowledged, and was lost at once. In
`k10-acknowledged-without-packs`, keepers swept a file while the log went back and its box was cut off.

**Cause.** No survey sees an object before it is listed, and nothing asked its keepers again.

**Fix.** Objects that are over 5 s old are made whole before the listing. After it, the keepers of all but those of the last 0.3 s must confirm them.
Lookup tables go the same way.

**Test.** `crates/node/tests/node/upkeep/slow_files.rs`, and `input_that_was_swept_on_its_way_to_the_log_is_not_stored_but_silence_is_excused` in
`crates/vault/tests/vault/confirm.rs`.

**Cost.** One more round trip for a file that took over 0.3 s to store and list.
