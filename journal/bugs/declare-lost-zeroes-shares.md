# Windows that were given up became the usual

**Found by.** An independent tester (a model).

**How it showed.** After `declare-lost`, a result that lacked two thirds of its rows had a missing share of 0. So had a final result of which half was
given up (`k08-unknown-share-is-zero`).

**Cause.** A box that is given up owes nothing, so no pin names it, and its windows passed for whole ones.

**Fix.** The log's state says which boxes were given up in each result. They count as short, and the comparison goes back to the last result of which
nothing was given up.

**Test.** `crates/node/tests/node/shares.rs`: `windows_that_were_given_up_do_not_become_the_usual` and
`a_window_that_was_given_up_has_unknown_shares_if_none_was_whole`.

**Cost.** The leader looks at up to 200 results for a request, while a box is given up.
