# Each new leader began a job's waves again

**Found by.** An independent tester (a model).

**How it showed.** With a new leader every 12 s, a job of 30 s took 95 s or more, and 120 to 159 MB of air in place of 45.

**Cause.** A successor gave the tasks under way 3 s, and then dealt their keys again. A wave's tasks end together, after 25 s here, and the old ones went on using the air beside the new.

**Fix.** They get the airtime of their waves as well. A task counts as under way from its order on, and not only from its turn.

**Test.** `coordinators_that_last_less_than_a_wave_shuffle_nothing_twice` in `crates/job/tests/waves/one_off.rs`.

**Cost.** If most tasks of a cell hang, a successor begins later by their airtime.

**Tried.** Smaller waves for an inherited job were weighed. They would still lose the first leader's.
