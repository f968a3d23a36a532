#!/usr/bin/env bash
# Runs one machine's part of a benchmark that 'signonce bench prepare' generated; see docs/multi-host.md.
set -euo pipefail

readonly SAMPLE_INTERVAL_SECONDS=5
readonly READY_TIMEOUT_SECONDS=300
readonly HEAP_OPTION_PATTERN='-Xm[nsx]|RAMPercentage|HeapSize|Use[A-Za-z0-9]+GC'

print_usage() {
  cat >&2 <<'USAGE'
Usage: host.sh CLUSTER_DIR HOST DATA_DIR OUTPUT_DIR ACTION
  install              create the genesis data directories of the host's nodes
  start                start the nodes that are not running, in the background
  wait                 wait until the nodes are ready
  stop                 kill the nodes
  replace-disk         kill the nodes and give them empty data directories
  load START [OPTION]  on a worker, run 'signonce bench' with its measured interval from Unix time START
Environment: JAVA_HOME (a JDK 25); SIGNONCE_NODE_JAVA_OPTS and SIGNONCE_JAVA_OPTS are additional JVM
options of the nodes and of the load generator.
USAGE
  exit 2
}

(($# >= 5)) || print_usage
root_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")/../.." && pwd)
cluster_directory=$(realpath "$1")
host=$2
mkdir -p "$3" "$4"
data_directory=$(realpath "$3")
output_directory=$(realpath "$4")
action=$5
shift 5
library_directory=$root_directory/cli/target/lib
options_directory=$root_directory/cluster/src/main/resources/org/signonce/cluster/local
if [[ ! -d $library_directory ]]; then
  library_directory=$root_directory/lib
  options_directory=$library_directory
fi
export SIGNONCE_SKIP_BUILD=1
# The JVM decodes file names with the locale's character set, and a remote shell often has no locale.
export LC_ALL=C.UTF-8

# Calls the function $1 with the name and role of each node of this host.
visit_nodes() {
  local node_host name role
  while read -r node_host name role <&3; do
    if [[ $node_host == "$host" ]]; then "$1" "$name" "$role"; fi
  done 3<"$cluster_directory/nodes.txt"
}

# Prints the node's pid if it is running. The working directory identifies it, because pids are reused.
find_pid() {
  local pid
  pid=$(cat "$output_directory/$1.pid" 2>/dev/null) || return 1
  [[ /proc/$pid/cwd -ef $data_directory/$1 ]] && echo "$pid"
}

install_node() {
  cp -r --preserve=mode --no-target-directory "$cluster_directory/nodes/$1" "$data_directory/$1"
  "$root_directory/signonce" init --config "$data_directory/$1/node.json" --genesis
  sync --file-system "$data_directory"
}

# Prints the Unix time of the boot in milliseconds, as first observed, so that samples ignore later clock steps.
get_boot_time_millis() {
  local file uptime
  file=$output_directory/boot-$(</proc/sys/kernel/random/boot_id).time
  if [[ ! -s $file ]]; then
    read -r uptime _ </proc/uptime
    echo $(($(date +%s%3N) - 10#${uptime/./} * 10)) >"$file"
  fi
  cat "$file"
}

# Prints 'role time_millis pid cpu_us written_bytes disk_bytes resident_bytes' periodically until the process ends.
sample_usage() {
  local name=$1 role=$2 pid=$3 boot_time_millis=$4 stat uptime written_bytes disk_bytes tick_us page_bytes
  tick_us=$((1000000 / $(getconf CLK_TCK)))
  page_bytes=$(getconf PAGESIZE)
  while read -ra stat <"/proc/$pid/stat" && [[ ${stat[2]} != Z ]]; do
    read -r uptime _ </proc/uptime
    written_bytes=$(sed -n 's/^write_bytes: //p' "/proc/$pid/io") || true
    disk_bytes=$(du -sB1 "$data_directory/$name/data") || true
    echo "$role $((boot_time_millis + 10#${uptime/./} * 10)) $pid $(((stat[13] + stat[14]) * tick_us))" \
      "${written_bytes:-0} ${disk_bytes%%[^0-9]*} $((stat[23] * page_bytes))"
    sleep "$SAMPLE_INTERVAL_SECONDS"
  done
}

start_node() {
  find_pid "$1" >/dev/null && return
  local node_count java_options user_options pid
  node_count=$(awk -v host="$host" '$1 == host' "$cluster_directory/nodes.txt" | wc -l)
  # The options of 'signonce start', which cannot run the main class of a dishonest guarantor.
  java_options=("-XX:MaxRAMPercentage=$((60 / node_count))" "@$options_directory/server.options")
  (($(getconf _NPROCESSORS_ONLN) <= 4)) || java_options+=(-XX:ParallelGCThreads=4)
  if [[ ! ${SIGNONCE_NODE_JAVA_OPTS:-} =~ $HEAP_OPTION_PATTERN ]]; then
    java_options+=("@$options_directory/heap.options")
    [[ $1 != gateway-* ]] || java_options+=("@$options_directory/gateway-heap.options")
  fi
  read -ra user_options <<<"${SIGNONCE_NODE_JAVA_OPTS:-}"
  (
    cd "$data_directory/$1"
    export GLIBC_TUNABLES=${GLIBC_TUNABLES:-glibc.malloc.hugetlb=1}
    exec nohup "${JAVA_HOME:?must name a JDK 25}/bin/java" "${java_options[@]}" "${user_options[@]}" \
      -cp "$library_directory/*:$library_directory/bench/*" @java.args
  ) </dev/null >>"$output_directory/$1.log" 2>&1 3<&- &
  pid=$!
  echo "$pid" >"$output_directory/$1.pid"
  sample_usage "$1" "$2" "$pid" "$(get_boot_time_millis)" </dev/null >>"$output_directory/$1.usage" 2>/dev/null 3<&- &
}

wait_for_node() {
  local admin_address
  admin_address=$(sed -n 's/.*"admin_address" *: *"\(.*\)".*/\1/p' "$data_directory/$1/node.json")
  until curl --silent --fail --noproxy '*' --max-time 5 --output /dev/null "http://$admin_address/readyz"; do
    if ((SECONDS > READY_TIMEOUT_SECONDS)) || ! find_pid "$1" >/dev/null; then
      echo "$1 is not ready. The end of its log:" >&2
      tail -n 5 "$output_directory/$1.log" >&2
      exit 1
    fi
    sleep 1
  done
}

stop_node() {
  local pid
  pid=$(find_pid "$1") || return 0
  kill -KILL "$pid"
  # The main thread ends before the others release the ports and the data directory's lock.
  while [[ $(find "/proc/$pid/task" -mindepth 1 -maxdepth 1 2>/dev/null | wc -l) -gt 1 ]]; do sleep 0.1; done
}

replace_disk() {
  stop_node "$1"
  rm -rf "${data_directory:?}/$1/data"
  "$root_directory/signonce" init --config "$data_directory/$1/node.json"
}

run_load() {
  local line_number run_directory exit_code=0
  (($# >= 1)) || print_usage
  line_number=$(awk -v host="$host" '$1 == host { print NR; exit }' "$cluster_directory/workers.txt")
  [[ -n $line_number ]] || return 0
  run_directory=$data_directory/run-$1
  "$root_directory/signonce" bench --workload "$cluster_directory/workload.json" --cluster "$cluster_directory" \
    --worker-index $((line_number - 1)) --worker-count "$(wc -l <"$cluster_directory/workers.txt")" \
    --run-directory "$run_directory" --start-time "$@" >"$output_directory/$host-$1.log" 2>&1 || exit_code=$?
  cp "$run_directory/result.json" "$output_directory/$host-$1.result.json" || tail -n 5 "$output_directory/$host-$1.log" >&2
  return "$exit_code"
}

case $action in
  install) visit_nodes install_node ;;
  start) visit_nodes start_node ;;
  wait) visit_nodes wait_for_node ;;
  stop) visit_nodes stop_node ;;
  replace-disk) visit_nodes replace_disk ;;
  load) run_load "$@" ;;
  *) print_usage ;;
esac
