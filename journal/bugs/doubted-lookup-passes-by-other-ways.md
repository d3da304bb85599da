# A merge, or a query without windows, got past the doubt of a lookup table

**Found by** an independent tester (a model).

**How it showed.** After a restore, one `--merge-on` made results final with the old version. So was a join with `latest.NAME`.

**Cause.** A merge is a load, which ends the doubt. A query without windows ended before any time.

**Fix.** What names no time is about the present. A merge first asks whether a read of its table would be final.

**Test.** `a_restored_lookup_table_is_neither_read_as_final_nor_merged_into`.

**Cost.** One read for each merge.
