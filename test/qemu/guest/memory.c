// A multiboot kernel that rewrites random pages without end, and verifies all its
// memory after each round. It prints "." for a correct round, and stops at a wrong word.
#include <stdint.h>

enum { PAGE_COUNT = 8192, PAGE_WORD_COUNT = 1024, WORD_STRIDE = 93, ROUND_WRITE_COUNT = 64, SERIAL_PORT = 0x3f8 };

static volatile uint32_t pages[PAGE_COUNT][PAGE_WORD_COUNT] __attribute__((aligned(4096)));
static volatile uint32_t versions[PAGE_COUNT];
uint8_t stack[4096];

__asm__(".text; .align 4; .long 0x1badb002, 0, -0x1badb002\n"
        ".globl start_kernel; start_kernel: mov $stack + 4096, %esp; call run_kernel");

static void print_text(const char *text) {
  for (; *text; text++) __asm__ volatile("out %0, %w1" : : "a"(*text), "d"(SERIAL_PORT));
}

static uint32_t get_expected_word(uint32_t page, uint32_t index) { return versions[page] * (2 * (page * PAGE_WORD_COUNT + index) + 1); }

static void rewrite_page(uint32_t page) {
  versions[page]++;
  for (uint32_t index = 0; index < PAGE_WORD_COUNT; index += WORD_STRIDE) pages[page][index] = get_expected_word(page, index);
}

static void verify_page(uint32_t page) {
  for (uint32_t index = 0; index < PAGE_WORD_COUNT; index += WORD_STRIDE) {
    if (pages[page][index] == get_expected_word(page, index)) continue;
    print_text("workload failed\n");
    for (;;) __asm__ volatile("hlt");
  }
}

void run_kernel(void) {
  print_text("memory ready\n");
  for (uint32_t random_state = 1;; print_text(".")) {
    for (uint32_t count = 0; count < ROUND_WRITE_COUNT; count++) {
      random_state = random_state * 1664525 + 1013904223;
      rewrite_page((random_state >> 16) % PAGE_COUNT);
    }
    for (uint32_t page = 0; page < PAGE_COUNT; page++) verify_page(page);
  }
}
