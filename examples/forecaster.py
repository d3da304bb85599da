#!/usr/bin/env python3
"""Reads the newest result of the schedule `load` into a data frame. It needs pandas and requests.

Usage: forecaster.py URL TOKEN_FILE [CERTIFICATE], where URL is the `api` of any box.
"""

import io
import sys
from pathlib import Path

import pandas as pd
import requests  # type: ignore[import-untyped, unused-ignore]


def newest_load(url: str, token: str, certificate: str | None = None) -> pd.DataFrame:
    """A row for each feeder and minute. `missing_share` is 0 where nothing is missing, and NaN where nobody knows."""

    def get(path: str, **query: str) -> requests.Response:
        headers, query = {"Authorization": f"Bearer {token}"}, {**query, "provisional": "true"}
        response = requests.get(url + path, query, headers=headers, verify=certificate or True, timeout=30)
        response.raise_for_status()
        return response

    result = get("/v1/result", schedule="load").json()
    output = get("/v1/job/output", id=result["job_id"]).content
    load = pd.read_csv(io.BytesIO(output), converters={"feeder_id": str}, parse_dates=["minute"])
    if not result["provisional"]:
        return load.assign(missing_share=0.0)
    shares = pd.DataFrame(result["keys"], columns=["key", "missing_share"]).astype({"missing_share": float})
    # An outer join, so that a feeder with no readings at all still has a row.
    return load.merge(shares.rename(columns={"key": "feeder_id"}), on="feeder_id", how="outer")


if __name__ == "__main__":
    frame = newest_load(sys.argv[1], Path(sys.argv[2]).read_text().strip(), *sys.argv[3:])
    peaks = frame.groupby("feeder_id").agg(peak_kw=("feeder_peak_kw", "max"), missing_share=("missing_share", "max"))
    print(f"Readings up to {frame['minute'].max()}")
    print(peaks.sort_values(["missing_share", "peak_kw"], ascending=False, na_position="first").head(20))
