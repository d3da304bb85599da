-- Each feeder's energy and peak, hour by hour, from the results of the schedule `load` (../feeder_load.sql).
-- Schedule it with --every 3600. Like that query, it assumes one reading a second.
-- An hour is provisional if a quarter is, or if a quarter has no rows on any feeder: its result may be yet to come.
-- Without any rows it gives one row of NULLs, by which hourly_beside_last_week.sql knows that the hour has passed.
WITH minutes AS (
  SELECT *, date_trunc('hour', minute) AS hour, date_bin(INTERVAL '15 minutes', minute) AS quarter FROM results.load),
hours AS (
  SELECT hour, bool_or(provisional) OR count(DISTINCT quarter) < 4 AS is_provisional FROM minutes GROUP BY 1),
feeders AS (
  SELECT feeder_id, hour,
         sum(kw_sum)::DOUBLE / 3600 AS kwh,
         max(feeder_peak_kw) AS peak_kw,
         sum(readings) AS readings
  FROM minutes
  GROUP BY 1, 2)
SELECT feeder_id, hour, kwh, peak_kw, readings, is_provisional FROM feeders JOIN hours USING (hour)
UNION ALL
SELECT NULL, NULL, NULL, NULL, NULL, NULL FROM hours HAVING count(*) = 0
ORDER BY 1, 2
