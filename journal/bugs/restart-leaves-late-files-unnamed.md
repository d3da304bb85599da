# After a restart, the example collector never named some files

**Found by.** Reading.

**How it showed.** Once a frozen meter's receipt had reached its bound, the files of a window in which the collector restarted were in no receipt. The
frozen meter's window could then not be final.

**Cause.** Past the bound, late rows rely on the present window's receipt, and a window with a restart gets none.

**Fix.** The next receipt that the collector writes names such files.

**Test.** `tests/examples/collector_check.py`. Without the fix five or more files were unnamed.

**Cost.** Nothing measurable.
