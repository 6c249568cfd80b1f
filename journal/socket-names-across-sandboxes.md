# Sockets in two sandboxes shared an export name

## How it showed
An independent test of the clients, by a model. Two mount namespaces of one host had private directories at one path. QEMU in the first reconnected
after the second had attached and written the volume, and read that data in a block that it had flushed itself.

## Cause
An endpoint consisted of the host and the text of the path.

## Fix
It also has the device and the path within that filesystem, unless process 1 of the host sees the same file there. A resume compares them too.
The directory's inode was rejected on paper: the name would change whenever systemd recreates a runtime directory.

## Tests
`export_name_changes_after_an_attachment_in_another_sandbox` and `only_the_same_sandbox_resumes_a_killed_gateway` fail without the fix.

## Cost
The name of a socket in a private mount or PID namespace changes once, at its first clean restart with this release, and again if its filesystem gets another
device number. A reload or a resume keeps it.
