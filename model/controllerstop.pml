/* The start of an embedded etcd member beside an absent one. README.md has the rules and the variants. */

#define MEMBER_COUNT 3
#define MAX_WRITES 2
#define MAX_STOPS 2

typedef Directory { byte log; byte token; byte recordedLog };

Directory directory[MEMBER_COUNT];
Directory copy;                          /* A copy of member 0's directory, taken at any time. */
bit isRunning[MEMBER_COUNT] = 1;
byte acknowledged[MEMBER_COUNT];         /* The last write that any process of a member has acknowledged. */
byte heldToken[MEMBER_COUNT];            /* In a peer's memory, for member 0. */
byte voucher, copyVoucher;               /* The peer that the stop record names. */
byte marker;                             /* On the tmpfs of member 0's machine. */
byte writeCount, stopCount;

#define THIRD(a, b) (3 - (a) - (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

inline recordLeader(a, b) {
#ifndef IGNORE_LEADER
  heldToken[a] = 0; heldToken[b] = 0;
#endif
  skip
}

inline recordRequest(starter, peer) {
#ifndef IGNORE_OTHER_START
  if :: starter == 0 -> heldToken[peer] = 0 :: else fi;
#endif
  skip
}

inline commitWrite(a, b) {
  isRunning[a] && isRunning[b] && writeCount < MAX_WRITES ->
  writeCount++; recordLeader(a, b);
  directory[a].log = writeCount; acknowledged[a] = writeCount;
  directory[b].log = writeCount; acknowledged[b] = writeCount
}

/* The two earlier ways to start are taken as safe: they end with the member caught up. */
inline startWithLeader(m, a, b) {
  !isRunning[m] && isRunning[a] && isRunning[b] -> recordLeader(a, b); isRunning[m] = 1; directory[m].log = acknowledged[m]
}

inline startWithAllAnswers(m, a, b) {
  !isRunning[m] -> recordRequest(m, a); recordRequest(m, b); isRunning[m] = 1; directory[m].log = acknowledged[m]
}

/* --accept-old-records on member 0's machine, which reaches no peer. An operator answers for its log. */
inline startWithOverride() {
  !isRunning[0] -> isRunning[0] = 1; directory[0].log = acknowledged[0];
#ifndef KEEP_MARKER
  marker = 0
#endif
}

inline stopInOrder(peer) {
  isRunning[0] && isRunning[peer] && stopCount < MAX_STOPS ->
  stopCount++; isRunning[0] = 0; marker = stopCount;
  heldToken[peer] = stopCount; voucher = peer; directory[0].token = stopCount; directory[0].recordedLog = directory[0].log;
#ifdef ANY_VOUCHER
  heldToken[THIRD(0, peer)] = (isRunning[THIRD(0, peer)] -> stopCount : 0)
#endif
}

#if defined(ANY_VOUCHER)
#define IS_VOUCHED(peer) (isRunning[peer] && heldToken[peer] == directory[0].token)
#elif defined(NO_VOUCHER)
#define IS_VOUCHED(peer) true
#else
#define IS_VOUCHED(peer) (voucher == peer && isRunning[peer] && heldToken[peer] == directory[0].token)
#endif
#ifdef IGNORE_LOG_END
#define HAS_RECORDED_LOG true
#else
#define HAS_RECORDED_LOG (directory[0].log == directory[0].recordedLog)
#endif

inline startWithRecord(peer) {
  !isRunning[0] && directory[0].token != 0 && marker == directory[0].token && HAS_RECORDED_LOG && IS_VOUCHED(peer) ->
#ifndef KEEP_TOKEN
  heldToken[peer] = 0;
#endif
  isRunning[0] = 1;
  has_acknowledged_writes = directory[0].log == acknowledged[0];
  assert(has_acknowledged_writes);
#ifdef WITNESS_RESTART
  witness_is_unreachable = isRunning[THIRD(0, peer)] || writeCount == 0;
  assert(witness_is_unreachable)
#endif
}

inline crash(m) { isRunning[m] -> isRunning[m] = 0; heldToken[m] = 0 }

bit has_acknowledged_writes = 1, witness_is_unreachable = 1;

active proctype cluster() {
  do
  :: atomic { commitWrite(0, 1) } :: atomic { commitWrite(0, 2) } :: atomic { commitWrite(1, 2) }
  :: atomic { crash(0) } :: atomic { crash(1) } :: atomic { crash(2) }
  :: atomic { startWithLeader(0, 1, 2) } :: atomic { startWithLeader(1, 0, 2) } :: atomic { startWithLeader(2, 0, 1) }
  :: atomic { startWithAllAnswers(0, 1, 2) } :: atomic { startWithAllAnswers(1, 0, 2) } :: atomic { startWithAllAnswers(2, 0, 1) }
  :: atomic { startWithOverride() }
  :: atomic { stopInOrder(1) } :: atomic { stopInOrder(2) }
  :: atomic { startWithRecord(1) } :: atomic { startWithRecord(2) }
  :: atomic { copy.log = directory[0].log; copy.token = directory[0].token; copy.recordedLog = directory[0].recordedLog; copyVoucher = voucher }
  /* A rollback in place, or a start of the copy on any machine: the peers cannot tell them apart. So no other start removes the marker here. */
  :: atomic { !isRunning[0] -> directory[0].log = copy.log; directory[0].token = copy.token; directory[0].recordedLog = copy.recordedLog; voucher = copyVoucher }
  /* A rollback of the log beneath the stop record. */
  :: atomic { !isRunning[0] -> directory[0].log = copy.log }
  od
}
