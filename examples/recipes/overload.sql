-- Whether each feeder is over its rating, or may be within a day. It reads `quarters`, `forecast` and ratings_schema.sql.
-- Schedule it with --alert feeder_id --when is_over --lookback 0 --handles-gaps ratings. Export counts as load.
-- is_over is NULL where a bound or the rating is missing, or where the silent meters could take the load over the rating.
WITH loads AS (
  SELECT feeder_id, window_start AS t, greatest(abs(kw), abs(full_kw)) AS worst_kw, true AS is_bounded,
         silent_kw - greatest(0, abs(full_kw) - abs(kw)) AS allowance_kw, dropped_kw, NULL AS switched_kw, NULL AS usual_dropped_kw
  FROM results.quarters
  UNION ALL
  SELECT feeder_id, for_time, abs(kw) + coalesce(upper_kw - kw, 0), upper_kw IS NOT NULL, NULL, NULL, switched_kw, usual_dropped_kw
  FROM results.forecast)
SELECT feeder_id,
       CASE WHEN max(worst_kw) > rating_kw THEN true
            -- Readings that lack beyond the usual may be late, wherever in the quarter they lie.
            WHEN max(worst_kw) + max(allowance_kw) + coalesce(max(switched_kw), 0)
                 + greatest(0, max(dropped_kw) - coalesce(max(usual_dropped_kw), 0)) <= rating_kw
                 AND bool_and(is_bounded) AND count(worst_kw) > 96 THEN false END AS is_over,
       min(t) FILTER (WHERE worst_kw > rating_kw) AS first_over,
       round(max(worst_kw), 3) AS worst_kw,
       rating_kw
FROM loads LEFT JOIN ratings USING (feeder_id)
GROUP BY feeder_id, rating_kw
ORDER BY 1
