#!/usr/bin/env bash
# Runs one machine's part of a benchmark that 'signonce bench prepare' generated; see docs/multi-host.md.
set -euo pipefail

readonly SAMPLE_INTERVAL_SECONDS=5
readonly READY_TIMEOUT_SECONDS=300
readonly WORKER_START_TIMEOUT_SECONDS=180
readonly STILL_RUNNING_EXIT_CODE=75
readonly HEAP_OPTION_PATTERN='-Xm[nsx]|RAMPercentage|HeapSize|Use[A-Za-z0-9]+GC'

print_usage() {
  cat >&2 <<'USAGE'
Usage: host.sh CLUSTER_DIR HOST DATA_DIR OUTPUT_DIR ACTION
  install                    create the genesis data directories of the host's nodes
  start                      start the nodes that are not running, in the background
  wait                       wait until the nodes are ready
  stop                       kill the nodes, and cancel their remaining faults
  replace-disk               kill the nodes and give them empty data directories
  load RUN [OPTION...]       run 'signonce bench' on the host's workers; apply its nodes' faults in the background
  start-load RUN [OPTION...] the same, with the workers in the background too
  wait-load RUN SECONDS      wait for the workers of start-load; exit with 75 if they are still running
  stop-load RUN              kill the host's workers, which ends the run on all hosts
RUN is a new name for each run, and the same on every host.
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
  admin_address=${admin_address/#0.0.0.0:/127.0.0.1:}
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

signal_node() {
  local pid
  if pid=$(find_pid "$1"); then kill "-$2" "$pid"; fi
}

sleep_until() {
  local remaining_millis=$(($1 - $(date +%s%3N)))
  ((remaining_millis <= 0)) || sleep "${remaining_millis}e-3"
}

# Prints the start and the end of the measured interval in Unix milliseconds, or nothing if the first worker has not
# chosen them within a second. Fails if that worker does not answer.
fetch_interval() {
  local worker_host port
  read -r worker_host port _ <"$cluster_directory/workers.txt"
  curl --silent --fail --noproxy '*' --max-time 2 "http://$worker_host:$port/values/fault-interval" | tr -d '[],' | xargs
}

# Returns whether 'stop' or a later run has cancelled the faults of run $1.
are_faults_cancelled() {
  [[ $(cat "$output_directory/$host.faults" 2>/dev/null) != "$1" ]]
}

# Applies one line of faults.txt. The first worker switches the faults inside a node's process, such as a power loss.
apply_fault() {
  local run=$1 interval=$2 name=$3 role=$4 type=$5 start_time_millis=$6 duration_millis=$7
  sleep_until $((start_time_millis - 2500))
  if are_faults_cancelled "$run" || [[ $(fetch_interval) != "$interval" ]]; then
    echo "Skipping the $type of $name, because run $run has ended or its first worker does not answer"
    return
  fi
  sleep_until "$start_time_millis"
  echo "$(date +%s%3N) $type of $name"
  case $type in
    kill) stop_node "$name" ;;
    restart) signal_node "$name" TERM ;;
    pause | ledger_stall) signal_node "$name" STOP ;;
    empty_disk) replace_disk "$name" ;;
  esac
  sleep_until $((start_time_millis + duration_millis))
  case $type in
    pause | ledger_stall) signal_node "$name" CONT ;;
    kill | restart | empty_disk | power_loss | full_disk)
      stop_node "$name"
      are_faults_cancelled "$run" || start_node "$name" "$role"
      ;;
  esac
}

# Waits for the start of run $1, and applies this host's lines of faults.txt.
apply_faults() {
  local interval='' deadline_seconds=$((SECONDS + WORKER_START_TIMEOUT_SECONDS))
  local start_time_millis end_time_millis node_host name role type offset_millis duration_millis
  until [[ -n $interval ]]; do
    if are_faults_cancelled "$1" || ((SECONDS > deadline_seconds)); then
      echo "Run $1 did not start"
      return
    elif interval=$(fetch_interval); then
      deadline_seconds=$((SECONDS + WORKER_START_TIMEOUT_SECONDS))
    else
      sleep 1
    fi
  done
  read -r start_time_millis end_time_millis <<<"$interval"
  while read -r node_host name role type offset_millis duration_millis <&3; do
    if [[ $node_host == "$host" ]] && ((start_time_millis + offset_millis < end_time_millis)); then
      apply_fault "$1" "$interval" "$name" "$role" "$type" $((start_time_millis + offset_millis)) "$duration_millis" 3<&- &
    fi
  done 3<"$cluster_directory/faults.txt"
  wait
}

list_worker_indexes() {
  awk -v host="$host" '$1 == host { print NR - 1 }' "$cluster_directory/workers.txt"
}

# Runs worker $1 of run $2. Its exit code file appears last, so the others are complete by then.
run_worker() {
  local index=$1 exit_code=0
  local prefix=$output_directory/worker-$1-$2 run_directory=$data_directory/run-$2-$1
  shift 2
  "$root_directory/signonce" bench --workload "$cluster_directory/workload.json" --cluster "$cluster_directory" \
    --worker-index "$index" --worker-count "$(wc -l <"$cluster_directory/workers.txt")" \
    --run-directory "$run_directory" --output json "$@" >"$prefix.report.json" &
  echo "$!" >"$prefix.java-pid"
  wait "$!" || exit_code=$?
  rm "$prefix.java-pid"
  [[ ! -f $run_directory/result.json ]] || cp "$run_directory/result.json" "$prefix.result.json"
  echo "$exit_code" >"$prefix.exit-code.new"
  mv "$prefix.exit-code.new" "$prefix.exit-code"
}

start_load() {
  (($# >= 1)) && [[ $1 =~ ^[A-Za-z0-9][A-Za-z0-9_.-]*$ ]] || print_usage
  local index
  for index in $(list_worker_indexes); do
    if [[ -e $output_directory/worker-$index-$1.log ]]; then
      echo "Run $1 already exists in $output_directory; choose another name" >&2
      exit 2
    fi
  done
  trap '' HUP
  if awk -v host="$host" '$1 == host { is_found = 1 } END { exit !is_found }' "$cluster_directory/faults.txt"; then
    echo "$1" >"$output_directory/$host.faults"
    apply_faults "$1" </dev/null >>"$output_directory/$host-$1.faults.log" 2>&1 &
  fi
  for index in $(list_worker_indexes); do
    : >"$output_directory/worker-$index-$1.log"
    run_worker "$index" "$@" </dev/null >>"$output_directory/worker-$index-$1.log" 2>&1 &
    echo "$!" >"$output_directory/worker-$index-$1.pid"
  done
}

stop_load() {
  (($# == 1)) || print_usage
  local index pid
  for index in $(list_worker_indexes); do
    # The command line identifies the process, because pids are reused.
    if pid=$(cat "$output_directory/worker-$index-$1.java-pid" 2>/dev/null) &&
      grep -qsF "$data_directory/run-$1-$index" "/proc/$pid/cmdline"; then
      kill -KILL "$pid"
    fi
  done
}

# Waits for the workers of run $1 for at most $2 seconds, and prints the end of each one's log.
wait_for_load() {
  (($# == 2)) && [[ $2 =~ ^[0-9]+$ ]] || print_usage
  local index prefix exit_code=0 worker_exit_code deadline_seconds=$((SECONDS + 10#$2))
  for index in $(list_worker_indexes); do
    prefix=$output_directory/worker-$index-$1
    while kill -0 "$(cat "$prefix.pid")" 2>/dev/null && [[ ! -f $prefix.exit-code ]] && ((SECONDS < deadline_seconds)); do
      sleep 0.2
    done
    tail -n 5 "$prefix.log" >&2
    if kill -0 "$(<"$prefix.pid")" 2>/dev/null; then worker_exit_code=$STILL_RUNNING_EXIT_CODE; else worker_exit_code=1; fi
    [[ ! -f $prefix.exit-code ]] || worker_exit_code=$(<"$prefix.exit-code")
    ((exit_code != 0)) || exit_code=$worker_exit_code
  done
  return "$exit_code"
}

case $action in
  install) visit_nodes install_node ;;
  start) visit_nodes start_node ;;
  wait) visit_nodes wait_for_node ;;
  stop)
    rm -f "$output_directory/$host.faults"
    visit_nodes stop_node
    ;;
  replace-disk) visit_nodes replace_disk ;;
  load)
    start_load "$@"
    trap 'stop_load "$1"; exit 1' INT TERM
    wait_for_load "$1" $((1 << 31))
    ;;
  start-load) start_load "$@" ;;
  wait-load) wait_for_load "$@" ;;
  stop-load) stop_load "$@" ;;
  *) print_usage ;;
esac
