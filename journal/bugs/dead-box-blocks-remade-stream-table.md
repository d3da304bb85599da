# A dead box held back a table of streams that was made again, or loaded

**Found by.** An independent tester (a model).

**How it showed.** No window was final.

**Cause.** Any source with `@` that had come through a box, and was no stream just then, passed for a folder and started the roll call.

**Fix.** Only a box's own word shows a folder.

**Test.** `a_named_source_starts_a_roll_call_only_if_some_box_has_a_folder` in `crates/input/tests/rules/folders.rs`.

**Cost.** None.
