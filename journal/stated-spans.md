# What a load vouches for

A window without rows is either empty, or that of a file that never came. The rows cannot tell which.
Five rules in turn estimated the readings' pace, what a night is, which rows are strays and how many rows replace a file. An independent tester (a model) broke each, both ways.

**Decision.** Those estimates are gone. The loader can [state the time](../docs/reference/loading.md#empty-windows) that is complete, and `load` prints the command for each gap.
Without that word, a file speaks only for the steps between its own rows, up to a day, and for one such step at each end, up to an hour (`input/src/links.rs`).
The windows of a withdrawn file wait for a word, or for a later file of its source that is its namesake or as large (`withdrawn_loads.rs`).
That count is an inference, and another meter's file can pass (`known_issue_another_meters_...`). It stays because 0.6.0's manual lets a mended file have any name: without it, five testers' scripts waited.

| Not chosen | Why |
|---|---|
| A command vouches from its first row to its last, as in 0.6.0 | A folder that lacks Tuesday's file makes Tuesday final and empty |
| A file vouches from its first row to its last, and no further | Two corrections or one misdated row vouch for all between. And daily files of hourly readings leave three quarter hours open at each midnight |
| Any later load pays for a withdrawn file | So would a correction, or tomorrow's late row |

An independent tester (a model) found four faults in the first version. One earlier row kept a file from speaking for its own steps (`growing-file-never-closes-a-gap`, `correction-leaves-holes-in-mended-file`).
And debts were not kept by file and window (`one-mended-file-pays-for-two`, `one-export-replaces-only-one-file`). The last tests of `input`'s `loads.rs` have them.

**Cost.** These now need the word: nights between files, one file for each hourly reading, over a day without rows, and a withdrawal with no replacement, or with one that came first, or is smaller and has another name.
The two limits are conventions: a late row still vouches for up to a day, if its file comes before the one that it is late for (`known_issue_a_late_row_...`).
