/* The tail of a replicated log after all three members have stopped.
 *
 * Each disk is intact, rolled back, or lost: wiped, known to be damaged, or absent. A taker cannot distinguish the
 * first two. The tail must have the acknowledged record if one disk is intact. If two are lost, only an operator
 * may accept a tail without it. A rollback of all of two or three remaining disks is not detected.
 * Running members, grants and rival takers are not modelled.
 *
 * scripts/check-models requires that the model has no error, and that each variant has one.
 *
 * Variant SOLE_COPY_TRUSTED:     one copy suffices without a declaration
 * Variant ABSENT_MEMBER_IGNORED: two copies suffice without the third member's response */
#define MEMBER_COUNT 3

mtype = { INTACT, ROLLED_BACK, WIPED, ABSENT };

mtype disks[MEMBER_COUNT];
bit has_responded[MEMBER_COUNT], is_declared_lost[MEMBER_COUNT];
byte intact_count, lost_count, declaration_count;

proctype run_member(byte index) {
  has_responded[index] = (disks[index] != ABSENT);
end:
  atomic { disks[index] == WIPED || disks[index] == ABSENT -> is_declared_lost[index] = 1; declaration_count++ }
}

init {
  byte index, copy_count, silent_count, undeclared_count;
  bit has_record;
  atomic {
    for (index : 0 .. MEMBER_COUNT - 1) {
      if
      :: disks[index] = INTACT; intact_count++
      :: disks[index] = ROLLED_BACK
      :: disks[index] = WIPED; lost_count++
      :: disks[index] = ABSENT; lost_count++
      fi;
      run run_member(index)
    }
  }
  /* One attempt. A failed one changes nothing. */
  for (index : 0 .. MEMBER_COUNT - 1) {
    atomic {
      if
      :: has_responded[index] && disks[index] != WIPED ->
        copy_count++;
        has_record = has_record || disks[index] == INTACT
      :: is_declared_lost[index]
      :: else -> undeclared_count++; silent_count = silent_count + !has_responded[index]
      fi
    }
  }
  if
  :: silent_count > 0 && !ABSENT_MEMBER_IGNORED
  :: copy_count < (SOLE_COPY_TRUSTED -> 1 : 2) && undeclared_count > 0 -> assert(silent_count > 0 || lost_count >= 2)
  :: else -> assert(has_record || (intact_count == 0 && (lost_count < 2 || declaration_count == lost_count)))
  fi
}
