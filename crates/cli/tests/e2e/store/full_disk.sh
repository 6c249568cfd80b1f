#!/bin/bash
# Runs in its own mount, network and PID namespaces. $0 is the snapdisk program.
put_object() {
  head -c 8192 /dev/urandom | curl -fsS --noproxy '*' -X PUT --aws-sigv4 aws:amz:us-east-1:s3 --user example:example \
    -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' --data-binary @- "http://127.0.0.1:9000/test/$1"
}

export AWS_ACCESS_KEY_ID=example AWS_SECRET_ACCESS_KEY=example
ip link set lo up
mkdir disk
mount -t tmpfs -o size=96M tmpfs disk
"$0" store --listen 127.0.0.1:9000 --data-dir disk/store &
until put_object first 2>/dev/null; do sleep 0.1; done
cat /dev/zero >disk/filler || true
index=0
while put_object "object-$index"; do index=$((index + 1)); done
rm disk/filler
put_object last
