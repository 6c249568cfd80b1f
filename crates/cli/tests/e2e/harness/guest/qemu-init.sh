#!/bin/busybox sh
# shellcheck shell=sh
# Gives the QEMU guest the root directory and the interface that User-mode Linux starts with.
set -eu

# Linux 6.12 has this driver built in.
/bin/busybox modprobe virtio_pci || true
for module in virtio_net 9pnet_virtio 9p nbd; do
  /bin/busybox modprobe "$module"
done
/bin/busybox ip link set eth0 name vec0
/bin/busybox mkdir /host
/bin/busybox mount -t 9p -o trans=virtio,version=9p2000.L,msize=512000,ro,cache=loose host /host
/bin/busybox mount -t devtmpfs devtmpfs /host/dev
exec /bin/busybox switch_root /host "$INIT"
