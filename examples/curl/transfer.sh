#!/bin/sh
# Settles a transfer with curl, looks it up and reads the payee's balance. The wickerline program only signs.
#
#   examples/curl/transfer.sh wickerline-devnet/firm-000/client.toml 127.0.0.1:7401
set -eu
profile=${1:?usage: transfer.sh PROFILE API_ADDRESS}
service="http://${2:?usage: transfer.sh PROFILE API_ADDRESS}/wickerline.v1.SettlementService"
# A real program stores both values before it sends, and passes the same ones on every retry.
id="curl-$(date +%s)"
created_at=$(date -u +%FT%TZ)

call_method() {
	curl --silent --show-error --fail-with-body --noproxy '*' --header 'Content-Type: application/json' --data "$2" "$service/$1"
	echo
}

request=$(wickerline transfer firm-000/EUR firm-001/EUR 12.50 EUR --id "$id" --created-at "$created_at" --sign-only --profile "$profile")
call_method Submit "$request"
call_method GetOperationStatus "{\"signer\": \"firm-000\", \"id\": \"$id\"}"
call_method GetAccount '{"name": "firm-001/EUR"}'
