# When the example collector vouches

It vouched at each close for as long as its input was open. Behind a broker that is down, that gave empty final results. Meters that report at an
interval's end had not reported yet, so each of their windows was first final with no rows.

A window now gets no receipt if a pause of more than `--silence-seconds` touches it. At the close, a pause may be the start of one.

| Option | Outcome |
|---|---|
| Vouch if the pause is within the limit so far | A broker that fails 80 s before the close gives a short final result |
| Always wait for a line after the close | Safe, but meters that report each minute delay every final result by up to a minute |
| Wait unless the window has had as long a pause already | Chosen. A steady input is vouched for at the close, and any other by its next line |

Interval meters always wait for a line after the close, and then for a third of an interval, so that the first meter does not speak for all.
The defaults are judgements, not measurements: a tenth of a window lets a reading a minute pass, and one and a half intervals notice one lost round.
A source with nothing to say sends an empty line.
