#include <err.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdlib.h>
#include <unistd.h>

#include "benchguest.h"

enum { WRITE_INTERVAL_NS = 10 * 1000 * 1000 };

// Each page has its index plus its version, and versions has the second again.
static struct page {
  _Alignas(BLOCK_BYTES) uint64_t stamp;
} *pages;
static uint8_t *versions;
static size_t page_count;
static double pages_per_second;
static pthread_t writer;
static atomic_bool is_writing;

static uint64_t get_stamp(size_t index) { return (index + 1) << 8 | versions[index]; }

void fill_memory(void) {
  if (pages != NULL) return;
  page_count = sysconf(_SC_AVPHYS_PAGES) / 4 * 3;
  pages = aligned_alloc(BLOCK_BYTES, page_count * sizeof *pages);
  versions = calloc(page_count, 1);
  if (pages == NULL || versions == NULL) err(1, "allocate %zu pages", page_count);
  for (size_t index = 0; index < page_count; index++) pages[index].stamp = get_stamp(index);
}

static void *write_pages(void *unused) {
  int64_t start_ns = get_time_ns();
  for (uint64_t write_count = 0; is_writing; sleep_until(get_time_ns() + WRITE_INTERVAL_NS)) {
    for (double due_count = pages_per_second * (get_time_ns() - start_ns) / NS_PER_SECOND; write_count < due_count && is_writing; write_count++) {
      size_t index = random() % page_count;
      // An increment keeps the evidence of a stale page.
      pages[index].stamp = (pages[index].stamp & ~0xffULL) | (uint8_t)(pages[index].stamp + 1);
      versions[index]++;
    }
  }
  return NULL;
}

void start_memory_writes(double bytes_per_second) {
  if (bytes_per_second <= 0 || page_count == 0 || is_writing) return;
  pages_per_second = bytes_per_second / BLOCK_BYTES;
  is_writing = true;
  writer = start_thread(write_pages, NULL);
}

uint64_t verify_memory(void) {
  if (atomic_exchange(&is_writing, false)) pthread_join(writer, NULL);
  uint64_t mismatch_count = 0;
  for (size_t index = 0; index < page_count; index++) mismatch_count += pages[index].stamp != get_stamp(index);
  return mismatch_count;
}
