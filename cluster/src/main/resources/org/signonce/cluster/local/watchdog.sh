# Usage: sh -c SCRIPT signonce-watchdog NODES_DIRECTORY
# Kills the cluster's nodes when standard input ends without a line, which means that the launcher died.
trap '' INT TERM HUP
read -r _ && exit 0
for pid_file in "$1"/*/*.pid; do
  pid=$(cat "$pid_file") || continue
  # The command line is compared because the pid of a crashed node may have been reused.
  if { cat "/proc/$pid/cmdline" || ps -ww -o args= -p "$pid"; } | grep -qaF "pidFile=$pid_file"; then
    kill -KILL "$pid"
  fi
done
