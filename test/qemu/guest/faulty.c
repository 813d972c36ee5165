// A multiboot kernel whose legacy virtio-blk driver misbehaves without end. The
// second word of its command line selects the defect: see run_kernel.
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

enum { MAX_QUEUE_COUNT = 64, MAX_QUEUE_SIZE = 1024, PAGE_BYTES = 4096, LONG_CHAIN_LENGTH = 2048 };
enum { DESCRIPTOR_NEXT = 1, DESCRIPTOR_WRITE = 2, DESCRIPTOR_INDIRECT = 4 };
enum { REQUEST_READ = 0, REQUEST_WRITE = 1, REQUEST_DISCARD = 11 };
enum { FEATURE_MULTIQUEUE = 1 << 12, FEATURE_DISCARD = 1 << 13, FEATURE_INDIRECT = 1 << 28 };
enum { STATUS_RESET = 0, STATUS_DRIVER = 3, STATUS_DRIVER_OK = 7 };
enum { SERIAL_PORT = 0x3f8, PCI_ADDRESS_PORT = 0xcf8, PCI_DATA_PORT = 0xcfc };
enum { SERIAL_STATUS_PORT = 0x3fd, SERIAL_HAS_INPUT = 1, UNASSIGNED_PAGE = 0x80000, ROM_PAGE = 0xfffc0 };
// Offsets from the device's first I/O port.
enum {
  PORT_FEATURES = 4, PORT_QUEUE_PAGE = 8, PORT_QUEUE_SIZE = 12, PORT_QUEUE_SELECT = 14, PORT_NOTIFY = 16,
  PORT_STATUS = 18, PORT_CAPACITY = 20, PORT_QUEUE_COUNT = 54,
};

struct descriptor { uint64_t address; uint32_t length; uint16_t flags, next; };
struct ring { uint16_t flags, index, heads[]; };
struct request {
  struct descriptor table[3];
  struct { uint32_t type, reserved; uint64_t sector; } header;
  struct { uint64_t sector; uint32_t sector_count, flags; } range;
  uint8_t status[16];
};

static uint8_t queue_memory[MAX_QUEUE_COUNT][8 * PAGE_BYTES] __attribute__((aligned(PAGE_BYTES)));
static struct request requests[MAX_QUEUE_COUNT][MAX_QUEUE_SIZE];
static struct descriptor long_chain[LONG_CHAIN_LENGTH];
static uint8_t payload[PAGE_BYTES];
uint8_t stack[PAGE_BYTES];
static uint32_t first_port, queue_count, queue_size, capacity_sectors, random_state;

__asm__(".text; .align 4; .long 0x1badb002, 0, -0x1badb002\n"
        ".globl start_kernel; start_kernel: mov $stack + 4096, %esp; push %ebx; call run_kernel");

#define WRITE_PORT(type, port, value) __asm__ volatile("out %0, %w1" : : "a"((type)(value)), "d"(port) : "memory")
#define READ_PORT(type, port) ({ type value; __asm__ volatile("in %w1, %0" : "=a"(value) : "d"(port)); value; })

static uint32_t draw_below(uint32_t limit) {
  random_state = random_state * 1664525 + 1013904223;
  return (uint64_t)random_state * limit >> 32;
}

static struct descriptor *get_descriptors(uint32_t queue) { return (struct descriptor *)queue_memory[queue]; }
static volatile struct ring *get_available_ring(uint32_t queue) { return (struct ring *)(get_descriptors(queue) + queue_size); }
static volatile struct ring *get_used_ring(uint32_t queue) {
  return (struct ring *)(((uintptr_t)&get_available_ring(queue)->heads[queue_size + 1] + PAGE_BYTES - 1) & -PAGE_BYTES);
}

static void select_pci_register(uint32_t slot, uint32_t offset) { WRITE_PORT(uint32_t, PCI_ADDRESS_PORT, 0x80000000 | slot << 11 | offset); }

static void probe_disk(void) {
  const uint32_t transitional_block_id = 0x10011af4, io_and_bus_master = 5;
  for (uint32_t slot = 0; first_port == 0; slot++) {
    select_pci_register(slot, 0);
    if (READ_PORT(uint32_t, PCI_DATA_PORT) != transitional_block_id) continue;
    select_pci_register(slot, 4);
    WRITE_PORT(uint16_t, PCI_DATA_PORT, io_and_bus_master);
    select_pci_register(slot, 16);
    first_port = READ_PORT(uint32_t, PCI_DATA_PORT) & ~3u;
  }
  queue_count = READ_PORT(uint16_t, first_port + PORT_QUEUE_COUNT);
  capacity_sectors = READ_PORT(uint32_t, first_port + PORT_CAPACITY);
}

static void configure_disk(void) {
  WRITE_PORT(uint8_t, first_port + PORT_STATUS, STATUS_RESET);
  WRITE_PORT(uint8_t, first_port + PORT_STATUS, STATUS_DRIVER);
  WRITE_PORT(uint32_t, first_port + PORT_FEATURES, FEATURE_MULTIQUEUE | FEATURE_DISCARD | FEATURE_INDIRECT);
  for (uint32_t queue = 0; queue < queue_count; queue++) {
    WRITE_PORT(uint16_t, first_port + PORT_QUEUE_SELECT, queue);
    queue_size = READ_PORT(uint16_t, first_port + PORT_QUEUE_SIZE);
    get_available_ring(queue)->index = 0;
    get_used_ring(queue)->index = 0;
    WRITE_PORT(uint32_t, first_port + PORT_QUEUE_PAGE, (uintptr_t)queue_memory[queue] / PAGE_BYTES);
  }
}

static void restart_disk(void) {
  configure_disk();
  WRITE_PORT(uint8_t, first_port + PORT_STATUS, STATUS_DRIVER_OK);
}

static void restart_disk_outside_memory(uint32_t ring_page) {
  configure_disk();
  WRITE_PORT(uint32_t, first_port + PORT_QUEUE_PAGE, ring_page);
  WRITE_PORT(uint8_t, first_port + PORT_STATUS, STATUS_DRIVER_OK);
}

static struct descriptor describe_buffer(const void *buffer, size_t length, uint16_t flags, uint16_t next) {
  return (struct descriptor){(uintptr_t)buffer, length, flags, next};
}

static void add_chain(uint32_t queue, uint32_t head, struct descriptor *table, size_t length) {
  volatile struct ring *available = get_available_ring(queue);
  get_descriptors(queue)[head] = describe_buffer(table, length * sizeof *table, DESCRIPTOR_INDIRECT, 0);
  available->heads[available->index % queue_size] = head;
  __asm__ volatile("" : : : "memory");
  available->index++;
}

// add_request adds a valid request for sector_count sectors, at a random multiple of that count.
static void add_request(uint32_t queue, uint32_t head, uint32_t type, uint32_t sector_count) {
  struct request *request = &requests[queue][head];
  uint32_t sector = draw_below(capacity_sectors / sector_count) * sector_count;
  *request = (struct request){.header = {type, 0, sector}, .range = {sector, sector_count, 0}};
  request->table[0] = describe_buffer(&request->header, sizeof request->header, DESCRIPTOR_NEXT, 1);
  request->table[1] = type == REQUEST_DISCARD
    ? describe_buffer(&request->range, sizeof request->range, DESCRIPTOR_NEXT, 2)
    : describe_buffer(payload, 512 * sector_count, DESCRIPTOR_NEXT | (type == REQUEST_READ ? DESCRIPTOR_WRITE : 0), 2);
  request->table[2] = describe_buffer(request->status, 1, DESCRIPTOR_WRITE, 0);
  add_chain(queue, head, request->table, 3);
}

static void add_write(uint32_t queue, uint32_t head) { add_request(queue, head, REQUEST_WRITE, 8); }
static void add_discard(uint32_t queue, uint32_t head) { add_request(queue, head, REQUEST_DISCARD, 1 << 21); }

// add_long_chain adds a read of four sectors into buffers of one byte. All such reads share their table.
static void add_long_chain(uint32_t queue, uint32_t head) {
  if (long_chain[0].length == 0) {
    for (uint32_t index = 1; index < LONG_CHAIN_LENGTH; index++) long_chain[index] = describe_buffer(payload, 1, DESCRIPTOR_NEXT | DESCRIPTOR_WRITE, index + 1);
    long_chain[0] = describe_buffer(&requests[0][0].header, sizeof requests[0][0].header, DESCRIPTOR_NEXT, 1);
    long_chain[LONG_CHAIN_LENGTH - 1] = describe_buffer(payload, 3, DESCRIPTOR_WRITE, 0);
  }
  add_chain(queue, head, long_chain, LONG_CHAIN_LENGTH);
}

static void add_empty_table(uint32_t queue, uint32_t head) { add_chain(queue, head, long_chain, 0); }

static void notify_queue(uint32_t queue) { WRITE_PORT(uint16_t, first_port + PORT_NOTIFY, queue); }

static void spin_iterations(uint32_t count) {
  while (count--) __asm__ volatile("");
}

static void wait_for_completions(void) {
  for (uint32_t queue = 0; queue < queue_count; queue++) {
    while (get_used_ring(queue)->index != get_available_ring(queue)->index) {}
  }
}

static void abandon_requests(void) {
  spin_iterations(1 << 20);
  restart_disk();
}

static void flood_queues(void (*add)(uint32_t queue, uint32_t head), void (*end_round)(void)) {
  for (;; end_round()) {
    for (uint32_t queue = 0; queue < queue_count; queue++) {
      for (uint32_t head = 0; head < queue_size; head++) add(queue, head);
      notify_queue(queue);
    }
  }
}

static void overwrite_random_byte(volatile void *area, size_t length) { ((volatile uint8_t *)area)[draw_below(length)] = draw_below(256); }

static void take_random_step(void) {
  uint32_t queue = draw_below(queue_count), choice = draw_below(1000);
  uint32_t head = get_available_ring(queue)->index % queue_size, previous_head = (head - 1) % queue_size;
  if (choice < 300) add_request(queue, head, REQUEST_READ, 1 + draw_below(8));
  else if (choice < 600) add_request(queue, head, REQUEST_WRITE, 1 + draw_below(8));
  else if (choice < 650) add_request(queue, head, REQUEST_DISCARD, 1 + draw_below(256));
  else if (choice < 665) overwrite_random_byte(&requests[queue][previous_head], sizeof(struct request));
  else if (choice < 668) overwrite_random_byte(&get_descriptors(queue)[previous_head], sizeof(struct descriptor));
  else if (choice < 671) overwrite_random_byte(&get_available_ring(queue)->heads[previous_head], sizeof(uint16_t));
  else if (choice < 674) overwrite_random_byte(get_available_ring(queue), sizeof(struct ring));
  else if (choice < 682) overwrite_random_byte(get_used_ring(queue), sizeof(struct ring));
  else if (choice < 700) overwrite_random_byte(queue_memory[queue], sizeof queue_memory[queue]);
  else if (choice < 710) restart_disk();
  else if (choice < 900) notify_queue(queue);
  else spin_iterations(draw_below(1 << 21));
}

static bool has_prefix(const char *text, const char *prefix) {
  while (*prefix && *prefix == *text) prefix++, text++;
  return *prefix == 0;
}

static void print_text(const char *text) {
  for (; *text; text++) WRITE_PORT(uint8_t, SERIAL_PORT, *text);
}

// move_ring_on_input puts a ring in ROM at the key 'r', and back in RAM at any other. It echoes the key.
static void move_ring_on_input(void) {
  for (;;) {
    while (!(READ_PORT(uint8_t, SERIAL_STATUS_PORT) & SERIAL_HAS_INPUT)) spin_iterations(1 << 16);
    char key = READ_PORT(uint8_t, SERIAL_PORT);
    if (key == 'r') restart_disk_outside_memory(ROM_PAGE);
    else restart_disk();
    print_text((char[]){'<', key, '>', 0});
  }
}

struct multiboot_information { uint32_t unused[4]; const char *command_line; };

void run_kernel(const struct multiboot_information *information) {
  const char *defect = information->command_line;
  while (*defect++ != ' ') {}
  for (const char *character = defect; *character; character++) random_state = 31 * random_state + *character;
  probe_disk();
  restart_disk();
  if (has_prefix(defect, "used-index-before-start")) {
    configure_disk();
    get_used_ring(0)->index = 7;
  }
  if (has_prefix(defect, "ring-outside-memory")) restart_disk_outside_memory(UNASSIGNED_PAGE);
  // These pages make the first round of a migration long.
  for (uint32_t page = 0; has_prefix(defect, "ring-in-rom") && page < sizeof requests / PAGE_BYTES; page++) ((volatile uint8_t *)requests)[page * PAGE_BYTES] = 1;
  print_text("driver ready\n");
  if (has_prefix(defect, "long-chains")) flood_queues(add_long_chain, wait_for_completions);
  if (has_prefix(defect, "discard-flood")) flood_queues(add_discard, wait_for_completions);
  if (has_prefix(defect, "write-and-reset")) flood_queues(add_write, abandon_requests);
  if (has_prefix(defect, "discard-and-reset")) flood_queues(add_discard, abandon_requests);
  if (has_prefix(defect, "malformed-and-reset")) flood_queues(add_empty_table, abandon_requests);
  while (has_prefix(defect, "used-index-before-start")) {}
  while (has_prefix(defect, "used-index")) get_used_ring(0)->index += 7;
  while (has_prefix(defect, "ring-outside-memory")) notify_queue(0);
  if (has_prefix(defect, "ring-in-rom")) move_ring_on_input();
  // Any other text is a seed.
  for (;;) take_random_step();
}
