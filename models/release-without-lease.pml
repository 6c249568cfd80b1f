/* A server whose log's shard is down checkpoints and releases a volume without its lease, while a replica
 * set may acknowledge its writes. The shard can return at any step, and another server then seals the log
 * and a replica, and takes the volume over.
 *
 * Writes are numbered, and a content is the number of its last write. The model asserts that the next
 * owner starts with every acknowledged write, and that the old one undoes none of that owner's writes.
 * There is no lease in it, since the rule must hold without one.
 *
 * scripts/check-models requires that the model has no error, and that each variant has one.
 *
 * Variant NO_PAUSE:                 the owner applies writes while it releases the volume
 * Variant RELEASE_OMITS_LOG:        the release saves no checkpoint
 * Variant RELEASE_OMITS_REPLICAS:   the release saves only the writes of stored entries
 * Variant UNCONDITIONAL_RELEASE:    the release replaces any version of the manifest
 * Variant UNCONDITIONAL_CHECKPOINT: so does a checkpoint */
#define MAX_WRITES 3
#define MAX(a, b) (a > b -> a : b)

mtype = { OLD_OWNER, NO_OWNER, NEW_OWNER };
mtype owner = OLD_OWNER;
byte version, root, applied, logged, replicated, acknowledged;
bit is_sealed, is_paused, is_shard_down;

active proctype shard() {
end: do :: is_shard_down = !is_shard_down od
}

/* An entry or a record that is in flight can be stored after the release. */
active proctype writer() {
end: do
  :: atomic { (!is_paused || NO_PAUSE) && owner == OLD_OWNER && applied < MAX_WRITES -> applied++ }
  :: atomic { !is_shard_down && !is_sealed && logged < applied -> logged++; acknowledged = MAX(acknowledged, logged) }
  :: atomic { !is_sealed && replicated < applied -> replicated++; acknowledged = MAX(acknowledged, replicated) }
  od
}

active proctype releaser() {
  byte content, known_version;
  if
  :: content = applied;
     atomic {
       if :: version == known_version || UNCONDITIONAL_CHECKPOINT ->
             assert(owner != NEW_OWNER); root = content; version++; known_version++;
             acknowledged = MAX(acknowledged, content)
          :: else fi
     }
  :: skip
  fi;
  atomic { is_paused = 1; content = (RELEASE_OMITS_LOG -> root : (RELEASE_OMITS_REPLICAS -> logged : applied)) };
  atomic {
    if :: version == known_version || UNCONDITIONAL_RELEASE -> assert(owner != NEW_OWNER); owner = NO_OWNER; root = content; version++
       :: else fi
  }
}

active proctype acquirer() {
  byte read_version, content;
  mtype read_owner;
  do
  :: atomic { read_version = version; read_owner = owner; content = root };
     if :: read_owner == OLD_OWNER ->
           atomic { !is_shard_down -> is_sealed = 1; content = MAX(content, logged); content = MAX(content, replicated) }
        :: else fi;
     atomic { if :: version == read_version -> owner = NEW_OWNER; root = content; version++; break :: else fi }
  od
}

active proctype checker() {
end: atomic { owner == NEW_OWNER && root < acknowledged -> assert(false) }
}
