/*
 * Completion forwarding for one block on three replicas: two writes that are pending
 * at a pause, their replays at the next epoch, and one new write behind them. Every
 * message may arrive at any later time, or never.
 */

#define REPLICA_COUNT 3
#define CARRIED_COUNT 2
#define WRITE_COUNT 3
/* Versions 1 and 2 are the source's. The destination takes those from 3 on. */
#define VERSION_COUNT 6
#define is_quorum(mask) (mask == 3 || mask >= 5)

byte stored_version[REPLICA_COUNT];
bool is_fenced[REPLICA_COUNT];

/* By version: the payload, and the mask of the replicas that have acknowledged it. */
byte payload[VERSION_COUNT];
byte acknowledgements[VERSION_COUNT];
byte next_version = CARRIED_COUNT + 1;

/* By write, in counter order. Write i has the payload 2i+2, or 2i+3 once the guest has changed it. */
byte replay_version[WRITE_COUNT];
bool is_finished[WRITE_COUNT];
byte completed_count;

inline check_read(first, second) {
  version = (stored_version[first] > stored_version[second] -> stored_version[first] : stored_version[second]);
  read_is_current = payload[version] == payload[replay_version[completed_count - 1]];
  assert(read_is_current)
}

#ifdef OVERLAPPING_WRITE
#define is_ordered(index) true
#elif defined(AFTER_OVERLAP_ENDS)
#define is_ordered(index) (completed_count == index)
#else
#define is_ordered(index) (index == first_carried)
#endif

#ifdef CHANGED_BYTES
#define has_same_bytes(index) (replay_version[index] != 0)
#elif defined(BEFORE_VERSION)
#define has_same_bytes(index) (replay_version[index] == 0 || payload[replay_version[index]] == payload[index + 1])
#else
#define has_same_bytes(index) (replay_version[index] != 0 && payload[replay_version[index]] == payload[index + 1])
#endif

#ifdef WITHOUT_QUORUM
#define has_outcome(index) (acknowledgements[index + 1] != 0)
#else
#define has_outcome(index) is_quorum(acknowledgements[index + 1])
#endif

/* The device dispatches a write once no earlier one is both pending and without a version. */
#define is_dispatched(index) (replay_version[index] != 0 || index < completed_count)

#define START(index, condition) \
  :: atomic { index >= first_carried && replay_version[index] == 0 && (condition) -> \
       if :: payload[next_version] = 2 * index + 2 :: index < CARRIED_COUNT -> payload[next_version] = 2 * index + 3 fi; \
       replay_version[index] = next_version; next_version++ } \
  :: d_step { replay_version[index] != 0 && is_quorum(acknowledgements[replay_version[index]]) -> is_finished[index] = true }

#define FORWARD(index) \
  :: d_step { has_outcome(index) && is_ordered(index) && has_same_bytes(index) -> is_finished[index] = true }

#define DELIVER(replica, number) \
  :: d_step { number > first_carried && number < next_version && (number > CARRIED_COUNT || !is_fenced[replica]) -> \
       is_fenced[replica] = is_fenced[replica] || number > CARRIED_COUNT; \
       stored_version[replica] = (number > stored_version[replica] -> number : stored_version[replica]); \
       acknowledgements[number] = acknowledgements[number] | 1 << replica }

#define REPLICA(replica) \
  DELIVER(replica, 1) DELIVER(replica, 2) DELIVER(replica, 3) DELIVER(replica, 4) DELIVER(replica, 5)

active proctype system() {
  /* The log has both writes, or only the second. */
  byte first_carried, version;
  bool read_is_current;
  payload[1] = 2; payload[2] = 4;
  if :: skip :: first_carried = 1; completed_count = 1 fi;
  do
  START(0, true)
  START(1, is_dispatched(0))
  START(2, is_dispatched(0) && is_dispatched(1))
  FORWARD(0) FORWARD(1)
  REPLICA(0) REPLICA(1) REPLICA(2)
  :: d_step { completed_count < WRITE_COUNT && is_finished[completed_count] -> completed_count++ }
  /* With no write pending, every quorum must return the last one that the guest has seen complete. */
  :: d_step { (completed_count == WRITE_COUNT || completed_count == CARRIED_COUNT && replay_version[2] == 0) && replay_version[completed_count - 1] != 0 ->
       check_read(0, 1); check_read(0, 2); check_read(1, 2);
       version = 0; read_is_current = false }
  od
}
