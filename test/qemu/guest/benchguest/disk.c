// Random 4 KiB requests with verified reads. Each queue has a thread on its own vCPU, and
// its own range of blocks, of which none has two requests at once.
#include <err.h>
#include <fcntl.h>
#include <inttypes.h>
#include <linux/aio_abi.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "benchguest.h"

enum { SECTOR_BYTES = 512, SECTORS_PER_BLOCK = BLOCK_BYTES / SECTOR_BYTES, MISSING_COMPLETION_SECONDS = 60 };

struct sector {
  _Alignas(SECTOR_BYTES) uint64_t stamp;
};

struct queue {
  pthread_t thread;
  int descriptor, cpu_index, free_count;
  unsigned short random_state[3];
  aio_context_t context;
  uint64_t first_block, block_count;
  // A block's version counts its writes.
  uint32_t *versions;
  bool *is_busy;
  // The first free_count requests are free.
  struct iocb **requests;
};

static struct disk_load load;
static struct queue *queues;
static int64_t start_ns;
static atomic_bool is_stopping;
static _Atomic uint64_t completed_count, error_count, stale_read_count, lost_write_count, missing_count;
static char mismatch_example[160];
static atomic_flag has_example;

static void *allocate_array(size_t count, size_t element_bytes) {
  void *array = aligned_alloc(BLOCK_BYTES, count * element_bytes);
  if (array == NULL) err(1, "allocate %zu elements of %zu bytes", count, element_bytes);
  return memset(array, 0, count * element_bytes);
}

static uint64_t get_stamp(struct queue *queue, uint64_t block) {
  return queue->versions[block] == 0 ? 0 : (queue->first_block + block) << 32 | queue->versions[block];
}

static void prepare_request(struct queue *queue, uint64_t block, bool is_read) {
  struct iocb *request = queue->requests[--queue->free_count];
  request->aio_data = block;
  request->aio_offset = (queue->first_block + block) * BLOCK_BYTES;
  request->aio_lio_opcode = is_read ? IOCB_CMD_PREAD : IOCB_CMD_PWRITE;
  queue->is_busy[block] = true;
  queue->versions[block] += !is_read;
  for (int index = 0; index < SECTORS_PER_BLOCK; index++) ((struct sector *)request->aio_buf)[index].stamp = is_read ? UINT64_MAX : get_stamp(queue, block);
}

// Submits the requests that were prepared since free_count was previous_free_count.
static void submit_requests(struct queue *queue, int previous_free_count) {
  for (long index = queue->free_count, count; index < previous_free_count; index += count) {
    if ((count = syscall(SYS_io_submit, queue->context, previous_free_count - index, queue->requests + index)) <= 0) err(1, "io_submit");
  }
}

// A block that is newer than expected shows that the guest's memory has lost a write, not its disk.
static void record_example(uint64_t expected, const struct iocb *request) {
  if (atomic_flag_test_and_set(&has_example)) return;
  snprintf(mismatch_example, sizeof mismatch_example, "a %s buffer has block and version %016" PRIx64 ", expected %016" PRIx64,
           request->aio_lio_opcode == IOCB_CMD_PREAD ? "read" : "write", ((struct sector *)request->aio_buf)->stamp, expected);
}

// Returns whether a request has completed within timeout_ns. A wrong read adds to mismatch_count.
static bool reap_completions(struct queue *queue, int64_t timeout_ns, _Atomic uint64_t *mismatch_count) {
  struct io_event events[load.queue_depth];
  struct timespec timeout = {timeout_ns / NS_PER_SECOND, timeout_ns % NS_PER_SECOND};
  long event_count = syscall(SYS_io_getevents, queue->context, 1L, (long)load.queue_depth, events, &timeout);
  for (struct io_event *event = events; event < events + event_count; event++) {
    struct iocb *request = (struct iocb *)event->obj;
    bool is_mismatch = false;
    for (int index = 0; index < SECTORS_PER_BLOCK; index++) is_mismatch |= ((struct sector *)request->aio_buf)[index].stamp != get_stamp(queue, event->data);
    if (event->res != BLOCK_BYTES) {
      error_count++;
    } else if (is_mismatch) {
      ++*mismatch_count;
      record_example(get_stamp(queue, event->data), request);
    }
    completed_count++;
    queue->is_busy[event->data] = false;
    queue->requests[queue->free_count++] = request;
  }
  return event_count > 0;
}

static bool wait_until_idle(struct queue *queue, _Atomic uint64_t *mismatch_count) {
  while (queue->free_count < load.queue_depth && reap_completions(queue, MISSING_COMPLETION_SECONDS * NS_PER_SECOND, mismatch_count)) continue;
  missing_count += load.queue_depth - queue->free_count;
  return queue->free_count == load.queue_depth;
}

static void read_back_blocks(struct queue *queue) {
  uint64_t block = 0;
  do {
    for (; block < queue->block_count && queue->free_count > 0; block++) {
      if (queue->versions[block] != 0) prepare_request(queue, block, true);
    }
    submit_requests(queue, load.queue_depth);
  } while (wait_until_idle(queue, &lost_write_count) && block < queue->block_count);
}

static void *run_queue(void *argument) {
  struct queue *queue = argument;
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(queue->cpu_index, &cpus);
  if (sched_setaffinity(0, sizeof cpus, &cpus) != 0) err(1, "run on vCPU %d", queue->cpu_index);
  double interval_ns = load.iops > 0 ? NS_PER_SECOND * load.disk_count * load.queue_count / load.iops : 0;
  for (double due_ns = start_ns + interval_ns * erand48(queue->random_state); !is_stopping;) {
    int previous_free_count = queue->free_count;
    int64_t now_ns = get_time_ns();
    for (; queue->free_count > 0 && due_ns <= now_ns; due_ns += interval_ns) {
      uint64_t block = erand48(queue->random_state) * queue->block_count;
      while (queue->is_busy[block]) block = (block + 1) % queue->block_count;
      prepare_request(queue, block, erand48(queue->random_state) < load.read_ratio);
    }
    submit_requests(queue, previous_free_count);
    reap_completions(queue, queue->free_count > 0 && due_ns - now_ns < NS_PER_SECOND ? due_ns - now_ns : NS_PER_SECOND, &stale_read_count);
  }
  if (wait_until_idle(queue, &stale_read_count)) read_back_blocks(queue);
  return NULL;
}

// Without merging, each request of the load is one request of the device.
static int open_disk(int disk_index) {
  char text[128];
  snprintf(text, sizeof text, "cd /sys/block/vd%c/queue && echo none >scheduler && echo 2 >nomerges", 'a' + disk_index);
  if (system(text) != 0) errx(1, "%s failed", text);
  snprintf(text, sizeof text, "/dev/vd%c", 'a' + disk_index);
  int descriptor = open(text, O_RDWR | O_DIRECT | O_CLOEXEC);
  if (descriptor < 0) err(1, "open %s", text);
  return descriptor;
}

static void start_queue(struct queue *queue, int descriptor, int cpu_index) {
  uint64_t block_count = lseek(descriptor, 0, SEEK_END) / BLOCK_BYTES / load.queue_count;
  *queue = (struct queue){
      .descriptor = descriptor,
      .cpu_index = cpu_index,
      .free_count = load.queue_depth,
      .random_state = {load.seed, load.seed >> 16, queue - queues},
      .first_block = cpu_index * block_count,
      .block_count = block_count,
      .versions = allocate_array(block_count, sizeof *queue->versions),
      .is_busy = allocate_array(block_count, sizeof *queue->is_busy),
      .requests = allocate_array(load.queue_depth, sizeof *queue->requests),
  };
  struct iocb *requests = allocate_array(load.queue_depth, sizeof *requests);
  char *buffers = allocate_array(load.queue_depth, BLOCK_BYTES);
  for (int index = 0; index < load.queue_depth; index++) {
    requests[index] = (struct iocb){.aio_fildes = descriptor, .aio_buf = (uintptr_t)(buffers + index * BLOCK_BYTES), .aio_nbytes = BLOCK_BYTES};
    queue->requests[index] = &requests[index];
  }
  if (syscall(SYS_io_setup, load.queue_depth, &queue->context) != 0) err(1, "io_setup");
  queue->thread = start_thread(run_queue, queue);
}

void start_disk_load(struct disk_load requested_load) {
  if (queues != NULL) return;
  load = requested_load;
  queues = allocate_array(load.disk_count * load.queue_count, sizeof *queues);
  start_ns = get_time_ns();
  for (int disk_index = 0; disk_index < load.disk_count; disk_index++) {
    int descriptor = open_disk(disk_index);
    for (int index = 0; index < load.queue_count; index++) start_queue(&queues[disk_index * load.queue_count + index], descriptor, index);
  }
}

uint64_t get_completed_count(void) { return completed_count; }

void finish_disk_load(FILE *output) {
  if (!atomic_exchange(&is_stopping, true)) {
    for (int index = 0; index < load.disk_count * load.queue_count; index++) pthread_join(queues[index].thread, NULL);
  }
  fprintf(output,
          "\"requests_checked\":%" PRIu64 ",\"io_errors\":%" PRIu64 ",\"stale_reads\":%" PRIu64 ",\"lost_writes\":%" PRIu64
          ",\"missing_completions\":%" PRIu64 ",\"example\":\"%s\"",
          completed_count, error_count, stale_read_count, lost_write_count, missing_count, mismatch_example);
}
