-- ../feeder_load.sql for a schedule with --count readings. Many head-ends write an outage as rows without values,
-- so only rows that have a load count as readings, and the missing share shows the others.
WITH ranked AS (
  SELECT *, row_number() OVER (
    PARTITION BY feeder_id, meter_id, ts
    ORDER BY rev DESC NULLS LAST, kw DESC NULLS LAST, kvar DESC NULLS LAST, volts DESC NULLS LAST) AS pick
  FROM readings),
latest AS (
  SELECT *, sum(kw) OVER (PARTITION BY feeder_id, ts) AS feeder_kw
  FROM ranked
  WHERE pick = 1)
SELECT feeder_id,
       date_trunc('minute', ts) AS minute,
       count(kw) AS readings,
       count(DISTINCT meter_id) AS meters,
       sum(kw) AS kw_sum,
       sum(kvar) AS kvar_sum,
       max(feeder_kw) AS feeder_peak_kw,
       percentile_disc(0.95) WITHIN GROUP (ORDER BY kw) AS meter_kw_p95,
       min(volts) AS volts_min,
       percentile_disc(0.5) WITHIN GROUP (ORDER BY volts) AS volts_p50,
       max(volts) AS volts_max
FROM latest
GROUP BY 1, 2
ORDER BY 1, 2
