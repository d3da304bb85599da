-- Each feeder's energy and peak, hour by hour, from the results of the schedule `load` (../feeder_load.sql).
-- Schedule it with --every 3600. Like that query, it assumes one reading a second.
SELECT feeder_id,
       date_trunc('hour', minute) AS hour,
       sum(kw_sum)::DOUBLE / 3600 AS kwh,
       max(feeder_peak_kw) AS peak_kw,
       sum(readings) AS readings,
       bool_or(provisional) AS is_provisional
FROM results.load
GROUP BY 1, 2
ORDER BY 1, 2
