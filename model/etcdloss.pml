/* A controller's failover on an external etcd whose member 0 can be rolled back. README.md has the rules and the variants. */

#define MEMBER_COUNT 3
#ifndef MAX_COMMITS
#define MAX_COMMITS 2
#endif
#ifndef MAX_TERM
#define MAX_TERM 3
#endif
#define MAX_ENTRIES (MAX_COMMITS + MAX_TERM - 1)

/* An entry is its Raft term times 16, plus the number of a commit of the old controller, or EMPTY for a leader's first entry. */
#define EMPTY 0
#define LAST_TERM(m) (member[m].length == 0 -> 1 : member[m].log[member[m].length - 1] / 16)

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

typedef Member { byte log[MAX_ENTRIES]; byte length; byte committed; byte term = 1; bit hasVoted = 1; byte role };

Member member[MEMBER_COUNT];
bit isRolledBack;

/* The old controller sends one commit at a time. Each compares the leader key with its predecessor. */
byte answered, released;
bit isProposed;
byte knownTerm[MEMBER_COUNT] = 1; /* From the member's last answer. */
byte datedTerm;                   /* That of the last answer, if its member had shown it before. */

hidden byte offset, applied, isCompatible, streamCount, other;
bit has_released_writes = 1, witness_is_unreachable = 1;

inline applyLog(m, entryCount) {
  applied = 0;
  for (offset : 1 .. entryCount) { if :: member[m].log[offset - 1] % 16 == applied + 1 -> applied++ :: else fi }
  skip
}

/* A follower gives up no entry that it knows to be committed, except for a snapshot. */
inline compareLogs(l, f) {
  isCompatible = 1;
#ifndef ANY_LOG_DISTANCE
  for (offset : 1 .. member[f].committed) { isCompatible = isCompatible && member[f].log[offset - 1] == member[l].log[offset - 1] }
#endif
  skip
}

inline appendEntry(m, value) { member[m].log[member[m].length] = member[m].term * 16 + value; member[m].length++ }

inline adoptTerm(m, from) {
  if :: member[from].term > member[m].term -> member[m].term = member[from].term; member[m].hasVoted = 0; member[m].role = FOLLOWER :: else fi
}

inline campaign(m) {
  member[m].role != LEADER && member[m].term < MAX_TERM -> member[m].term++; member[m].hasVoted = 1; member[m].role = CANDIDATE
}

inline requestVote(c, v) {
  member[c].role == CANDIDATE && (member[c].term > member[v].term || member[c].term == member[v].term && !member[v].hasVoted) ->
  adoptTerm(v, c);
  if
  :: LAST_TERM(c) > LAST_TERM(v) || LAST_TERM(c) == LAST_TERM(v) && member[c].length >= member[v].length ->
     member[v].hasVoted = 1; member[c].role = LEADER; appendEntry(c, EMPTY)
  :: else
  fi
}

inline replicate(l, f, isAcknowledged) {
  member[l].role == LEADER && member[l].term >= member[f].term ->
  adoptTerm(f, l); member[f].role = FOLLOWER;
  compareLogs(l, f);
  if
  :: isCompatible ->
     for (offset : 0 .. MAX_ENTRIES - 1) { member[f].log[offset] = member[l].log[offset] }
     member[f].length = member[l].length;
     if :: member[l].committed > member[f].committed -> member[f].committed = member[l].committed :: else fi;
     if :: isAcknowledged -> member[l].committed = member[l].length :: else fi
  :: else
  fi
}

inline proposeCommit(m) {
  member[m].role == LEADER && !isProposed && answered < MAX_COMMITS -> isProposed = 1; appendEntry(m, answered + 1)
}

inline answerCommit(m) {
  isProposed -> applyLog(m, member[m].committed);
  if
  :: applied == answered + 1 ->
     answered++; isProposed = 0;
#if defined(NO_SECOND_COMMIT)
     released = answered;
#elif defined(ANY_RAFT_TERM)
     released = answered - 1;
#else
     if :: member[m].term == datedTerm -> released = answered - 1 :: else fi;
#ifdef UNDATED_COMMIT
     datedTerm = member[m].term;
#else
     datedTerm = (knownTerm[m] == member[m].term -> member[m].term : 0); knownTerm[m] = member[m].term;
#endif
#endif
  :: else
  fi
}

/* Member 0 restarts with a prefix of its log, any number of times, and has forgotten its votes and commits. */
inline rollBack(entryCount) {
  entryCount <= member[0].length -> isRolledBack = 1;
  for (offset : entryCount .. MAX_ENTRIES - 1) { member[0].log[offset] = 0 }
  member[0].length = entryCount; member[0].term = LAST_TERM(0); member[0].hasVoted = 1; member[0].role = FOLLOWER; member[0].committed = 0
}

/* A new controller claims a term through l, and opens the records if a majority that has not restarted applies the claim. */
inline claimTerm(l) {
  member[l].role == LEADER -> streamCount = 0;
  for (other : isRolledBack .. MEMBER_COUNT - 1) { compareLogs(l, other); streamCount = streamCount + (isCompatible && member[other].term <= member[l].term) }
#ifdef ONE_STREAM
  streamCount++;
#endif
  applyLog(l, member[l].length);
  has_released_writes = streamCount < 2 || applied >= released;
  assert(has_released_writes);
#ifdef WITNESS_FAILOVER
  witness_is_unreachable = streamCount < 2 || released == 0 || member[0].role != LEADER || l == 0;
  assert(witness_is_unreachable);
#endif
}

#define LINK(a, b) :: d_step { requestVote(a, b) } :: d_step { replicate(a, b, 0) } :: d_step { replicate(a, b, 1) }
#define STEPS(m) :: d_step { campaign(m) } :: d_step { proposeCommit(m) } :: d_step { answerCommit(m) } :: d_step { claimTerm(m) }
#define ROLL_BACK(entryCount) :: d_step { rollBack(entryCount) }

init {
  if :: member[0].role = LEADER :: member[1].role = LEADER fi;
  do
  STEPS(0) STEPS(1) STEPS(2)
  LINK(0, 1) LINK(0, 2) LINK(1, 0) LINK(1, 2) LINK(2, 0) LINK(2, 1)
  ROLL_BACK(0) ROLL_BACK(1) ROLL_BACK(2) ROLL_BACK(3) ROLL_BACK(4) ROLL_BACK(5)
  od
}
