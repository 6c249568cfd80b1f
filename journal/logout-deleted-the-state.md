# A logout deleted the retained writes

**Found by** an independent test, by a model, in a guest with systemd.

**How it showed.** An agent ran as a service of an ordinary user. When that user's last login ended, each new `PUT` failed, and after a kill the attachments and their unflushed writes were gone.
`attach --socket` had the same default.

**Cause.** The default state directory was in `/dev/shm`. With its default `RemoveIPC=yes`, systemd-logind deletes every file there that belongs to a user above id 999, at any depth.

## Options

| Option | Result |
|---|---|
| `$XDG_RUNTIME_DIR` | logind unmounts it at the same moment. |
| `$RUNTIME_DIRECTORY` | It exists only if the unit asks for it, and is deleted at a restart unless the unit asks again. |
| Create the files again when they disappear | An unlinked file cannot be linked again, and nothing protects a gateway that is dead at the logout. |
| The home directory | It can be on NFS, which suits neither the mapped file nor the locks. |
| `/var/tmp` | Chosen for the users that logind affects. It is local, and `systemd-tmpfiles` skips a locked directory. |

**Fix.** `PrivateTmp=` deletes a service's `/var/tmp` at each restart, so such a service uses the home directory. Both outlive a reboot, so each boot has a subdirectory, and an attach removes the others.
Every search covers all of the user's defaults, which is how a reload or a resume finds the state of the previous release. An agent keeps its directory in `/dev/shm` until it starts without attachments.

An independent test of the first version, by a model, found three new losses:

| Case | Rule now |
|---|---|
| The removal of earlier boots deleted every other entry, also the states of a command with `--state-dir /var/tmp/snapdisk-UID`. | It removes only directories with the prefix `boot-`. |
| A reload into the previous release succeeded, and that program found no state. | The dry run must confirm that it searches all defaults. A reloaded gateway never attaches anew. |
| After a rollback and a second upgrade, the reloaded agent took its empty directory from the first. | It takes the directory whose control socket is the newest. |

**Cost.** The retained writes of those users are in the page cache of a disk, which may write them back. The effect on throughput was not measured. Root, system users and containers keep their tmpfs.

**Limit.** A service that can write to neither directory stays in `/dev/shm`, with a warning.

**Tests.** `agent_keeps_its_retained_writes_across_a_logout`, `gateway_keeps_its_retained_writes_across_a_logout`, `reload_into_the_previous_release_is_refused` and `reload_and_restart_find_the_state_of_the_previous_release`.
