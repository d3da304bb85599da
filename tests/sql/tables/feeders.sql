CREATE TABLE feeders (feeder_id VARCHAR NOT NULL, parent VARCHAR, region VARCHAR, "Rating_kW" DECIMAL(5, 1)) WITH (lookup = true);
