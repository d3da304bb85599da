-- The newest hour of the schedule `hourly` (hourly.sql), beside the same hour of last week.
-- Schedule it with --lookback 604800. A week is 168 hours here, also when the clocks change.
WITH newest AS (SELECT max(window_start) AS start FROM results.hourly),
this_week AS (SELECT h.* FROM results.hourly h, newest WHERE window_start = start AND hour IS NOT NULL),
last_week AS (SELECT h.* FROM results.hourly h, newest WHERE window_start = start - INTERVAL '7 days' AND hour IS NOT NULL)
SELECT coalesce(t.feeder_id, l.feeder_id) AS feeder_id,
       coalesce(t.hour, l.hour + INTERVAL '7 days') AS hour,
       t.kwh,
       l.kwh AS kwh_last_week,
       t.peak_kw,
       l.peak_kw AS peak_kw_last_week,
       (t.provisional OR t.is_provisional OR l.provisional OR l.is_provisional) IS TRUE AS is_provisional
FROM this_week t
FULL JOIN last_week l ON t.feeder_id = l.feeder_id AND t.hour = l.hour + INTERVAL '7 days'
ORDER BY 1, 2
