-- Each feeder's highest load at one instant, beside the sum of its meters' own peaks.
-- Meters need not report together: each holds its last value, so the load is the running sum of their changes.
WITH ranked AS (
  SELECT *, row_number() OVER (
    PARTITION BY meter_id, ts ORDER BY rev DESC, kw DESC NULLS LAST, feeder_id) AS pick
  FROM readings),
held AS (
  SELECT feeder_id, ts, kw,
         CASE WHEN lag(feeder_id) OVER meter = feeder_id THEN lag(kw) OVER meter ELSE 0 END AS previous_kw,
         CASE WHEN lead(feeder_id) OVER meter <> feeder_id THEN lead(ts) OVER meter END AS left_at,
         CASE WHEN ts = min(ts) OVER own THEN max(kw) OVER own END AS own_peak_kw
  FROM ranked
  WHERE pick = 1 AND kw IS NOT NULL
  WINDOW meter AS (PARTITION BY meter_id ORDER BY ts), own AS (PARTITION BY meter_id, feeder_id)),
changes AS (
  SELECT feeder_id, ts, kw - previous_kw AS change_kw, own_peak_kw FROM held
  UNION ALL
  -- A meter that is switched to another feeder takes its load along.
  SELECT feeder_id, left_at, -kw, NULL FROM held WHERE left_at IS NOT NULL),
instants AS (
  SELECT feeder_id, ts, sum(change_kw) AS change_kw, sum(own_peak_kw) AS own_peaks_kw
  FROM changes
  GROUP BY 1, 2),
loads AS (
  SELECT feeder_id, ts,
         sum(change_kw) OVER (PARTITION BY feeder_id ORDER BY ts) AS load_kw,
         sum(own_peaks_kw) OVER (PARTITION BY feeder_id) AS own_peaks_kw
  FROM instants),
peaks AS (
  SELECT *, row_number() OVER (PARTITION BY feeder_id ORDER BY load_kw DESC, ts) AS place
  FROM loads)
SELECT feeder_id, ts AS peak_at, load_kw AS peak_kw, own_peaks_kw
FROM peaks
WHERE place = 1
ORDER BY 1
