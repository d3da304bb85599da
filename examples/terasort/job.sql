-- A total sort. Nothing can be filtered or combined, so every byte goes through the shuffle.
SELECT sort_key, payload
FROM records
ORDER BY sort_key
