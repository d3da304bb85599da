-- Scores the schedule `forecast` as it was first issued, by lead time, beside the guess that the load stays as it is.
-- Ask it with `xorcast sql --provisional`. To score the past, backfill `forecast` first.
WITH loads AS (SELECT feeder_id, window_start, kw FROM results.quarters WHERE coalesce(missing_share, provisional::INTEGER) <= 0.01)
SELECT date_diff('minute', f.window_start, f.for_time) AS lead_minutes,
       count(*) AS forecasts,
       round(avg(abs(f.kw - measured.kw)), 3) AS mean_error_kw,
       round(avg(abs(at_issue.kw - measured.kw)), 3) AS mean_change_kw,
       round(avg((measured.kw > f.upper_kw)::INTEGER), 4) AS share_over_bound
FROM first.forecast f
JOIN loads measured ON measured.feeder_id = f.feeder_id AND measured.window_start = f.for_time
LEFT JOIN loads at_issue ON at_issue.feeder_id = f.feeder_id AND at_issue.window_start = f.window_start
WHERE f.kw IS NOT NULL AND date_diff('minute', f.window_start, f.for_time) IN (15, 60, 240, 1440)
GROUP BY 1
ORDER BY 1
