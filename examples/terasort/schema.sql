CREATE TABLE records (
  sort_key VARCHAR NOT NULL,
  payload  VARCHAR NOT NULL
);
