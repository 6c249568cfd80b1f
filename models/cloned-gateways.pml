/* A gateway whose memory is copied at any step, so that two copies use one attachment.
 *
 * Each write has the content 0 or 1. A history is a 1 followed by one bit for each write, which makes it a hash
 * chain without collisions. A copy may start long after it was taken, which covers the restore of a memory image.
 * The owner may fail over at any step, and then keeps only its durable writes. A link stays usable for its gateway
 * until the owner refuses a command, which covers commands that are delayed in the network. A copy may be killed
 * and resumed without the content of its retained writes. It then has only the hashes that it has sent, and replaces
 * the writes that the owner lacks by empty ones, which have the content 0.
 *
 * scripts/check-models requires that the model has no error, and that each variant has one.
 *
 * Variant HASH_NOT_COMPARED:  a gateway compares only write numbers when it opens a link
 * Variant HASH_NOT_STORED:    a new owner knows the number of the last durable write, but not its hash
 * Variant EARLIER_LINK_KEPT:  a link stays valid when a later one opens
 * Variant DETACH_NOT_CHECKED: the owner executes the detach of a link that a later one has replaced
 * Variant SENT_HASH_NOT_KEPT: a resumed gateway skips the comparison for the writes whose content it lacks */
#define MAX_WRITE_COUNT 3
#define EMPTY_HISTORY 1
#define get_prefix(copy, number) (histories[copy] >> (last_numbers[copy] - (number)))
#define is_link_valid(copy) (is_linked[copy] && (current_link == copy || EARLIER_LINK_KEPT))

byte histories[2] = EMPTY_HISTORY, last_numbers[2], sent_numbers[2], freed_numbers[2];
bit is_linked[2], has_failed[2], is_resumed[2];

byte applied_history = EMPTY_HISTORY, applied_number, durable_history = EMPTY_HISTORY, durable_number;
bit current_link, is_hash_known = 1, is_detached;

proctype run_gateway(bit copy) {
end:
  do
  :: atomic { last_numbers[copy] < MAX_WRITE_COUNT && !has_failed[copy] && !is_resumed[copy] ->
      last_numbers[copy]++;
      if
      :: histories[copy] = histories[copy] << 1
      :: histories[copy] = histories[copy] << 1 | 1
      fi }
  :: atomic { !has_failed[copy] && freed_numbers[copy] < last_numbers[copy] -> is_linked[copy] = 0; is_resumed[copy] = 1 }
  /* Open. */
  :: atomic { !has_failed[copy] && !is_detached ->
      current_link = copy;
      assert(applied_number >= freed_numbers[copy]);
      if
      :: applied_number <= last_numbers[copy] &&
          (get_prefix(copy, applied_number) == applied_history || !is_hash_known || HASH_NOT_COMPARED ||
            SENT_HASH_NOT_KEPT && is_resumed[copy] && applied_number > freed_numbers[copy]) ->
        is_linked[copy] = 1; sent_numbers[copy] = applied_number;
        if
        :: is_resumed[copy] ->
          histories[copy] = get_prefix(copy, applied_number) << (last_numbers[copy] - applied_number);
          is_resumed[copy] = 0
        :: else
        fi
      :: else -> is_linked[copy] = 0; has_failed[copy] = 1; assert(!has_failed[1 - copy])
      fi }
  /* A write or its replay. The owner ignores a number that it has applied. */
  :: atomic { is_link_valid(copy) && sent_numbers[copy] < last_numbers[copy] ->
      sent_numbers[copy]++;
      if
      :: sent_numbers[copy] == applied_number + 1 ->
        applied_number++;
        applied_history = applied_history << 1 | get_prefix(copy, applied_number) & 1;
        is_hash_known = 1
      :: else
      fi }
  /* The progress completes writes, and a read returns them. Both need this copy's history. */
  :: atomic { is_link_valid(copy) && applied_number <= last_numbers[copy] ->
      assert(get_prefix(copy, applied_number) == applied_history);
      assert(get_prefix(copy, durable_number) == durable_history);
      freed_numbers[copy] = durable_number }
  /* A clean detach declares that the volume has exactly this copy's writes. */
  :: atomic { (is_link_valid(copy) || is_linked[copy] && DETACH_NOT_CHECKED) && freed_numbers[copy] == last_numbers[copy] ->
      assert(histories[copy] == applied_history);
      is_detached = 1; is_linked[0] = 0; is_linked[1] = 0 }
  od
}

active proctype run_owner() {
end:
  do
  :: atomic { durable_history = applied_history; durable_number = applied_number }
  :: atomic { applied_history = durable_history; applied_number = durable_number;
      is_linked[0] = 0; is_linked[1] = 0; is_hash_known = !HASH_NOT_STORED }
  od
}

init {
  run run_gateway(0);
  atomic {
    histories[1] = histories[0]; last_numbers[1] = last_numbers[0]; freed_numbers[1] = freed_numbers[0];
    run run_gateway(1)
  }
}
