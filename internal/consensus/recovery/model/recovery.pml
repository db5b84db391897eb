/*
 * The recovery rules of ../evaluation.go and ../../replica/recovery.go, over an abstract Raft.
 *
 * Property: while an intact disk holds the last committed entry, no leader is
 * elected without it, and no entry commits after a leader was elected without it.
 *
 * A log is its length, because the property fails before two logs can differ in a
 * committed entry. One leader at a time collects acknowledgements one by one, and
 * keeps them when their disks are restored. Each election and recovery involves an
 * arbitrary subset of the nodes, which covers crashes and partitions. A term is
 * reduced to one bit, is_fenced: the node no longer acknowledges to that leader.
 *
 * Not modelled: the choice of the fence term, member IDs (a rejoin under a new ID
 * is one step) and time. The simulation in the parent package covers those.
 */

/* The voters before and after a membership change, as bit masks of the nodes. */
#ifndef REPLICA_COUNT
#define REPLICA_COUNT 5
#endif
#define ALL_NODES ((1 << REPLICA_COUNT) - 1)
#ifndef OLD_VOTERS
#define OLD_VOTERS ALL_NODES
#endif
#ifndef NEW_VOTERS
#define NEW_VOTERS ALL_NODES
#endif
/* With a change, entry 1 is the joint membership and entry 2 a write under the new one. */
#if OLD_VOTERS == NEW_VOTERS
#define ENTRY_COUNT 1
#else
#define ENTRY_COUNT 2
#endif

/* The number of disks that are old at one time. */
#ifndef MAX_OLD_DISKS
#define MAX_OLD_DISKS REPLICA_COUNT
#endif
/* 1: every node is a seed of every other. 0: a disk knows only its own membership. */
#ifndef HAS_SEEDS
#define HAS_SEEDS 1
#endif
#define NO_RECEIPTS 0
#define CURRENT_RECEIPTS 1 /* They cover every committed entry. */
#define STALE_RECEIPTS 2   /* They cover none. */
#ifndef RECEIPTS
#define RECEIPTS NO_RECEIPTS
#endif
/*
 * Wrong rules: OUTVOTE_ONE_OLD_DISK resumes on n - majority + 2 answers, whoever is
 * absent. NO_FENCE and NO_VOTE_FLOOR omit that step. TRUST_RESTORED_RECORD proves a
 * disk that was restored together with its runtime record.
 */

#define LOST 0
#define UNVERIFIED 1
#define RESUMED 2 /* It votes, and its log is below its floor. */
#define PROVEN 3

/* A node is one integer, so that sorting the nodes removes symmetric states. */
#define FIELD(i, shift, mask) ((nodes[i] >> shift) & mask)
#define SET(i, shift, mask, value) nodes[i] = (nodes[i] & ~(mask << shift)) | ((value) << shift)
#define log_length(i) FIELD(i, 0, 3)
#define vote_floor(i) FIELD(i, 2, 3)
#define condition(i) FIELD(i, 4, 3)
#define has_acknowledged(i) FIELD(i, 6, 1)
#define is_fenced(i) FIELD(i, 7, 1)
#define is_old(i) FIELD(i, 8, 1)
#define is_old_voter(i) FIELD(i, 9, 1)
#define is_new_voter(i) FIELD(i, 10, 1)
#define set_log_length(i, value) SET(i, 0, 3, value)
#define set_vote_floor(i, value) SET(i, 2, 3, value)
#define set_condition(i, value) SET(i, 4, 3, value)
#define set_has_acknowledged(i, value) SET(i, 6, 1, value)
#define set_is_fenced(i, value) SET(i, 7, 1, value)
#define set_is_old(i, value) SET(i, 8, 1, value)

short nodes[REPLICA_COUNT];
byte commit_index;
/* A leader was elected without the entry in flight, and will replace it. */
bool is_superseded;
/* The arguments of the current step. */
byte subset, subject;

/* Scratch values of one step. The masks have one bit for each node. */
hidden int i, j, swapped, best_length, floor_length, acceptable, absent;
hidden int old_voters, new_voters, running, counted, trusted, old_disks, acknowledged, holders;

#define BIT(mask, i) (((mask) >> (i)) & 1)
#define COUNT(mask) (BIT(mask, 0) + BIT(mask, 1) + BIT(mask, 2) + BIT(mask, 3) + BIT(mask, 4))
#define MAJORITY(voters) (COUNT(voters) / 2 + 1)
#define INTERSECTION_SIZE(voters) (COUNT(voters) - MAJORITY(voters) + 1)
#define HAS_MAJORITY(mask, voters) (COUNT((mask) & voters) >= MAJORITY(voters))
#define OUTVOTES_ONE(mask, voters) (((mask) & voters) == voters || COUNT((mask) & voters) > INTERSECTION_SIZE(voters))
/* The voter sets that a log of this length requires. */
#define NEEDS_OLD(length) ((length) < 2)
#define NEEDS_NEW(length) ((length) > 0)
#define VOTERS(length) ((NEEDS_OLD(length) -> old_voters : 0) | (NEEDS_NEW(length) -> new_voters : 0))
#define HAS_QUORUM(mask, length) \
  ((!NEEDS_OLD(length) || HAS_MAJORITY(mask, old_voters)) && (!NEEDS_NEW(length) || HAS_MAJORITY(mask, new_voters)))

#define HAS_RECEIPTS (RECEIPTS == STALE_RECEIPTS || (RECEIPTS == CURRENT_RECEIPTS && floor_length >= commit_index))
#ifdef OUTVOTE_ONE_OLD_DISK
#define HAS_EVIDENCE(voters) OUTVOTES_ONE(subset & counted, voters)
#else
/* Evidence.describeShortfall */
#define HAS_EVIDENCE(voters) (HAS_MAJORITY(subset & counted, voters) && \
  (COUNT(subset & trusted & voters) >= INTERSECTION_SIZE(voters) || \
   (OUTVOTES_ONE(subset & counted, voters) && (absent == 0 || HAS_RECEIPTS))))
#endif

inline compute_masks() {
  old_voters = 0; new_voters = 0; running = 0; counted = 0; trusted = 0;
  old_disks = 0; acknowledged = 0; holders = 0; best_length = 0;
  for (i : 0 .. REPLICA_COUNT - 1) {
    old_voters = old_voters | (is_old_voter(i) << i);
    new_voters = new_voters | (is_new_voter(i) << i);
    running = running | ((condition(i) >= RESUMED) << i);
    counted = counted | ((condition(i) != LOST) << i);
    /* An operator may confirm any disk that was not restored. */
    trusted = trusted | ((condition(i) == PROVEN || (condition(i) != LOST && !is_old(i))) << i);
    old_disks = old_disks | (is_old(i) << i);
    acknowledged = acknowledged | (has_acknowledged(i) << i);
    holders = holders | ((condition(i) != LOST && log_length(i) >= commit_index) << i);
    best_length = (BIT(subset, i) && log_length(i) > best_length -> log_length(i) : best_length)
  }
}

inline finish_step() {
  for (i : 0 .. REPLICA_COUNT - 1) {
    if
    :: condition(i) == RESUMED && log_length(i) >= vote_floor(i) ->
       set_condition(i, PROVEN); set_vote_floor(i, 0); set_is_old(i, 0)
    :: else
    fi
  }
  for (i : 1 .. REPLICA_COUNT - 1) {
    j = i;
    do
    :: j > 0 && nodes[j - 1] < nodes[j] -> swapped = nodes[j]; nodes[j] = nodes[j - 1]; nodes[j - 1] = swapped; j--
    :: else -> break
    od
  }
  subset = 0; subject = 0
}

inline start_next_proposal() {
  is_superseded = false;
  for (i : 0 .. REPLICA_COUNT - 1) { set_has_acknowledged(i, 0); set_is_fenced(i, 0) }
}

inline acknowledge() {
  if
  :: commit_index < ENTRY_COUNT && BIT(running & VOTERS(commit_index + 1), subject) && !is_fenced(subject) ->
     set_log_length(subject, commit_index + 1); set_has_acknowledged(subject, 1)
  :: else
  fi
}

inline commit() {
  holders = 0;
  for (i : 0 .. REPLICA_COUNT - 1) { holders = holders | ((log_length(i) > commit_index) << i) }
  if
  :: commit_index < ENTRY_COUNT && HAS_QUORUM(acknowledged, commit_index + 1) && holders != 0 ->
     assert(!is_superseded);
     commit_index++;
     start_next_proposal()
  :: else
  fi
}

/* The subset elects the holder of its best log. */
inline elect() {
  acceptable = (subset & ~running) == 0 && HAS_QUORUM(subset, best_length);
  for (i : 0 .. REPLICA_COUNT - 1) { acceptable = acceptable && (!BIT(subset, i) || vote_floor(i) <= best_length) }
  if
  :: acceptable ->
     assert(best_length >= commit_index);
     if
     :: best_length > commit_index && !is_superseded -> start_next_proposal()
     :: best_length == commit_index ->
        is_superseded = true;
        for (i : 0 .. REPLICA_COUNT - 1) { set_is_fenced(i, is_fenced(i) | BIT(subset, i)) }
     :: else
     fi
  :: else
  fi
}

/* The later leader removes the superseded entry. */
inline truncate() {
  if
  :: is_superseded ->
     for (i : 0 .. REPLICA_COUNT - 1) {
       set_log_length(i, (log_length(i) > commit_index -> commit_index : log_length(i)));
       set_vote_floor(i, (vote_floor(i) > commit_index -> commit_index : vote_floor(i)))
     }
     start_next_proposal()
  :: else
  fi
}

/* The swap of member IDs commits, so no other entry is in flight. */
inline rejoin() {
  if
  :: acknowledged == 0 && !is_superseded && HAS_QUORUM(running, commit_index) && (holders & running) != 0 &&
     BIT(VOTERS(commit_index), subject) ->
     set_log_length(subject, commit_index); set_condition(subject, PROVEN); set_vote_floor(subject, 0); set_is_old(subject, 0)
  :: else
  fi
}

/* The subject resumes its ID on the reports of the subset. */
inline recover() {
  absent = (HAS_SEEDS -> ALL_NODES : VOTERS(best_length)) & ~subset;
  floor_length = 0;
  for (i : 0 .. REPLICA_COUNT - 1) {
    floor_length = (BIT(subset & counted & VOTERS(best_length), i) && log_length(i) > floor_length -> log_length(i) : floor_length)
  }
  if
  :: condition(subject) == UNVERIFIED && BIT(subset & VOTERS(best_length), subject) &&
     (!NEEDS_OLD(best_length) || HAS_EVIDENCE(old_voters)) && (!NEEDS_NEW(best_length) || HAS_EVIDENCE(new_voters)) ->
     set_condition(subject, RESUMED);
#ifndef NO_VOTE_FLOOR
     set_vote_floor(subject, floor_length);
#endif
#ifndef NO_FENCE
     for (i : 0 .. REPLICA_COUNT - 1) { set_is_fenced(i, is_fenced(i) | BIT(subset, i)) }
#endif
     skip
  :: else
  fi
}

inline reboot() {
  set_vote_floor(subject, 0);
  set_condition(subject, (condition(subject) == LOST -> LOST : UNVERIFIED))
}

/* A fault never destroys the last copy of a committed entry. */
#define KEEPS_A_COPY(length) ((length) >= commit_index || (holders & ~(1 << subject)) != 0)

inline restore(length) {
  if
  :: length <= log_length(subject) && KEEPS_A_COPY(length) && COUNT(old_disks | (1 << subject)) <= MAX_OLD_DISKS ->
     set_log_length(subject, length); set_vote_floor(subject, 0); set_is_old(subject, 1); set_is_fenced(subject, 0);
#ifdef TRUST_RESTORED_RECORD
     set_condition(subject, PROVEN);
#else
     set_condition(subject, UNVERIFIED);
#endif
#if RECEIPTS == CURRENT_RECEIPTS
     /* Current receipts imply that no commit follows them: a leader without a majority resigns during the discovery period. */
     set_has_acknowledged(subject, 0);
#endif
     skip
  :: else
  fi
}

inline wipe() {
  if
  :: KEEPS_A_COPY(0) ->
     set_log_length(subject, 0); set_vote_floor(subject, 0); set_is_old(subject, 0); set_is_fenced(subject, 0); set_condition(subject, LOST);
#if RECEIPTS == CURRENT_RECEIPTS
     set_has_acknowledged(subject, 0);
#endif
     skip
  :: else
  fi
}

#define STEP(action) d_step { compute_masks(); action; finish_step() }

active proctype run_cluster() {
  d_step {
    for (i : 0 .. REPLICA_COUNT - 1) { nodes[i] = (PROVEN << 4) | (BIT(OLD_VOTERS, i) << 9) | (BIT(NEW_VOTERS, i) << 10) }
    finish_step()
  }
  do
  :: STEP(commit())
  :: STEP(truncate())
  :: atomic { select (subset : 1 .. ALL_NODES); skip; STEP(elect()) }
  :: atomic {
       select (subject : 0 .. REPLICA_COUNT - 1); skip;
       if
       :: STEP(acknowledge())
       :: STEP(rejoin())
       :: STEP(reboot())
       :: STEP(wipe())
       :: STEP(restore(0))
       :: STEP(restore(1))
       :: condition(subject) == UNVERIFIED -> select (subset : 1 .. ALL_NODES); skip; STEP(recover())
       fi
     }
  od
}
