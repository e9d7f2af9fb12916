"""Records what real clients observe during faults, and checks it. See docs/guarantees.md."""
