#ifndef BENCHGUEST_H
#define BENCHGUEST_H

#include <pthread.h>
#include <stdint.h>
#include <stdio.h>

#define NS_PER_SECOND 1000000000LL

enum { BLOCK_BYTES = 4096 };

struct disk_load {
  int disk_count, queue_count, queue_depth;
  // Zero is a closed loop.
  double iops;
  double read_ratio;
  unsigned seed;
};

int64_t get_time_ns(void);
void sleep_until(int64_t time_ns);
pthread_t start_thread(void *(*run)(void *), void *argument);

void start_disk_load(struct disk_load load);
uint64_t get_completed_count(void);
// Ends the load, reads every written block back, and writes JSON members to output.
void finish_disk_load(FILE *output);

// Writes to every page of three quarters of the free memory, so that a migration must send it.
void fill_memory(void);
void start_memory_writes(double bytes_per_second);
// Ends the writes, and returns the number of pages with a wrong value.
uint64_t verify_memory(void);

#endif
