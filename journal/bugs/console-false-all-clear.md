# The console said "No warnings" when it could not know

**Found by.** An independent tester (a model).

**How it showed.** On a paused or dead box it was the one panel that was not dimmed, for 70 s while a feeder fired. A hanging or failing `/v1/warnings` showed nothing. With a stale alert and every key unknown it read "No warnings, as far as is known". Of 254 warnings it left out the worst.

**Cause.** Warnings were fetched only after the status had come, had no time limit of their own, and were cut to 200 by name.

**Fix.** The panel has its own refresh. Only a present answer without any doubt reads "No warnings". It gives each alert's trouble and the reasons of unknown keys, and lists all warnings, the worst first.

**Test.** `tests/console/warnings.test.js`.

**Cost.** A storm draws thousands of rows, once for each change.
