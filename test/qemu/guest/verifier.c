// Keeps a request of each thread pending on /dev/vda, and verifies the disk, memory and the clock.
// It prints one line per pass, so a lost request or interrupt stops its output.
#include <err.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { THREAD_COUNT = 8, WORD_COUNT = 512, BLOCK_BYTES = WORD_COUNT * sizeof(long), BLOCKS_PER_THREAD = 4 };

// expected_blocks mirrors the disk, so a stale page of either fails a comparison.
static _Alignas(BLOCK_BYTES) long expected_blocks[THREAD_COUNT * BLOCKS_PER_THREAD][WORD_COUNT];
static pthread_barrier_t pass_barrier;
static atomic_long last_clock_ns;
static int disk;

static void verify_clock(void) {
  long earlier_ns = last_clock_ns;
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC_RAW, &now);
  long now_ns = now.tv_sec * 1000000000 + now.tv_nsec;
  if (now_ns < earlier_ns) errx(1, "workload failed: the clock went back by %ld ns", earlier_ns - now_ns);
  last_clock_ns = now_ns;
}

static void verify_block(long block) {
  _Alignas(BLOCK_BYTES) long words[WORD_COUNT];
  if (pread(disk, words, BLOCK_BYTES, block * BLOCK_BYTES) != BLOCK_BYTES) err(1, "workload failed: read block %ld", block);
  if (memcmp(words, expected_blocks[block], BLOCK_BYTES) != 0)
    errx(1, "workload failed: block %ld begins with %#lx, expected %#lx", block, words[0], expected_blocks[block][0]);
  verify_clock();
}

static void *run_thread(void *argument) {
  long thread_index = (long)argument, first_block = thread_index * BLOCKS_PER_THREAD;
  cpu_set_t cpus = {0};
  CPU_SET(thread_index % sysconf(_SC_NPROCESSORS_CONF), &cpus);
  if (sched_setaffinity(0, sizeof cpus, &cpus) != 0) err(1, "workload failed: sched_setaffinity");
  for (long pass = 1;; pass++) {
    long block = first_block + pass % BLOCKS_PER_THREAD;
    for (int index = 0; index < WORD_COUNT; index++) expected_blocks[block][index] = pass << 32 | block << 16 | index;
    if (pwrite(disk, expected_blocks[block], BLOCK_BYTES, block * BLOCK_BYTES) != BLOCK_BYTES) err(1, "workload failed: write block %ld", block);
    verify_clock();
    // The next pass overwrites the oldest block, so every write is read back, three passes later.
    verify_block(first_block + (pass + 1) % BLOCKS_PER_THREAD);
    if (pthread_barrier_wait(&pass_barrier) == PTHREAD_BARRIER_SERIAL_THREAD) dprintf(STDOUT_FILENO, "pass verified\n");
  }
  return NULL;
}

int main(void) {
  if ((disk = open("/dev/vda", O_RDWR | O_DIRECT)) < 0) err(1, "workload failed: open /dev/vda");
  pthread_barrier_init(&pass_barrier, NULL, THREAD_COUNT);
  pthread_t thread;
  for (long index = 1; index < THREAD_COUNT; index++) pthread_create(&thread, NULL, run_thread, (void *)index);
  run_thread(0);
}
