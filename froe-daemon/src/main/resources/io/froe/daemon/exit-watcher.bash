# Sends $FROE_EXIT_TOKEN in a UDP datagram as soon as the parent process starts to exit.
# Each line of standard input is the new destination, as HOST/PORT. See ExitNotices.java.
read_oom_kill_count() {
  [[ $(</proc/vmstat) =~ oom_kill\ ([0-9]+) ]]
  oom_kill_count=${BASH_REMATCH[1]}
}
read_oom_kill_count
initial_oom_kill_count=$oom_kill_count
while read -r page_count _ </proc/$PPID/statm; do
  if ((page_count == 0)); then
    # The last field is the wait status: 9 after SIGKILL, and 143 << 8 after a JVM's SIGTERM.
    read -r stat_line </proc/$PPID/stat
    read_oom_kill_count
    if [[ ${stat_line##* } =~ ^(9|36608)$ && $oom_kill_count == "$initial_oom_kill_count" ]]; then
      FROE_EXIT_TOKEN+=" killed"
    fi
    printf %s "$FROE_EXIT_TOKEN" >"/dev/udp/$destination"
    exit
  fi
  # The timeout is the polling interval, and may end a read in the middle of a line.
  if read -r -t 0.02 part; then
    destination=$line$part
    line=
  else
    line+=$part
  fi
done
