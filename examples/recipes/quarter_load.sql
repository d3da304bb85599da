-- Each feeder's mean load in the window, for forecast.sql. A reading that was heard twice or corrected counts once.
-- It reads meters_schema.sql. Schedule it as `quarters`, on windows of 15 minutes, with
-- --key feeder_id --count meters --expected due --lookback 0 --handles-gaps meters. A feeder that the list lacks has 0 due, and is never cleared.
WITH ranked AS (
  SELECT feeder_id, meter_id, kw, row_number() OVER (
    PARTITION BY meter_id, ts ORDER BY rev DESC NULLS LAST, kw DESC NULLS LAST, feeder_id) AS pick
  FROM readings),
-- Load counts on the feeder that its readings name, and a meter is due on the one that the list names.
entries AS (
  SELECT meter_id, feeder_id, avg(kw) AS kw, count(kw) AS readings, NULL AS readings_due, NULL AS peak_kw
  FROM ranked WHERE pick = 1 GROUP BY 1, 2
  UNION ALL
  SELECT meter_id, feeder_id, NULL, 0, readings_due, abs(peak_kw) FROM meters),
heard AS (SELECT *, sum(readings) OVER (PARTITION BY meter_id) AS on_any_feeder FROM entries),
feeders AS (
  SELECT feeder_id, sum(kw) AS kw, sum(readings) AS readings,
         count(*) FILTER (WHERE on_any_feeder > 0 AND 2 * on_any_feeder >= readings_due) AS meters,
         count(peak_kw) AS due,
         coalesce(sum(peak_kw) FILTER (WHERE on_any_feeder = 0 OR 2 * on_any_feeder < readings_due), 0) AS silent_kw,
         avg(kw) * count(*) FILTER (WHERE peak_kw IS NOT NULL AND on_any_feeder = 0) AS unheard_kw
  FROM heard GROUP BY 1)
-- A meter with under half of its readings is silent. In full_kw, each that has none draws the others' mean, within silent_kw.
SELECT feeder_id, round(kw, 3) AS kw, readings, meters, due,
       round(kw + greatest(-silent_kw, least(silent_kw, unheard_kw)), 3) AS full_kw, round(silent_kw, 3) AS silent_kw
FROM feeders
ORDER BY 1
