# One call took boxes past their memory

**Found by.** An independent tester (a model).

**How it showed.** `regexp_replace(repeat(s, 30000), '.', repeat(s, 30000), 'g')` over one row took boxes past twice their memory. So did
`array_to_string` and `string_agg` with a long separator. In the reference run, `unnest` beside a long value, and `max` of one over a window, asked
for gigabytes.

**Cause.** Seven functions were measured by name, and memory was looked at only between batches.

**Fix.** Every function declares what a row can cost in bytes and steps, and one that does not is not offered (`sql/bounds/`). `||`, `~` and `LIKE`
become such calls. A call runs in pieces, between which it can be cancelled. A step that copies a value to many rows first asks whether the box can
spare that (`check_room`).

**Test.** `crates/query/tests/bounds.rs`, and `each_function_declares_its_cost_or_is_withheld`. They were not run without the fix, which takes the
machine's memory; like statements were, on the program before it. Release 0.4.0, limited to 256 MiB, made the 900 MB of their
`replace`.

**Cost.** The lengths of a growing function's arguments are read once more. The worst case of `replace` and `regexp_replace` decides whether one value
is refused.

**Tried.** Stopping a call from within the allocator would need no list, but an allocator may not unwind, and a failed allocation aborts.
