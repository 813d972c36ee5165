// The guest's side of the benchmark. Each connection to CONTROL_PORT carries one of the
// commands of run_command, and gets a JSON object, or else the text of an error.
#include <err.h>
#include <inttypes.h>
#include <netinet/in.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

#include "benchguest.h"

enum { CONTROL_PORT = 9 };

static struct sockaddr_in heartbeat_address;
static int64_t heartbeat_interval_ns;

int64_t get_time_ns(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * NS_PER_SECOND + now.tv_nsec;
}

void sleep_until(int64_t time_ns) {
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){time_ns / NS_PER_SECOND, time_ns % NS_PER_SECOND}, NULL);
}

pthread_t start_thread(void *(*run)(void *), void *argument) {
  pthread_t thread;
  if (pthread_create(&thread, NULL, run, argument) != 0) errx(1, "pthread_create failed");
  return thread;
}

static void *send_heartbeats(void *unused) {
  if (pthread_setschedparam(pthread_self(), SCHED_FIFO, &(struct sched_param){.sched_priority = 50}) != 0) errx(1, "pthread_setschedparam failed");
  int descriptor = socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  if (connect(descriptor, (struct sockaddr *)&heartbeat_address, sizeof heartbeat_address) != 0) err(1, "connect");
  // A send fails once the client has closed its socket.
  while (send(descriptor, &(uint64_t){get_completed_count()}, sizeof(uint64_t), 0) > 0) {
    sleep_until((get_time_ns() / heartbeat_interval_ns + 1) * heartbeat_interval_ns);
  }
  close(descriptor);
  return NULL;
}

static void run_script(const char *script, FILE *output) {
  FILE *input = popen(script, "re");
  if (input == NULL) err(1, "popen");
  for (int character; (character = getc(input)) != EOF;) putc(character, output);
  if (pclose(input) != 0) fprintf(output, "\n%s failed", script);
}

static void finish_load(FILE *output) {
  fputs("{", output);
  finish_disk_load(output);
  fprintf(output, ",\"memory_mismatches\":%" PRIu64 ",\"retransmission_timeouts\":", verify_memory());
  run_script("awk '/^TcpExt/ { if (column) print $column; for (i = 1; i <= NF; i++) if ($i == \"TCPTimeouts\") column = i }' /proc/net/netstat", output);
  fputs("}", output);
}

static void run_command(const char *line, struct sockaddr_in client, FILE *output) {
  struct disk_load load;
  double bytes_per_second;
  uint16_t port;
  if (strcmp(line, "create-database\n") == 0) return run_script("benchdatabase create", output);
  if (strcmp(line, "check-database\n") == 0) return run_script("benchdatabase check", output);
  if (strcmp(line, "finish-load\n") == 0) return finish_load(output);
  if (strcmp(line, "fill-memory\n") == 0) {
    fill_memory();
  } else if (sscanf(line, "start-memory-writes %lf", &bytes_per_second) == 1) {
    start_memory_writes(bytes_per_second);
  } else if (sscanf(line, "start-disk-load %d %d %d %lf %lf %u", &load.disk_count, &load.queue_count, &load.queue_depth, &load.iops,
                    &load.read_ratio, &load.seed) == 6) {
    start_disk_load(load);
  } else if (sscanf(line, "start-heartbeat %" SCNu16 " %" SCNd64, &port, &heartbeat_interval_ns) == 2) {
    heartbeat_address = client;
    heartbeat_address.sin_port = htons(port);
    pthread_detach(start_thread(send_heartbeats, NULL));
  } else {
    fprintf(output, "unknown command: %s", line);
    return;
  }
  fputs("{}", output);
}

int main(void) {
  signal(SIGPIPE, SIG_IGN);
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(CONTROL_PORT)};
  int listener = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (bind(listener, (struct sockaddr *)&address, sizeof address) != 0 || listen(listener, SOMAXCONN) != 0) err(1, "listen on port %d", CONTROL_PORT);
  for (;;) {
    char line[256];
    FILE *connection = fdopen(accept4(listener, (struct sockaddr *)&address, &(socklen_t){sizeof address}, SOCK_CLOEXEC), "r+");
    if (connection == NULL) continue;
    if (fgets(line, sizeof line, connection) != NULL) run_command(line, address, connection);
    fclose(connection);
  }
}
