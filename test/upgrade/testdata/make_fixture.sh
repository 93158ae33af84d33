#!/usr/bin/env bash
# Usage: make_fixture.sh BINARY OUTPUT.tar.gz terms|history
#
# Runs a cluster with the binary of a release, kills it, and archives its files without
# certificates or keys. upgrade_test.go repeats the records and the addresses. Never make
# the archive of a release again with a later binary: add another one.
set -euo pipefail
epochlog=$(realpath "$1") output=$(realpath "$2") scenario=$3 host=127.0.77.1
directory=$(mktemp -d)
declare -A pids ports
trap 'kill -9 "${pids[@]}" 2>/dev/null || true; rm -rf "$directory"' EXIT
cd "$directory"
export EPOCHLOG_CONTEXT=$directory/cluster/context.toml

port=7400 witness_sites=(main east west)
printf '[policy]\nhistory_bytes = "64MiB"\nsegment_bytes = "32KiB"\n' >topology.toml
for name in main-{1,2,3} east-{1,2} witness-{1,2,3}; do
	ports[$name]=$((++port)) table=nodes site=${name%-*}
	if [[ $site == witness ]]; then table=witnesses site=${witness_sites[${name#*-} - 1]}; fi
	printf '[[%s]]\nname = "%s"\nsite = "%s"\naddress = "%s:%d"\n' "$table" "$name" "$site" "$host" "$port" >>topology.toml
done
"$epochlog" init topology.toml --output cluster >/dev/null

start_process() {
	local kind=node
	if [[ $1 == witness-* ]]; then kind=witness; fi
	"$epochlog" "$kind" --config "cluster/$1/config.toml" 2>>"$1.log" &
	pids[$1]=$!
}
wait_until_healthy() {
	until "$epochlog" status --json 2>/dev/null | jq -e '.writable and all(.members[]; .readable and .connected)' >/dev/null; do sleep 0.2; done
}
get_primary() { "$epochlog" status --json | jq -r .primary; }
format_records() {
	awk -v first="$1" -v end="$2" 'BEGIN { for (n = first; n < end; n++) printf "%06d%" 1 + n * 37 % 300 "s\n", n, "." }'
}
append_records() { for ((n = $1; n < $2; n += 25)); do format_records "$n" $((n + 25)) | "$epochlog" append >/dev/null; done; }
post() {
	local tls=cluster/admin/tls
	curl -sSf --cacert $tls/authority.pem --cert $tls/certificate.pem --key $tls/key.pem \
		-H 'Content-Type: application/octet-stream' --data-binary "$2" "https://$host:${ports[$primary]}$1" "${@:3}"
}

run_terms() {
	append_records 0 400

	# A second term, by failover, and a third, by switchover.
	primary=$(get_primary)
	kill -9 "${pids[$primary]}"
	append_records 400 600
	start_process "$primary"
	wait_until_healthy
	"$epochlog" standby remove east-2 --yes
	"$epochlog" switchover --yes
	append_records 600 700

	# The checkpoints that follow carry this producer.
	primary=$(get_primary)
	post /v1/producers '' | jq -r .producer >cluster/producer
	post "/v1/records?producer=$(<cluster/producer)&sequence=1" "$(format_records 700 701)"
	format_records 701 725 | "$epochlog" append >/dev/null
	"$epochlog" trim 300 --yes
	append_records 725 950

	# east-1 misses the last records, and the primary alone has one that is not saved.
	wait_until_healthy
	kill -9 "${pids[east-1]}"
	append_records 950 1000
	"$epochlog" history
	for name in main-{1,2,3}; do
		if [[ $name != "$primary" ]]; then kill -STOP "${pids[$name]}"; fi
	done
	post /v1/records "$(format_records 1000 1001)" --max-time 0.4 || true
}

wait_for_status() { until "$epochlog" status --json 2>/dev/null | jq -e "$1" >/dev/null; do sleep 0.2; done; }

run_history() {
	"$epochlog" policy set history_bytes 96KiB --yes
	"$epochlog" policy set max_hold_bytes 128KiB --yes
	"$epochlog" standby set east-1 history until_trim
	append_records 0 600
	sleep 1

	# east-1 loses its hold, and keeps its first records as a detached range.
	kill -9 "${pids[east-1]}"
	append_records 600 3000
	sleep 3
	start_process east-1
	wait_for_status '.members[] | select(.name == "east-1") | .complete and .current and (.detached | length) == 1'

	# The path leads into the working directory of each process. The hold of east-2 moves there.
	"$epochlog" policy set max_hold_bytes 0 --yes
	"$epochlog" policy set archive_interval 300ms --yes
	"$epochlog" policy set archive_url file:///proc/self/cwd/archive --yes
	append_records 3000 3500
	wait_for_status '.archive.end_offset == 3500'
	sleep 1
	kill -9 "${pids[east-2]}"
	append_records 3500 6000
	wait_for_status '.archive.end_offset == 6000 and .archive.held_members == ["east-2"] and .members[0].first_offset > 4500'
	"$epochlog" status --json >cluster/status.json
	"$epochlog" history
}

for name in "${!ports[@]}"; do start_process "$name"; done
wait_until_healthy
"run_$scenario"
kill -9 "${pids[@]}" 2>/dev/null || true
wait
if [[ -d archive ]]; then mv archive cluster; fi

tar -C cluster --exclude=tls --exclude=authority --exclude=admin --owner=0 --group=0 --sort=name -czf "$output" .
