# In a table that was made again with shorter windows, late rows left a result current

**Found by** an independent tester (a model): `shorter-windows-hide-late-rows`.

**Cause.** The result was compared only with the new window that starts with its own.

**Fix.** It is compared with every window of the new table that starts in its time.

**Test.** `rows_in_any_shorter_window_of_a_new_table_outdate_a_result`.

**Cost.** None.
