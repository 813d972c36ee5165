/* A store replica that stays verified across an orderly restart. README.md has the rules and the variants. */

#define MAX_BOOTS 4
#define MAX_WRITES 2

/* The stop record has the boot that wrote it, its log's end, and a bit for each peer that knew that boot. */
typedef Directory { byte log; byte recordedBoot; byte recordedLog; byte recordedPeers };

Directory directory, copy;
byte boot = 1, acknowledged;
bit isRunning = 1, isVerified = 1, isAdmitted;
byte answeredPeers, informedPeers, vouchingPeers;
bit isFirstForController;
byte successorOf;                /* The boot of the stop record with which this process has started. */
byte successorPeers;
byte peerBoot[2];                /* In each peer's memory: the last reported boot, until another process asks. */
byte controllerBoot = 1;
bit isControllerRestored;
bit has_acknowledged_writes = 1, witness_is_unreachable = 1;

#define IS_BOOT_CONFIRMED (isAdmitted || answeredPeers == 3)

inline askPeer(peer) {
  isRunning && (answeredPeers & (1 << peer)) == 0 ->
  answeredPeers = answeredPeers | (1 << peer);
  if :: successorOf != 0 && peerBoot[peer] == successorOf && (successorPeers & (1 << peer)) -> vouchingPeers = vouchingPeers | (1 << peer) :: else fi;
#ifndef KEEP_PEER_BOOT
  peerBoot[peer] = 0
#endif
}

inline reportToPeer(peer) {
  isRunning && (answeredPeers & (1 << peer)) && (informedPeers & (1 << peer)) == 0 -> peerBoot[peer] = boot; informedPeers = informedPeers | (1 << peer)
}

#ifdef NO_PEER
#define HAS_PEER true
#else
#define HAS_PEER (vouchingPeers != 0)
#endif
#ifdef NO_CONTROLLER
#define HAS_CONTROLLER true
#else
#define HAS_CONTROLLER isFirstForController
#endif
#ifdef TRUST_RESTORED_CONTROLLER
#define IS_CONTROLLER_CURRENT true
#else
#define IS_CONTROLLER_CURRENT (!isControllerRestored)
#endif

inline endProcess() {
  isRunning = 0; isVerified = 0; isAdmitted = 0; isFirstForController = 0;
  answeredPeers = 0; informedPeers = 0; vouchingPeers = 0; successorOf = 0; successorPeers = 0
}

active proctype node() {
  do
  :: atomic { isRunning && isVerified && IS_BOOT_CONFIRMED && acknowledged < MAX_WRITES -> acknowledged++; directory.log = acknowledged }
  :: atomic { askPeer(0) } :: atomic { askPeer(1) }
  :: atomic { reportToPeer(0) } :: atomic { reportToPeer(1) }
  :: atomic { peerBoot[0] = 0 } :: atomic { peerBoot[1] = 0 }   /* A peer restarts. */
  /* No position that a peer or the controller remembers reveals a rollback here, since all of them lag. */
  :: atomic { isRunning && !isAdmitted ->
       isFirstForController = successorOf != 0 && controllerBoot == successorOf && IS_CONTROLLER_CURRENT;
       isAdmitted = 1; controllerBoot = boot; isControllerRestored = 0 }
  :: atomic { controllerBoot > 1 -> controllerBoot--; isControllerRestored = 1 }
  /* A host's exact position, or a catch-up from both peers. */
  :: atomic { isRunning && !isVerified -> directory.log = acknowledged; isVerified = 1 }
  :: atomic { isRunning && !isVerified && successorOf != 0 && HAS_PEER && HAS_CONTROLLER ->
       isVerified = 1;
       has_acknowledged_writes = directory.log == acknowledged;
       assert(has_acknowledged_writes);
#ifdef WITNESS_RESTART
       witness_is_unreachable = answeredPeers == 3 || acknowledged == 0;
       assert(witness_is_unreachable)
#endif
     }
  :: atomic { isRunning -> endProcess() }
  :: atomic { isRunning && isVerified -> directory.recordedBoot = boot; directory.recordedLog = directory.log; directory.recordedPeers = informedPeers; endProcess() }
  :: atomic { !isRunning && boot < MAX_BOOTS -> boot++; isRunning = 1;
#ifdef IGNORE_LOG_END
       successorOf = directory.recordedBoot;
#else
       successorOf = (directory.log == directory.recordedLog -> directory.recordedBoot : 0);
#endif
       successorPeers = directory.recordedPeers }
  :: atomic { copy.log = directory.log; copy.recordedBoot = directory.recordedBoot; copy.recordedLog = directory.recordedLog; copy.recordedPeers = directory.recordedPeers }
  /* A rollback in place, or a start of the copy on any machine. */
  :: atomic { !isRunning -> directory.log = copy.log; directory.recordedBoot = copy.recordedBoot; directory.recordedLog = copy.recordedLog; directory.recordedPeers = copy.recordedPeers }
  :: atomic { !isRunning -> directory.log = copy.log }
  od
}
