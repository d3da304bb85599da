# A row that reads like a title was dropped without a word

**Found by.** Reading.

**How it showed.** `spare,` above the header of a register was skipped, and nothing said so.

**Cause.** It has the bytes of a title that a spreadsheet has padded, such as `Sheet1,`. No rule can tell the two apart.

**Fix.** Each skipped line with the cells of a row is named to the sender: by `ingest` and its API, `run` and `reference`, and for a spool by the
box's log and `doctor`. A line with a time or another typed value is refused as before, so a spool drops no row of any window.

**Test.** `crates/xorcast/tests/processes/spool/titles.rs`. Without the fix `ingest` said nothing.

**Cost.** A padded title gives a warning, unless `comment` names it. `run` and `reference` open each file once more.

**Tried.** Weighed: refusing every such line would refuse any title that a spreadsheet saves. Warning of every title would bury the few that can be
rows.
