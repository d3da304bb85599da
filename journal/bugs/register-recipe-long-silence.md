# The register recipe loses the energy of a long silence (open)

**Found by** an independent reader (a model).

**How it showed.** A meter that was silent for 96 minutes got 1 kWh for 3.

**Cause.** Its last reading is before the lookback, so no job reads both ends of the step.

**Fix.** None, but it now shows: such a meter counts one more of `resets`, as any step that is left out does. So does a new meter. If all meters were silent, none does,
since that looks like a job without a lookback. A longer `--lookback` moves the limit, and one job over all windows has none.

**Test.** `known_issue_the_energy_of_a_silence_from_before_the_lookback_is_in_no_window`.

**Weighed.** A day's lookback by default reads 19 times as much, and one owed window would keep a day's results provisional. NULL for such a meter would also drop what is known, and each new meter's first window.
Further columns would change the output of programs that read it. A schedule cannot carry a meter's last value on, since it may not read its own results.
