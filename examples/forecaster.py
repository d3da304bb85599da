#!/usr/bin/env python3
"""Reads each new result of the schedule `load` into a data frame. It needs pandas and requests.

Usage: forecaster.py [--follow] URL TOKEN_FILE [CERTIFICATE], where URL is the `api` of any box. Without --follow it
stops after the newest result. While the box has lost the log, it falls back on live results.
"""

import argparse
import io
import json
import sys
import time
from http import HTTPStatus
from pathlib import Path
from typing import Any

import pandas as pd
import requests  # type: ignore[import-untyped, unused-ignore]

WAIT_S = 30
RETRY_DELAY_S = 1


def read_load(text: bytes) -> pd.DataFrame:
    # A feeder may be called N/A, which pandas would take for a missing value.
    load = pd.read_csv(
        io.BytesIO(text), dtype={"feeder_id": str}, parse_dates=["minute"], keep_default_na=False, na_values=[""]
    )
    return load.fillna({"feeder_id": ""})


def newest_load(
    url: str, token: str, certificate: str | None = None, after: str | None = None, after_live: str | None = None
) -> pd.DataFrame:
    """The newest result, once there is one that is newer than the job `after`. `attrs["job_id"]` names its job,
    and `attrs["provisional"]` says whether it may lack readings. A result that holds a withdrawn file is passed over.

    If the box cannot reach the log, it gives the live result of what the box can reach. `attrs["live_id"]` then names that,
    and `attrs["job_id"]` is still `after`. Pass it back as `after_live`, to wait for the next.

    It has a row for each feeder and minute. `missing_share` is 0 where nothing is missing, and NaN where nobody knows.
    """

    def get(path: str, **query: str | None) -> requests.Response | None:
        """None if it is worth asking again."""
        headers = {"Authorization": f"Bearer {token}"}
        try:
            response = requests.get(url + path, query, headers=headers, verify=certificate or True, timeout=2 * WAIT_S)
        except (requests.ConnectionError, requests.Timeout, requests.exceptions.ChunkedEncodingError) as error:
            # Other errors of TLS come from a box that stops.
            if "certificate" in str(error).lower():
                raise
            print(f"Asking again: {error}", file=sys.stderr)
            return None
        # 409 means that the wait is over and there is nothing new.
        if response.status_code in (HTTPStatus.CONFLICT, HTTPStatus.SERVICE_UNAVAILABLE):
            return None
        if path == "/v1/live" and response.status_code == HTTPStatus.NOT_FOUND:
            print("The schedule has no live results. Waiting for the log.", file=sys.stderr)
            return None
        response.raise_for_status()
        return response

    # Some versions of requests hand over a download that was cut short as if it were whole.
    def get_json(path: str, **query: str | None) -> Any:
        response = get(path, **query)
        try:
            return response and json.loads(response.content)
        except ValueError:
            return None

    wait_ms = str(WAIT_S * 1000)
    while True:
        if (get_json("/v1/status") or {}).get("adrift_s") is not None:
            live = get("/v1/live", schedule="load", after=after_live, wait_ms=wait_ms)
            if live and len(live.content) == int(live.headers["Content-Length"]):
                load = read_load(live.content)
                load["missing_share"] = load.get("missing_share", float("nan"))
                load.attrs.update(job_id=after, provisional=True, live_id=live.headers["Xorcast-Live-Id"])
                return load
        elif result := get_json(
            "/v1/result", schedule="load", after=after, wait_ms=wait_ms, provisional="true", shares="true"
        ):
            if result.get("withdrawn_input"):
                after = result["job_id"]
                print(f"{after} holds a withdrawn file. Waiting for the next result.", file=sys.stderr)
                continue
            output = get("/v1/job/output", id=result["job_id"], provisional="true")
            if output and len(output.content) == result["output_bytes"]:
                break
        time.sleep(RETRY_DELAY_S)
    load = read_load(output.content)
    shares = pd.DataFrame(result["keys"], columns=["key", "missing_share"]).astype({"missing_share": float})
    # An outer join, so that a feeder with no readings at all still has a row.
    load = load.merge(shares.rename(columns={"key": "feeder_id"}), on="feeder_id", how="outer")
    load.attrs.update(job_id=result["job_id"], provisional=result["provisional"])
    return load


def show(load: pd.DataFrame) -> None:
    peaks = load.groupby("feeder_id").agg(peak_kw=("feeder_peak_kw", "max"), missing_share=("missing_share", "max"))
    kind = " (live, not committed)" if "live_id" in load.attrs else " (provisional)" * load.attrs["provisional"]
    print(f"Readings up to {load['minute'].max()}{kind}")
    print(peaks.sort_values(["missing_share", "peak_kw"], ascending=False, na_position="first").head(20), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("token_file", type=Path)
    parser.add_argument("certificate", nargs="?")
    parser.add_argument("--follow", action="store_true", help="go on, and show each result as it commits")
    args = parser.parse_args()
    token, after, after_live = args.token_file.read_text().strip(), None, None
    while True:
        load = newest_load(args.url, token, args.certificate, after, after_live)
        show(load)
        if not args.follow:
            return
        after, after_live = load.attrs["job_id"], load.attrs.get("live_id")


if __name__ == "__main__":
    main()
