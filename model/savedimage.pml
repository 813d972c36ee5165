/*
 * The rule by which a saved image of a libvirt domain is current, as internal/controller/core/domains implements it,
 * for one disk. One user has the disk at a time, which the other models check. README.md has the variants.
 */

#define LAST_GRANT 6

/* The replicas, and the number of users that have written. */
byte highest_grant, fence, write_count;
bool is_snapshot_fence;
/* The image that the grant of a snapshot's fence names, or zero. */
byte fence_image_id;
/* An image's id is the grant of the copy that has saved it. This is indexed by it. */
byte image_write_count[LAST_GRANT + 1];
/* The last image that a host has stored. It can be reported at any time, any number of times, or never. */
byte stored_id, stored_grant;

/* saved_grant is getCheckedGrantNumber. */
typedef Record { byte last_grant, image_id, copy_grant, saved_grant };
Record record, backup;
hidden Record replaced;

bool is_current, has_kept_image;
hidden byte image_has_last_write, witness_is_unreachable;

inline copy_record(destination, source) {
  destination.last_grant = source.last_grant;
  destination.image_id = source.image_id;
  destination.copy_grant = source.copy_grant;
  destination.saved_grant = source.saved_grant
}

#ifdef ANY_SNAPSHOT_FENCE
#define IS_UNWRITTEN (fence <= record.copy_grant || is_snapshot_fence)
#else
#define IS_UNWRITTEN (fence <= record.copy_grant || is_snapshot_fence && (fence_image_id == record.image_id || fence <= record.saved_grant + 1))
#endif

inline check_image() { is_current = record.image_id != 0 && IS_UNWRITTEN }

inline survey_grants() { record.last_grant = (highest_grant > record.last_grant -> highest_grant : record.last_grant) }

inline issue_grant() { record.last_grant++ }

inline raise_fence(is_snapshot) {
  highest_grant = record.last_grant;
  fence = record.last_grant;
  is_snapshot_fence = is_snapshot;
  fence_image_id = 0
}

#ifdef UNCHECKED_BOOT
#define INHERITS_IMAGE (record.image_id != 0)
#else
#define INHERITS_IMAGE is_current
#endif

#ifdef UNCHECKED_SNAPSHOT
#define KEEPS_IMAGE true
#else
#define KEEPS_IMAGE is_current
#endif

#ifdef LAST_GRANT_FOR_REPORT
#define REPORTED_GRANT record.last_grant
#else
#define REPORTED_GRANT stored_grant
#endif

#define HAS_NUMBER (record.last_grant < LAST_GRANT)

active proctype world() {
  do
  /* A restore is accepted. What its guest does is the same as after a boot. */
  :: d_step { check_image();
       image_has_last_write = !is_current || image_write_count[record.image_id] == write_count;
       assert(image_has_last_write);
#ifdef WITNESS_RESTORE
       witness_is_unreachable = !is_current || !has_kept_image;
       assert(witness_is_unreachable);
#endif
       is_current = false }
  /* A guest or an import writes, and a guest may then be saved. */
  :: d_step { HAS_NUMBER -> issue_grant(); raise_fence(false); write_count++; has_kept_image = false }
  :: d_step { HAS_NUMBER -> issue_grant(); raise_fence(false); write_count++; has_kept_image = false;
       stored_id = record.last_grant; stored_grant = stored_id; image_write_count[stored_id] = write_count }
  /* A start fails before the replicas know its grant, before its fence, after it with a power loss, or after it with a report. */
  :: d_step { HAS_NUMBER -> issue_grant() }
  :: d_step { HAS_NUMBER -> issue_grant(); highest_grant = record.last_grant }
  :: d_step { HAS_NUMBER -> issue_grant(); raise_fence(false) }
  :: d_step { HAS_NUMBER -> check_image(); issue_grant(); raise_fence(false);
       if
       :: INHERITS_IMAGE -> stored_id = record.image_id; stored_grant = record.last_grant; has_kept_image = true
       :: else
       fi;
       is_current = false }
  :: d_step { HAS_NUMBER -> check_image(); issue_grant(); raise_fence(true);
       fence_image_id = (KEEPS_IMAGE -> record.image_id : 0);
       record.saved_grant = (KEEPS_IMAGE -> record.last_grant : record.copy_grant);
       is_current = false }
#ifdef TRUST_FAILED_ATTEMPT
  :: d_step { HAS_NUMBER && record.saved_grant == record.last_grant -> issue_grant(); record.saved_grant++ }
#endif
  :: d_step { stored_grant > record.copy_grant ->
       if
       :: stored_id != record.image_id || REPORTED_GRANT > record.saved_grant -> record.saved_grant = REPORTED_GRANT
       :: else
       fi;
       record.image_id = stored_id; record.copy_grant = REPORTED_GRANT }
  /* A survey follows each restore of the records, and the replaced ones may return later. */
  :: d_step { copy_record(backup, record) }
  :: d_step { copy_record(record, backup); survey_grants() }
  :: d_step { copy_record(replaced, record); copy_record(record, backup); copy_record(backup, replaced); survey_grants() }
  od
}
