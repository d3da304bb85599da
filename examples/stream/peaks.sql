SELECT meter_id, max(kw) AS peak_kw FROM readings GROUP BY 1 ORDER BY 1
