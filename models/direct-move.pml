/* The source of a move offers its release to the target, which stores it together with its acquisition in one
 * CAS. The offer and its reply can be delayed or lost, so the source may also store the release itself. At any
 * step, the target or a third server can seal the source's log and take the volume over.
 *
 * Writes are numbered, and a content is the number of its last write. The source acknowledges its waiting flushes
 * once it takes its release for stored. The model asserts that a later owner starts with every write that the source
 * has acknowledged, and that no CAS replaces that owner. There is no lease in it, since a clock can stop.
 *
 * scripts/check-models requires that the model has no error, and that each variant has one.
 *
 * Variant RESUME_AFTER_TIMEOUT:     the source serves again if its offer has no reply
 * Variant ANY_ACQUISITION_CONFIRMS: the target confirms the offer whenever it owns the volume
 * Variant OFFER_WITHOUT_ETAG:       the target's CAS replaces any version of the manifest
 * Variant SUPERSEDED_IS_RELEASED:   the source takes any newer manifest for a successor of its release */
#define MAX_WRITES 2

mtype = { SOURCE, NO_OWNER, TARGET, THIRD };
mtype owner = SOURCE;
/* The offer names version 0 as the one to replace, and the release has version 1. */
byte version, root, applied, logged, acknowledged, offered_root;
bit is_sealed, is_paused, is_offered, is_release_stored, has_replaced_release, is_confirmed;

active proctype writer() {
end: do
  :: atomic { !is_paused && applied < MAX_WRITES -> applied++ }
  :: atomic { !is_sealed && logged < applied -> logged++; if :: logged > acknowledged -> acknowledged = logged :: else fi }
  od
}

active proctype source() {
  bit is_released;
  atomic { is_paused = 1; offered_root = applied; is_offered = 1 };
  if
  :: is_confirmed -> is_released = 1
  :: RESUME_AFTER_TIMEOUT -> is_paused = 0
  :: atomic { version == 0 -> owner = NO_OWNER; root = offered_root; version = 1; is_release_stored = 1; is_released = 1 }
  /* A later read of the log's state excludes a takeover. */
  :: version > 1 -> is_released = !is_sealed || SUPERSEDED_IS_RELEASED
  :: version == 1 && !is_release_stored
  fi;
  atomic { if :: is_released -> acknowledged = offered_root :: else fi }
}

active proctype target() {
end: is_offered;
  atomic {
    if
    :: version == 0 || version == 1 && is_release_stored || OFFER_WITHOUT_ETAG ->
       assert(owner == SOURCE || owner == NO_OWNER);
       owner = TARGET; root = offered_root; version = 2; has_replaced_release = 1
    :: else
    fi
  };
  is_confirmed = owner == TARGET && (has_replaced_release || ANY_ACQUISITION_CONFIRMS)
}

/* An ordinary acquisition, and then a checkpoint of the new owner. */
active proctype acquirer() {
  byte read_version, content;
  mtype read_owner, identity;
  if :: identity = TARGET :: identity = THIRD fi;
end: atomic { owner == SOURCE || owner == NO_OWNER -> read_version = version; read_owner = owner; content = root };
  if :: read_owner == SOURCE -> atomic { is_sealed = 1; content = logged } :: else fi;
  atomic {
    if
    :: version == read_version ->
       owner = identity; root = content; version++; has_replaced_release = identity == TARGET && read_owner == NO_OWNER
    :: else -> goto end
    fi
  };
  version++
}

active proctype checker() {
end: atomic { (owner == TARGET || owner == THIRD) && root < acknowledged -> assert(false) }
}
