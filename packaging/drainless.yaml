# Each daemon reads its own section. The keys are the flags of `drainless ROLE run`.
# Check a change with `drainless ROLE run --config THIS_FILE --dry-run`.
# The addresses below are loopback; install.md shows those of a real cluster.

controller:
  pki-directory: /etc/drainless/pki/controller
  data-directory: /var/lib/drainless-controller
  listen: 127.0.0.1:7400
  metrics-listen: 127.0.0.1:7409

store:
  pki-directory: /etc/drainless/pki/store
  data-directory: /var/lib/drainless-store
  listen: 127.0.0.1:7410
  controllers: [127.0.0.1:7400]
  metrics-listen: 127.0.0.1:7419

host:
  pki-directory: /etc/drainless/pki/host
  listen: 127.0.0.1:7420
  controllers: [127.0.0.1:7400]
  metrics-listen: 127.0.0.1:7429
