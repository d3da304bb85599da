CREATE TABLE ratings (feeder_id VARCHAR NOT NULL, rating_kw DOUBLE NOT NULL) WITH (lookup = true);
