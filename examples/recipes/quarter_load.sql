-- Each feeder's mean load in the window, for forecast.sql. A reading that was heard twice or corrected counts once.
-- Schedule it as `quarters`, on windows of 15 minutes, with --key feeder_id --count readings.
WITH ranked AS (
  SELECT feeder_id, meter_id, kw, row_number() OVER (
    PARTITION BY feeder_id, meter_id, ts ORDER BY rev DESC NULLS LAST, kw DESC NULLS LAST) AS pick
  FROM readings),
meters AS (
  SELECT feeder_id, avg(kw) AS kw, count(kw) AS readings FROM ranked WHERE pick = 1 GROUP BY feeder_id, meter_id)
SELECT feeder_id, round(sum(kw), 3) AS kw, sum(readings) AS readings
FROM meters
GROUP BY 1
ORDER BY 1
