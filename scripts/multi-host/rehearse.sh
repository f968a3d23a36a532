#!/usr/bin/env bash
# Runs the steps of docs/multi-host.md on this machine. Each host is a network namespace, and the three sites have round
# trips of 10, 20 and 30 ms. It needs root, iproute2 and Python 3, and leaves the machine's network alone.
set -euo pipefail

readonly SITES=(a b c)
# The one-way delay between each site and the backbone. A round trip crosses two of these links twice.
readonly LINK_DELAYS_MILLIS=(0 5 10)
# Each frame between two sites passes through user space, so frames should be few.
readonly MTU_BYTES=60000

if (($# < 2)); then
  cat >&2 <<'USAGE'
Usage: rehearse.sh WORKLOAD_FILE NEW_DIRECTORY [BENCH_OPTION...]
Prints the merged report. Environment: as for host.sh, and WORKERS_PER_SITE (default 1).
USAGE
  exit 2
fi
# Every process ends with the PID namespace, and every link with the network namespace.
if [[ -z ${SIGNONCE_REHEARSAL_IS_ISOLATED:-} ]]; then
  SIGNONCE_REHEARSAL_IS_ISOLATED=1 exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
fi
root_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")/../.." && pwd)
workload_file=$1
mkdir "$2"
directory=$(realpath "$2")
shift 2
workers_per_site=${WORKERS_PER_SITE:-1}
export SIGNONCE_SKIP_BUILD=1

create_sites() {
  local index
  mount --mkdir -t tmpfs tmpfs /run/netns
  ip link set lo up
  ip link add name backbone up mtu "$MTU_BYTES" type bridge
  for index in "${!SITES[@]}"; do
    ip link add name "site$index" up mtu "$MTU_BYTES" type bridge
    ip tuntap add dev "edge$index" mode tap
    ip tuntap add dev "core$index" mode tap
    ip link set dev "edge$index" master "site$index" mtu "$MTU_BYTES" up
    ip link set dev "core$index" master backbone mtu "$MTU_BYTES" up
    "$root_directory/scripts/multi-host/delay-link.py" "edge$index" "core$index" "${LINK_DELAYS_MILLIS[index]}" &
  done
}

# Creates host number $1 of each site, and prints their lines of the host list.
create_hosts() {
  local index address
  for index in "${!SITES[@]}"; do
    address=10.0.$index.$1
    ip netns add "$address"
    ip link add name "host$index-$1" mtu "$MTU_BYTES" type veth peer name eth0 mtu "$MTU_BYTES" netns "$address"
    ip link set "host$index-$1" master "site$index" up
    ip -netns "$address" address add "$address/16" dev eth0
    ip -netns "$address" link set eth0 up
    ip -netns "$address" link set lo up
    echo "$address ${SITES[index]}"
  done
}

# Runs an action of host.sh on all hosts at once, and returns the last non-zero exit code.
run_on_hosts() {
  local address pid pids=() exit_code=0
  while read -r address _; do
    ip netns exec "$address" "$root_directory/scripts/multi-host/host.sh" "$directory/network" "$address" \
      "$directory/data/$address" "$directory/output/$address" "$@" </dev/null >&2 &
    pids+=("$!")
  done <"$directory/hosts.txt"
  for pid in "${pids[@]}"; do wait "$pid" || exit_code=$?; done
  return "$exit_code"
}

create_sites
# Each site has one server with all its nodes, and then the workers.
for ((number = 1; number <= 1 + workers_per_site; number++)); do create_hosts "$number"; done >"$directory/hosts.txt"
"$root_directory/signonce" bench prepare --workload "$workload_file" --hosts "$directory/hosts.txt" \
  --worker-count $((${#SITES[@]} * workers_per_site)) --cluster "$directory/network" >&2
run_on_hosts install
run_on_hosts start
run_on_hosts wait
run_on_hosts start-load rehearsal "$@"
tail -n +1 -f "$directory"/output/*/worker-0-rehearsal.log >&2 &
# The merge gives the exit code of a violation, and fails if a worker has no result.
run_on_hosts wait-load rehearsal 86400 2>/dev/null || sleep 1
run_on_hosts stop
"$root_directory/signonce" bench merge --results "$directory"/output/*/*-rehearsal.result.json \
  --usage "$directory"/output/*/*.usage --output json
