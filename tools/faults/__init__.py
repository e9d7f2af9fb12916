"""Records what real clients observe while faults strike, and checks it. See docs/guarantees.md."""
