# A box that does not vote seemed to gain 3 kB a window

**Found by.** The soak run.

**How it showed.** A soak of 176 windows on 4 x 10 boxes failed, with a rise of 0.149 MB in the median allocated floor of such boxes, where 0.1 is
allowed.

**Cause.** Heap profiles showed no leak without a bound, but four things that fill slowly. A spool kept the last 20,000 lines of receipts. The link
and the emulator's driver kept the room of their longest burst, which a pause of the box sets. The scrub kept its list of packs until the next scrub.

**Fix.** A receipt's names go after 90 s, when its files are quiet anyway. The others give their room back.

**Test.** `crates/spool/src/readiness.rs`: `the_names_of_past_windows_do_not_pile_up`, which had 96 names without the fix. The rest shows only in [the
soak](../fault-checks.md#the-soak), which now rises by 0.080 MB. That is a narrow margin, from one run.

**Cost.** A file that is written in place over 90 s after its receipt waits until it is quiet. The emulator's driver allocates for each read.

**Tried.** With only the receipts' names mended, the rise was 0.161 MB.
