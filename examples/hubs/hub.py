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
DECISION_WAIT = "2s"


def is_accept_rejected(result: JSONObject) -> bool:
    """Report whether the ledger has left the hold open, for a reason such as a suspension or a closed account."""
    return result.get("status") == "held" and bool(result.get("reason"))


class RefusalError(RuntimeError):
    """No retry can change the gateway's response."""


def send_request(method: str, path: str, body: JSONObject | None = None) -> JSONObject | None:
    """Return the body of the response, or None if the request needs a retry."""
    headers = {"Authorization": f"Bearer {os.environ['GATEWAY_TOKEN']}", "Content-Type": "application/json"}
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(os.environ["GATEWAY_URL"] + path, data, headers, method=method)
    try:
        with urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT_SECONDS) as response:
            result: JSONObject = json.load(response)
            if response.status == 200 or is_accept_rejected(result):
                return result
            if result.get("reason") == "possible_duplicate":
                raise RefusalError(f"{path} has an identifier of the payment at {result['position']}")
    except urllib.error.HTTPError as error:
        if error.code < 500:
            raise RefusalError(f"{method} {path}: status {error.code}: {error.read().decode()}") from error
    except (OSError, http.client.HTTPException) as error:
        print(f"{method} {path} is retried: {error}", file=sys.stderr)
    return None


def call_gateway(method: str, path: str, body: JSONObject | None = None) -> JSONObject:
    """Return the body of the first response that needs no retry. Every request is idempotent, so a retry is safe."""
    while (result := send_request(method, path, body)) is None:
        time.sleep(RETRY_DELAY_SECONDS)
    return result


def send_payment(payment_id: str, values: list[str]) -> None:
    """Send the payment as a hold, and print its final status. A repeat needs the same payment_id and values."""
    names = ["created_at", "debit_account", "credit_account", "amount", "currency", "memo"]
    path = f"/v1/payments/{urllib.parse.quote(payment_id, safe='')}?hold=true"
    result = call_gateway("PUT", path, dict(zip(names, values, strict=True)))
    print(payment_id, result["status"], result.get("reason_code", ""))


def screen_hold(hold: JSONObject) -> str:
    """Return the hold's reference and decision: a rejection if its details are unreadable or name a sanctioned party."""
    is_refused = hold.get("details_unreadable") or "sanctioned" in hold.get("memo", "")
    return f"{hold['hold_reference']} {'RJCT' if is_refused else 'ACCP'}"


def send_decision(decision: str) -> bool:
    """Send a result of screen_hold once, and report whether it needs no retry. A hold that cannot settle is rejected."""
    reference, status = decision.split()
    path = f"/v1/holds/{reference}"
    try:
        result = send_request("POST", f"{path}/accept?wait={DECISION_WAIT}") if status == "ACCP" else None
        if status == "RJCT" or result and is_accept_rejected(result):
            reason = {"reason_code": "RR04" if status == "RJCT" else "MS03"}
            result = send_request("POST", f"{path}/reject?wait={DECISION_WAIT}", reason)
    except RefusalError as error:
        print(f"{reference} stays open for an operator: {error}", file=sys.stderr)
        return True
    return result is not None and result["status"] != "held"


def receive_events(cursor_path: Path) -> None:
    """Screen incoming holds and print credits. A real hub stores the cursor in the transaction that books the event.

    The file has the cursor, and then the decisions that need a retry. One is retried per page, so none stops the feed.
    """
    cursor, *unsent = cursor_path.read_text().split("\n") if cursor_path.exists() else [""]
    while True:
        page = call_gateway("GET", f"/v1/events?after={urllib.parse.quote(cursor)}" + ("&wait=1s" if unsent else ""))
        decisions, unsent = unsent[:1], unsent[1:]
        for event in page["events"]:
            if event["type"] == "hold" and event["direction"] == "incoming":
                decisions.append(screen_hold(event))
            elif event["type"] == "credit":
                print("credit", event["id"], event["amount"], event["currency"], event["balance"], flush=True)
        unsent += [decision for decision in decisions if not send_decision(decision)]
        cursor = page["next"]
        temporary_path = cursor_path.with_suffix(".tmp")
        temporary_path.write_text("\n".join([cursor, *unsent]))
        temporary_path.replace(cursor_path)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["send", identifier, *fields] if len(fields) == 6:
            send_payment(identifier, fields)
        case ["receive", cursor_file]:
            receive_events(Path(cursor_file))
        case _:
            sys.exit(__doc__)
