# The first sound reading is the file

A file was known by its bytes, but read anew each time. Its rows depend on the table's options, the date and the route, and the log reconciled two readings by their row counts.

Since cluster version 2 the log refuses a second reading with `ReadBefore`, which gives the definition and the windows of the first. The box reads the file again by those, plus the columns
that were added since. It asks before it finds fault with a file, and before it stages one for a load, which is gone by the commit. Only a flawed, refused, half-listed or withdrawn file gets a new reading.
That takes back all listings of the old one, and has another digest.

| Option | Why not |
|---|---|
| Compare the objects' digests | Packing may differ between boxes and releases |
| Always ask the log first | One more read for every file of every box, and the hashing no longer hides behind the broadcast |
| Take every new reading as a correction | `SET` is for later files: a zone that is declared for a new exporter would move the old one's rows |
| A restored listing keeps its segment for good | A job that leaves out the dark segment would leave out the file, and the failover would gain nothing |
| Give an added column the present options | Options are the table's, not a column's. They hold only [if they change no stored value](bugs/added-column-ignores-later-marker.md) |

The unit tests' `State::apply` now answers `ReadBefore` and `NeedsSplit` as a box does. One test of recovery read a file under two definitions in one history, and now does so in two.
