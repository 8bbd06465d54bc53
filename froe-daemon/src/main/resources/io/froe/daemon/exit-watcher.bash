# Sends $FROE_EXIT_TOKEN in a UDP datagram as soon as the parent process starts to exit.
# Each line of standard input is the new destination, as HOST/PORT. See ExitNotices.java.
while read -r page_count _ </proc/$PPID/statm; do
  if ((page_count == 0)); then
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
