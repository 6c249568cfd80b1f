/* One volume that is created and deleted, in a store that may apply a duplicate of any PUT at any later time.
 *
 * The model covers two designs. In the first, which is the implemented one, the tombstone stays. In the second, a
 * collector records the volume in a permanent horizon and deletes the tombstone, and every read and every commit of
 * the manifest is followed by a read of that horizon. The variants show that the second design cannot save that round
 * trip. Names, idempotency keys and lost objects are not modelled.
 *
 * scripts/check-models requires that the model has no error, and that each variant has one.
 *
 * Variant NO_HORIZON:           the tombstone is deleted after a retention, and only the version record is checked
 * Variant HORIZON_AFTER_DELETE: the horizon is advanced after the DELETE of the tombstone
 * Variant CONCURRENT_CHECK:     a reader uses a cached horizon, or reads it concurrently with the manifest
 * Variant COMMIT_UNCHECKED:     a writer checks the horizon only before its compare-and-swap */
mtype = { ABSENT, DRAFT, READY, ACQUIRED, TOMBSTONE };

mtype manifest = ABSENT;
bit has_version_record, is_deleted, is_below_horizon;
/* The PUTs that have been sent. ETags depend only on the content, so each applies again to the same predecessor. */
bit is_draft_sent, is_ready_sent, is_version_sent;

proctype apply_requests() {
end:
  do
  :: atomic { is_draft_sent && manifest == ABSENT -> manifest = DRAFT }
  :: atomic { is_ready_sent && manifest == DRAFT -> manifest = READY }
  :: atomic { is_version_sent && !has_version_record -> has_version_record = 1 }
  od
}

proctype run_life_cycle() {
  is_draft_sent = 1;
  atomic { manifest == DRAFT -> is_ready_sent = 1 };
  atomic { manifest == READY || manifest == ACQUIRED -> is_version_sent = 1 };
  atomic { has_version_record -> manifest = TOMBSTONE; is_deleted = 1 };
  has_version_record = 0;
  if
  :: skip
  :: is_below_horizon = !NO_HORIZON && !HORIZON_AFTER_DELETE;
    manifest = ABSENT;
    is_below_horizon = !NO_HORIZON
  fi
}

/* A server that starts after the deletion must not find the volume, and none may acquire it after the deletion. */
proctype acquire_volume() {
  bit was_deleted, was_below_horizon, is_found, is_applied;
  was_deleted = is_deleted;
  was_below_horizon = is_below_horizon;
  is_found = (manifest == READY);
  is_found = is_found && has_version_record;
  is_found = is_found && !(CONCURRENT_CHECK -> was_below_horizon : is_below_horizon);
  assert(!is_found || !was_deleted);
  atomic {
    is_applied = is_found && manifest == READY;
    manifest = (is_applied -> ACQUIRED : manifest);
    was_deleted = is_deleted
  };
  is_applied = is_applied && (COMMIT_UNCHECKED || !is_below_horizon);
  assert(!is_applied || !was_deleted)
}

init {
  atomic {
    run apply_requests();
    run run_life_cycle();
    run acquire_volume()
  }
}
