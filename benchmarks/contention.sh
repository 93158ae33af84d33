#!/usr/bin/env bash
# Measures commit latency while lower classes compete for the primary's interface or for the
# disk. The primary runs in its own network namespace, behind a tbf queue, so this needs root.
#
# usage: contention.sh EPOCHLOG_BINARY [SCENARIO...]
# RATE is in records of 1 KiB a second, and DURATION in seconds. Data goes under TMPDIR.
set -euo pipefail
binary=$(realpath "$1")
shift
rate=${RATE:-40000} duration=${DURATION:-5}
directory=$(mktemp -d)
export EPOCHLOG_CONTEXT=$directory/cluster/context.toml
primary_namespace=epochlog-primary-$$ other_namespace=epochlog-other-$$
node_names=(main-1 main-2 main-3 east-1 east-2 east-3 west-1 west-2 west-3)
declare -A process_ids=()

run_on_primary() { ip netns exec "$primary_namespace" "$@"; }
run_epochlog() { ip netns exec "$other_namespace" "$binary" "$@"; }

stop_cluster() {
  ((${#process_ids[@]} == 0)) || kill -KILL "${process_ids[@]}"
  wait
  process_ids=()
  run_on_primary tc qdisc del dev primary root || true
  rm -rf "${directory:?}"/*
} 2>/dev/null

remove_namespaces() {
  stop_cluster
  ip netns del "$primary_namespace"
  ip netns del "$other_namespace"
  rmdir "$directory"
}

create_namespaces() {
  ip netns add "$primary_namespace"
  ip netns add "$other_namespace"
  trap remove_namespaces EXIT
  ip link add primary netns "$primary_namespace" type veth peer name other netns "$other_namespace"
  printf 'address add 10.99.0.1/24 dev primary\nlink set primary up\nlink set lo up\n' | ip -n "$primary_namespace" -batch -
  printf 'address add 10.99.0.2/24 dev other\nlink set other up\nlink set lo up\n' | ip -n "$other_namespace" -batch -
}

start_process() { # KIND NAME
  local namespace=$other_namespace
  [[ $2 != main-1 ]] || namespace=$primary_namespace
  ip netns exec "$namespace" "$binary" "$1" --config "$(find "$directory" -path "*/$2/config.toml")" &>"$directory/$2.log" &
  process_ids[$2]=$!
}

start_cluster() { # ASYNC_STANDBY_COUNT HISTORY_BYTES
  stop_cluster
  local index names=("${node_names[@]:0:3+$1}")
  {
    printf 'version = 1\n[policy]\nhistory_bytes = "%s"\n' "$2"
    for index in "${!names[@]}"; do
      printf '[[nodes]]\nname = "%s"\nsite = "%s"\naddress = "10.99.0.%d:%d"\n' "${names[index]}" "${names[index]%-*}" $((index ? 2 : 1)) $((7400 + index))
    done
    printf '[[witnesses]]\nname = "witness-%d"\nsite = "main"\naddress = "10.99.0.2:750%d"\n' 1 1 2 2 3 3
  } >"$directory/topology.toml"
  "$binary" init "$directory/topology.toml" --output "$directory/cluster" &>/dev/null
  for index in 1 2 3; do start_process witness "witness-$index"; done
  for index in "${!names[@]}"; do start_process node "${names[index]}"; done
  for index in {1..50}; do run_epochlog check &>/dev/null && break || sleep 0.2; done
}

# One copy takes about 1,120 bytes a record on the wire.
limit_interface() { run_on_primary tc qdisc replace dev primary root tbf rate $(($1 * rate * 1120 * 8))bit burst 64kb latency 100ms; }
count_sent_bytes() { run_on_primary cat /sys/class/net/primary/statistics/tx_bytes; }
signal_site() { kill "-$1" "${process_ids[east-1]}" "${process_ids[east-2]}" "${process_ids[east-3]}"; }
read_cold_log() { timeout "$duration" ip netns exec "$other_namespace" "$binary" read --node main-1 --from 0 >/dev/null || true; }

# measure_load prints the latency, the copies' worth of bytes that the primary sent, and the range of the lags.
measure_load() { # LABEL [EVENT...]
  local label=$1 sent_bytes
  shift
  # shellcheck disable=SC2086
  run_epochlog bench ${LOAD:---rate $rate --connections 300} --warmup 2s --duration "${duration}s" --no-verify --json >"$directory/load.json" 2>/dev/null &
  local load_id=$!
  sleep 2.3
  sent_bytes=$(count_sent_bytes)
  "$@" &
  sleep $((duration - 1))
  sent_bytes=$(($(count_sent_bytes) - sent_bytes))
  run_epochlog status --json >"$directory/status.json" || true
  wait "$load_id" || true
  python3 - "$label" "$directory" $((sent_bytes / (duration - 1) * 100 / (rate * 1120))) <<'END'
import json, sys
label, directory, copy_percent = sys.argv[1:]
load, nodes = json.load(open(directory + "/load.json")), json.load(open(directory + "/status.json"))["members"]
lags = [(node["lag_bytes"] or 0) >> 20 for node in nodes[3:]] or [0]
print(f"{label:16} {load['records_per_second']:6.0f}/s p50 {load['p50_ms']:.2f} p99 {load['p99_ms']:.1f} max {load['max_ms']:.0f}",
      f"copies {int(copy_percent) / 100} lag {min(lags)}-{max(lags)} MiB")
END
}

create_namespaces
for scenario in ${*:-healthy full return catchup reader burst}; do
  case $scenario in
  healthy)
    start_cluster 6 256MiB
    measure_load healthy
    ;;
  full)
    start_cluster 0 256MiB && limit_interface 4
    measure_load "4, no async"
    start_cluster 6 256MiB && limit_interface 4
    measure_load "4 of 8"
    start_cluster 6 256MiB && limit_interface 6
    measure_load "6 of 8"
    ;;
  return)
    start_cluster 6 256MiB && limit_interface 10
    signal_site STOP
    measure_load "site paused"
    measure_load "site returns" signal_site CONT
    ;;
  catchup)
    start_cluster 1 256MiB
    measure_load "one async"
    kill -STOP "${process_ids[east-1]}"
    run_epochlog bench --connections 4 --depth 4 --batch 128 --duration 3s --no-verify &>/dev/null
    measure_load "it is paused"
    measure_load "it catches up" kill -CONT "${process_ids[east-1]}"
    ;;
  reader)
    start_cluster 0 2GiB
    run_epochlog bench --connections 4 --depth 4 --batch 128 --duration 2s --no-verify &>/dev/null
    limit_interface 4
    measure_load "no reader"
    measure_load "cold reader" read_cold_log
    ;;
  burst)
    for count in 0 6; do
      start_cluster "$count" 256MiB
      duration=2 LOAD="--connections 16 --batch 64" measure_load "burst, $count async"
    done
    ;;
  *) echo "unknown scenario $scenario" >&2 && exit 2 ;;
  esac
done
