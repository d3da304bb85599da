# Equal files that were kept left their window without a final result

**Found by.** An independent tester (a model): `kept-equal-files-never-final-again`, on an early release.

**How it showed.** Two boxes had equal files, and the first was revoked. `dismiss --keep-rows` did not make their window final again.

**Cause.** The revocation marked the result, and nothing took the mark away.

**Fix.** Results are now judged by their input, and never marked. The script cannot be set up any more, as equal files are in doubt from the start.

**Test.** `deployment::equal_files` of the process tests. It was not seen to fail, as that code is gone.
