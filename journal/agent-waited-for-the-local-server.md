# A killed agent waited for the host's own server

**Found by** an independent test, by a model, in a guest with systemd.

**How it showed.** While `snapdisk-server.service` waited for the store at its start, systemd did not restart a killed agent, although the volume's owner was another, healthy server.
The reload of a package upgrade waited too.

**Cause.** `After=snapdisk-server.service` orders every job of a unit, also a restart and a reload. `snapdisk-attach@` had the same line.

**Fix.** Both units follow `snapdisk-local-server.target`, which follows the server. At a boot and a shutdown all three have jobs, so the order holds. In between the target stays active,
and has no job to wait for. Without any order, a host with the cluster's only server could not detach at its shutdown.

**Tests.** `check_agent_beside_starting_server` of `scripts/test-package`, and `gateway_units_stop_after_the_other_units_at_a_shutdown`.
