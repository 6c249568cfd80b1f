/* Commits of a replicated log by the owner and any two peers, and the tail that a takeover selects.
 *
 * A replica is a range of record numbers. An fsync and its acknowledgement are one step, but the owner may use
 * that at any later time, also after the seal, restart or rollback of the member. Any members may restart with
 * an intact, rolled-back or wiped disk, or stay silent. The taker seals them one at a time while the owner runs.
 * A restarted member accepts no record, so its restart is part of the step of its seal.
 * The set changes at most once, and only the replicas that the log state names have variables.
 * Lost entries, eviction, damaged log states, rival takers and false declarations are not modelled. Liveness is
 * checked only as a condition: the taker may close the log once all but two members have returned complete copies.
 *
 * scripts/check-models requires that the model has no error, and that each variant has one.
 *
 * Variant ONE_PEER_ACKNOWLEDGES:     the owner and one peer acknowledge a record
 * Variant OWN_FSYNC_OPTIONAL:        three peers acknowledge a record, and the takeover is unchanged
 * Variant ONE_COMPLETE_COPY:         any complete copy suffices, as in a set of three
 * Variant SILENT_MEMBER_IGNORED:     two restarted copies cover a quorum whose third member is silent
 * Variant TWO_RESTARTED_COPIES:      two restarted copies in the whole set need no declaration, as in a set of three
 * Variant LOSSY_ONLY_WITHOUT_COPY:   a tail is lossy only if no copy is left, as in a set of three
 * Variant COMPLETE_COPY_PREFERRED:   a complete copy is selected although a restarted one is longer
 * Variant FIRST_COMPLETE_COPY:       of the complete copies that cover all quorums, the first is selected
 * Variant UNSTORED_RECORD_SKIPPED:   a lagging member skips a record that is acknowledged but not stored
 * Variant READ_WITHOUT_SEAL:         a member accepts records after its response to the taker
 * Variant SET_CHANGED_WITHOUT_DRAIN: the set changes before the store has the acknowledged records
 * Variant RETIRED_SET_ACKNOWLEDGES:  the old set acknowledges while the CAS that replaces it is unresolved
 * Variant ALL_MEMBERS_AWAITED:       the taker needs a response of every member */
#ifndef MEMBER_COUNT
#define MEMBER_COUNT 4
#endif
#ifndef RECORD_COUNT
#define RECORD_COUNT 2
#endif
#define ALL_MEMBERS ((1 << MEMBER_COUNT) - 1)
#define COUNT_BITS(mask) (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1) + ((mask) >> 3 & 1))
/* Member 0 is the owner, so the quorums have the masks 7, 11 and 13. */
#define HOLDS_FOR_EACH_QUORUM(CONDITION) (CONDITION(7) && (MEMBER_COUNT == 3 || CONDITION(11) && CONDITION(13)))

mtype = { ACTIVE, RETIRED, SENT, REPLACED, OPEN, REVOKED, CLOSED };

/* The store. */
mtype phase = OPEN;
byte stored_end, recovered_end;

/* The members, and masks of them. A wiped disk also stands for one that is known to be damaged. */
byte first_record[4], end_record[4];
byte stopped, rolled_back, wiped;

/* The owner. */
mtype set_status = ACTIVE;
byte acknowledged_end;

/* The taker: masks of the members by their responses, the longest copy, and the longest complete one. */
byte responded, complete, declared_lost;
byte tail_first, tail_end, complete_first, complete_end;
bit is_loss_allowed;

#define SELF (1 << _pid)
#define IS_OWNER_RUNNING (!(stopped & 1))
#define MAY_APPEND (!(stopped & SELF) || READ_WITHOUT_SEAL)
#define MAY_RESPOND (phase == REVOKED && !(stopped & SELF))
#define SKIPPED_END (UNSTORED_RECORD_SKIPPED -> acknowledged_end : stored_end)

/* The seal of the owner's replica fences the owner. */
inline return_copy(copy_first, copy_end, is_complete) {
  stopped = stopped | SELF; responded = responded | SELF;
  if
  :: copy_end > tail_end || COMPLETE_COPY_PREFERRED && is_complete && !complete -> tail_first = copy_first; tail_end = copy_end
  :: else
  fi;
  if
  :: is_complete && copy_end > complete_end && !(FIRST_COMPLETE_COPY && complete) -> complete_first = copy_first; complete_end = copy_end
  :: else
  fi;
  complete = complete | (is_complete -> SELF : 0);
  first_record[_pid] = 0
}

active [MEMBER_COUNT] proctype run_member() {
end: do
  :: d_step { MAY_APPEND && end_record[_pid] < RECORD_COUNT -> end_record[_pid]++ }
  /* A trim, which lets a lagging member skip records. */
  :: d_step { MAY_APPEND && first_record[_pid] < SKIPPED_END ->
       first_record[_pid] = SKIPPED_END;
       end_record[_pid] = (end_record[_pid] < SKIPPED_END -> SKIPPED_END : end_record[_pid]) }

  :: d_step { MAY_RESPOND -> return_copy(first_record[_pid], end_record[_pid], 1) }
  :: d_step { MAY_RESPOND -> return_copy(first_record[_pid], end_record[_pid], 0) }
  :: d_step { MAY_RESPOND && end_record[_pid] > first_record[_pid] ->
       rolled_back = rolled_back | SELF; return_copy(first_record[_pid], end_record[_pid] - 1, 0) }
  :: d_step { MAY_RESPOND && end_record[_pid] > 0 -> rolled_back = rolled_back | SELF; return_copy(0, 0, 0) }
  :: d_step { MAY_RESPOND -> wiped = wiped | SELF; return_copy(0, 0, 0) }
  /* A member that is declared lost has stopped, and counts as a lost disk. */
  :: d_step { MAY_RESPOND || phase == REVOKED && (wiped & SELF) ->
       stopped = stopped | SELF; wiped = wiped | SELF; declared_lost = declared_lost | SELF; first_record[_pid] = 0 }
  od
}

#define HAS_NEXT(member) (end_record[member] > acknowledged_end)
#define FSYNC_COUNT (HAS_NEXT(0) + HAS_NEXT(1) + HAS_NEXT(2) + HAS_NEXT(3))
#define HAS_QUORUM ((HAS_NEXT(0) || OWN_FSYNC_OPTIONAL) && FSYNC_COUNT >= (ONE_PEER_ACKNOWLEDGES -> 2 : 3))
#define IS_SET_ACTIVE (set_status == ACTIVE || set_status == REPLACED || RETIRED_SET_ACKNOWLEDGES)

active proctype commit_records() {
  byte index;
end: do
  :: d_step { IS_OWNER_RUNNING && (IS_SET_ACTIVE && HAS_QUORUM || stored_end > acknowledged_end) ->
       acknowledged_end++;
       assert(phase != CLOSED || acknowledged_end <= recovered_end || is_loss_allowed) }
  :: d_step { phase != CLOSED && stored_end < RECORD_COUNT -> stored_end++ }

  :: d_step { set_status == ACTIVE && phase == OPEN -> set_status = RETIRED }
  :: d_step { set_status == RETIRED && (stored_end >= acknowledged_end || SET_CHANGED_WITHOUT_DRAIN) -> set_status = SENT }
  :: d_step { set_status == SENT && phase == OPEN ->
       set_status = REPLACED;
       for (index : 0 .. MEMBER_COUNT - 1) { first_record[index] = 0; end_record[index] = 0 }
       index = 0 }
  od
}

/* The rule of `restarted-replicas.pml` for one quorum, beside that for a complete copy. */
#define UNDAMAGED (responded & ~wiped)
#define HAS_ALL_RESPONSES(quorum) (((responded | declared_lost) & quorum) == quorum || SILENT_MEMBER_IGNORED)
#define HAS_TWO_COPIES(quorum) (COUNT_BITS(UNDAMAGED & (TWO_RESTARTED_COPIES -> ALL_MEMBERS : quorum)) >= 2)
#define IS_COVERED(quorum) ((complete & (ONE_COMPLETE_COPY -> ALL_MEMBERS : quorum)) || \
  HAS_ALL_RESPONSES(quorum) && HAS_TWO_COPIES(quorum) || ((UNDAMAGED | declared_lost) & quorum) == quorum)
#define HAS_COMPLETE_COPY(quorum) (complete & quorum)
#define HAS_COPY(quorum) (UNDAMAGED & (LOSSY_ONLY_WITHOUT_COPY || ONE_COMPLETE_COPY && complete -> ALL_MEMBERS : quorum))
#define MAY_CLOSE (HOLDS_FOR_EACH_QUORUM(IS_COVERED) && (!ALL_MEMBERS_AWAITED || responded == ALL_MEMBERS))
#define IS_LOSSY (!HOLDS_FOR_EACH_QUORUM(HAS_COPY))
#define FAULTY_DISK_COUNT COUNT_BITS(rolled_back | wiped)

active proctype take_over() {
end: do
  :: d_step { phase == OPEN -> phase = REVOKED;
       /* State reduction: no further set can be named. */
       set_status = (set_status == ACTIVE || set_status == REPLACED -> REPLACED : SENT) }
  :: d_step { phase == REVOKED && (COUNT_BITS(complete) >= MEMBER_COUNT - 2 ||
       responded == ALL_MEMBERS && COUNT_BITS(wiped) <= 1 || (UNDAMAGED | declared_lost) == ALL_MEMBERS) -> assert(MAY_CLOSE) }
  :: d_step { phase == REVOKED && MAY_CLOSE ->
       phase = CLOSED;
       /* If each quorum has a complete copy, the taker ignores the other copies. */
       if
       :: HOLDS_FOR_EACH_QUORUM(HAS_COMPLETE_COPY) -> tail_first = complete_first; tail_end = complete_end
       :: else
       fi;
       recovered_end = (tail_first <= stored_end && tail_end > stored_end -> tail_end : stored_end);
       /* A loss needs three faulty disks. A silent one also needs two rollbacks, or one and two declarations. */
       is_loss_allowed = FAULTY_DISK_COUNT >= 3 &&
         (IS_LOSSY || COUNT_BITS(rolled_back) >= 2 || rolled_back && COUNT_BITS(declared_lost) >= 2);
       assert(!IS_LOSSY || FAULTY_DISK_COUNT >= 3);
       assert(acknowledged_end <= recovered_end || is_loss_allowed);
       /* No quorum is left to confirm a reply. ONE_COMPLETE_COPY must fail by a lost record instead. */
       assert(!IS_OWNER_RUNNING || COUNT_BITS(ALL_MEMBERS & ~stopped) < 3 || ONE_COMPLETE_COPY);
       /* State reduction: nothing reads these again. */
       rolled_back = 0; wiped = 0; responded = 0; complete = 0; declared_lost = 0; tail_first = 0; tail_end = 0;
       complete_first = 0; complete_end = 0 }
  od
}
