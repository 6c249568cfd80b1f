# One unreadable manifest blocked the collection of other volumes

**Found by** an independent test of the [scan of forks](lost-pins.md), by a model.

**How it showed.** While the GETs of one manifest failed, no volume's deleted snapshot was dropped. If the store refused those GETs,
the scan omitted that volume, so a fork without its pin could lose its data.

**Cause.** The scan read every manifest without a timeout, under a lock that all collections share.

**Fix.** Each volume gets an empty marker whose key names its origin. The read of another volume's manifest ends after 10 s, and the
scan then lists that marker. If the store withholds both, the collection drops no snapshot, deletes the other garbage, and names the object.

**Tests.** `unreadable_manifest_of_an_unrelated_volume_stops_no_drop`, `fork_with_an_unreadable_manifest_survives_the_loss_of_its_pin`,
`unreadable_fork_of_a_live_snapshot_does_not_stop_its_parent`.

**Cost.** One PUT and one empty object for each volume, from format version 3. GC adds the marker to older volumes.
