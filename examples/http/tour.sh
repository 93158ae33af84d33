#!/bin/sh
# A tour of the HTTP API with curl, jq and openssl. Beside a development cluster, run:
#   sh tour.sh .epochlog/admin/tls "$(epochlog status --json | jq -r '.members[0].address')"
set -eu
tls_directory=$1
any_address=$2

call_api() {
    curl --silent --show-error --fail-with-body --cacert "$tls_directory/authority.pem" \
        --cert "$tls_directory/certificate.pem" --key "$tls_directory/key.pem" "$@"
}

echo "# Any process knows where the primary and the witnesses are."
status=$(call_api "https://$any_address/v1/status")
primary=https://$(printf %s "$status" | jq -er '.members[] | select(.role == "primary") | .address')
witness=https://$(printf %s "$status" | jq -er '[.witnesses[] | select(.voting)][0].address')

echo "# Append one record. The body is stored as it is, and only if it matches its digest."
digest=$(printf %s 'admit 17' | openssl dgst -sha256 -binary | base64)
reply=$(call_api "$primary/v1/records" -H 'Content-Type: application/octet-stream' \
    -H "Content-Digest: sha-256=:$digest:" --data-binary 'admit 17')
first_offset=$(printf %s "$reply" | jq -e .offset)
cursor=$(printf %s "$reply" | jq -er .cursor)
echo "saved at offset $first_offset, with cursor $cursor"

echo "# Append an atomic batch, only if nobody else has appended since."
call_api "$primary/v1/records?after=$cursor" -H 'Content-Type: application/json' \
    --data-binary '{"records": [{"text": "transfer 17"}, {"base64": "AAH/"}]}'

echo "# With a producer and a sequence, a retry returns the original offset."
producer=$(call_api -X POST "$primary/v1/producers" | jq -er .producer)
for attempt in 1 2; do
    printf 'attempt %s: ' "$attempt"
    call_api "$primary/v1/records?producer=$producer&sequence=1" -H 'Content-Type: application/octet-stream' --data-binary 'discharge 17'
done

echo "# Read them back. Add follow=true to keep the stream open."
call_api --no-buffer "$primary/v1/records?from=$first_offset&encoding=text"

echo "# Read the bytes of one record."
call_api "$primary/v1/records/$first_offset"
echo

echo "# Plan a change without making it."
call_api "$witness/v1/changes" -H 'Content-Type: application/json' \
    --data-binary '{"kind": "remove_standby", "name": "east-1", "dry_run": true}' | jq -e .summary
