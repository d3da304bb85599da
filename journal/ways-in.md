# How files and operators reach the rules for input

The rules became functions of a few facts. That left four decisions at their edge.

## A folder inside a table's folder

**Problem.** Every such folder was a source, and the box emptied it. Archives then counted, and three mechanisms guessed at them: marks for folders
from 0.3.0, a search for compressed copies, and a check in `declare-lost`. Two known issues remained.

**Decision.** A folder is a source once it is announced or has a receipt. The log says which are, in its answer to the box's list of folders.
The box must also learn of an announcement that comes later:

| Option | Cost |
|---|---|
| `start-feeding` tells every box, as `table alter` does | 400 announcements make 160,000 entries, and each such entry lets a stopped source whose folder is still there feed again |
| It tells the one box | An `@NAME` has no box, and a lost message would need polling anyway |
| **A box with such a folder asks** | One read each 0.5 s, and 25 to 50 a second in all on a large grid. On 400 boxes an announcement takes up to 16 s to act. A receipt acts at once |

An archive is listed only by names, and again only after 50 µs for each name, so its size does not slow the scans for live files.

## A push to a table with a key

Its rows must go by their time, or two copies of a row could lie in two windows. The spool's code for that moved into `ingest`, and a second,
smaller copy of it for added columns went. Rows with a wild time have no `refused/` folder to go to:

| Option | Against it |
|---|---|
| Refuse the file for one such row | One meter's clock would stop its whole collector |
| Make the file flawed, as a spool does | It leaves a question for an operator, though the sender is there to be told |
| **Count and report up to 1%, and refuse the file past that** | The sender must keep the file if it wants those rows |

`run` and `bench` name one window for input of any dates. They would have lost rows, so they push unsplit.

## Writing off a lost segment

| Option | Against it |
|---|---|
| Drop all the segment's listings | A wrong number would delete a healthy segment's day |
| Withdraw each file | A withdrawn file voids the results that read it, and may not come again |
| **Ask the keepers, and end only the listings that cannot be read** | It takes a round of questions for each window, so a request works for 5 s and says where to go on |

A box that is down may still have its packs, and would sweep them on its return. So its files need `--accept-loss`.

## What `doctor` misses

It went by the sources that are behind. Three causes have no such source: a table without sources, expired input, and a source that began after the
window. Taking those from the newest 300 jobs still missed older windows, so one function of the state now looks at every window (`book/src/troubles.rs`).
