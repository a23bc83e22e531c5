#!/usr/bin/env python3
"""A payment hub on the gateway's JSON interface. It uses only the standard library, and no cryptography.

Usage, with GATEWAY_URL and GATEWAY_TOKEN in the environment:

    hub.py send ID CREATED_AT DEBIT_ACCOUNT CREDIT_ACCOUNT AMOUNT CURRENCY MEMO
    hub.py receive CURSOR_FILE

"send" sends a hold, and waits until the payee's "receive" has decided on it.
"""

import http.client
import json
import os
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path
from typing import Any

JSONObject = dict[str, Any]

REQUEST_TIMEOUT_SECONDS = 30
RETRY_DELAY_SECONDS = 0.5


def is_accept_rejected(result: JSONObject) -> bool:
    """Report whether the ledger has left the hold open, for a reason such as a suspension or a closed account."""
    return result.get("status") == "held" and bool(result.get("reason"))


def call_gateway(method: str, path: str, body: JSONObject | None = None) -> JSONObject:
    """Return the body of the first response that needs no retry. Every request is idempotent, so a retry is safe."""
    headers = {"Authorization": f"Bearer {os.environ['GATEWAY_TOKEN']}", "Content-Type": "application/json"}
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(os.environ["GATEWAY_URL"] + path, data, headers, method=method)
    while True:
        try:
            with urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT_SECONDS) as response:
                result: JSONObject = json.load(response)
                if response.status == 200 or is_accept_rejected(result):
                    return result
                if result.get("reason") == "possible_duplicate":
                    raise RuntimeError(f"{path} has an identifier of the payment at {result['position']}")
        except urllib.error.HTTPError as error:
            if error.code < 500:
                raise RuntimeError(f"{method} {path}: status {error.code}: {error.read().decode()}") from error
        except (OSError, http.client.HTTPException) as error:
            print(f"{method} {path} is retried: {error}", file=sys.stderr)
        time.sleep(RETRY_DELAY_SECONDS)


def send_payment(payment_id: str, values: list[str]) -> None:
    """Send the payment as a hold, and print its final status. A repeat needs the same payment_id and values."""
    names = ["created_at", "debit_account", "credit_account", "amount", "currency", "memo"]
    path = f"/v1/payments/{urllib.parse.quote(payment_id, safe='')}?hold=true"
    result = call_gateway("PUT", path, dict(zip(names, values, strict=True)))
    print(payment_id, result["status"], result.get("reason_code", ""))


def screen_hold(hold: JSONObject) -> None:
    """Accept the hold, unless its details are unreadable, its memo names a sanctioned party or it cannot settle."""
    path = f"/v1/holds/{hold['hold_reference']}"
    if hold.get("details_unreadable") or "sanctioned" in hold.get("memo", ""):
        call_gateway("POST", f"{path}/reject", {"reason_code": "RR04"})
    elif is_accept_rejected(call_gateway("POST", f"{path}/accept")):
        call_gateway("POST", f"{path}/reject", {"reason_code": "MS03"})


def receive_events(cursor_path: Path) -> None:
    """Screen incoming holds and print credits. A real hub stores the cursor in the transaction that books the event."""
    cursor = cursor_path.read_text() if cursor_path.exists() else ""
    while True:
        page = call_gateway("GET", f"/v1/events?after={urllib.parse.quote(cursor)}")
        for event in page["events"]:
            if event["type"] == "hold" and event["direction"] == "incoming":
                screen_hold(event)
            elif event["type"] == "credit":
                print("credit", event["id"], event["amount"], event["currency"], event["balance"], flush=True)
        cursor = page["next"]
        temporary_path = cursor_path.with_suffix(".tmp")
        temporary_path.write_text(cursor)
        temporary_path.replace(cursor_path)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["send", identifier, *fields] if len(fields) == 6:
            send_payment(identifier, fields)
        case ["receive", cursor_file]:
            receive_events(Path(cursor_file))
        case _:
            sys.exit(__doc__)
