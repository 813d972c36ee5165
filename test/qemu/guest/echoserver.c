// Returns every byte that reaches TCP or UDP port 7 to its sender.
#include <err.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

enum { ECHO_PORT = 7, MAX_EVENT_COUNT = 64, DATAGRAM_BUFFER_BYTES = 16 << 20 };

static char buffer[1 << 16];

static void set_option(int descriptor, int level, int name, int value) {
  if (setsockopt(descriptor, level, name, &value, sizeof value) != 0) err(1, "setsockopt %d", name);
}

static void watch_socket(int poller, int descriptor) {
  struct epoll_event event = {.events = EPOLLIN, .data.fd = descriptor};
  if (epoll_ctl(poller, EPOLL_CTL_ADD, descriptor, &event) != 0) err(1, "epoll_ctl");
}

static int bind_socket(int type) {
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(ECHO_PORT)};
  int descriptor = socket(AF_INET, type, 0);
  if (bind(descriptor, (struct sockaddr *)&address, sizeof address) != 0) err(1, "bind");
  return descriptor;
}

static void echo_datagram(int descriptor) {
  struct sockaddr_in sender;
  socklen_t sender_bytes = sizeof sender;
  ssize_t byte_count = recvfrom(descriptor, buffer, sizeof buffer, 0, (struct sockaddr *)&sender, &sender_bytes);
  if (byte_count >= 0) sendto(descriptor, buffer, byte_count, 0, (struct sockaddr *)&sender, sender_bytes);
}

static void echo_stream(int descriptor) {
  ssize_t byte_count = read(descriptor, buffer, sizeof buffer);
  if (byte_count <= 0 || send(descriptor, buffer, byte_count, MSG_NOSIGNAL) != byte_count) close(descriptor);
}

int main(void) {
  int poller = epoll_create1(0), listener = bind_socket(SOCK_STREAM), datagrams = bind_socket(SOCK_DGRAM);
  set_option(listener, IPPROTO_TCP, TCP_NODELAY, 1);
  // All datagrams of a pause arrive at once.
  set_option(datagrams, SOL_SOCKET, SO_RCVBUFFORCE, DATAGRAM_BUFFER_BYTES);
  if (listen(listener, SOMAXCONN) != 0) err(1, "listen");
  watch_socket(poller, listener);
  // One emulated vCPU is too slow for both protocols.
  if (fork() == 0) {
    for (;;) echo_datagram(datagrams);
  }
  for (;;) {
    struct epoll_event events[MAX_EVENT_COUNT];
    int event_count = epoll_wait(poller, events, MAX_EVENT_COUNT, -1);
    for (int index = 0; index < event_count; index++) {
      int descriptor = events[index].data.fd;
      if (descriptor == listener) watch_socket(poller, accept(listener, NULL, NULL));
      else echo_stream(descriptor);
    }
  }
}
