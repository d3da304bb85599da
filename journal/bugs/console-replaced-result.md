# The console did not say that an older window's result had been replaced

**Found by.** An independent tester (a model).

**How it showed.** After a withdrawal and a rerun, the first result of an older window was still a green "final". Past 24 windows, it was listed as
its window's only run.

**Cause.** The job was compared only with the newest slot, and a window's runs were known only from its slot.

**Fix.** The job is compared with its own window's result. Without a slot, the console asks for that result, and for the window's runs by their IDs.

**Test.** `tests/console/results.test.js`: "a replaced result of the recent window says so", and the same of an old one.

**Cost.** Two more requests in each refresh while a window without a slot is open.
