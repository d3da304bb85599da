# A provisional roll-up ended in "Missing boxes:" and nothing

**Found by.** Reading.

**How it showed.** `job fetch` printed the label with an empty list.

**Cause.** A result can be provisional without any missing box.

**Fix.** The label is printed only before a list.

**Test.** None: only a label changed.

**Cost.** Nothing measurable.
