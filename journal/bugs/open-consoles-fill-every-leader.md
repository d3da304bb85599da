# Open consoles filled every leader's memory

**Found by.** An independent tester (a model).

**How it showed.** With 10,000 warnings, 100 consoles took one leader after another past 640 MiB.

**Cause.** Each request cloned the board, and then waited for the processor.

**Fix.** The list is made at most once for each change or second, and read once on the box that asks. Requests share it.

**Test.** `all_who_ask_for_the_warnings_share_one_list`.

**Cost.** A reason that changes with the time alone may be a second old.
