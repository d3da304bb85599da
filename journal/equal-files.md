# The same bytes on two boxes

This rule was replaced: see [input as facts](input-as-facts.md).

A file is known by its box, so equal files of two boxes both count. That is right for two collectors whose rows have nothing that tells them
apart, and wrong for one collector that has turned to another box. The third rules guessed which it was when a box left. The guess dropped an
honest file, and left copies for good.

## The rule

Both files count unasked only while the two boxes feed side by side. Their windows wait for an operator, with neither file dropped, if:

- a result was final with the first file before the second came, so nobody owed the second,
- either box leaves, or an operator stops or stands in for either source, or
- a spool takes bytes that were withdrawn from another box, or from a dropped table of that name.

A departure still drops a copy unasked, but only in the first case, and only if the box that leaves has delivered nothing since and had no equal
file before. That is as much as is known of a copy that comes after the departure.

## What is left, and why

Take two runs in which boxes A and B each deliver the same bytes and a receipt, before the window has a final result. In one they have a
collector each. In the other, one collector has sent its file twice. The log is the same in both, and the first must be final without an
operator. So the second is too, until the source that is no longer fed is stopped, or its box leaves.

## Options

| Option | Outcome |
|---|---|
| Ask about every pair | Closes that case. But a table whose rows do not name their box would never be final by itself, and 0.4.0 promised that it is |
| Count equal bytes once in the whole grid | Loses those rows |
| Ask when one of the two sources has a later receipt than the other | At every close one is ahead for a moment, just when roll-ups are pinned |
| Ask when a source is newer than the other's file | Every pusher is new in its first window |

## Cost

Each new file is looked for in every box's ledger. A search of the encoded bytes makes that about 0.1 ms on 400 boxes. Where two boxes do have equal
files, one `dismiss --keep-rows` is needed when either leaves or is stood in for.
