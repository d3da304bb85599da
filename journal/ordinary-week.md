# An ordinary week of warnings, as a check

**Problem.** Each rule of warnings had its test, and nothing ran the shipped recipes through a utility's ordinary faults against the truth.

**Choice.** `tests/warnings/week_check.py` has six feeders on nine boxes, the real Alertmanager and Mosquitto, and eight days of history in windows of 4 s. It sends a window's readings only once the last has been judged.
So it can ask that an overload is raised in its first window, and that nothing holds a measured feeder after two, however slow the machine is.

| Tried | What happened |
|---|---|
| Collectors that go by the clock, with windows of 6 s | At a load of 250 the forecast fell behind, and `overload` ran without it in every window. Nothing was cleared, rightly |
| Skipping the windows that the check lagged, for the island, which judges by the clock | They were an outage of all collectors, which held every key for `--stale-after` |
| Going on as soon as a window was judged | A window that is sent behind the clock gets no grace. Its first result lacked some boxes, which then counted as late |
| A late collector while another box was dead | Its window was not run again within 90 s, and held the keys that were short in it. It [waited for the reruns' share of the time](bugs/late-collector-waits-beside-a-dead-box.md), and the check has that event again |
| A restore without input | Earlier outages no longer owed anything, and so passed for backlogs that are being delivered. That is [mended](bugs/outage-without-input-passes-for-a-backlog.md). The check backs up the input |

The short form passed five runs of five, with four seeds, in 301 to 349 s at a load of about 100 on 32 cores. Two earlier runs at 120 took about 420 s to their last event. The whole week has not been run.

**What it does not show.** Deadlines, a stale alert, and the hold for a backlog that the default `--stale-after` ends, since it sets an hour. An island only raises in it. A forecast may go on firing after an overload, and it accepts that.
