# Refused files whose rows count, and their mended copies

This rule was replaced: see [input as facts](input-as-facts.md).

A file with over 1% bad times is refused, but its good rows are listed. So are those of a file that was taken before, or whose older part
could not be stored. Its mended copy then brings those rows again. The second rules guessed from names and counts which file was that copy.
The guess was narrowed three times, and each time testers (models) made it lose or double rows again.

## The rule

The log never takes a file for a copy, and never rules one out. Any other file of the box in the window is a *rival*, and so is any box's
file once the collector may have moved. A window waits while a refused listing has a rival that is newer than the last `dismiss`. Three things
end the wait: a withdrawal of either file, `dismiss --keep-rows`, or proof. For proof, the box that serves `dismiss` reads both files, and
finds every listed row of the refused one in the rival, as often as it occurs. The log then withdraws the refused file, if both are still
listed as that box saw them. Rows that are equal in every column are taken for the same readings, as they are for archive copies.

Each refused listing has a record of its own, which lasts as long as its window. It does not depend on the box's last 1,000 refusals, on
receipts or on whether its source still feeds.

## Options

| Option | Outcome |
|---|---|
| Narrow the guess again | Not tried. Files of other meters have the same names and sizes, so no such test can be right |
| Refuse the file whole | Tried earlier. One dead clock among 50 meters then keeps all of a collector's rows out of provisional results, and `dismiss` loses them. It does not help with a file that was acknowledged before it was refused, nor with what 0.4.0 listed |
| Always ask the operator | Safe, and the base of the rule. Alone, it breaks the remedy of 0.4.0's manual: mended file, receipt, `dismiss` |
| Know the copy by the digests of its chunks | Not possible. Twenty more rows change the chunks |
| Know the copy by its rows | Taken, on top of asking. It can only turn a refusal into a withdrawal that loses no row. If the rows cannot be read, the refusal stands |
| Also keep the rows unasked when no other file shares one | Rejected. A copy whose values were corrected too shares none, and would double every reading |
| Let `declare-lost` keep the rows, as the second rules did | Rejected. It is run for a missing receipt, or for all boxes, by an operator who has not heard of the copy. The same goes for `stop-feeding` |
| Take every box's files for rivals, always | Rejected. Any late row from any box would hold the window again. Even the same bytes count twice if two boxes of the grid take them |

## Cost

A collector that writes several files for a window needs `--keep-rows` where plain `dismiss` did, and again after each later file of that
window. The rows that an operator kept before the upgrade stay kept, beside the files that had come by then.

## Test

`crates/catalog/tests/state/mending_in_any_order.rs` plays 2,000 seeded orders of tries, namesakes, receipts, commands, stopped sources and
departed boxes. After each entry, no final window may have a reading twice, and no window may lack one that no operator withdrew. Under the
guess it failed at the first seed, with a doubled row.
