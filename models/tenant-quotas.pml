/* A tenant's quota for the provisioned size. A volume of size 0 does not exist.
 *
 * Volume 0 has size 1. Four requests run at once, each with its own transaction of the ledger: the creation of volume 1,
 * a second attempt of it, a growth of volume 0, and its deletion.
 * Each read and each CAS is one step, any process may stall for ever, and any request may be cancelled.
 * A transaction whose CAS fails ends, which is a stall. The count of volumes is the same rule with sizes of 0 or 1.
 * Temporary volumes, restores, damage and liveness are not modelled.
 *
 * scripts/check-models requires that the model has no error, and that each variant has one.
 *
 * Variant MANIFEST_READ_FIRST:     a transaction reads the manifests before the record
 * Variant PENDING_REQUEST_SETTLED: a reservation is settled before the manifest shows the outcome of its requests
 * Variant RESERVATIONS_IGNORED:    the check of the quota counts the manifest's size instead of the reservation
 * Variant DELETION_NOT_RESERVED:   a deletion commits without a reservation */
#define QUOTA 3
#define CREATE 1
#define GROW 2
#define DELETE 4
#define VOLUME(request) (request == CREATE -> 1 : 0)
#define TARGET(request) (request == DELETE -> 0 : 2)

/* The manifests. `decided` has the requests that are applied or refused. */
byte size[2], decided[2];
/* The record. A volume has a reservation while `pending` is not zero. */
byte version, settled = 1, reserved[2], pending[2];

#define CHARGE(volume) (RESERVATIONS_IGNORED && next_pending[volume] -> seen_size[volume] : next_reserved[volume])

inline read_record() {
  d_step {
    seen_version = version; next_settled = settled;
    next_reserved[0] = reserved[0]; next_reserved[1] = reserved[1];
    next_pending[0] = pending[0]; next_pending[1] = pending[1]
  }
}

inline read_manifest(volume) {
  d_step { seen_size[volume] = size[volume]; seen_decided[volume] = decided[volume] }
}

inline settle_reservation(volume) {
  if
  :: next_pending[volume] && (!(next_pending[volume] & ~seen_decided[volume]) || PENDING_REQUEST_SETTLED) ->
    next_settled = next_settled + seen_size[volume]; next_reserved[volume] = 0; next_pending[volume] = 0
  :: else -> next_pending[volume] = next_pending[volume] & ~seen_decided[volume]
  fi
}

inline check_invariants() {
  assert(size[0] + size[1] <= QUOTA);
  /* The ledger is exact for the volumes without a reservation. */
  assert(settled == (pending[0] -> 0 : size[0]) + (pending[1] -> 0 : size[1]))
}

proctype run_request(byte request) {
  byte seen_version, next_settled, next_reserved[2], next_pending[2], seen_size[2], seen_decided[2], charged;
  byte volume = VOLUME(request);
  bit is_granted;
  if
  :: request == DELETE && DELETION_NOT_RESERVED -> is_granted = 1; goto commit
  :: else
  fi;
  if
  :: MANIFEST_READ_FIRST -> read_manifest(0); read_manifest(1); read_record()
  :: else -> read_record(); read_manifest(0); read_manifest(1)
  fi;
  d_step {
    if
    :: seen_version == version ->
      settle_reservation(0); settle_reservation(1);
      charged = (next_pending[volume] -> next_reserved[volume] : seen_size[volume]);
      if
      :: !(seen_decided[volume] & request) &&
         (TARGET(request) <= charged || next_settled + CHARGE(0) + CHARGE(1) + TARGET(request) - charged <= QUOTA) ->
        next_settled = next_settled - (next_pending[volume] -> 0 : charged);
        next_reserved[volume] = (TARGET(request) > charged -> TARGET(request) : charged);
        next_pending[volume] = next_pending[volume] | request;
        is_granted = 1
      :: else
      fi;
      version++; settled = next_settled;
      reserved[0] = next_reserved[0]; reserved[1] = next_reserved[1];
      pending[0] = next_pending[0]; pending[1] = next_pending[1];
      check_invariants()
    :: else
    fi;
    seen_version = 0; next_settled = 0; charged = 0;
    next_reserved[0] = 0; next_reserved[1] = 0; next_pending[0] = 0; next_pending[1] = 0;
    seen_size[0] = 0; seen_size[1] = 0; seen_decided[0] = 0; seen_decided[1] = 0
  };
commit:
  atomic {
    if
    :: is_granted && !(decided[volume] & request) ->
      size[volume] = TARGET(request);
      /* A deletion also decides the growth. */
      decided[volume] = decided[volume] | (request == DELETE -> DELETE | GROW : request);
      check_invariants()
    :: else
    fi
  }
}

/* Abandons the draft, or records a refusal in the manifest. */
proctype cancel_request() {
  if
  :: decided[1] = decided[1] | CREATE
  :: decided[0] = decided[0] | GROW
  fi
}

init {
  atomic {
    size[0] = 1;
    run run_request(CREATE); run run_request(CREATE); run run_request(GROW); run run_request(DELETE);
    run cancel_request()
  }
}
