-- Each feeder's highest load at one instant, beside the sum of its meters' own peaks.
-- Meters need not report together: each holds its last value, so the load is the running sum of their changes.
WITH ranked AS (
  SELECT *, row_number() OVER (
    PARTITION BY feeder_id, meter_id, ts ORDER BY rev DESC, kw DESC NULLS LAST) AS pick
  FROM readings),
changes AS (
  SELECT feeder_id, ts,
         kw - coalesce(lag(kw) OVER meter, 0) AS change_kw,
         CASE WHEN row_number() OVER meter = 1 THEN max(kw) OVER (PARTITION BY feeder_id, meter_id) END AS own_peak_kw
  FROM ranked
  WHERE pick = 1 AND kw IS NOT NULL
  WINDOW meter AS (PARTITION BY feeder_id, meter_id ORDER BY ts)),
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
