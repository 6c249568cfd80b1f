# A handover compares two times before its owner's boot as equal

**Found by** reading, by a model. It has not been reproduced.

**Suspected effect.** An owner converts the age of an incoming gateway's waiting write, and that of the source's last write, to its own clock, which starts at the host's boot. Earlier times become 0.
If that host has booted after both writes, the waiting one counts as not older, and can replace the source's.

**State.** Open, and without a test. Refusing every write from before the boot is one line, but would fail a correct migration whose first write meets the reboot of its owner.
The fix to try is to compare ages instead of times, in `models/handover.pml` first. An offset in the clock would change the meaning of the times in saved gateway states.
