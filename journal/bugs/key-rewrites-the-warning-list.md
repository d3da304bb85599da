# A key could rewrite the terminal

**Found by.** An independent tester (a model).

**How it showed.** A feeder's name with escape codes wiped the other warnings off the screen, and printed "nothing is firing".

**Cause.** Commands printed users' text as it was.

**Fix.** Every line that a command prints goes through one function, which spells out what a terminal would act on. `warning list` also quotes a key that could be taken for another.

**Test.** `users_text_cannot_act_on_a_terminal` in `crates/xorcast/src/terminal.rs`, and `a_key_cannot_add_a_line_or_pass_for_another` in `commands/warning.rs`.

**Cost.** None.
