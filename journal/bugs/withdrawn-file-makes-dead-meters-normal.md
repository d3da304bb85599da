# A withdrawn file made dead meters normal

**Found by.** An independent tester (a model).

**How it showed.** A wrong file had the highest count. When it was withdrawn, the true one had expired, and six dead meters of ten had a share of 0.

**Cause.** The examination began again, and passed over expired results in silence.

**Fix.** An examination that begins anew goes over all results. If any has expired, a share of 0 is null until `accept-counts`. No warning rests on learnt counts any more.

**Test.** `other_columns_begin_the_examination_anew_and_it_knows_what_has_expired` in `crates/book/tests/state/yardsticks.rs`.

**Cost.** With `--keep`, such a withdrawal takes away shares of 0 until an operator speaks. `--expected` needs none.
