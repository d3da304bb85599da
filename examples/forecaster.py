#!/usr/bin/env python3
"""Reads each new result of the schedule `load` into a data frame. It needs pandas and requests.

Usage: forecaster.py [--follow] URL TOKEN_FILE [CERTIFICATE], where URL is the `api` of any box. Without --follow it
stops after the newest result.
"""

import argparse
import io
import json
import sys
import time
from http import HTTPStatus
from pathlib import Path

import pandas as pd
import requests  # type: ignore[import-untyped, unused-ignore]

WAIT_S = 30
RETRY_DELAY_S = 1


def newest_load(url: str, token: str, certificate: str | None = None, after: str | None = None) -> pd.DataFrame:
    """The newest result, once there is one that is newer than the job `after`. `attrs["job_id"]` names its job,
    and `attrs["provisional"]` says whether it may lack readings. A result that holds a withdrawn file is passed over.

    It has a row for each feeder and minute. `missing_share` is 0 where nothing is missing, and NaN where nobody knows.
    """

    def get(path: str, **query: str | None) -> bytes:
        headers, query = {"Authorization": f"Bearer {token}"}, {**query, "provisional": "true"}
        while True:
            try:
                response = requests.get(
                    url + path, query, headers=headers, verify=certificate or True, timeout=2 * WAIT_S
                )
            except (requests.ConnectionError, requests.Timeout, requests.exceptions.ChunkedEncodingError) as error:
                # Other errors of TLS come from a box that stops.
                if "certificate" in str(error).lower():
                    raise
                print(f"Asking again: {error}", file=sys.stderr)
                time.sleep(RETRY_DELAY_S)
                continue
            # 409 means that the wait is over and nothing new has committed.
            if response.status_code == HTTPStatus.SERVICE_UNAVAILABLE:
                time.sleep(RETRY_DELAY_S)
            elif response.status_code != HTTPStatus.CONFLICT:
                response.raise_for_status()
                return response.content

    # Some versions of requests hand over a download that was cut short as if it were whole.
    while True:
        answer = get("/v1/result", schedule="load", after=after, wait_ms=str(WAIT_S * 1000), shares="true")
        try:
            result = json.loads(answer)
        except ValueError:
            time.sleep(RETRY_DELAY_S)
            continue
        if not result.get("withdrawn_input"):
            break
        after = result["job_id"]
        print(f"{after} holds a withdrawn file. Waiting for the next result.", file=sys.stderr)
    while len(output := get("/v1/job/output", id=result["job_id"])) != result["output_bytes"]:
        time.sleep(RETRY_DELAY_S)
    # A feeder may be called N/A, which pandas would take for a missing value.
    load = pd.read_csv(
        io.BytesIO(output), dtype={"feeder_id": str}, parse_dates=["minute"], keep_default_na=False, na_values=[""]
    )
    load = load.fillna({"feeder_id": ""})
    shares = pd.DataFrame(result["keys"], columns=["key", "missing_share"]).astype({"missing_share": float})
    # An outer join, so that a feeder with no readings at all still has a row.
    load = load.merge(shares.rename(columns={"key": "feeder_id"}), on="feeder_id", how="outer")
    load.attrs.update(job_id=result["job_id"], provisional=result["provisional"])
    return load


def show(load: pd.DataFrame) -> None:
    peaks = load.groupby("feeder_id").agg(peak_kw=("feeder_peak_kw", "max"), missing_share=("missing_share", "max"))
    print(f"Readings up to {load['minute'].max()}{' (provisional)' if load.attrs['provisional'] else ''}")
    print(peaks.sort_values(["missing_share", "peak_kw"], ascending=False, na_position="first").head(20), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("token_file", type=Path)
    parser.add_argument("certificate", nargs="?")
    parser.add_argument("--follow", action="store_true", help="go on, and show each result as it commits")
    args = parser.parse_args()
    token, after = args.token_file.read_text().strip(), None
    while after is None or args.follow:
        load = newest_load(args.url, token, args.certificate, after)
        show(load)
        after = load.attrs["job_id"]


if __name__ == "__main__":
    main()
