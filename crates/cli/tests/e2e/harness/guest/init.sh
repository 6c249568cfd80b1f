#!/bin/sh
# Process 1 of the guest. The kernel command line sets TOOLS, SNAPDISK_DIRECTORY and the addresses.
set -eu

export PATH="$SNAPDISK_DIRECTORY:$TOOLS/sbin:$TOOLS/usr/sbin:$TOOLS/bin:$TOOLS/usr/bin:/usr/sbin:/usr/bin:/sbin:/bin"
export LD_LIBRARY_PATH="$TOOLS/lib/x86_64-linux-gnu:$TOOLS/usr/lib/x86_64-linux-gnu"
export HOME=/run TMPDIR=/run SNAPDISK_RECORD_DIR=/run/records

busybox mount -t proc proc /proc
busybox mount -t sysfs sysfs /sys
busybox mount -t tmpfs tmpfs /run
busybox ln -s /proc/self/fd /dev/fd
[ -d /sys/module/nbd ] || busybox insmod "$TOOLS"/usr/lib/uml/modules/*/kernel/drivers/block/nbd.ko

# The guest has no loopback address of its own: 127.0.0.1 is the host, so the addresses that
# servers advertise are valid here too.
echo 1 >/proc/sys/net/ipv4/conf/all/route_localnet
busybox ip address add "$GUEST_ADDRESS/24" dev vec0
busybox ip link set vec0 up
busybox ip route add 127.0.0.1/32 via "$HOST_ADDRESS"

cd /run
# Each connection receives an empty line, sends a script, and receives its exit code on one line
# and then its output.
# shellcheck disable=SC2016
exec busybox nc -ll -p "$COMMAND_PORT" -e sh -c '
  echo
  script=$(mktemp)
  cat >"$script"
  bash -euo pipefail "$script" </dev/null >"$script.output" 2>&1
  echo $?
  cat "$script.output"'
